package client_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/client"
)

func TestCallbackThatRepeatsARefusedOrderHasABoundedStack(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		store := newClient(t, client.Config{MaxPendingOrders: 1}, startGateway(t, &mockGateway{answerOrder: dropOrder}))
		store.PlaceOrderAsync(newOrder(0), func(client.Result) {})
		if isClosed {
			store.Close()
		}
		const orderCount = 100_000
		frameCounts, refusalCount := make(chan int, 1), 0
		var repeatOrder func(client.Result)
		repeatOrder = func(client.Result) {
			if refusalCount++; refusalCount < orderCount {
				store.PlaceOrderAsync(newOrder(1), repeatOrder)
				return
			}
			frameCounts <- runtime.Callers(0, make([]uintptr, orderCount))
		}
		repeatOrder(client.Result{})
		require.Less(t, <-frameCounts, orderCount/10)
	}
}

func TestCheckOfHoldTimeoutSupportKeepsTheOrdersDeadline(t *testing.T) {
	const timeout = 4 * time.Second
	gateway := startGateway(t, &mockGateway{})
	store := newClient(t, client.Config{Timeout: timeout}, gateway)
	require.Equal(t, client.StatusCommitted, store.PlaceOrder(t.Context(), newOrder(0)).Status)
	gateway.isPaused.Store(true)
	request := newOrder(1)
	request.HoldTimeoutMs = 60_000
	store.PlaceOrderAsync(request, func(client.Result) {})
	// The second order waits for the first one's check, and starts its own just before its deadline.
	time.Sleep(timeout / 8)
	startTime := time.Now()
	require.Equal(t, client.StatusRefused, store.PlaceOrder(t.Context(), request).Status)
	require.Less(t, time.Since(startTime), timeout*7/4)
}
