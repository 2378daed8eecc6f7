package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

const (
	// maxDeferral is how long a round that no caller waits for stays open.
	maxDeferral = 10 * time.Millisecond
	// maxLoadWait is how long a round waits for rows that are being loaded. Their commands
	// usually came in the same messages, and would need a second round and second replies.
	maxLoadWait = time.Millisecond
	// targetEntrySize starts a round at once.
	targetEntrySize = 512 << 10
	// maxEntrySize ends a round in the middle of a task, which may evaluate any number of commands.
	// An entry exceeds it by at most one command's effects, or one group of a list's.
	maxEntrySize = 4 << 20
	// An entry with more than maxInlineLockCount locks is packed off the loop, of whose time that takes a quarter.
	// So is one that has reached targetEntrySize with other effects, as in a restore.
	maxInlineLockCount = 2048
)

var pathPackedOffLoop = coverage.NewPath("entry_packed_off_loop")

// barrier holds replies back until everything that their evaluation saw has
// applied, and a quorum has confirmed the leadership since they arrived (S5).
// One round covers all requests since the last: with a log entry if they had
// effects, else with a ReadIndex.
type barrier struct {
	open round
	// unsubmitted are the closed rounds from the one whose entry is being packed, oldest first.
	unsubmitted []round
	// proposed are the rounds whose entries have not applied, oldest first.
	proposed       []round
	inFlightCount  int
	unappliedBytes int
	flushedAt      time.Duration
	// appliedSlot is that of the last lock that has applied.
	appliedSlot kv.LockSlot
	// nodeCommandRate is the result of the last Service.countCommands.
	nodeCommandRate int
	sampler         metrics.Sampler
	// sampledArrivals are the times of receipt of some prewrites of the open round.
	sampledArrivals    []time.Duration
	compressed         []byte
	isFlushTimerSet    bool
	isFlushPosted      bool
	isDeferralTimerSet bool
}

type round struct {
	// entry is nil if the round has no effects.
	entry     *mvcc.Entry
	replies   outbox
	reads     []read
	startedAt time.Duration
	// lastSlot is that of the last lock that was granted before the round ended.
	lastSlot kv.LockSlot
	// loadDeadline is maxLoadWait after a caller began to wait for the round.
	loadDeadline time.Duration
	// isUrgent is set if a caller waits for one of the replies.
	isUrgent bool
}

func (l *leader) reply(r *request, reply *kv.Reply) {
	if r.Op.IsPrewrite() && l.sampler.Sample() {
		l.sampledArrivals = append(l.sampledArrivals, r.receivedAt)
	}
	l.open.replies.add(l, r, reply)
	l.open.isUrgent = l.open.isUrgent || !r.Op.IsBackground()
}

func (l *leader) isBackedUp() bool {
	return flow.ShouldDropPrewrite(l.unappliedBytes, len(l.queuedLoads))
}

// scheduleFlush ends the open round after the batches already queued on the loop.
func (l *leader) scheduleFlush() {
	entrySize := l.evaluator.EntrySize()
	switch {
	case entrySize >= targetEntrySize:
		l.flush()
	case l.isFlushPosted || l.isRoundEmpty():
	case !l.open.isUrgent && len(l.open.reads) == 0 && (entrySize == 0 || len(l.blockedReads) == 0):
		l.setTimer(&l.isDeferralTimerSet, maxDeferral, func(l *leader) { l.open.isUrgent = !l.isRoundEmpty() })
	default:
		l.scheduleUrgentFlush()
	}
}

func (l *leader) scheduleUrgentFlush() {
	flushTime := flow.GetNextRoundTime(l.flushedAt, l.nodeCommandRate, l.inFlightCount > 0)
	if l.open.loadDeadline = cmp.Or(l.open.loadDeadline, l.now+maxLoadWait); l.isLoading {
		flushTime = max(flushTime, l.open.loadDeadline)
	}
	if l.now < flushTime {
		l.setTimer(&l.isFlushTimerSet, flushTime-l.now, func(*leader) {})
		return
	}
	l.isFlushPosted = true
	l.machine.loop.Post(func() {
		l.isFlushPosted = false
		l.run(l.flush)
	})
}

func (l *leader) limitEntrySize() {
	if l.evaluator.EntrySize() >= maxEntrySize {
		l.flush()
	}
}

func (l *leader) isRoundEmpty() bool {
	return l.evaluator.EntrySize() == 0 && len(l.open.replies.messages) == 0 && len(l.open.reads) == 0
}

func (l *leader) flush() {
	l.unblockReads()
	l.reportLockCount(l.evaluator.LockCount())
	for _, receivedAt := range l.sampledArrivals {
		roundWait.Observe((l.now - receivedAt).Seconds())
	}
	l.sampledArrivals = l.sampledArrivals[:0]
	closed := l.open
	closed.startedAt, closed.lastSlot = l.now, l.evaluator.GetLastSlot()
	l.open = round{replies: outbox{sizeHint: closed.replies.getMeanSize()}}
	l.inFlightCount++
	l.flushedAt = l.now
	if l.evaluator.EntrySize() > 0 {
		closed.entry = l.evaluator.TakeEntry()
		l.unappliedBytes += closed.entry.GetSize()
	}
	if l.unsubmitted = append(l.unsubmitted, closed); len(l.unsubmitted) == 1 {
		l.submitRounds()
	}
}

// submitRounds passes the closed rounds to the group in their order, so that each follows the entries that it has seen.
func (l *leader) submitRounds() {
	for len(l.unsubmitted) > 0 {
		switch entry := l.unsubmitted[0].entry; {
		case entry == nil:
		case entry.GetLockCount() <= maxInlineLockCount && entry.GetSize() < targetEntrySize:
			l.compressed = mvcc.EncodeProposal(l.compressed, entry)
		default:
			pathPackedOffLoop.Record()
			l.machine.loop.Background(func() { l.compressed = mvcc.EncodeProposal(l.compressed, entry) }, func() {
				l.run(func() {
					l.submitOldestRound()
					l.submitRounds()
				})
			})
			return
		}
		l.submitOldestRound()
	}
}

// submitOldestRound requires that compressed holds the proposal of the round's entry, if it has one.
func (l *leader) submitOldestRound() {
	closed := l.unsubmitted[0]
	if l.unsubmitted = slices.Delete(l.unsubmitted, 0, 1); closed.entry == nil {
		l.confirmRound(closed)
		return
	}
	l.proposed = append(l.proposed, closed)
	proposalCount.Inc()
	proposedBytes.Add(float64(closed.entry.GetSize()))
	l.machine.group.Propose(l.compressed)
}

func (l *leader) confirmRound(closed round) {
	l.machine.group.Confirm(func() { l.release(closed) })
}

// applyProposal is called when the oldest proposed entry has committed.
func (l *leader) applyProposal() {
	applied := l.proposed[0]
	l.proposed[0] = round{}
	l.proposed = l.proposed[1:]
	l.machine.State.Apply(applied.entry)
	l.unappliedBytes -= applied.entry.GetSize()
	applied.entry.Release()
	l.appliedSlot = applied.lastSlot
	l.evaluator.FinishEntry()
	l.release(applied)
}

func (l *leader) release(confirmed round) {
	l.run(func() {
		l.inFlightCount--
		roundDuration.Observe((l.now - confirmed.startedAt).Seconds())
		l.executeReads(confirmed.reads, &confirmed.replies)
		confirmed.replies.send(l)
	})
}
