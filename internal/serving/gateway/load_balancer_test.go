package gateway

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

func TestGatewayServesButIsNotReadyDuringDrainDelay(t *testing.T) {
	t.Parallel()
	f := startGateway(t, startCluster(t, 1), func(config *Config) { config.DrainDelay = 3 * time.Second })
	f.createCatalog(5, 100)
	go func() { _ = f.closeGateway() }() // The fixture's clean-up checks the error.
	waitUntil(t, func() bool {
		response, err := healthpb.NewHealthClient(f.connection).Check(f.ctx, &healthpb.HealthCheckRequest{})
		return err == nil && response.Status == healthpb.HealthCheckResponse_NOT_SERVING && f.gateway.isClosing.Load()
	})
	require.Equal(t, http.StatusServiceUnavailable, f.sendHTTP("GET", "/readyz", "").statusCode)
	require.Equal(t, http.StatusOK, f.sendHTTP("POST", "/v1/orders", orderJSON).statusCode)
	require.Equal(t, committed, callOK(f, f.PlaceOrder, newOrder("during-delay")).Outcome.Status)
}

// countingListener counts the connections that it has accepted.
type countingListener struct {
	net.Listener
	count atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	l.count.Add(1)
	return connection, err
}

func TestMaxConnectionAgeReplacesConnectionsAndFailsNoOrder(t *testing.T) {
	t.Parallel()
	const stock, callerCount, connectionCount = 1_000_000, 10, 4
	var grpcListener, httpListener countingListener
	f := startGateway(t, startCluster(t, 1), func(config *Config) {
		grpcListener.Listener, httpListener.Listener = config.Listener, config.HTTPListener
		config.Listener, config.HTTPListener, config.MaxConnectionAge = &grpcListener, &httpListener, 300*time.Millisecond
	})
	f.gateway.policy.GracePeriod = waitTimeout
	f.createCatalog(stock, 10*stock)
	store, err := client.New(client.Config{Addresses: []string{grpcListener.Addr().String()}, DisableRetries: true, FailoverTimeout: waitTimeout})
	require.NoError(t, err)
	defer store.Close()

	// Only the stream and the HTTP client open connections from here on.
	expectedCount := grpcListener.count.Load() + connectionCount
	var orderCount atomic.Int64
	var callers sync.WaitGroup
	ctx, cancel := context.WithCancel(f.ctx)
	for range callerCount {
		callers.Go(func() {
			for ctx.Err() == nil {
				result := store.PlaceOrder(f.ctx, newOrder(fmt.Sprint(orderCount.Add(1))))
				assert.Equal(t, client.StatusCommitted, result.Status, result.Err)
			}
		})
	}
	for deadline := time.Now().Add(waitTimeout); grpcListener.count.Load() < expectedCount || httpListener.count.Load() < connectionCount; {
		if !assert.True(t, time.Now().Before(deadline), "the connections were not replaced") {
			break
		}
		assert.Equal(t, http.StatusOK, f.sendHTTP("GET", "/v1/items/lamp", "").statusCode)
		time.Sleep(10 * time.Millisecond)
	}
	cancel()
	callers.Wait()
	require.Equal(t, stock-orderCount.Load(), callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp"}).Stock)
}
