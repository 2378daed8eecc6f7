package router_test

import (
	"testing"
	"time"
)

// An accepted loss has given up shard 3, whose leader at b would otherwise get the commands when it returns.
func TestCommandsLeaveAShardThatIsNoLongerListed(t *testing.T) {
	h := newHarness(t, newRoute(shardID, 0, 50, "a"), newRoute(3, 50, 100, "b"))
	sent := h.sendRequest(70)
	h.requireBatches(newBatch("b", 3, sent))
	h.runTask(func() { h.router.HandleDisconnect("b") })
	queued := h.sendRequest(80)

	h.setRoutes(newRoute(shardID, 0, 100, "a"))
	h.RunFor(50 * time.Millisecond)
	h.requireBatches(newBatch("a", shardID, queued, sent))
}
