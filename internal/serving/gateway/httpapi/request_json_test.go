package httpapi

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestJSONNumberWithAnEmptyExponentIsRefused(t *testing.T) {
	for _, amount := range []string{`1e`, `1E`, `1e `, `1.0e`, `1e+`, `"1e"`, `"1e "`} {
		require.Error(t, decodeRequestJSON([]byte(`{"order_id": "o", "amount": `+amount+`}`), new(jorvikv1.PlaceOrderRequest)), amount)
	}
	require.NoError(t, decodeRequestJSON([]byte(`{"order_id": "o", "amount": 1e2}`), new(jorvikv1.PlaceOrderRequest)))
}

func FuzzOrderJSONIsRefusedOnlyWithoutAmount(f *testing.F) {
	for _, field := range []string{``, `"amount": 0,`, `"amount": null,`, `"\u0061mount": "0",`, `"amount": null, "amount": 0,`, `"amount": 0, "amount": null,`, `"amount": "",`} {
		f.Add(strings.Replace(shortOrderJSON, `"amount": 10,`, field, 1))
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, actual := new(jorvikv1.PlaceOrderRequest), new(jorvikv1.PlaceOrderRequest)
		err := decodeRequestJSON([]byte(text), actual)
		if protojson.Unmarshal([]byte(text), expected) != nil {
			require.Error(t, err)
			return
		}
		if expected.OrderId == "" {
			return // Validation refuses it.
		}
		var fields map[string]json.RawMessage
		if json.Unmarshal([]byte(text), &fields) != nil {
			require.True(t, err != nil || actual.Amount != 0, "a free order in invalid JSON")
			return
		}
		require.Equal(t, fields["amount"] != nil && string(fields["amount"]) != "null", err == nil, err)
		expected.IsFree = expected.IsFree || err == nil && expected.Amount == 0
		require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
	})
}

func TestRefundAmountMayBeAbsentButNotNull(t *testing.T) {
	const format = `{"request_id": "r", "order_id": "o", "returned_lines": [{"item_id": "lamp", "quantity": 1}]%s}`
	for _, field := range []string{``, `, "amount": 0`, `, "amount": "5"`} {
		require.NoError(t, decodeRequestJSON(fmt.Appendf(nil, format, field), new(jorvikv1.RefundOrderRequest)), field)
	}
	require.ErrorContains(t, decodeRequestJSON(fmt.Appendf(nil, format, `, "amount": null`), new(jorvikv1.RefundOrderRequest)), "amount is null")
}
