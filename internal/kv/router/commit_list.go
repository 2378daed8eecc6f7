package router

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// maxCommitListSize keeps a message near targetMessageSize.
const maxCommitListSize = 16 << 10

var pathListDivided = coverage.NewPath("router_commit_list_divided")

// commitList sends the commits of secondaries on one shard as one request. Only the commit with
// the highest position has an ID. A split moves a shard's highest positions, so a reply to that
// commit shows that the shard has held the others too.
type commitList struct {
	router *Router
	// origin is the shard of the first commit, or nil if it had no route.
	origin *shard
	id     kv.RequestID
	last   kv.Command
	// others holds the encoded commands that precede last.
	others          []byte
	lowest, highest keyspace.Position
	deadline        time.Duration
}

// SendCommit delivers an OpCommitSecondary, whose reply no one needs, like SendWrite.
func (r *Router) SendCommit(position keyspace.Position, commit *kv.Command, deadline time.Duration) {
	commit.ID = kv.NoReply
	target := r.findShard(position)
	if target != nil && target.commits != nil && len(target.commits.others) < maxCommitListSize {
		target.commits.add(position, commit)
		return
	}
	list := &commitList{router: r, origin: target, last: *commit, lowest: position, highest: position, deadline: deadline}
	if target != nil {
		target.commits, list.others = list, make([]byte, 0, target.commitListSize*5/4)
	}
	list.id = r.SendWrite(position, list, 0, deadline)
}

func (l *commitList) add(position keyspace.Position, commit *kv.Command) {
	queued := l.router.requests.find(l.id)
	queued.listedCount++
	queued.window.Acquire()
	if position > l.highest {
		l.others = l.last.Append(l.others)
		l.last, l.highest, queued.position = *commit, position, position
	} else {
		l.others, l.lowest = commit.Append(l.others), min(l.lowest, position)
	}
}

// close makes the shard's next commit start a new list.
func (l *commitList) close() {
	if l.origin != nil && l.origin.commits == l {
		l.origin.commits, l.origin.commitListSize = nil, len(l.others)
	}
}

// FillCommand implements Handler. The batcher puts others before the command.
func (l *commitList) FillCommand(_ int, command *kv.Command) {
	l.close()
	*command = l.last
}

// Prefetch implements Handler.
func (l *commitList) Prefetch(int) {}

// HandleReply implements Handler. It sends the others again if the list has followed a split.
func (l *commitList) HandleReply(_ int, reply kv.Reply) {
	l.close()
	source := l.router.findShard(l.highest)
	if reply.Status == kv.StatusTimeout || source != nil && source.route.Range.Contains(l.lowest) {
		return
	}
	pathListDivided.Record()
	var commit kv.Command
	for reader := wire.NewReader(l.others); reader.Len() > 0 && commit.Decode(&reader) == nil; {
		l.router.SendCommit(keyspace.GetPosition(commit.Key), &commit, l.deadline)
	}
}
