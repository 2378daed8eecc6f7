// Package router delivers commands to the leaders of their shards.
//
// It batches by destination node, finds leaders, follows splits, and repeats a
// command until it is answered, cancelled or past its deadline. A Router
// belongs to one loop, and has no timer or allocation per command.
package router

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// Handler is the source of a command and the receiver of its reply. The tag
// tells one handler's commands apart.
type Handler interface {
	// FillCommand sets every field of command but ID, each time that it is sent.
	FillCommand(tag int, command *kv.Command)
	// Prefetch starts loading what the other methods will read for tag.
	Prefetch(tag int)
	// HandleReply is called once unless the request is cancelled. The status is
	// never StatusWrongShard, and is StatusTimeout at the deadline.
	HandleReply(tag int, reply kv.Reply)
}

// Config holds the dependencies of a Router.
type Config struct {
	Loop      loop.Loop
	Network   transport.Network
	Directory Directory
	Session   kv.SessionID
	// RunTask runs a timer's task the way that the owner runs its own, which
	// includes a later call of Flush.
	RunTask func(task func())
	// IsSlow, if not nil, reports a server that answers much later than the others.
	IsSlow func(keyspace.Address) bool
}

// Router sends commands for one loop.
type Router struct {
	config   Config
	requests requestTable
	shardTable
	// pendingShards have queued commands.
	pendingShards []*shard
	// unrouted are requests for which the directory has no usable entry yet.
	unrouted []kv.RequestID
	batcher

	isTicking bool
	scannedAt time.Duration
	// silentCount is the number of shards that needed probes at the last tick.
	silentCount int

	// unroutedWindow stands for the shards that the directory lacks.
	unroutedWindow flow.Window
	contendedKeys  map[string]*contendedKey
	// commits holds each shard's newest entry that has acknowledged a write. It is nil until there is one.
	commits map[keyspace.ShardID]kv.CommitReport
}

// New returns a Router. Its owner passes it replies and disconnections.
func New(config Config) *Router {
	r := &Router{config: config, contendedKeys: map[string]*contendedKey{}}
	r.unroutedWindow.Suspect(0)
	return r
}

// Send queues a command for the shard that holds position until the next Flush.
func (r *Router) Send(position keyspace.Position, handler Handler, tag int, deadline time.Duration) kv.RequestID {
	return r.send(position, handler, tag, deadline, nil)
}

// SendWrite is Send for the command of a transaction, which counts against its
// shard's window. Reads do not: fast ones would hide a backlog of writes.
func (r *Router) SendWrite(position keyspace.Position, handler Handler, tag int, deadline time.Duration) kv.RequestID {
	r.unroutedWindow.Acquire()
	return r.send(position, handler, tag, deadline, &r.unroutedWindow)
}

func (r *Router) send(position keyspace.Position, handler Handler, tag int, deadline time.Duration, window *flow.Window) kv.RequestID {
	added := r.requests.add()
	added.window = window
	added.handler, added.tag, added.position, added.deadline = handler, int32(tag), position, deadline
	r.route(added)
	return added.id
}

// ExpireOnSilence brings a queued request's StatusTimeout forward to when its shard has
// been silent for longer than a backlog explains.
func (r *Router) ExpireOnSilence(id kv.RequestID) {
	queued := r.requests.find(id)
	queued.expiresOnSilence, queued.sentAt = true, r.now
}

func (r *Router) hasExpired(open *request) bool {
	if open.expiresOnSilence && r.GetShardWindow(open.position).IsAbortDue(r.now, open.sentAt) {
		return true
	}
	return r.now >= open.deadline
}

// Cancel forgets a request, and reports whether a shard may have received it.
func (r *Router) Cancel(id kv.RequestID) (wasSent bool) {
	cancelled := r.requests.find(id)
	if cancelled == nil {
		return false
	}
	wasSent = cancelled.wasSent
	r.remove(cancelled, false)
	return wasSent
}

func (r *Router) route(routed *request) {
	target := r.findShard(routed.position)
	if target == nil {
		r.unrouted = append(r.unrouted, routed.id)
		r.config.Directory.Refresh(routed.position)
		r.startTicking()
		return
	}
	if routed.window != nil && !routed.isWaiting {
		r.moveToWindow(routed, &target.window, false)
	}
	routed.sentAt = r.now
	target.queue = append(target.queue, routed.id)
	if !target.isPending {
		target.isPending = true
		r.pendingShards = append(r.pendingShards, target)
	}
}

func (r *Router) remove(removed *request, isAnswered bool) {
	if removed.window != nil {
		removed.releaseWindow(r.now, isAnswered)
	}
	removed.clearSent()
	r.requests.remove(removed)
}

func (r *Router) finish(finished *request, reply kv.Reply) {
	handler, tag := finished.handler, int(finished.tag)
	if finished.isSampled {
		prewriteDuration.Observe((r.now - finished.sentAt).Seconds())
	}
	isUnsold := finished.isWaiting && finished.window.MayExhaust && reply.Status != kv.StatusOK
	reply.WasResent = finished.wasResent
	r.remove(finished, reply.Status != kv.StatusTimeout && !isUnsold)
	handler.HandleReply(tag, reply)
}

// HandleReplies processes a reply message that was addressed to this session.
func (r *Router) HandleReplies(from keyspace.Address, header kv.ReplyHeader, replies []byte) {
	source := r.shardByID[header.Shard]
	if source == nil || header.Term > source.term && r.reportLostCommit(from, header) {
		return
	}
	r.observeLeader(source, from, header)
	isSampled, hasWrite := false, false
	var ids [prefetch.GroupSize]kv.RequestID
	var group [prefetch.GroupSize]kv.Reply
	for reader := wire.NewReader(replies); reader.Len() > 0; {
		count := 0
		for ; count < len(group) && reader.Len() > 0; count++ {
			var err error
			if ids[count], err = group[count].Decode(&reader); err != nil {
				return
			}
		}
		r.requests.prefetch(ids[:count])
		for i, id := range ids[:count] {
			answered := r.requests.find(id)
			if answered != nil && answered.decidesAnswer && !hasWrite {
				hasWrite = true
				r.recordCommit(header)
			}
			if answered != nil && !group[i].HasWaited {
				latency := r.now - answered.sentAt
				if answered.window == &source.window {
					source.window.RecordLatency(r.now, latency)
				}
				if !isSampled {
					r.replyLatency, isSampled = flow.UpdateReplyLatency(r.replyLatency, latency), true
				}
			}
			r.handleReply(answered, id, group[i])
		}
	}
}

func (r *Router) handleReply(answered *request, id kv.RequestID, reply kv.Reply) {
	switch {
	case id&kv.WaitNotice != 0:
		r.handleWaitNotice(r.requests.find(id &^ kv.WaitNotice))
	case answered == nil:
	case reply.Status != kv.StatusWrongShard:
		r.finish(answered, reply)
	case answered.sentTo != nil:
		answered.clearSent()
		r.unrouted = append(r.unrouted, id)
		r.config.Directory.Refresh(answered.position)
	}
}
