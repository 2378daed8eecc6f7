package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/order"
)

func (f *fixture) newClient() *client.Client {
	store, err := client.New(client.Config{Addresses: []string{f.connection.Target()}})
	require.NoError(f.t, err)
	f.t.Cleanup(store.Close)
	return store
}

func TestBatchGivesEachOrderTheAnswerOfItsOwnCall(t *testing.T) {
	const orderCount = order.MaxBatchConcurrency + 100
	f := startFixture(t)
	f.createCatalog(orderCount, 10*orderCount)
	f.placeOrders(newOrders("o", orderCount))
	captured := callOK(f, f.BatchCaptureOrders, &jorvikv1.BatchCaptureOrdersRequest{OrderIds: []string{"o0", "absent", "", "o0"}}).Results
	for index, expected := range []codes.Code{codes.OK, codes.NotFound, codes.InvalidArgument, codes.OK} {
		require.EqualValues(t, expected, captured[index].ErrorCode, captured[index])
		require.Equal(t, expected == codes.OK, captured[index].State == jorvikv1.OrderState_ORDER_STATE_CAPTURED)
	}
	requireCode(f, codes.InvalidArgument, f.BatchCancelOrders, &jorvikv1.BatchCancelOrdersRequest{OrderIds: make([]string, jorvikv1.MaxBatchSize+1)})
	require.Contains(t, f.sendHTTP("POST", "/v1/orders:batchCancel", `{"order_ids": ["absent"]}`).body, "OUTCOME_STATUS_ABORTED")

	var orderIDs []string
	for index := range orderCount {
		orderIDs = append(orderIDs, fmt.Sprint("o", index))
	}
	cancelled, err := f.newClient().BatchCancelOrders(f.ctx, orderIDs)
	require.NoError(t, err)
	require.EqualValues(t, codes.FailedPrecondition, cancelled[0].ErrorCode)
	for index, result := range cancelled[1:] {
		require.Equal(t, orderIDs[index+1], result.OrderId)
		require.Equal(t, jorvikv1.OrderState_ORDER_STATE_CANCELLED, result.State, result)
	}
	f.requireCatalog(orderCount-1, 10*orderCount-10)
}

// So many callers make the client share messages among them.
func TestConcurrentClientCallsGetTheirOwnFreshAnswers(t *testing.T) {
	const orderCount = 300
	f := startFixture(t)
	f.createCatalog(orderCount, 10*orderCount)
	f.placeOrders(newOrders("o", orderCount))
	store := f.newClient()
	var callers errgroup.Group
	for index := range orderCount {
		callers.Go(func() error {
			orderID := fmt.Sprint("o", index)
			cancelled, err := store.CancelOrder(f.ctx, orderID)
			if err != nil {
				return err
			}
			rows, err := store.ReadSnapshot(f.ctx, &jorvikv1.ReadSnapshotRequest{OrderIds: []string{"absent", orderID}, ItemIds: []string{"lamp"}})
			if err != nil {
				return err
			}
			assert.GreaterOrEqual(t, rows.SnapshotTs, cancelled.Order.StateCommitTs)
			if assert.Len(t, rows.Orders, 1) && assert.Len(t, rows.Items, 1) {
				assert.Equal(t, cancelled.Order.String(), rows.Orders[0].String())
				rows.Items[0].Stock = -1
			}
			_, err = store.GetItem(f.ctx, &jorvikv1.GetItemRequest{ItemId: orderID})
			assert.Equal(t, codes.NotFound, status.Code(err))
			item, err := store.GetItem(f.ctx, &jorvikv1.GetItemRequest{ItemId: "lamp"})
			assert.Positive(t, item.GetStock())
			return err
		})
	}
	require.NoError(t, callers.Wait())
	f.requireCatalog(orderCount, 10*orderCount)
}
