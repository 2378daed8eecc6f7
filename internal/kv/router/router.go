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
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// Handler is the source of a command and the receiver of its reply. The tag
// tells one handler's commands apart.
type Handler interface {
	// AppendCommand appends the command's encoding. The router may call it at once, and again for each resend.
	AppendCommand(buffer []byte, id kv.RequestID, tag int) []byte
	// Prefetch starts loading what the other methods will read for tag.
	Prefetch(tag int)
	// HandleReply is called once unless the request is cancelled. The status is
	// never StatusWrongShard, and is StatusTimeout at the deadline. reply is valid during the call.
	HandleReply(tag int, reply *kv.Reply)
}

// FailurePrefetcher is a Handler that reads more memory if a reply has a failed condition. Before that
// reply, the router calls PrefetchFailure with each depth from 0 to 2.
type FailurePrefetcher interface {
	// PrefetchFailure may read only what it has prefetched at a lower depth.
	PrefetchFailure(depth int)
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
	// Links may be nil.
	Links Links
}

// Links is what the process has measured of its connections to the servers. It is safe for concurrent use.
type Links interface {
	// IsSuspect reports a server that answers much later than the others.
	IsSuspect(keyspace.Address) bool
	// GetRoundTrip returns the usual round trip to a server, without any backlog of commands.
	GetRoundTrip() time.Duration
}

// Router sends commands for one loop.
type Router struct {
	config   Config
	requests requestTable
	shardTable
	// pendingShards have queued commands.
	pendingShards []*shard
	// unrouted are requests for which the directory has no usable entry yet.
	unrouted      []kv.RequestID
	unroutedSlots slotCursor
	batcher
	messageParts
	// replies is the scratch space of HandleReplies.
	replies [replyGroupSize]decodedReply
	// listedReply is the scratch space of a commitList, and spareLists are those that may be reused.
	listedReply kv.Reply
	spareLists  []*commitList

	isTicking bool
	scannedAt time.Duration
	// silentCount is the number of shards that needed probes at the last tick.
	silentCount int

	// unroutedWindow stands for the shards that the directory lacks.
	unroutedWindow     flow.Window
	contendedKeys      map[string]*contendedKey
	contendedPositions positionFilter
	// commits holds each shard's newest entry that has acknowledged a write. It is nil until there is one.
	commits map[keyspace.ShardID]kv.CommitReport
}

// New returns a Router. Its owner passes it replies and disconnections.
func New(config Config) *Router {
	r := &Router{config: config, contendedKeys: map[string]*contendedKey{}}
	r.unroutedWindow.Suspect(0)
	if verifier, isVerifier := config.Directory.(CommitVerifier); isVerifier {
		verifier.AddCommitSource(r.verifyAllCommits)
	}
	return r
}

// Send queues a command for the shard that holds position until the next Flush.
func (r *Router) Send(position keyspace.Position, handler Handler, tag int, deadline time.Duration) kv.RequestID {
	return r.send(position, handler, tag, deadline, 0)
}

// SendWrite is Send for the command of a transaction, which counts against its
// shard's window. Reads do not: fast ones would hide a backlog of writes.
func (r *Router) SendWrite(position keyspace.Position, handler Handler, tag int, deadline time.Duration, options WriteOptions) kv.RequestID {
	return r.send(position, handler, tag, deadline, options|isWrite)
}

// WriteOptions is a set of flags.
type WriteOptions uint8

const (
	// ExpiresOnSilence brings StatusTimeout forward to when the shard has been silent for longer than a backlog explains.
	ExpiresOnSilence WriteOptions = 1 << iota
	// changesUntilFlush makes the router encode the command no sooner than it sends it.
	changesUntilFlush
	isWrite
)

func (r *Router) send(position keyspace.Position, handler Handler, tag int, deadline time.Duration, options WriteOptions) kv.RequestID {
	target, slots := r.findShard(position), &r.unroutedSlots
	if target != nil {
		slots = &target.slots
	}
	added := r.requests.add(slots)
	added.handler, added.tag, added.position, added.deadline = handler, int32(tag), position, deadline
	added.options, added.queuedAt = options, r.now
	r.routeTo(target, added)
	return added.id
}

func (r *Router) hasExpired(open *request) bool {
	if open.options&ExpiresOnSilence != 0 && r.GetShardWindow(open.position).IsAbortDue(r.now, open.getSentAt()) {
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
	wasSent = cancelled.getSendCount() > 0
	r.remove(cancelled, false)
	return wasSent
}

// route queues a request again.
func (r *Router) route(routed *request) {
	routed.leaveSection()
	r.routeTo(r.findShard(routed.position), routed)
}

// routeTo takes a request without a section. target is nil if the directory has no shard for it.
func (r *Router) routeTo(target *shard, routed *request) {
	if target == nil {
		if routed.options&isWrite != 0 && routed.window == nil {
			r.moveToWindow(routed, &r.unroutedWindow, false)
		}
		r.unrouted = append(r.unrouted, routed.id)
		r.config.Directory.Refresh(routed.position)
		r.startTicking()
		return
	}
	if routed.options&isWrite != 0 && !routed.isWaiting {
		r.moveToWindow(routed, &target.window, false)
	}
	routed.queuedAt = r.now
	r.enqueue(target, routed)
}

func (r *Router) remove(removed *request, isAnswered bool) {
	if removed.window != nil {
		removed.releaseWindow(r.now, isAnswered)
	}
	removed.leaveSection()
	r.requests.remove(removed)
}

func (r *Router) finish(finished *request, reply *kv.Reply) {
	handler, tag := finished.handler, int(finished.tag)
	if finished.isSampled && finished.getSentShard() != nil {
		flushWait.Observe((finished.section.sentAt - finished.queuedAt).Seconds())
		prewriteDuration.Observe((r.now - finished.section.sentAt).Seconds())
	}
	isUnsold := finished.isWaiting && finished.window.MayExhaust && reply.Status != kv.StatusOK
	reply.WasResent = finished.getSendCount() > 1
	r.remove(finished, reply.Status != kv.StatusTimeout && !isUnsold)
	handler.HandleReply(tag, reply)
}
