package shard

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/kv"
)

const (
	minLockTimeout = 20 * time.Millisecond
	maxLockTimeout = flow.SweepAge
	// maxRangeAllowance keeps the scans for expiries in time on a slow network.
	maxRangeAllowance = 40 * time.Millisecond

	// The timeouts follow the healthy lock lifetimes in the last one or two windows that had any.
	lifetimeWindow     = 500 * time.Millisecond
	lifetimeResolution = 4 * time.Millisecond
	lifetimeBuckets    = maxLockTimeout / 2 / lifetimeResolution
	// lifetimeMemory keeps the timeout through a time without samples, such as the wait for an
	// orphaned lock. The minimum would roll back the live attempts that follow it.
	lifetimeMemory = 2 * maxLockTimeout
)

// lockTimeouts are the ages at which a blocking lock is settled.
type lockTimeouts struct {
	// classic is twice the 99th percentile, because the settlement rolls back a live classic attempt.
	classic time.Duration
	// fast is 1.25 times the 90th percentile. The settlement commits a live fast attempt that has all its locks (S24).
	fast time.Duration
}

// getFor returns the timeout of lock.
func (t lockTimeouts) getFor(lock *kv.Attempt) time.Duration {
	if lock.MinCommitTS != 0 {
		return max(t.fast, getMinimumTimeout(lock.RetryCount))
	}
	return max(t.classic, getMinimumTimeout(lock.RetryCount))
}

// getForRead returns the timeout of a lock that blocks the read of its key. Such a read of a popular item meets
// hundreds of classic locks, and would otherwise take as long as the slowest.
func (t lockTimeouts) getForRead(lock *kv.Attempt) time.Duration {
	return min(t.getFor(lock), t.fast*3/2<<min(lock.RetryCount, 16))
}

// getForRange returns the least timeout of a lock that blocks the scan of a range. Such a scan meets every lock, and
// would have each attempt recovered that a short pause has delayed.
func (t lockTimeouts) getForRange() time.Duration { return t.fast + min(t.fast, maxRangeAllowance) }

// lockTimeout adapts the age at which a blocking lock is settled.
type lockTimeout struct {
	counts      [lifetimeBuckets]uint32
	total       uint32
	windowStart time.Duration
	// previous is what the last window's samples gave.
	previous lockTimeouts
}

// getMinimumTimeout doubles with each retry. Otherwise a jump in latency would
// roll back every lock, and leave no healthy sample to raise the timeout.
func getMinimumTimeout(retryCount uint8) time.Duration {
	return min(minLockTimeout<<min(retryCount, 16), maxLockTimeout)
}

func (t *lockTimeout) add(lifetime, now time.Duration) {
	if t.advanceWindow(now); t.total == 0 {
		t.windowStart = now
	}
	t.counts[min(lifetime/lifetimeResolution, lifetimeBuckets-1)]++
	t.total++
}

func (t *lockTimeout) get(now time.Duration) lockTimeouts {
	t.advanceWindow(now)
	current := t.computeCurrent()
	return lockTimeouts{
		classic: max(minLockTimeout, t.previous.classic, current.classic),
		fast:    max(minLockTimeout, t.previous.fast, current.fast),
	}
}

// getPercentile99 needs a whole window of samples.
func (t *lockTimeout) getPercentile99(now time.Duration) (percentile time.Duration, isKnown bool) {
	t.advanceWindow(now)
	return max(t.previous.classic/2, t.getPercentile(99)), t.previous.classic > 0
}

func (t *lockTimeout) advanceWindow(now time.Duration) {
	switch elapsed := now - t.windowStart; {
	case elapsed >= lifetimeMemory:
		*t = lockTimeout{windowStart: now}
	case elapsed >= lifetimeWindow && t.total > 0:
		*t = lockTimeout{windowStart: t.windowStart + lifetimeWindow, previous: t.computeCurrent()}
	}
}

func (t *lockTimeout) computeCurrent() lockTimeouts {
	return lockTimeouts{classic: 2 * t.getPercentile(99), fast: t.getPercentile(90) * 5 / 4}
}

func (t *lockTimeout) getPercentile(percent uint64) time.Duration {
	coveredLimit, bucketCount := t.total-uint32(uint64(t.total)*(100-percent)/100), 0
	for covered := uint32(0); covered < coveredLimit; bucketCount++ {
		covered += t.counts[bucketCount]
	}
	return time.Duration(bucketCount) * lifetimeResolution
}
