package router

import (
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

const (
	// replyGroupSize replies are decoded together, and their requests are prefetched meanwhile.
	replyGroupSize = 128
	// A handler is prefetched prefetchDistance replies before its own, in up to failureDepthCount steps.
	prefetchDistance  = 15
	failureDepthCount = 3
)

type decodedReply struct {
	id kv.RequestID
	kv.Reply
	// failed is the handler of a failed condition, if that is a FailurePrefetcher.
	failed FailurePrefetcher
}

// replyMessage is the state of one call of HandleReplies.
type replyMessage struct {
	from   keyspace.Address
	header kv.ReplyHeader
	source *shard
	// hasSample and hasWrite are set once a reply has updated the router's latency and its commit report.
	hasSample, hasWrite bool
}

// HandleReplies processes a reply message that was addressed to this session. It reports
// whether any reply had a Value, of which a handler may keep the memory.
func (r *Router) HandleReplies(from keyspace.Address, header kv.ReplyHeader, replies []byte) (hasValues bool) {
	const lookahead = 2 * prefetch.MaxBytes
	prefetch.Slice(replies[:min(len(replies), lookahead)])
	message := replyMessage{from: from, header: header, source: r.shardByID[header.Shard]}
	if message.source == nil || header.Term > message.source.term && r.reportLostCommit(from, header) {
		return false
	}
	r.observeLeader(message.source, from, header)
	for reader := wire.NewReader(replies); reader.Len() > 0; {
		count := 0
		for ; count < replyGroupSize && reader.Len() > 0; count++ {
			prefetch.Ahead(replies, len(replies)-reader.Len()+lookahead)
			decoded := &r.replies[count]
			var err error
			if decoded.id, err = decoded.Decode(&reader); err != nil {
				break
			}
			hasValues = hasValues || len(decoded.Value) > 0
			r.requests.prefetchSlot(decoded.id)
		}
		r.handleReplyGroup(&message, r.replies[:count])
	}
	return hasValues
}

func (r *Router) handleReplyGroup(message *replyMessage, group []decodedReply) {
	const depthDistance = prefetchDistance / failureDepthCount
	for i := -prefetchDistance; i < len(group); i++ {
		if ahead := i + prefetchDistance; ahead < len(group) {
			r.prefetchHandler(&group[ahead])
		}
		for depth := 1; depth < failureDepthCount; depth++ {
			if ahead := uint(i + prefetchDistance - depth*depthDistance); ahead < uint(len(group)) && group[ahead].failed != nil {
				group[ahead].failed.PrefetchFailure(depth)
			}
		}
		if i >= 0 {
			group[i].failed = nil
			r.handleReply(message, group[i].id, &group[i].Reply)
		}
	}
}

func (r *Router) prefetchHandler(reply *decodedReply) {
	answered := r.requests.find(reply.id)
	if answered == nil {
		return
	}
	answered.handler.Prefetch(int(answered.tag))
	if reply.Status != kv.StatusOK && reply.Status.IsFailedCondition() {
		if reply.failed, _ = answered.handler.(FailurePrefetcher); reply.failed != nil {
			reply.failed.PrefetchFailure(0)
		}
	}
}

func (r *Router) handleReply(message *replyMessage, id kv.RequestID, reply *kv.Reply) {
	answered := r.requests.find(id &^ kv.WaitNotice)
	if answered == nil {
		r.handleUnmatchedReply(message, id)
		return
	}
	if id&kv.WaitNotice != 0 {
		r.handleWaitNotice(answered)
		return
	}
	if !message.hasWrite && answered.decidesAnswer() {
		message.hasWrite = true
		r.recordCommit(message.header)
	}
	if !reply.HasWaited {
		latency := r.now - answered.getSentAt()
		if answered.window == &message.source.window {
			answered.window.RecordLatency(r.now, latency)
		}
		if !message.hasSample && answered.measuresRound() {
			r.replyLatency, message.hasSample = flow.UpdateReplyLatency(r.replyLatency, latency), true
		}
	}
	switch {
	case reply.Status != kv.StatusWrongShard:
		r.finish(answered, reply)
	case answered.getSentShard() != nil:
		answered.leaveSection()
		r.unrouted = append(r.unrouted, id)
		r.config.Directory.Refresh(answered.position)
	}
}
