package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func TestWindowOfAKeyOutlastsThePauseBetweenItsBursts(t *testing.T) {
	const burstSize = 8 * flow.KeyFloor
	h := newOneShardHarness(t)
	addWaiters := func(count int) []*request {
		waiters := newRequests(count)
		h.sendRequests(defaultTimeout, waiters...)
		for _, waiter := range waiters {
			h.deliverReplies("a", newLeaderHeader(1), kv.StatusOK, &request{id: waiter.id | kv.WaitNotice})
		}
		return waiters
	}
	h.deliverReplies("a", newLeaderHeader(1), kv.StatusOK, addWaiters(burstSize)...)
	addWaiters(burstSize / 2)
	h.RunFor(700 * time.Millisecond)
	h.runTask(func() {
		window := h.router.FindKeyWindow(keyspace.Position(0).Key())
		require.Equal(t, flow.StateOpen, window.GetState(h.process.Now(), flow.PriorityHigh))
	})
}
