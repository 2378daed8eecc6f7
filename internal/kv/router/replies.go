package router

import (
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// The replies of a message pass three stages: one is decoded and its request is prefetched, prefetchDistance
// replies later its handler is prefetched, and as many later it is handled. So no stage waits for memory.
const (
	prefetchDistance = 16
	pipelineSize     = 4 * prefetchDistance
	// messageLookahead is how many bytes of a message are prefetched before they are decoded.
	messageLookahead = 512
)

// replyPipeline holds the decoded replies, by their index modulo pipelineSize.
type replyPipeline struct {
	ids     [pipelineSize]kv.RequestID
	replies [pipelineSize]kv.Reply
}

// replyMessage is the state of one call of HandleReplies.
type replyMessage struct {
	header kv.ReplyHeader
	source *shard
	// hasSample and hasWrite are set once a reply has updated the router's latency and its commit report.
	hasSample, hasWrite bool
}

// HandleReplies processes a reply message that was addressed to this session.
func (r *Router) HandleReplies(from keyspace.Address, header kv.ReplyHeader, replies []byte) {
	prefetch.Slice(replies[:min(len(replies), messageLookahead)])
	message := replyMessage{header: header, source: r.shardByID[header.Shard]}
	if message.source == nil || header.Term > message.source.term && r.reportLostCommit(from, header) {
		return
	}
	r.observeLeader(message.source, from, header)
	pipeline, reader := &r.pipeline, wire.NewReader(replies)
	var decodedCount, prefetchedCount, handledCount uint
	for {
		if reader.Len() > 0 {
			prefetch.Ahead(replies, len(replies)-reader.Len()+messageLookahead)
			if id, err := pipeline.replies[decodedCount%pipelineSize].Decode(&reader); err == nil {
				pipeline.ids[decodedCount%pipelineSize] = id
				r.requests.prefetchSlot(id)
				decodedCount++
			}
		}
		isDecoded := reader.Len() == 0
		if decodedCount > prefetchedCount+prefetchDistance || isDecoded && decodedCount > prefetchedCount {
			r.requests.prefetchHandler(pipeline.ids[prefetchedCount%pipelineSize])
			prefetchedCount++
		}
		switch isPrefetched := isDecoded && prefetchedCount == decodedCount; {
		case isPrefetched && handledCount == decodedCount:
			return
		case isPrefetched || prefetchedCount > handledCount+prefetchDistance:
			r.handleReply(&message, pipeline.ids[handledCount%pipelineSize], &pipeline.replies[handledCount%pipelineSize])
			handledCount++
		}
	}
}

func (r *Router) handleReply(message *replyMessage, id kv.RequestID, reply *kv.Reply) {
	answered := r.requests.find(id &^ kv.WaitNotice)
	if answered == nil {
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
