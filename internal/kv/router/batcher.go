package router

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// targetMessageSize starts a new message, well below the transport's limit.
const targetMessageSize = 512 << 10

// batcher builds one message at a time in a buffer that stays in the CPU cache.
type batcher struct {
	// now is the time given to SetTime.
	now     time.Duration
	message []byte
	// removedQueuedCount counts the requests that have ended while they were queued.
	removedQueuedCount uint64
	// flushedNodeCount is the number of destinations of the last Flush.
	flushedNodeCount int
	// replyLatency is a moving average over all shards.
	replyLatency time.Duration
	sampler      metrics.Sampler
}

// GetGatherTime returns how long commands should gather between flushes.
func (r *Router) GetGatherTime() time.Duration {
	return flow.GetFanOutGatherTime(r.replyLatency, r.flushedNodeCount)
}

// SetTime starts a task of the owner at the given time.
func (r *Router) SetTime(now time.Duration) {
	r.now = now
	r.updateRoutes()
}

// HasQueuedCommands reports whether Flush has work to do.
func (r *Router) HasQueuedCommands() bool { return len(r.pendingShards) > 0 }

// Flush sends the queued commands in one message per destination node.
func (r *Router) Flush() {
	slices.SortFunc(r.pendingShards, func(a, b *shard) int {
		return cmp.Or(cmp.Compare(a.leader, b.leader), cmp.Compare(a.route.ID, b.route.ID))
	})
	r.flushedNodeCount = 0
	for i, target := range r.pendingShards {
		target.isPending = false
		if target.leader == "" {
			r.markSuspect(target)
			continue
		}
		if len(r.message) >= targetMessageSize {
			r.sendMessage(target.leader)
		}
		r.appendBatches(target)
		if i+1 == len(r.pendingShards) || r.pendingShards[i+1].leader != target.leader {
			r.sendMessage(target.leader)
			r.flushedNodeCount++
		}
	}
	r.pendingShards = r.pendingShards[:0]
	r.startTicking()
}

func (r *Router) appendBatches(target *shard) {
	if target.sentCount == 0 && !target.window.IsSuspect() {
		target.heardAt = r.now
	}
	if len(target.encodedIDs) > 0 && target.removedQueuedCount != r.removedQueuedCount {
		target.unencodedIDs = target.takeRequests()
	}
	start := r.beginBatch(target.route.ID)
	for ids := range slices.Chunk(target.unencodedIDs, replyGroupSize) {
		r.requests.prefetch(ids)
		for _, id := range ids {
			if queued := r.requests.find(id); queued != nil {
				start = r.reserveMessageSpace(target, start, 0)
				r.message = r.appendCommand(r.message, queued)
				r.markSent(target, queued)
			}
		}
	}
	if len(target.encodedIDs) > 0 {
		start = r.reserveMessageSpace(target, start, len(target.encoded))
		r.message = append(r.message, target.encoded...)
	}
	for ids := range slices.Chunk(target.encodedIDs, replyGroupSize) {
		r.requests.prefetchSlots(ids)
		for _, id := range ids {
			r.markSent(target, r.requests.find(id))
		}
	}
	wire.EndSection(r.message, start)
	target.clear()
}

// reserveMessageSpace starts a new message if size more bytes would fill this one, and returns the start of the open batch.
func (r *Router) reserveMessageSpace(target *shard, start, size int) (newStart int) {
	if len(r.message)+size < targetMessageSize {
		return start
	}
	if len(r.message) == start { // An empty batch would be a probe.
		return start
	}
	wire.EndSection(r.message, start)
	r.sendMessage(target.leader)
	return r.beginBatch(target.route.ID)
}

func (r *Router) appendCommand(buffer []byte, queued *request) []byte {
	start := len(buffer)
	buffer = queued.handler.AppendCommand(buffer, queued.id, int(queued.tag))
	queued.op = kv.GetEncodedOp(buffer[start:])
	return buffer
}

func (r *Router) markSent(target *shard, sent *request) {
	if sent.isSampled = sent.op.IsPrewrite() && r.sampler.Sample(); sent.isSampled {
		flushWait.Observe((r.now - sent.sentAt).Seconds())
	}
	sent.sentTo, sent.sentAt, sent.wasSent, sent.wasResent = target, r.now, true, sent.wasSent
	target.sentCount++
}

func (r *Router) beginBatch(id keyspace.ShardID) (start int) {
	if len(r.message) == 0 {
		r.message = kv.BeginRequest(r.message, r.config.Session)
	}
	r.message, start = kv.BeginBatch(r.message, id)
	return start
}

func (r *Router) sendMessage(to keyspace.Address) {
	r.config.Network.Send(to, transport.ChannelShardRequest, bytes.Clone(r.message))
	r.message = r.message[:0]
}

// sendProbe asks one node whether it leads the shard.
func (r *Router) sendProbe(id keyspace.ShardID, to keyspace.Address) {
	start := r.beginBatch(id)
	wire.EndSection(r.message, start)
	r.sendMessage(to)
}
