package gateway

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"
)

func TestOpenAPIDocumentIsValidAndDescribesRealCalls(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(10, 100)
	document, err := openapi3.NewLoader().LoadFromData([]byte(f.sendHTTP("GET", "/openapi.json", "").body))
	require.NoError(t, err)
	require.Regexp(t, `^3\.0\.`, document.OpenAPI)
	require.NoError(t, document.Validate(t.Context()))

	validateBody := func(content openapi3.Content, body string) error {
		var value any
		require.NoError(t, json.Unmarshal([]byte(body), &value), body)
		return content.Get("application/json").Schema.Value.VisitJSON(value)
	}
	const placement = `{"order_id": "o", "shopper_id": "alice", "lines": [{"item_id": "lamp", "quantity": "1"}], "amount": "10"}`
	for _, call := range []struct {
		method, route, body string
		expectedStatus      int
	}{
		{"POST", "/v1/orders", placement, http.StatusOK},
		{"GET", "/v1/orders/{order_id}", "", http.StatusOK},                          // Its expires_at is null.
		{"POST", "/v1/orders:cancel", `{"order_id": "never placed"}`, http.StatusOK}, // Its order is null.
		{"POST", "/v1/orders:batchCapture", `{"order_ids": ["o", "absent"]}`, http.StatusOK},
		{"POST", "/v1/items:setAvailability", `{"request_id": "r", "item_ids": ["lamp"], "paused": true}`, http.StatusOK},
		{"GET", "/v1/items", "", http.StatusOK},
		{"GET", "/v1/status", "", http.StatusOK},
		{"GET", "/v1/backup", "", http.StatusOK},
		{"POST", "/v1/expiry:resume", `{}`, http.StatusBadRequest},
	} {
		operation := document.Paths.Value(call.route).GetOperation(call.method)
		if call.body != "" {
			require.NoError(t, validateBody(operation.RequestBody.Value.Content, call.body), call.route)
		}
		response := f.sendHTTP(call.method, strings.ReplaceAll(call.route, "{order_id}", "o"), call.body)
		require.Equal(t, call.expectedStatus, response.statusCode, response.body)
		expected := operation.Responses.Status(response.statusCode)
		if expected == nil {
			expected = operation.Responses.Default()
		}
		require.NoError(t, validateBody(expected.Value.Content, response.body), call.route)
	}
	withoutAmount := strings.Replace(placement, `, "amount": "10"`, "", 1)
	require.ErrorContains(t, validateBody(document.Paths.Value("/v1/orders").Post.RequestBody.Value.Content, withoutAmount), "amount")
}
