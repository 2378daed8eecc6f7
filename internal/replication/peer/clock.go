package peer

import (
	"sync/atomic"
	"time"
)

// Clock is the failure detector's clock. It counts heartbeat intervals, and does not advance while the process is paused.
type Clock struct {
	interval, failureTimeout time.Duration
	tickCount                atomic.Int64
}

// NewClock returns a Clock whose owner calls Advance once per interval. A peer fails after failureTimeout of silence.
func NewClock(interval, failureTimeout time.Duration) *Clock {
	return &Clock{interval: interval, failureTimeout: failureTimeout}
}

// Advance counts one tick.
func (c *Clock) Advance() { c.tickCount.Add(1) }

// GetTick returns the number of ticks since the process started.
func (c *Clock) GetTick() int64 { return c.tickCount.Load() }

// CountTicks converts duration to ticks, and returns at least 1.
func (c *Clock) CountTicks(duration time.Duration) int64 { return max(1, int64(duration/c.interval)) }

// HasTimedOut reports whether about the failure timeout has passed since tick.
func (c *Clock) HasTimedOut(tick int64) bool {
	return c.GetTick()-tick > c.CountTicks(c.failureTimeout)
}
