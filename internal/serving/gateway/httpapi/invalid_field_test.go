package httpapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestInvalidElementOfAListIsNamed(t *testing.T) {
	const validOrder = `{"order_id": "o", "amount": 1, "lines": [{"item_id": "lamp", "quantity": 1}]}`
	for order, expected := range map[string]string{
		`{"amount": 1, "metadata": {"note": "Enjoy \ud83c"}}`: "orders[2].metadata: ",
		`{"metadata": {"page": 5}}`:                           "orders[2].metadata: ",
		`{"metadata": {"page": null}}`:                        "orders[2].metadata: ",
		`{"metadata": []}`:                                    "orders[2].metadata: ",
		`{"orderId": "o", "amount": 19.99}`:                   "orders[2].amount: ",
		`{"lines": [{"quantity": 1}, {"quantity": "two"}]}`:   "orders[2].lines[1].quantity: ",
		`{"coupon": "A"}`:                                     "orders[2].coupon: ",
		"{\"sale_id\": \"caf\xe9\"}":                          "orders[2].sale_id: ",
		`{"amount": 1, "amount": 2}`:                          "orders[2]: ",
		`null`:                                                "orders[2]: ",
		`[1]`:                                                 "orders[2]: ",
	} {
		body := `{"orders": [` + strings.Repeat(validOrder+",", 2) + order + `]}`
		assert.ErrorContains(t, decodeRequestJSON([]byte(body), new(jorvikv1.BatchPlaceOrdersRequest)), expected)
	}
	assert.ErrorContains(t, decodeRequestJSON([]byte(`{"items": [{"stock": 1}, {"stock": 0.5}]}`), new(jorvikv1.CreateItemsRequest)), "items[1].stock: ")
	for _, body := range []string{`{"orders": {"a": 1}}`, `{"orders": [`, `{"orders" 1}`, `[]`, `5`, `{5}`} {
		assert.ErrorContains(t, decodeRequestJSON([]byte(body), new(jorvikv1.BatchPlaceOrdersRequest)), "proto", body)
	}
}
