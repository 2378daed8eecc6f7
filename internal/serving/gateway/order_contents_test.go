package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// newPricedOrder has a line amount, and metadata of the largest size.
func newPricedOrder(orderID string) *jorvikv1.PlaceOrderRequest {
	request := newOrder(orderID)
	request.Lines[0].Amount = new(request.Amount)
	request.Metadata = map[string]string{"a": "", "b": strings.Repeat("é", (jorvikv1.MaxMetadataSize-2)/2)}
	return request
}

func TestLineAmountsAndMetadataArePartOfTheContents(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(1, 1000)
	store := f.newClient()
	for _, orderID := range []string{"committed", "rejected"} {
		expected := store.PlaceOrder(f.ctx, newPricedOrder(orderID))
		require.NoError(t, expected.Err)
		require.Equal(t, orderID, expected.Status.String())
		requireEqualMessages(t, expected.Outcome, f.placeOrder(newPricedOrder(orderID)))
		for _, change := range []func(*jorvikv1.PlaceOrderRequest){
			func(r *jorvikv1.PlaceOrderRequest) { r.Lines[0].Amount = nil },
			func(r *jorvikv1.PlaceOrderRequest) { r.Metadata = nil },
			func(r *jorvikv1.PlaceOrderRequest) { delete(r.Metadata, "a") },
			func(r *jorvikv1.PlaceOrderRequest) { r.Metadata["a"], r.Metadata["b"] = r.Metadata["b"], "" },
		} {
			other := newPricedOrder(orderID)
			change(other)
			requireCode(f, codes.AlreadyExists, f.PlaceOrder, other)
			require.Equal(t, codes.AlreadyExists, status.Code(store.PlaceOrder(f.ctx, other).Err))
		}
	}
	excessive := newPricedOrder("excessive")
	excessive.Metadata["c"] = ""
	require.Equal(t, codes.InvalidArgument, status.Code(store.PlaceOrder(f.ctx, excessive).Err))

	captured, err := store.CaptureOrder(f.ctx, "committed")
	require.NoError(t, err)
	requireEqualMessages(t, newPricedOrder("committed"), captured.BuildRequest())
	requireEqualMessages(t, captured, callOK(f, f.ListOrders, &jorvikv1.ListOrdersRequest{ShopperId: captured.ShopperId}).Orders[0])
}

func TestLargestHTTPBatchMayHaveMetadata(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(1, 1000)
	orders := make([]string, jorvikv1.MaxBatchSize)
	for index := range orders {
		// Only the first is valid, so that the others are not placed.
		orders[index] = fmt.Sprintf(`{"order_id": "o", "shopper_id": "alice", "amount": 7, "metadata": {"a": "1", "b": "2"},
			"lines": [{"item_id": "lamp", "quantity": 1, "amount": %d}]}`, 7+index)
	}
	response := f.sendHTTP("POST", "/v1/orders:batchPlace", `{"orders": [`+strings.Join(orders, ",")+`]}`)
	require.Equal(t, 1, strings.Count(response.body, "OUTCOME_STATUS_COMMITTED"))
	body := strings.ReplaceAll(f.sendHTTP("GET", "/v1/orders/o", "").body, " ", "")
	require.Contains(t, body, `"per_shopper_limit":"0","amount":"7"`)
	require.Contains(t, body, `"metadata":{"a":"1","b":"2"}`)
}
