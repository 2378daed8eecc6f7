package gateway

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/admission"
)

func TestSlowOrderIsLoggedWithItsIDAndToken(t *testing.T) {
	t.Parallel()
	tokenFile := filepath.Join(t.TempDir(), "tokens")
	token, err := security.CreateToken(tokenFile, security.Token{Name: "checkout", Role: security.RoleAdmin})
	require.NoError(t, err)
	authenticator, err := security.Options{}.LoadAuthenticator(tokenFile)
	require.NoError(t, err)
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, logFile.Close()) })
	f := startGateway(t, startCluster(t, 1), func(config *Config) {
		config.Authenticator, config.SlowOrderThreshold = authenticator, time.Nanosecond
		config.Logger = slog.New(slog.NewTextHandler(logFile, nil))
	})
	f.ctx = metadata.AppendToOutgoingContext(f.ctx, admission.AuthorizationKey, "Bearer "+token)
	f.createCatalog(2, 100)
	f.placeOrder(newOrder("unary"))
	f.placeOrders(newOrders("streamed", 1))
	waitUntil(t, func() bool {
		log, err := os.ReadFile(logFile.Name())
		return err == nil && strings.Contains(string(log), "order_id=unary token=checkout result=committed") &&
			strings.Contains(string(log), "order_id=streamed0 token=checkout result=committed")
	})
}

// getMetricValue returns the value of a gateway's gauge, or of its counter with the one label labelValue.
func getMetricValue(t *testing.T, name, labelValue string) float64 {
	families, err := metrics.GatewayRegistry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name && (labelValue == "" || metric.GetLabel()[0].GetValue() == labelValue) {
				return metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	require.FailNow(t, "no such metric", "%s %s", name, labelValue)
	return 0
}

// The metrics are the process's, so this test does not run in parallel.
func TestMetricsCountRejectionsAndTransitions(t *testing.T) {
	f := startGateway(t, startCluster(t, 1), func(*Config) {})
	expectedValues := map[[2]string]float64{
		{"jorvik_gateway_rejections_total", "sold_out"}:           2,
		{"jorvik_gateway_rejections_total", "account_not_found"}:  1,
		{"jorvik_gateway_rejections_total", "insufficient_funds"}: 0,
		{"jorvik_gateway_orders_total", "rejected"}:               3,
		{"jorvik_gateway_captures_total", "succeeded"}:            3,
		{"jorvik_gateway_captures_total", "failed"}:               1,
		{"jorvik_gateway_cancellations_total", "succeeded"}:       1,
		{"jorvik_gateway_cancellations_total", "failed"}:          1,
	}
	for series := range expectedValues {
		expectedValues[series] += getMetricValue(t, series[0], series[1])
	}
	f.createCatalog(4, 100)
	stranger := newOrder("stranger")
	stranger.ShopperId = "unknown"
	f.placeOrder(stranger)
	require.Equal(t, 4, countCommitted(f.placeOrders(newOrders("o", 4))))
	callOK(f, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: "o0"})
	callOK(f, f.BatchCaptureOrders, &jorvikv1.BatchCaptureOrdersRequest{OrderIds: []string{"o1", "o2", "absent"}})
	// A snapshot read waits for the commits, so that the stock is sold out and not reserved.
	f.requireCatalog(0, 60)
	f.placeOrder(newOrder("late"))
	f.placeOrders(newOrders("late", 1))
	callOK(f, f.BatchCancelOrders, &jorvikv1.BatchCancelOrdersRequest{OrderIds: []string{"o0", "o3"}})
	for series, expected := range expectedValues {
		waitUntil(t, func() bool { return getMetricValue(t, series[0], series[1]) >= expected })
		require.Equal(t, expected, getMetricValue(t, series[0], series[1]), series)
	}
}
