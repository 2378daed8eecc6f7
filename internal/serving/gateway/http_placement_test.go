package gateway

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/serving/gateway/httpapi"
)

// Each request is sent once as it is, and once padded beyond httpapi.MaxSmallBodySize, which selects the transcoder.
func TestPlacementShortcutAnswersAsTheTranscoder(t *testing.T) {
	f := startFixture(t)
	f.sendHTTP("POST", "/v1/items", `{"items": [{"item_id": "lamp", "stock": 1000}]}`)
	f.sendHTTP("POST", "/v1/accounts", `{"accounts": [{"shopper_id": "alice", "balance": 1000}]}`)
	variableParts := regexp.MustCompile(`"commit_ts":"[1-9]\d*"|\s|\x{a0}`)
	orderCount := 0
	sendOrder := func(body string, headers []string) httpResponse {
		orderCount++
		response := f.sendHTTP("POST", "/v1/orders", strings.Replace(body, `"o"`, fmt.Sprintf(`"order-%03d"`, orderCount), 1), headers...)
		response.body = variableParts.ReplaceAllString(response.body, "")
		response.header.Del("Date")
		response.header.Del("Content-Length")
		return response
	}
	for _, test := range []struct {
		body     string
		headers  []string
		expected int
	}{
		{orderJSON, nil, http.StatusOK},
		{strings.Replace(orderJSON, "lamp", "absent", 1), nil, http.StatusOK},
		{strings.Replace(orderJSON, "alice", "", 1), nil, http.StatusBadRequest},
		{strings.Replace(orderJSON, "amount", "amont", 1), nil, http.StatusBadRequest},
		{orderJSON + "}", nil, http.StatusBadRequest},
		{orderJSON, []string{"Grpc-Timeout", "1M"}, http.StatusOK},
		{orderJSON, []string{"Grpc-Timeout", "1n"}, http.StatusGatewayTimeout},
		{orderJSON, []string{"Grpc-Timeout", "soon"}, http.StatusBadRequest},
		{orderJSON, []string{"Accept", "application/x-protobuf", "Content-Type", "text/plain"}, http.StatusOK},
		{orderJSON, []string{"X-Http-Method-Override", "GET", "Content-Type", "application/x-www-form-urlencoded"}, http.StatusOK},
		{orderJSON, []string{"Te", "trailers", "Grpc-Metadata-Key-Bin", "?"}, http.StatusOK},
	} {
		expected := sendOrder(test.body+strings.Repeat(" ", httpapi.MaxSmallBodySize), test.headers)
		require.Equal(t, test.expected, expected.statusCode, "%s %v: %s", test.body, test.headers, expected.body)
		require.Equal(t, expected, sendOrder(test.body, test.headers), "%s %v", test.body, test.headers)
	}
}
