package shard

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

const (
	// blockerInterval is how often the locks that block a request are examined.
	blockerInterval = 4 * time.Millisecond
	// The interval grows to intervalPerVisit for each lock that the last pass has examined, so passes take little of the loop.
	intervalPerVisit = 100 * time.Nanosecond
	// sweepInterval is how often all locks are compared with maxLockTimeout.
	sweepInterval = 250 * time.Millisecond
	// idleMemoryTimeout without a round makes a leader drop its cached rows.
	idleMemoryTimeout = sweepInterval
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
	resolutionTable
	timeout           lockTimeout
	visitCount        int
	reportedLockCount int

	isBlockerTimerSet, isSweepTimerSet bool
}

// scheduleTimers sets timers only while there is something to time, so that an
// idle shard costs nothing.
func (l *leader) scheduleTimers() {
	if len(l.queues) > 0 || len(l.blockedReads) > 0 || l.now < l.settleAllUntil && l.evaluator.LockCount() > 0 {
		interval := min(max(time.Duration(l.visitCount)*intervalPerVisit, blockerInterval), sweepInterval)
		l.setTimer(&l.isBlockerTimerSet, interval, (*leader).settleBlockers)
	}
	if l.evaluator.HasRows() || len(l.failedResolutions) > 0 {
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
	l.retryResolutions()
	l.findStuckWaits()
	timeouts := l.timeout.get(l.now)
	l.visitCount = 0
	// These report whether younger locks can be stale too.
	settleIfOlder := func(lock *mvcc.Lock, timeout time.Duration) bool {
		age := l.now - lock.GrantedAt
		if l.visitCount++; age >= timeout {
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
		case blocked.isStuck: // It would gain nothing from the settlement of its other locks.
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
	l.sweepCount, l.recentCount = l.sweepCount+1, 0
	l.retryResolutions()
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
