package httpapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

const batchJSON = `{"orders": [` + shortOrderJSON + `, ` + fullOrderJSON + `,` + shortOrderJSON + `]}`

func TestPlainBatchTakesTheShortcut(t *testing.T) {
	require.True(t, decodePlainBatch(batchJSON, new(jorvikv1.BatchPlaceOrdersRequest)))
	fieldCount, entryCount := countJSONFields([]byte(batchJSON), true)
	require.Equal(t, []int{4, 1}, []int{fieldCount, entryCount})
}

func FuzzPlainBatchDecoderMatchesGeneralDecoder(f *testing.F) {
	for _, text := range []string{batchJSON, batchJSON + "}", `{"orders": []}`, `{"orders": [null]}`, `{}`} {
		f.Add(text)
	}
	f.Add(strings.Replace(batchJSON, `"orders"`, `"order"`, 1))
	f.Add(strings.Replace(batchJSON, `10`, `0`, 1))
	f.Add(`{"orders": [` + shortOrderJSON + `], "orders": [` + shortOrderJSON + `]}`)
	f.Fuzz(func(t *testing.T, text string) {
		expected, actual := new(jorvikv1.BatchPlaceOrdersRequest), new(jorvikv1.BatchPlaceOrdersRequest)
		if decodePlainBatch(text, actual) {
			require.NoError(t, decodeRequestJSON([]byte(text), expected))
		}
		require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
	})
}

func TestBatchResponseEncoderMatchesProtojson(t *testing.T) {
	committed := &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, CommitTs: 1 << 63}
	results := []*jorvikv1.PlaceOrderResult{
		{OrderId: "a", Outcome: committed, State: jorvikv1.OrderState_ORDER_STATE_HELD},
		{OrderId: `"é\`, Sequence: 1, Outcome: committed},
		{OrderId: "c", Sequence: 2, Outcome: &jorvikv1.Outcome{RejectReason: 1, ItemId: `"`}},
		{OrderId: "d", Sequence: 3, ErrorCode: 8, ErrorMessage: "overload"},
		{Sequence: 4, ErrorCode: 3, ErrorMessage: `order_id "" is invalid`},
	}
	for count := range len(results) + 1 {
		response := &jorvikv1.BatchPlaceOrdersResponse{Results: results[:count]}
		expected, err := ResponseFormat.Marshal(response)
		require.NoError(t, err)
		actual, err := encodeBatchResponse(response)
		require.NoError(t, err)
		require.JSONEq(t, string(expected), string(actual))
	}
}
