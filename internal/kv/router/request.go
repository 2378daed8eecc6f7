package router

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// request is an unanswered command. It is either in exactly one queue, or sent.
type request struct {
	id      kv.RequestID
	handler Handler
	// section is nil while the request has no route.
	section *section
	// window counts a write: its shard's, or its key's once isWaiting is set.
	window *flow.Window
	// sheddingGroup is set by AllowShedding.
	sheddingGroup      *SheddingGroup
	position           keyspace.Position
	deadline, queuedAt time.Duration
	tag                int32
	// listedCount is the number of further commands in a commitList, which window counts too.
	listedCount          int32
	isWaiting, isSampled bool
	// earlierSendCount counts the sends in earlier sections, up to two.
	earlierSendCount uint8
	// op is set once the command has been encoded.
	op      kv.Op
	options WriteOptions
}

// section is the requests that one flush sends to one shard. A flush changes the section, and visits none of them.
type section struct {
	target    *shard
	openCount int
	sentAt    time.Duration
	isSent    bool
	// hasRemovedRequest is set once a request has left before the flush, whose encoding must then not be sent.
	hasRemovedRequest bool
}

// getSentShard returns the shard whose reply is awaited, or nil while the request is queued.
func (r *request) getSentShard() *shard {
	if r.section == nil || !r.section.isSent {
		return nil
	}
	return r.section.target
}

// getSentAt returns the time of the send or, while the request is queued, that of its last queueing.
func (r *request) getSentAt() time.Duration {
	if r.getSentShard() == nil {
		return r.queuedAt
	}
	return r.section.sentAt
}

// getSendCount returns how often the request has been sent, or 2 or 3 if that is more than once.
func (r *request) getSendCount() uint8 {
	if r.getSentShard() == nil {
		return r.earlierSendCount
	}
	return r.earlierSendCount + 1
}

// decidesAnswer reports a sent write whose reply a client's answer depends on.
func (r *request) decidesAnswer() bool {
	return (r.window != nil && !r.op.IsBackground() || r.op == kv.OpFence) && r.getSendCount() > 0
}

// measuresRound reports whether a reply that has not waited for a lock shows how long a round takes. A scan's
// includes its work, and a background command's round is deferred.
func (r *request) measuresRound() bool { return r.op != kv.OpScan && !r.op.IsBackground() }

func (r *request) leaveSection() {
	left := r.section
	if left == nil {
		return
	}
	if left.openCount--; left.isSent {
		left.target.sentCount--
		r.queuedAt, r.earlierSendCount = left.sentAt, min(r.earlierSendCount+1, 2)
	} else {
		left.hasRemovedRequest = true
	}
	r.section = nil
}
