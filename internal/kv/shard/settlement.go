package shard

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

const (
	// blockerInterval is how often the locks that block a request are examined.
	blockerInterval = 4 * time.Millisecond
	// sweepInterval is how often all locks are compared with maxLockTimeout.
	sweepInterval = 250 * time.Millisecond
	// idleMemoryTimeout without a round makes a leader drop its cached rows.
	idleMemoryTimeout = sweepInterval
	maxSettlingCount  = 1 << 14
	// minExpiredLockAge leaves an attempt with a very short expiry the time to commit by itself.
	minExpiredLockAge = 500 * time.Millisecond
)

var (
	pathRollForward = coverage.NewPath("roll_forward")
	pathRollBack    = coverage.NewPath("stale_lock_rolled_back")
	pathSweep       = coverage.NewPath("lock_swept")
)

// settlement resolves stale locks through their primaries. That is safe at any
// time, so its timers decide only how long others wait.
type settlement struct {
	overtakenLocks
	timeout           lockTimeout
	settlingCount     int
	reportedLockCount int

	isBlockerTimerSet, isSweepTimerSet bool
}

// scheduleTimers sets timers only while there is something to time, so that an
// idle shard costs nothing.
func (l *leader) scheduleTimers() {
	if len(l.queues) > 0 || len(l.blockedReads) > 0 || l.now < l.settleAllUntil && l.evaluator.LockCount() > 0 {
		l.setTimer(&l.isBlockerTimerSet, blockerInterval, (*leader).settleBlockers)
	}
	if l.evaluator.HasRows() {
		l.setTimer(&l.isSweepTimerSet, sweepInterval, (*leader).sweepLocks)
	}
}

func (l *leader) setTimer(isSet *bool, delay time.Duration, task func(*leader)) {
	if *isSet {
		return
	}
	*isSet = true
	l.machine.loop.After(delay, func() {
		*isSet = false
		l.run(func() { task(l) })
	})
}

func (l *leader) settleBlockers() {
	if l.isInGrace() {
		return
	}
	timeouts := l.timeout.get(l.now)
	// These report whether younger locks can be stale too.
	settleIfOlder := func(lock *mvcc.Lock, timeout time.Duration) bool {
		age := l.now - lock.GrantedAt
		if age >= timeout {
			l.settleLock(lock)
		}
		return age >= timeouts.fast
	}
	settleForRead := func(lock *mvcc.Lock) bool { return settleIfOlder(lock, timeouts.getForRead(&lock.Attempt)) }
	for _, queue := range l.queues {
		lock := queue.row.OldestLock()
		for lock != nil && settleIfOlder(lock, timeouts.getFor(&lock.Attempt)) {
			lock = lock.NextInRow()
		}
	}
	if l.pruneQueues(); l.now < l.settleAllUntil {
		for _, lock := range l.evaluator.GetLocks() {
			if !settleForRead(lock) {
				break
			}
		}
		return
	}
	for _, blocked := range l.blockedReads {
		switch age := l.now - blocked.blockerGrantedAt; {
		case age < timeouts.fast:
		case blocked.read.Op == kv.OpRead || blocked.read.isScanOfOnePosition():
			l.visitBlockers(blocked.read, settleForRead)
		case age >= timeouts.getForRange():
			l.visitBlockers(blocked.read, func(lock *mvcc.Lock) bool {
				return settleIfOlder(lock, max(timeouts.getFor(&lock.Attempt), timeouts.getForRange()))
			})
		}
	}
}

func (l *leader) sweepLocks() {
	if l.now-l.flushedAt >= idleMemoryTimeout {
		l.evaluator.ReleaseIdleMemory()
		l.spareReads = nil
	}
	for _, lock := range l.evaluator.GetLocks() {
		if l.now-lock.GrantedAt < minExpiredLockAge {
			return
		}
		if l.now-lock.GrantedAt >= maxLockTimeout || l.hasExpiredValue(lock) {
			pathSweep.Record()
			l.settleLock(lock)
		}
	}
}

// hasExpiredValue reports whether a fast primary lock may stand for a committed value that is due.
// The expiry learns of a value only once its lock has settled.
func (l *leader) hasExpiredValue(lock *mvcc.Lock) bool {
	if !lock.IsFastPrimary() || l.machine.GetExpiry == nil {
		return false
	}
	expiry, isPending := l.machine.GetExpiry(lock.GetKey(), lock.Decode().Value, lock.MinCommitTS)
	return isPending && l.now-lock.GrantedAt >= expiry.Time().Sub(lock.MinCommitTS.Time())
}

// settleLock asks the lock's primary once for all who wait, and then commits or
// rolls back the lock as a coordinator would. A fast primary asks the attempt's other
// keys instead. The result applies only in the leadership that saw the lock, so it
// can commit only after that very lock has (S5, S24).
func (l *leader) settleLock(lock *mvcc.Lock) {
	if lock.IsSettling || l.settlingCount >= maxSettlingCount {
		return
	}
	if lock.IsFastPrimary() && lock.Slot > l.appliedSlot {
		return // Without a quorum a recovery cannot finish, and would only prevent the withdrawal (S30).
	}
	lock.IsSettling = true
	l.settlingCount++
	resolver, key, startTS, isFastPrimary := l.machine.service.config.Resolver, lock.GetKey(), lock.StartTS, lock.IsFastPrimary()
	done := func(settlement kv.Settlement, err error) {
		settle := request{Command: kv.Command{Op: chooseSettlement(isFastPrimary, settlement), CommitTS: settlement.CommitTS}}
		settle.Key, settle.StartTS, settle.Value = key, startTS, settlement.Fence
		l.post(func() { l.finishSettlement(&settle, err) })
	}
	if isFastPrimary {
		resolver.RecoverAttempt(lock.Decode(), done)
	} else {
		resolver.ResolveLock(lock.GetPrimary(), startTS, func(commitTS keyspace.Timestamp, err error) {
			done(kv.Settlement{CommitTS: commitTS}, err)
		})
	}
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

func (l *leader) finishSettlement(settle *request, err error) {
	l.settlingCount--
	switch {
	case err != nil:
		row := l.evaluator.Pin(settle.Key)
		if lock := l.evaluator.FindLock(row, settle.StartTS); lock != nil {
			lock.IsSettling = false
		}
		l.evaluator.Unpin(row)
		return
	case settle.CommitTS == 0:
		pathRollBack.Record()
	default:
		pathRollForward.Record()
	}
	l.handleRequest(settle)
}

// sampleLifetime records how long a lock lived until its own coordinator
// committed it. The lifetime of an attempt that waited may include a lock timeout,
// which would then raise itself.
func (l *leader) sampleLifetime(row *mvcc.Row, r *request) {
	if lock := l.evaluator.FindLock(row, r.StartTS); lock != nil && r.client.address != "" && !r.HasWaited {
		l.addLifetime(lock)
	}
}

func (l *leader) reportLockCount(count int) {
	lockGauge.Add(float64(count - l.reportedLockCount))
	l.reportedLockCount = count
}
