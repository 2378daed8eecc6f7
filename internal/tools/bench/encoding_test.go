package bench

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestDirectEncodingEqualsTheGeneratedOne(t *testing.T) {
	for _, fields := range []string{"", "order_ids: long_prefix, hold_timeout_ms: 60000", "min_lines: 100, max_quantity: 100, per_shopper_limit: 300"} {
		spec, err := newDefaultSpec().Override(fields)
		require.NoError(t, err)
		g := newGenerator(Config{Spec: spec, Prefix: strings.Repeat("p", 32), WorkerCount: 1})
		var o order
		var actual []byte
		var requests jorvikv1.PlaceOrdersRequest
		for index := range int64(100) {
			g.generate(index, &o)
			actual, requests.Orders = g.appendStreamedRequest(actual, &o), append(requests.Orders, &jorvikv1.PlaceOrderRequest{})
			g.fillRequest(&o, requests.Orders[index])
		}
		expected, err := proto.Marshal(&requests)
		require.NoError(t, err)
		assert.Equal(t, expected, actual, fields)
	}
}

// A run may continue under the prefix of an earlier release's run.
func TestOrderIDsAreStable(t *testing.T) {
	g := newGenerator(Config{Spec: newDefaultSpec(), Prefix: "test", WorkerCount: 1})
	assert.Equal(t, "bc93782f-ef5e-4b00-903a-026258f22c61", g.getOrderID(0))
}

func TestReusedListKeepsNothingOfThePreviousResponse(t *testing.T) {
	var actual jorvikv1.WatchOrdersResponse
	list := reusedList[jorvikv1.Order, *jorvikv1.Order]{reset: resetOrder, others: &actual}
	for _, expected := range []*jorvikv1.WatchOrdersResponse{
		{Orders: []*jorvikv1.Order{{OrderId: "a", Amount: 1, Lines: []*jorvikv1.OrderLine{{Quantity: 7}}}, {CommitTs: 8}}},
		{Orders: []*jorvikv1.Order{{OrderId: "b", Lines: []*jorvikv1.OrderLine{{ItemId: "c"}}}}, ResolvedTs: 9},
	} {
		encoded, err := proto.Marshal(expected)
		require.NoError(t, err)
		require.Error(t, list.UnmarshalVT(encoded[:len(encoded)-1]))
		require.NoError(t, list.UnmarshalVT(encoded))
		actual.Orders = list.elements
		assert.True(t, proto.Equal(expected, &actual), "actual {%v}, expected {%v}", &actual, expected)
	}
}
