package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
)

// batcher builds one message at a time in a buffer that stays in the CPU cache.
type batcher struct {
	// now is the time given to SetTime.
	now     time.Duration
	message []byte
	// flushedNodeCount is the number of destinations of the last Flush.
	flushedNodeCount int
	// replyLatency is a moving average over all shards.
	replyLatency time.Duration
	// roundTrip is the network's, as of the last updateRoundTrip.
	roundTrip time.Duration
	sampler   metrics.Sampler
}

// GetGatherTime returns how long commands should gather between flushes.
func (r *Router) GetGatherTime() time.Duration {
	return flow.GetFanOutGatherTime(r.replyLatency, r.roundTrip, r.flushedNodeCount)
}

// SetTime starts a task of the owner at the given time.
func (r *Router) SetTime(now time.Duration) {
	r.now = now
	r.updateRoutes()
}

// HasQueuedCommands reports whether Flush has work to do.
func (r *Router) HasQueuedCommands() bool { return len(r.pendingShards) > 0 }

// Flush sends the queued commands in one message per destination node. batchID replaces kv.OpenBatchID in them.
func (r *Router) Flush(batchID keyspace.Timestamp) {
	slices.SortFunc(r.pendingShards, func(a, b *shard) int {
		return cmp.Or(cmp.Compare(a.leader, b.leader), cmp.Compare(a.route.ID, b.route.ID))
	})
	r.flushedNodeCount = 0
	for i, target := range r.pendingShards {
		target.isPending = false
		if target.leader == "" {
			target.discardEncodings() // A later flush has another batchID.
			r.markSuspect(target)
			continue
		}
		if r.getMessageSize() >= targetMessageSize {
			r.sendMessage(target.leader)
		}
		r.appendBatches(target, batchID)
		if i+1 == len(r.pendingShards) || r.pendingShards[i+1].leader != target.leader {
			r.sendMessage(target.leader)
			r.flushedNodeCount++
		}
	}
	r.pendingShards = r.pendingShards[:0]
	r.startTicking()
}
