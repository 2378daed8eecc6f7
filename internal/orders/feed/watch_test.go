package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// slowDownShard gives the scans of one shard another round trip.
func (c *mockCluster) slowDownShard(index int, roundTrip time.Duration) {
	getDelay := c.getDelay
	c.getDelay = func(request txn.ScanRequest) time.Duration {
		if c.routes[index].Range.Contains(keyspace.GetPosition(request.Start)) {
			return roundTrip
		}
		return getDelay(request)
	}
}

func TestLatencyOnManyShardsIsOneIntervalAndTheSlowestRoundTrip(t *testing.T) {
	t.Parallel()
	c := newMockCluster(t, 128, 30*time.Millisecond)
	c.slowDownShard(5, 150*time.Millisecond)
	c.addChanges(900_000, 900_000, 0, 3*time.Second)
	follower := c.startConsumer(c.getTimestamp(0))
	c.RunFor(1500 * time.Millisecond)
	follower.maxLatency = 0
	c.RunFor(2 * time.Second)
	follower.requireComplete()
	t.Logf("latency %v, window %d", follower.maxLatency, follower.watch.window.size)
	require.Less(t, follower.maxLatency, 250*time.Millisecond)
	require.Equal(t, 900_000, follower.receivedCount, "a healthy stream repeats nothing")
	c.RunFor(time.Second)
	require.LessOrEqual(t, follower.watch.window.size, 2*MinWindowBytes, "the window of an idle watch")
}

func TestConsumerCatchesUpAlthoughBulkScansAreSlowerThanTheChanges(t *testing.T) {
	t.Parallel()
	const lag = time.Minute
	c := newMockCluster(t, 128, 100*time.Millisecond)
	c.addChanges(450_000, 450_000, -lag, lag/2)
	follower := c.startConsumer(c.getTimestamp(-lag))
	c.RunFor(lag / 2)
	follower.requireComplete()
	require.Less(t, follower.getLag(), 250*time.Millisecond)
	require.Positive(t, c.bulkCount, "scans beyond catchUpSpeed")
}

func TestConsumerWithoutACursorYieldsToOrders(t *testing.T) {
	t.Parallel()
	c := newMockCluster(t, 4, 10*time.Millisecond)
	c.addChanges(100_000, 100_000, -time.Minute, 0)
	follower := c.startConsumer(0)
	follower.afterResponse = func() {
		if follower.last.ResolvedTs == 0 {
			require.LessOrEqual(t, c.returnedCount, (len(c.routes)+c.bulkCount)*flow.MaxScanRows, "only each range's first scan is urgent")
		}
	}
	c.RunFor(2 * time.Second)
	follower.requireComplete()
	require.GreaterOrEqual(t, c.bulkCount, 100_000/flow.MaxScanRows-len(c.routes))
}

func TestWatchHoldsAtMostItsWindow(t *testing.T) {
	t.Parallel()
	for name, sendTime := range map[string]time.Duration{"slow consumer": 300 * time.Millisecond, "small gateway": 0} {
		t.Run(name, func(t *testing.T) {
			c := newMockCluster(t, 64, 20*time.Millisecond)
			c.addChanges(300_000, 300_000, -2*time.Second, time.Second)
			rowBytes := len(c.versions[0].Key) + len(c.versions[0].Value) - 5 // IDs differ in length.
			follower := c.startConsumer(c.getTimestamp(-2 * time.Second))
			follower.sendTime, follower.canGrow = sendTime, sendTime > 0
			for range 3000 {
				c.RunFor(10 * time.Millisecond)
				require.LessOrEqual(t, c.runningBytes+rowBytes*(c.returnedCount-follower.receivedCount), MinWindowBytes+MaxWatchResponseBytes)
			}
			follower.requireComplete()
			require.Equal(t, 300_000, follower.receivedCount)
		})
	}
}

func TestNoOrderGoesBackwardWhenTheFirstPassRenewsItsSnapshot(t *testing.T) {
	c := newMockCluster(t, 2, 5*time.Millisecond)
	c.addChanges(20, 2000, 0, time.Second)
	c.slowDownShard(0, 200*time.Millisecond)
	follower := c.startConsumer(c.getTimestamp(-time.Second))
	c.RunFor(300 * time.Millisecond)
	// Only one scan fails, so the later passes have complete results at older snapshots.
	c.getError = func(request txn.ScanRequest) error {
		if request.SnapshotTS != follower.watch.passes[0].snapshotTS {
			return nil
		}
		c.getError = func(txn.ScanRequest) error { return nil }
		require.Greater(t, len(follower.watch.passes), 2)
		return txn.ErrSnapshotOutOfRange
	}
	c.RunFor(2 * time.Second)
	follower.requireComplete()
}

func TestLoweredCursorDiscardsThePrefetchedPasses(t *testing.T) {
	c := newMockCluster(t, 2, 200*time.Millisecond)
	c.addChanges(100, 100, -2*time.Second, -time.Second)
	follower := c.startConsumer(c.getTimestamp(-time.Second / 2))
	follower.afterResponse = func() {
		require.False(t, follower.watch.IsIdle())
		follower.afterTS, follower.last, follower.afterResponse = c.getTimestamp(-time.Minute), nil, func() {}
		follower.watch.LowerCursor(uint64(follower.afterTS))
	}
	c.RunFor(time.Second)
	follower.requireComplete()
}

func TestRefusalsDelayAStreamAndAnUnavailableShardEndsIt(t *testing.T) {
	c := newMockCluster(t, 8, 80*time.Millisecond)
	c.addChanges(1000, 1000, 0, time.Second)
	follower, responseCount := c.startConsumer(c.getTimestamp(0)), 0
	follower.afterResponse = func() { responseCount++ }
	c.getError = func(txn.ScanRequest) error { return txn.ErrOverloaded }
	c.RunFor(time.Second)
	require.Greater(t, responseCount, 3, "responses that keep the stream alive")
	c.getError = func(txn.ScanRequest) error { return nil }
	c.RunFor(time.Second)
	follower.requireComplete()
	require.Equal(t, 1000, follower.receivedCount)

	c.getError = func(txn.ScanRequest) error { return txn.ErrUnavailable }
	c.RunFor(time.Second)
	require.Equal(t, codes.Unavailable, status.Code(follower.err))
}
