package shard

import (
	"errors"
	"maps"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

const (
	// A leader with more than maxClients forgets those idle for clientIdleTimeout.
	maxClients        = 4096
	clientIdleTimeout = 30 * time.Second
	// groupPrefetchSize is about the size of a group of prewrites.
	groupPrefetchSize = 96 * mvcc.GroupSize
)

// leader evaluates a shard's commands for one leadership.
type leader struct {
	machine   *machine
	evaluator *mvcc.Evaluator
	term      uint64
	isStopped bool
	// inherited is kv.ReplyHeader.Inherited.
	inherited kv.CommitReport
	// now is the time at which the current task began.
	now time.Duration
	// clients holds when each router was last heard, to redirect them at the end.
	clients map[client]time.Duration
	// group is the scratch space of handleGroup.
	group [mvcc.GroupSize]request
	// delayedRestoreBytes is the size of the lists that wait for restoreDelay.
	delayedRestoreBytes int

	barrier
	loader
	readQueue
	waitQueues
	pushQueue
	// blockedReads wait for locks.
	blockedReads []blockedRead
	settledReads
	settlement
	takeover
}

// request is a command with its sender.
type request struct {
	kv.Command
	client     client
	receivedAt time.Duration
}

func newLeader(m *machine) *leader {
	l := &leader{machine: m, now: m.service.config.Runtime.Now(), clients: map[client]time.Duration{}}
	_, l.term = m.group.Leader()
	l.inherited = findInheritedEntry(m.group, l.term)
	l.evaluator = mvcc.NewEvaluator(m.State, l.now)
	l.unpushedCounts, l.runningRows = map[keyspace.Timestamp]int{}, map[rowID]runningRow{}
	l.resolutions, l.runningScans = map[resolutionID]*resolution{}, map[scanID]struct{}{}
	l.appliedSlot = l.evaluator.GetLastSlot()
	l.scheduleTimers()
	l.takeOver(m.searchingClients)
	l.requestStartFloor()
	return l
}

// requestStartFloor lets the leader grant fast locks once the oracle has answered (S20).
func (l *leader) requestStartFloor() {
	l.machine.service.config.Oracle.GetTimestamps(1, func(timestamp keyspace.Timestamp, err error) {
		l.post(func() {
			if err != nil {
				l.requestStartFloor()
			} else {
				l.evaluator.Floors.CoverEarlierLeaders(timestamp)
			}
		})
	})
}

// post calls run on the leader's loop.
func (l *leader) post(task func()) { l.machine.loop.Post(func() { l.run(task) }) }

// stop tells the routers to send their unanswered commands elsewhere.
func (l *leader) stop() {
	l.isStopped = true
	l.reportLockCount(0)
	for _, to := range sortClients(l.clients) {
		l.machine.sendRedirect(to)
	}
}

// run runs task, unless the leadership has ended, and then starts whatever the
// task made possible. Every entry into the leader goes through it.
func (l *leader) run(task func()) {
	if l.isStopped {
		return
	}
	l.now = l.machine.service.config.Runtime.Now()
	task()
	l.wakeWaiters()
	l.startLoad()
	l.startPush()
	l.scheduleFlush()
	l.scheduleTimers()
}

func (l *leader) handleBatch(from client, commands []byte) {
	l.run(func() {
		l.addClient(from)
		// Even a probe is answered only past the barrier, so that a leader without
		// a quorum attracts no traffic.
		l.open.replies.getMessage(l, from)
		l.open.isUrgent = l.open.isUrgent || len(commands) == 0
		urgentCount, afterSlot := 0, l.beginClientBatch(from)
		for reader := wire.NewReader(commands); reader.Len() > 0; {
			urgentCount += l.handleGroup(from, &reader)
		}
		l.finishClientBatch(afterSlot)
		l.nodeCommandRate = l.machine.service.countCommands(l.now, urgentCount)
	})
}

// handleGroup handles the next few commands, whose cache misses then overlap.
// It returns the number that a caller waits for.
func (l *leader) handleGroup(from client, reader *wire.Reader) (urgentCount int) {
	var commands [mvcc.GroupSize]*kv.Command
	var hashes [mvcc.GroupSize]uint64
	count := 0
	prefetch.Span(reader.Peek(min(reader.Len(), groupPrefetchSize)))
	for count < len(commands) && reader.Len() > 0 {
		next := &l.group[count]
		next.client, next.receivedAt = from, l.now
		switch err := next.Decode(reader); {
		case err == nil:
			commands[count] = &next.Command
			count++
		case errors.Is(err, kv.ErrInvalidCommand):
			l.refuseInvalid(next)
		default: // The batch is truncated, and reader is at its end.
			malformedRequests.Inc()
		}
	}
	l.evaluator.Prefetch(commands[:count], &hashes)
	for i := range count {
		if !l.group[i].Op.IsBackground() {
			urgentCount++
		}
		l.handleHashed(&l.group[i], hashes[i])
	}
	return urgentCount
}

// refuseInvalid answers, so that the router does not repeat the command until its deadline.
func (l *leader) refuseInvalid(r *request) {
	malformedRequests.Inc()
	l.reply(r, &kv.Reply{Status: kv.StatusInvalid})
}

func (l *leader) addClient(from client) {
	if len(l.clients) > maxClients {
		maps.DeleteFunc(l.clients, func(_ client, heardAt time.Duration) bool { return l.now-heardAt > clientIdleTimeout })
	}
	l.clients[from] = l.now
}

func (l *leader) handleRequest(r *request) { l.handleHashed(r, 0) }

// handleHashed takes the keyHash of mvcc.Evaluator.PinHashed.
func (l *leader) handleHashed(r *request, keyHash uint64) {
	switch {
	case !l.machine.keys.Contains(keyspace.GetPosition(r.Key)):
		l.reply(r, &kv.Reply{Status: kv.StatusWrongShard})
	case r.Op.IsPrewrite() && l.isBackedUp():
		droppedPrewrites.Inc() // The router sends it again.
	case l.deferSettlement(r):
	case r.Op.IsCommitList():
		l.commitListed(r)
	case r.Op == kv.OpRestoreList:
		l.startRestoreList(r)
	case r.Op.IsRead():
		l.startRead(r)
	case r.Op == kv.OpReadSettled:
		l.startSettledRead(r)
	case r.Op == kv.OpSetSafePoint:
		l.evaluator.SetSafePoint(r.StartTS)
		l.startRead(r)
	case r.Op == kv.OpCloseOldAttempts:
		l.evaluator.Floors.RaiseStartFloor(r.StartTS)
		l.startRead(r)
	case r.Op == kv.OpCollectGarbage:
		l.evaluator.CollectGarbage(r.StartTS)
		l.replyWithRangeEnd(r)
	case r.Op == kv.OpSetExpiryCursor:
		l.evaluator.SetExpiryCursor(r.StartTS)
		l.replyWithRangeEnd(r)
	case r.Op == kv.OpSeal:
		l.handleSeal(r)
	case r.Op == kv.OpGetStatistics:
		l.reply(r, &kv.Reply{Status: kv.StatusOK, Value: l.getStatistics().Encode()})
	default:
		row := l.evaluator.PinHashed(r.Key, keyHash)
		if mayOvertakePrewrite(row, r) || l.evaluator.NeedsHistory(row, &r.Command) {
			l.queueLoad(row, r)
			return
		}
		l.evaluateOrQueue(row, r)
		l.evaluator.Unpin(row)
	}
}

func (l *leader) evaluateOrQueue(row *mvcc.Row, r *request) {
	if l.tryEvaluate(row, r) {
		return
	}
	l.addWaiter(row, r)
	if r.Op == kv.OpRollbackPrimary {
		// Its sender has already waited for a lock timeout.
		l.settleLock(row.OldestLock())
	}
}

// tryEvaluate answers the request, or returns false if it must wait for a lock.
func (l *leader) tryEvaluate(row *mvcc.Row, r *request) bool {
	lockCount := l.evaluator.LockCount()
	if r.Op.IsCommit() {
		l.sampleLifetime(row, r)
	}
	var reply kv.Reply
	if l.evaluator.Evaluate(row, &r.Command, l.now, &reply); reply.Status == mvcc.MustWait {
		return false
	}
	l.finishEvaluation(r, &reply)
	if reply.Status == kv.StatusReserved || reply.Status == kv.StatusDeferred {
		l.getQueue(row) // Otherwise an orphaned lock would hold its units until the sweep.
	}
	if r.Op == kv.OpRollbackSecondary {
		delete(l.unpushedCounts, r.StartTS)
	}
	if row.WaiterCount > 0 {
		if r.Op.IsRollback() {
			l.removePrewrites(row, r.StartTS)
		}
		if l.evaluator.LockCount() < lockCount {
			l.markSettled(row)
		}
	}
	return true
}

func (l *leader) getStatistics() kv.ShardStatistics {
	statistics := kv.ShardStatistics{LockCount: l.evaluator.LockCount()}
	if oldest := l.evaluator.OldestLock(); oldest != nil {
		statistics.OldestLockAge = l.now - oldest.GrantedAt
	}
	return statistics
}

func (l *leader) replyWithRangeEnd(r *request) {
	l.reply(r, &kv.Reply{Status: kv.StatusOK, HasWaited: r.HasWaited, Value: l.machine.keys.End.Key()})
}
