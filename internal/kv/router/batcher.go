package router

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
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
	group   [prefetch.GroupSize]kv.Command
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
	start := r.beginBatch(target.route.ID)
	for ids := range slices.Chunk(target.queue, len(r.group)) {
		if len(r.message) >= targetMessageSize {
			wire.EndSection(r.message, start)
			r.sendMessage(target.leader)
			start = r.beginBatch(target.route.ID)
		}
		r.appendCommands(target, ids)
	}
	wire.EndSection(r.message, start)
	target.queue = target.queue[:0]
}

func (r *Router) appendCommands(target *shard, ids []kv.RequestID) {
	r.requests.prefetch(ids)
	count := 0
	for _, id := range ids {
		if queued := r.requests.find(id); queued != nil {
			command := &r.group[count]
			queued.handler.FillCommand(int(queued.tag), command)
			command.ID = id
			if list, isList := queued.handler.(*commitList); isList {
				r.message = append(r.message, list.others...)
			}
			if queued.isSampled = command.Op.IsPrewrite() && r.sampler.Sample(); queued.isSampled {
				flushWait.Observe((r.now - queued.sentAt).Seconds())
			}
			queued.decidesAnswer = queued.window != nil && !command.Op.IsBackground() || command.Op == kv.OpFence
			queued.sentTo, queued.sentAt, queued.wasSent, queued.wasResent = target, r.now, true, queued.wasSent
			prefetch.Bytes(command.Key)
			prefetch.Bytes(command.Primary)
			count++
		}
	}
	target.sentCount += count
	for i := range count {
		r.message = r.group[i].Append(r.message)
	}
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
