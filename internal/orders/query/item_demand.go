package query

import (
	"cmp"
	"time"
)

const (
	// The least limit leaves a refresh two ticks. The greatest bounds the schedule's memory.
	minRefreshedStaleness, maxRefreshedStaleness = 4 * refreshTick, 5 * time.Second
	// A call that follows another within popularAgeFactor times its staleness earns refreshesPerCall.
	popularAgeFactor = 16
	refreshesPerCall = 16
	maxRefreshCount  = 64
	// While a lock keeps an item's snapshot old, it is read up to maxRefreshesPerLimit times within its staleness.
	maxRefreshesPerLimit = 8
)

// itemDemand decides whether an item is read again before it is too stale, although no call has asked yet.
// An item that is asked for once is never refreshed.
type itemDemand struct {
	hasCall    bool
	lastCallAt time.Duration
	// refreshCount is the number of refreshes that calls have earned.
	refreshCount int
	// staleness is the least limit of the calls since the last read, or zero. lastStaleness is its last other value.
	staleness, lastStaleness time.Duration
}

func (d *itemDemand) recordCall(now, staleness time.Duration) {
	if staleness < minRefreshedStaleness || staleness > maxRefreshedStaleness {
		return
	}
	if d.hasCall && now-d.lastCallAt <= popularAgeFactor*staleness {
		d.refreshCount = min(d.refreshCount+refreshesPerCall, maxRefreshCount)
	}
	d.hasCall, d.lastCallAt, d.staleness = true, now, min(cmp.Or(d.staleness, staleness), staleness)
}

// takeRefresh follows a read that began at startedAt, after which the item's snapshot is from snapshotAt.
// It returns when the next should begin.
func (d *itemDemand) takeRefresh(startedAt, snapshotAt time.Duration) (dueAt time.Duration, isDue bool) {
	d.staleness, d.lastStaleness = 0, cmp.Or(d.staleness, d.lastStaleness)
	if d.refreshCount == 0 {
		return 0, false
	}
	d.refreshCount--
	return max(snapshotAt+d.lastStaleness/2, startedAt+d.lastStaleness/maxRefreshesPerLimit), true
}
