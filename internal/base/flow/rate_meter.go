package flow

import "time"

const rateWindow = 10 * time.Millisecond

// RateMeter estimates a rate of events. It rises within a burst, and falls after one or two windows.
type RateMeter struct {
	windowStart                 time.Duration
	currentCount, previousCount int
}

// Add records eventCount events.
func (m *RateMeter) Add(now time.Duration, eventCount int) {
	m.advanceWindow(now)
	m.currentCount += eventCount
}

// GetRate returns events per second.
func (m *RateMeter) GetRate(now time.Duration) int {
	m.advanceWindow(now)
	return max(m.currentCount, m.previousCount) * int(time.Second/rateWindow)
}

func (m *RateMeter) advanceWindow(now time.Duration) {
	switch elapsed := now - m.windowStart; {
	case elapsed >= 2*rateWindow:
		*m = RateMeter{windowStart: now}
	case elapsed >= rateWindow:
		*m = RateMeter{windowStart: m.windowStart + rateWindow, previousCount: m.currentCount}
	}
}
