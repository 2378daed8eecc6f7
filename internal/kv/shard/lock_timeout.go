package shard

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
)

const (
	minLockTimeout = 20 * time.Millisecond
	maxLockTimeout = flow.SweepAge

	// The timeout is lifetimeFactor times the 99th percentile of the healthy lock
	// lifetimes in the last one or two windows that had any.
	lifetimeFactor     = 2
	lifetimeWindow     = 500 * time.Millisecond
	lifetimeResolution = 4 * time.Millisecond
	lifetimeBuckets    = maxLockTimeout / lifetimeFactor / lifetimeResolution
	// lifetimeMemory keeps the timeout through a time without samples, such as the wait for an
	// orphaned lock. The minimum would roll back the live attempts that follow it.
	lifetimeMemory = 2 * maxLockTimeout
)

// lockTimeout adapts the age at which a blocking lock is settled.
type lockTimeout struct {
	counts      [lifetimeBuckets]uint32
	total       uint32
	windowStart time.Duration
	// previous is the timeout that the last window's samples gave.
	previous time.Duration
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

func (t *lockTimeout) get(now time.Duration) time.Duration {
	t.advanceWindow(now)
	return max(minLockTimeout, t.previous, t.computeCurrent())
}

func (t *lockTimeout) advanceWindow(now time.Duration) {
	switch elapsed := now - t.windowStart; {
	case elapsed >= lifetimeMemory:
		*t = lockTimeout{windowStart: now}
	case elapsed >= lifetimeWindow && t.total > 0:
		*t = lockTimeout{windowStart: t.windowStart + lifetimeWindow, previous: t.computeCurrent()}
	}
}

func (t *lockTimeout) computeCurrent() time.Duration {
	bucketCount := 0
	for covered := uint32(0); covered < t.total-t.total/100; bucketCount++ {
		covered += t.counts[bucketCount]
	}
	return time.Duration(lifetimeFactor*bucketCount) * lifetimeResolution
}
