package shard

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

// maxResolutionCount bounds the resolutions that have begun since the last sweep and are open, and apart from
// those the retries. So the locks of an unavailable shard never keep another from its first try.
const maxResolutionCount = 1 << 14

// resolutionTable has a resolution for each lock with IsSettling.
type resolutionTable struct {
	resolutions map[resolutionID]*resolution
	// failedResolutions take turns, oldest failure first.
	failedResolutions []*resolution
	// openCount counts the calls of the Resolver, and recentCount the first tries among them that began since the last of sweepCount sweeps.
	openCount, recentCount int
	sweepCount             int
}

// resolutionID is the same for all locks of an attempt, except for a fast primary.
type resolutionID struct {
	startTS       keyspace.Timestamp
	isFastPrimary bool
}

// resolution asks for the outcome of an attempt until it has one, or until its locks have gone.
type resolution struct {
	resolutionID
	slots     []kv.LockSlot
	startedAt time.Duration
	// sweepCount is that of the table at the first try, and negative after a failure.
	sweepCount int
}

func getResolutionID(lock *mvcc.Lock) resolutionID {
	return resolutionID{lock.StartTS, lock.IsFastPrimary()}
}

// settleLock asks the lock's primary once for all who wait, and for all of the attempt's locks, and then commits or
// rolls back the lock as a coordinator would. A fast primary asks the attempt's other
// keys instead. The result applies only in the leadership that saw the lock, so it
// can commit only after that very lock has (S5, S24).
func (l *leader) settleLock(lock *mvcc.Lock) {
	if lock.IsSettling || lock.IsFastPrimary() && lock.Slot > l.appliedSlot {
		return // Without a quorum a recovery cannot finish, and would only prevent the withdrawal (S30).
	}
	id := getResolutionID(lock)
	if open := l.resolutions[id]; open != nil {
		lock.IsSettling, open.slots = true, append(open.slots, lock.Slot)
		return
	}
	if l.recentCount >= maxResolutionCount {
		return
	}
	started := &resolution{resolutionID: id, slots: []kv.LockSlot{lock.Slot}, startedAt: l.now, sweepCount: l.sweepCount}
	lock.IsSettling, l.resolutions[id] = true, started
	l.recentCount++
	l.callResolver(started, lock)
}

func (l *leader) callResolver(r *resolution, lock *mvcc.Lock) {
	l.openCount++
	done := func(settlement kv.Settlement, err error) {
		l.post(func() { l.finishResolution(r, settlement, err) })
	}
	if resolver := l.machine.service.config.Resolver; r.isFastPrimary {
		resolver.RecoverAttempt(lock.Decode(), done)
	} else {
		resolver.ResolveLock(lock.GetPrimary(), r.startTS, func(commitTS keyspace.Timestamp, err error) {
			done(kv.Settlement{CommitTS: commitTS}, err)
		})
	}
}

func (l *leader) finishResolution(r *resolution, settlement kv.Settlement, err error) {
	if l.openCount--; r.sweepCount == l.sweepCount {
		l.recentCount--
	}
	if err != nil {
		r.sweepCount, l.failedResolutions = -1, append(l.failedResolutions, r)
		return
	}
	delete(l.resolutions, r.resolutionID)
	for _, slot := range r.slots {
		if lock := l.evaluator.FindLockInSlot(slot); lock != nil {
			l.applySettlement(lock, settlement)
		}
	}
}

func (l *leader) applySettlement(lock *mvcc.Lock, settlement kv.Settlement) {
	if settlement.CommitTS == 0 {
		pathRollBack.Record()
	} else {
		pathRollForward.Record()
	}
	settle := request{Command: kv.Command{Op: chooseSettlement(lock.IsFastPrimary(), settlement), CommitTS: settlement.CommitTS}}
	settle.Key, settle.StartTS, settle.Value = lock.GetKey(), lock.StartTS, settlement.Fence
	l.handleRequest(&settle)
}

func chooseSettlement(isFastPrimary bool, settlement kv.Settlement) kv.Op {
	switch {
	case settlement.Fence != nil:
		return kv.OpReject
	case isFastPrimary && settlement.CommitTS != 0:
		return kv.OpCommitPrimary
	case isFastPrimary:
		return kv.OpAbort
	case settlement.CommitTS != 0:
		return kv.OpCommitSecondary
	default:
		return kv.OpRollbackSecondary
	}
}

func (l *leader) retryResolutions() {
	for len(l.failedResolutions) > 0 && l.openCount < maxResolutionCount {
		r := l.failedResolutions[0]
		l.failedResolutions[0], l.failedResolutions = nil, l.failedResolutions[1:]
		r.slots = slices.DeleteFunc(r.slots, func(slot kv.LockSlot) bool { return l.evaluator.FindLockInSlot(slot) == nil })
		if len(r.slots) == 0 {
			delete(l.resolutions, r.resolutionID)
		} else {
			l.callResolver(r, l.evaluator.FindLockInSlot(r.slots[0]))
		}
	}
}
