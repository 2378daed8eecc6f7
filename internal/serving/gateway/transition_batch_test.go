package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/orders/order"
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

func TestBatchReplyFitsTheDefaultMessageSize(t *testing.T) {
	const orderCount = 330
	f := startFixture(t)
	f.createAccount("alice", 10*orderCount)
	var items []*jorvikv1.Item
	var lines []*jorvikv1.OrderLine
	for index := range jorvikv1.MaxLineCount {
		itemID := fmt.Sprintf("%0*d", jorvikv1.MaxIdentifierSize, index)
		items, lines = append(items, &jorvikv1.Item{ItemId: itemID, Stock: orderCount}), append(lines, &jorvikv1.OrderLine{ItemId: itemID, Quantity: 1})
	}
	callOK(f, f.CreateItems, &jorvikv1.CreateItemsRequest{Items: items})
	orders := newOrders("o", orderCount)
	var orderIDs []string
	for _, request := range orders {
		request.Lines, orderIDs = lines, append(orderIDs, request.OrderId)
	}
	require.Equal(t, orderCount, countCommitted(f.placeOrders(orders)))

	var refusedIDs []string
	for _, result := range callOK(f, f.BatchCaptureOrders, &jorvikv1.BatchCaptureOrdersRequest{OrderIds: orderIDs, IncludeOrders: true}).Results {
		if codes.Code(result.ErrorCode) == codes.ResourceExhausted {
			refusedIDs = append(refusedIDs, result.OrderId)
			require.Equal(t, jorvikv1.OrderState_ORDER_STATE_HELD, callOK(f, f.GetOrder, &jorvikv1.GetOrderRequest{OrderId: result.OrderId}).State)
		}
	}
	require.NotEmpty(t, refusedIDs)
	require.Less(t, len(refusedIDs), orderCount)

	body := fmt.Sprintf(`{"include_orders": true, "order_ids": ["%s"]}`, strings.Join(orderIDs, `", "`))
	waitUntil(t, func() bool { // A busy machine may refuse some orders.
		return strings.Count(f.sendHTTP("POST", "/v1/orders:batchCapture", body).body, `"shopper_id"`) == orderCount
	})
}

func TestBatchOfMalformedIDsHasADecodableReply(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(1, 10)
	f.placeOrder(newOrder("o"))
	for _, malformed := range []string{strings.Repeat("\x01", jorvikv1.MaxIdentifierSize), strings.Repeat("x", 500)} {
		orderIDs := append(slices.Repeat([]string{malformed}, jorvikv1.MaxBatchSize-1), "o")
		results := callOK(f, f.BatchCancelOrders, &jorvikv1.BatchCancelOrdersRequest{OrderIds: orderIDs}).Results
		require.EqualValues(t, codes.InvalidArgument, results[len(results)-2].ErrorCode)
		require.Equal(t, jorvikv1.OrderState_ORDER_STATE_CANCELLED, results[len(results)-1].State)
	}
	// The standard encoder refuses invalid UTF-8 as its decoder does. The client's sends it.
	results, err := f.newClient().BatchCancelOrders(f.ctx, []string{"caf\xe9", "o"})
	require.NoError(t, err)
	require.EqualValues(t, codes.InvalidArgument, results[0].ErrorCode)
	_, err = proto.Marshal(&jorvikv1.BatchCancelOrdersResponse{Results: results})
	require.NoError(t, err)
}
