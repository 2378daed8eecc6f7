package shard

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/flow"
)

const (
	minLockTimeout = 20 * time.Millisecond
	maxLockTimeout = flow.SweepAge

	// The timeout is lifetimeFactor times the 99th percentile of the healthy lock
	// lifetimes in the last one or two windows.
	lifetimeFactor     = 2
	lifetimeWindow     = 500 * time.Millisecond
	lifetimeResolution = 4 * time.Millisecond
	lifetimeBuckets    = maxLockTimeout / lifetimeFactor / lifetimeResolution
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
	t.advanceWindow(now)
	t.counts[min(lifetime/lifetimeResolution, lifetimeBuckets-1)]++
	t.total++
}

func (t *lockTimeout) get(now time.Duration) time.Duration {
	t.advanceWindow(now)
	return max(minLockTimeout, t.previous, t.computeCurrent())
}

func (t *lockTimeout) advanceWindow(now time.Duration) {
	switch elapsed := now - t.windowStart; {
	case elapsed >= 2*lifetimeWindow:
		*t = lockTimeout{windowStart: now}
	case elapsed >= lifetimeWindow:
		*t = lockTimeout{windowStart: now, previous: t.computeCurrent()}
	}
}

func (t *lockTimeout) computeCurrent() time.Duration {
	bucketCount := 0
	for covered := uint32(0); covered < t.total-t.total/100; bucketCount++ {
		covered += t.counts[bucketCount]
	}
	return time.Duration(lifetimeFactor*bucketCount) * lifetimeResolution
}
