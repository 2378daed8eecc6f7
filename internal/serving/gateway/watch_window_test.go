package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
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

// openWatchWindows returns the windows of count watches at cursor, as sized for their first reads.
func (f *fixture) openWatchWindows(t *testing.T, count int, cursor uint64) (windows []*watchWindow) {
	for range count {
		watch, err := f.gateway.orders.WatchOrders(new(jorvikv1.WatchOrdersRequest))
		require.NoError(t, err)
		window := &watchWindow{gateway: f.gateway, watch: watch, cursor: cursor}
		window.resize()
		windows = append(windows, window)
	}
	return windows
}

func TestCatchUpsLeaveAFullWindowToALiveWatch(t *testing.T) {
	f := startSmallFixture(t)
	require.Equal(t, feed.MinWindowBytes, f.openWatchWindows(t, 40, 0)[0].size)
	require.Equal(t, feed.MinWindowBytes, f.openWatchWindows(t, 1, uint64(keyspace.NewTimestamp(time.Now())))[0].size)
}

// A window cannot shrink while it holds rows.
func TestKnownBugLiveWatchesThatFallBehindKeepTheirFullWindows(t *testing.T) {
	f := startSmallFixture(t)
	for _, window := range f.openWatchWindows(t, 40, uint64(keyspace.NewTimestamp(time.Now()))) {
		window.cursor = 0
		window.resize()
	}
	require.Equal(t, feed.SmallWindowBytes, f.openWatchWindows(t, 1, uint64(keyspace.NewTimestamp(time.Now())))[0].size)
}

// The slots do not tell a consumer that would soon be live again from a slow one.
func TestKnownBugResumedWatchGetsASmallWindowBesideCatchUps(t *testing.T) {
	f := startSmallFixture(t)
	f.openWatchWindows(t, int(f.gateway.budget.Limits.WatchWindowCount+1)/2, 0)
	cursor := keyspace.NewTimestamp(time.Now().Add(-feed.MaxLiveSpan - time.Second))
	require.Equal(t, feed.SmallWindowBytes, f.openWatchWindows(t, 1, uint64(cursor))[0].size)
}
