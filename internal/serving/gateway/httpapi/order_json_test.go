package httpapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

const shortOrderJSON = `{"order_id": "o", "shopper_id": "alice", "amount": 10, "lines": [{"item_id": "lamp", "quantity": 1}]}`

const fullOrderJSON = `{"order_id":"o","shopper_id":"alice","coupon_code":"c","amount":"10","sale_id":"s",
	"lines":[{"item_id":"lamp","quantity":1,"per_shopper_limit":0},{"item_id":"rug","quantity":"2","amount":0}],
	"metadata":{"channel":"app","":""}}`

func TestPlainOrdersTakeTheShortcut(t *testing.T) {
	for _, text := range []string{shortOrderJSON, fullOrderJSON} {
		require.True(t, decodePlainOrder(text, new(jorvikv1.PlaceOrderRequest)), text)
	}
}

func FuzzPlainOrderDecoderMatchesGeneralDecoder(f *testing.F) {
	f.Add(strings.Replace(shortOrderJSON, `"amount": 10,`, "", 1))
	f.Add(shortOrderJSON)
	f.Add(fullOrderJSON)
	for _, amount := range []string{`0`, `"0"`, `010`, `1e1`, `10.5`, `-10`, `"+10"`, `""`, `" 10"`, `null`, `9223372036854775808`, `1,"amount":2`, `1,`, `1,"amont":2`} {
		f.Add(strings.Replace(shortOrderJSON, "10", amount, 1))
	}
	for _, orderID := range []string{`"\u006f"`, `"a\"b"`, "\"\xff\"", "\"\t\"", `"o`} {
		f.Add(strings.Replace(shortOrderJSON, `"o"`, orderID, 1))
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, actual := new(jorvikv1.PlaceOrderRequest), new(jorvikv1.PlaceOrderRequest)
		if decodePlainOrder(text, actual) {
			require.NoError(t, decodeRequestJSON([]byte(text), expected))
			require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
		}
	})
}

func FuzzPlainResponseEncoderMatchesProtojson(f *testing.F) {
	f.Add(int32(jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED), int32(0), int32(jorvikv1.OrderState_ORDER_STATE_CANCELLED), uint64(1)<<63, "")
	f.Add(int32(jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED), int32(jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT), int32(0), uint64(0), "<lamp>")
	f.Add(int32(jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED), int32(1), int32(0), uint64(0), `"\`)
	f.Add(int32(99), int32(99), int32(0), uint64(0), "")
	f.Add(int32(jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED), int32(0), int32(99), uint64(1), "")
	f.Fuzz(func(t *testing.T, status, reason, state int32, commitTS uint64, itemID string) {
		outcome := &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus(status), RejectReason: jorvikv1.RejectReason(reason), CommitTs: commitTS, ItemId: itemID}
		response := &jorvikv1.PlaceOrderResponse{Outcome: outcome, State: jorvikv1.OrderState(state)}
		if actual, isPlain := encodePlainResponse(response); isPlain {
			expected, err := ResponseFormat.Marshal(response)
			require.NoError(t, err)
			require.JSONEq(t, string(expected), string(actual))
		}
	})
}

func BenchmarkOrderJSON(b *testing.B) {
	response := &jorvikv1.PlaceOrderResponse{Outcome: &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, CommitTs: 1 << 58}}
	for name, convert := range map[string]func(){
		"decode/plain":     func() { decodePlainOrder(fullOrderJSON, new(jorvikv1.PlaceOrderRequest)) },
		"decode/protojson": func() { _ = protojson.Unmarshal([]byte(fullOrderJSON), new(jorvikv1.PlaceOrderRequest)) },
		"encode/plain":     func() { encodePlainResponse(response) },
		"encode/protojson": func() { _, _ = ResponseFormat.Marshal(response) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				convert()
			}
		})
	}
}

func TestJSONFieldsIncludeTheElementsOfArrays(t *testing.T) {
	for text, expected := range map[string]int{``: 0, `{"a": 1}`: 1, `{"a": "[,\",{", "b": [{"c": 1, "d": 2}, {}, "\\", 4]}`: 5} {
		fieldCount, _ := countJSONFields([]byte(text), false)
		require.Equal(t, expected, fieldCount, text)
	}
}
