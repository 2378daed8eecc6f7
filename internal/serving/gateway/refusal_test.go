package gateway

import (
	"encoding/base64"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/httpapi"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/traffic"
)

func TestHealthCheckNeedsNoHost(t *testing.T) {
	f := startFixture(t)
	for path, expected := range map[string]int{"/healthz": http.StatusOK, "/v1/items": http.StatusForbidden} {
		require.Equal(t, expected, readStatusCode(t, f.sendRawHTTP("GET "+path+" HTTP/1.0\r\n\r\n")), path)
	}
}

func TestUnaryOrdersThatTheGatewayRefusesAreCounted(t *testing.T) {
	f := startSmallFixture(t)
	waitUntil(t, func() bool { return len(f.gateway.traffic.GetReport().Samples) > 0 })
	refuseOrders := func() {
		requireCode(f, codes.ResourceExhausted, f.PlaceOrder, newOrder("o"))
		requireCode(f, codes.ResourceExhausted, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: "o"})
		require.Contains(t, []int{http.StatusTooManyRequests, http.StatusServiceUnavailable}, f.sendHTTP("POST", "/v1/orders", orderJSON).statusCode)
	}
	filler := &budget.Reservation{Budget: f.gateway.budget.Memory.OpenConnectionBudget(nil)}
	filler.ForceGrowth(f.gateway.budget.Memory.Capacity)
	refuseOrders()
	filler.Release()
	f.gateway.budget.CallCount.Add(f.gateway.budget.Limits.CallCount)
	refuseOrders()
	f.gateway.budget.CallCount.Add(-f.gateway.budget.Limits.CallCount)
	f.gateway.phase.retryAt.Store(new(time.Now().Add(time.Hour)))
	f.gateway.phase.openState.Store(nil)
	refuseOrders()
	waitUntil(t, func() bool { return f.countRefusedOrders() == 6 })
}

// countRefusedOrders sums the closed samples, except the first.
func (f *fixture) countRefusedOrders() int {
	samples, count := f.gateway.traffic.GetReport().Samples, 0.0
	for index := 1; index < len(samples); index++ {
		duration := time.Duration(samples[index].UnixMilliseconds-samples[index-1].UnixMilliseconds) * time.Millisecond
		count += samples[index].Rates["refused"] * max(duration, traffic.SampleInterval/2).Seconds()
	}
	return int(count + 0.5)
}

func TestGETWithFieldsInItsBodyIsRefused(t *testing.T) {
	f := startFixture(t)
	response := f.sendHTTP("GET", "/v1/orders", `{"shopper_id": "alice"}`)
	require.Equal(t, http.StatusBadRequest, response.statusCode)
	require.Contains(t, response.body, "not in the body")
}

func TestOnlyAPageLoadGetsABasicChallenge(t *testing.T) {
	f := startTokenFixture(t)
	response := f.sendHTTP("GET", "/v1/status", "", "X-Requested-With", "fetch")
	require.Equal(t, http.StatusUnauthorized, response.statusCode)
	require.Equal(t, []string{httpapi.BearerChallenge}, response.header.Values("Www-Authenticate"))

	bearer := f.authorizations[security.RoleStock]
	basic := "Basic " + base64.StdEncoding.EncodeToString([]byte("user:"+strings.TrimPrefix(bearer, "Bearer ")))
	require.Contains(t, f.sendHTTP("GET", "/", "", "Authorization", basic, "Accept", "text/html,*/*").header.Values("Www-Authenticate"), `Basic realm="jorvik"`)
	require.Equal(t, http.StatusForbidden, f.sendHTTP("GET", "/", "", "Authorization", basic).statusCode)
	require.Equal(t, http.StatusForbidden, f.sendHTTP("GET", "/", "", "Authorization", bearer, "Accept", "text/html").statusCode)
}
