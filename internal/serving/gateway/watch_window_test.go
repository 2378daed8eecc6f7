package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/feed"
)

func TestWatchesBeyondTheirShareGetSmallWindowsAndEveryOrder(t *testing.T) {
	const watchCount, orderCount = 40, 5000
	f := startSmallFixture(t)
	require.Equal(t, orderCount, countCommitted(f.placeOrders(newOrders("o", orderCount))))
	var windows []*watchWindow
	var retainedCost int64
	for range watchCount {
		watch, err := f.gateway.orders.WatchOrders(new(jorvikv1.WatchOrdersRequest))
		require.NoError(t, err)
		window := &watchWindow{gateway: f.gateway, watch: watch}
		retainedCost += window.resize() + window.estimateBaseCost()
		windows = append(windows, window)
	}
	require.Less(t, retainedCost, f.gateway.budget.Memory.Capacity/3)
	require.Equal(t, []int{feed.MinWindowBytes, feed.SmallWindowBytes}, []int{windows[0].size, windows[watchCount-1].size})

	stream, err := f.WatchOrders(f.ctx, new(jorvikv1.WatchOrdersRequest))
	require.NoError(t, err)
	for orderIDs := (map[string]bool{}); len(orderIDs) < orderCount; {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Less(t, response.SizeVT(), 4*feed.SmallWindowBytes)
		for _, order := range response.Orders {
			orderIDs[order.OrderId] = true
		}
	}

	require.Zero(t, windows[0].finishRead())
	waitUntil(t, func() bool { // The stream may have the slot during a read.
		windows[watchCount-1].resize()
		return windows[watchCount-1].size == feed.MinWindowBytes
	})
}
