package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// The metrics are the process's, so this test does not run in parallel.
func TestUnfinishedRestoreShowsInTheMetricsWithItsRefusedBatches(t *testing.T) {
	f := startGateway(t, startCluster(t, 1), func(*Config) {})
	callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: 1 << 40})
	getRefusedCount := func() float64 { return getMetricValue(t, "jorvik_gateway_orders_total", "refused") }
	expectedCount := getRefusedCount() + 5 + 2
	requireCode(f, codes.ResourceExhausted, f.BatchPlaceOrders, &jorvikv1.BatchPlaceOrdersRequest{Orders: newOrders("o", 5)})
	response := f.sendHTTP("POST", "/v1/orders:batchPlace", `{"orders": [`+orderJSON+","+orderJSON+"]}")
	require.Equal(t, http.StatusTooManyRequests, response.statusCode)
	waitUntil(t, func() bool { return getRefusedCount() >= expectedCount })
	require.Equal(t, expectedCount, getRefusedCount())

	waitUntil(t, func() bool {
		metrics := f.sendHTTP("GET", "/metrics", "").body
		return strings.Contains(metrics, `jorvik_conditions{code="RESTORE_UNFINISHED"} 1`) && strings.Contains(metrics, `jorvik_ready{role="gateway"} 1`)
	})
}

func TestHTTPWatchIsCountedUnderItsMethodAndCode(t *testing.T) {
	f := startFixture(t)
	for path, method := range map[string]string{"/v1/orders:watch?unknown=1": "WatchOrders", "/v1/items:watch": "WatchItems"} {
		require.Equal(t, http.StatusBadRequest, f.sendHTTP("GET", path, "").statusCode)
		waitUntil(t, func() bool {
			return strings.Contains(f.sendHTTP("GET", "/metrics", "").body, `jorvik_gateway_calls_total{code="InvalidArgument",method="`+method+`"`)
		})
	}
	require.NotContains(t, f.sendHTTP("GET", "/metrics", "").body, `:watch"`)
}
