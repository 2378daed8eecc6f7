package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/serving/gateway/httpapi"
)

func TestJSONRequiresNumbersWhoseDefaultIsHarmful(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(100, 100)
	// An order takes the shortcut, the shortcut's general decoder, and the transcoder.
	forms := []func(body string) string{
		func(body string) string { return body },
		func(body string) string { return strings.Replace(body, `"shopper_id"`, `"shopperId"`, 1) },
		func(body string) string { return body + strings.Repeat(" ", httpapi.MaxSmallBodySize) },
	}
	// Each format takes a unique ID and the field under test.
	for _, test := range []struct{ path, format, field, fieldPath, expected string }{
		{"/v1/orders", `{"order_id": %q, "shopper_id": "alice", "lines": [{"item_id": "lamp", "quantity": 1}]%s}`, "amount", "amount", "OUTCOME_STATUS_COMMITTED"},
		{"/v1/items", `{"items": [{"item_id": "a%[1]s", "stock": 0}, {"item_id": %[1]q%[2]s}]}`, "stock", "items[1].stock", "[]"},
		{"/v1/accounts", `{"accounts": [{"shopper_id": %q%s}]}`, "balance", "accounts[0].balance", "[]"},
		{"/v1/items:adjust", `{"request_id": %q, "item_id": "lamp"%s}`, "delta", "delta", "commit_ts"},
		{"/v1/accounts:adjust", `{"request_id": %q, "shopper_id": "alice"%s}`, "delta", "delta", "commit_ts"},
	} {
		for formIndex, applyForm := range forms {
			for valueIndex, value := range []string{`0`, `"0"`, `0.0`, `1`} {
				send := func(field string) httpResponse {
					return f.sendHTTP("POST", test.path, applyForm(fmt.Sprintf(test.format, fmt.Sprint(test.path, formIndex, valueIndex), field)))
				}
				for _, field := range []string{"", fmt.Sprintf(`, %q: null`, test.field)} {
					response := send(field)
					require.Equal(t, http.StatusBadRequest, response.statusCode, "%s, form %d: %s", test.path, formIndex, response.body)
					require.JSONEq(t, fmt.Sprintf(`{"code": 3, "message": "%s is absent or null; it is required, and may be 0"}`, test.fieldPath), response.body)
				}
				// The refusals have not used the ID.
				response := send(fmt.Sprintf(`, %q: %s`, test.field, value))
				require.Equal(t, http.StatusOK, response.statusCode, "%s, form %d: %s", test.path, formIndex, response.body)
				require.Contains(t, response.body, test.expected)
			}
		}
	}
}

func TestGRPCAcceptsFreeOrders(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(2, 0)
	orders := newOrders("o", 2)
	orders[0].Amount, orders[1].Amount = 0, 0
	orders[0].IsFree, orders[1].IsFree = true, true
	require.Equal(t, committed, f.placeOrder(orders[0]).Status)
	require.Equal(t, 1, countCommitted(f.placeOrders(orders[1:])))
}

func TestNoRouteIgnoresAQueryParameter(t *testing.T) {
	f := startFixture(t)
	var document struct {
		Paths map[string]map[string]json.RawMessage
	}
	require.NoError(t, json.Unmarshal([]byte(f.sendHTTP("GET", "/openapi.json", "").body), &document))
	targets := []string{"/v1/orders/a?order_id=b", "/v1/items/a?itemId=b", "/v1/outcomes/a?order_id=b"}
	for path, operations := range document.Paths {
		if operations["get"] != nil {
			targets = append(targets, strings.NewReplacer("{", "", "}", "").Replace(path)+"?misspelt=1")
		}
	}
	require.Contains(t, targets, "/v1/outcomes/order_id?misspelt=1")
	for _, target := range targets {
		response := f.sendHTTP("GET", target, "")
		require.Equal(t, http.StatusBadRequest, response.statusCode, target)
		require.Contains(t, response.body, "query parameter", target)
	}
}
