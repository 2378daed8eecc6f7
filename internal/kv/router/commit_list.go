package router

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// maxCommitListSize is below kv.MaxValueSize.
const maxCommitListSize = 32 << 10

var pathListDivided = coverage.NewPath("router_commit_list_divided")

// commitList sends the commits of one flush and one shard as one command. Its key is the highest
// position. A split moves a shard's highest positions, so a reply shows that the shard has held the others too.
type commitList struct {
	router *Router
	op     kv.Op
	// origin is the shard of the first commit, or nil if it had no route.
	origin    *shard
	id        kv.RequestID
	commits   kv.CommitList
	positions []keyspace.Position
	// handlers has one element for each commit of a primary.
	handlers        []Handler
	lowest, highest keyspace.Position
	deadline        time.Duration
}

// openCommitLists are a shard's lists that have not been sent.
type openCommitLists struct {
	primaries, secondaries *commitList
}

func (o *openCommitLists) get(op kv.Op) **commitList {
	if op == kv.OpCommitAnswered {
		return &o.primaries
	}
	return &o.secondaries
}

// SendSecondaryCommit delivers the commit of a secondary, whose reply no one needs, like SendWrite.
func (r *Router) SendSecondaryCommit(position keyspace.Position, commit kv.ListedCommit, deadline time.Duration) {
	r.addCommit(kv.OpCommitSecondaries, position, commit, deadline)
}

// SendAnsweredCommit delivers the commit of a primary for which no caller waits. handler gets the tag kv.OpCommitAnswered,
// and StatusCommitted, StatusTimeout, or StatusNotFound if the shard has no such lock and so must be asked by key.
func (r *Router) SendAnsweredCommit(position keyspace.Position, commit kv.ListedCommit, handler Handler, deadline time.Duration) {
	list := r.addCommit(kv.OpCommitAnswered, position, commit, deadline)
	list.handlers = append(list.handlers, handler)
}

func (r *Router) addCommit(op kv.Op, position keyspace.Position, commit kv.ListedCommit, deadline time.Duration) *commitList {
	target := r.findShard(position)
	var list *commitList
	if target != nil {
		list = *target.commitLists.get(op)
	}
	if list == nil || len(list.commits) >= maxCommitListSize {
		list = r.startCommitList(op, target, position, deadline)
	} else {
		queued := r.requests.find(list.id)
		queued.listedCount++
		queued.window.Acquire()
		list.lowest, list.highest = min(list.lowest, position), max(list.highest, position)
		queued.position = list.highest
	}
	prefetch.Ahead(list.commits, len(list.commits)+prefetch.MaxBytes)
	list.commits, list.positions = list.commits.Append(commit), append(list.positions, position)
	return list
}

func (r *Router) startCommitList(op kv.Op, target *shard, position keyspace.Position, deadline time.Duration) *commitList {
	var list *commitList
	if last := len(r.spareLists) - 1; last >= 0 {
		list, r.spareLists = r.spareLists[last], r.spareLists[:last]
	} else {
		list = &commitList{router: r}
	}
	list.op, list.origin, list.lowest, list.highest, list.deadline = op, target, position, position, deadline
	if target != nil {
		*target.commitLists.get(op) = list
	}
	list.id = r.SendWrite(position, list, 0, deadline, changesUntilFlush)
	return list
}

// close makes the shard's next commit start a new list.
func (l *commitList) close() {
	if l.origin == nil {
		return
	}
	if open := l.origin.commitLists.get(l.op); *open == l {
		*open = nil
	}
}

// AppendCommand implements Handler.
func (l *commitList) AppendCommand(buffer []byte, id kv.RequestID, _ int) []byte {
	l.close()
	var key [keyspace.PrefixSize]byte
	return kv.AppendCall(buffer, id, l.op, 0, l.highest.AppendKey(key[:0]), l.commits)
}

// Prefetch implements Handler.
func (l *commitList) Prefetch(int) {}

// HandleReply implements Handler.
func (l *commitList) HandleReply(_ int, reply *kv.Reply) {
	l.close()
	if l.op == kv.OpCommitAnswered {
		l.reportPrimaries(reply)
	} else if source := l.router.findShard(l.highest); reply.Status != kv.StatusTimeout && (source == nil || !source.route.Range.Contains(l.lowest)) {
		pathListDivided.Record() // The list has followed a split.
		for index, position := range l.positions {
			l.router.SendSecondaryCommit(position, l.commits.Get(index), l.deadline)
		}
	}
	clear(l.handlers)
	l.commits, l.positions, l.handlers = l.commits[:0], l.positions[:0], l.handlers[:0]
	if len(l.router.spareLists) < maxSpareListCount {
		l.router.spareLists = append(l.router.spareLists, l)
	}
}

// maxSpareListCount bounds the memory that a router keeps after a burst.
const maxSpareListCount = 128

// reportPrimaries takes a reply whose Value lists the indexes of the commits that found no lock.
func (l *commitList) reportPrimaries(reply *kv.Reply) {
	missing := wire.NewReader(reply.Value)
	nextMissing := func() int {
		if missing.Len() == 0 {
			return len(l.handlers)
		}
		return int(missing.Uvarint())
	}
	for _, handler := range l.handlers[:min(len(l.handlers), prefetchDistance)] {
		handler.Prefetch(int(l.op))
	}
	prefetch.Slice(l.commits)
	missingIndex, result := nextMissing(), &l.router.listedReply
	for index, handler := range l.handlers {
		if ahead := index + prefetchDistance; ahead < len(l.handlers) {
			prefetch.Ahead(l.handlers, ahead+prefetchDistance)
			l.handlers[ahead].Prefetch(int(l.op))
		}
		if *result = (kv.Reply{Status: reply.Status}); index == missingIndex {
			result.Status, missingIndex = kv.StatusNotFound, nextMissing()
		} else if reply.Status == kv.StatusOK {
			result.Status, result.CommitTS = kv.StatusCommitted, l.commits.Get(index).CommitTS
		}
		handler.HandleReply(int(l.op), result)
	}
}
