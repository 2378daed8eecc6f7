package client_test

import (
	"runtime"
	"testing"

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
