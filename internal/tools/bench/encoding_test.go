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
	var actual jorvikv1.PlaceOrdersResponse
	list := reusedList[jorvikv1.PlaceOrderResult, *jorvikv1.PlaceOrderResult]{reset: resetPlaceOrderResult, others: &actual}
	for _, expected := range []*jorvikv1.PlaceOrdersResponse{
		{Results: []*jorvikv1.PlaceOrderResult{{OrderId: "a", Sequence: 1, Outcome: &jorvikv1.Outcome{CommitTs: 7}}, {ErrorCode: 8}}},
		{Results: []*jorvikv1.PlaceOrderResult{{OrderId: "b", Outcome: &jorvikv1.Outcome{ItemId: "c"}}}, Draining: true},
	} {
		encoded, err := proto.Marshal(expected)
		require.NoError(t, err)
		require.Error(t, list.UnmarshalVT(encoded[:len(encoded)-1]))
		require.NoError(t, list.UnmarshalVT(encoded))
		actual.Results = list.elements
		assert.True(t, proto.Equal(expected, &actual), "actual {%v}, expected {%v}", &actual, expected)
	}
}
