package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestAmountOfZeroNeedsIsFreeOverGRPC(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(10, 100)
	unset, free, contradictory := newOrder("o"), newOrder("o"), newOrder("o")
	unset.Amount, free.Amount, free.IsFree, contradictory.IsFree = 0, 0, true, true
	for _, invalid := range []*jorvikv1.PlaceOrderRequest{unset, contradictory} {
		requireCode(f, codes.InvalidArgument, f.PlaceOrder, invalid)
		require.EqualValues(t, codes.InvalidArgument, f.streamOrders([]*jorvikv1.PlaceOrderRequest{invalid})[0].ErrorCode)
	}
	f.requireCatalog(10, 100)

	// An explicit 0 in JSON has the same contents.
	response := f.sendHTTP("POST", "/v1/orders", `{"order_id": "o", "shopper_id": "alice", "lines": [{"item_id": "lamp", "quantity": 1}], "amount": 0}`)
	require.Equal(t, http.StatusOK, response.statusCode, response.body)
	require.Equal(t, committed, f.placeOrder(free).Status)
	require.Equal(t, 1, countCommitted(f.placeOrders([]*jorvikv1.PlaceOrderRequest{free})))
	f.requireCatalog(9, 100)
}
