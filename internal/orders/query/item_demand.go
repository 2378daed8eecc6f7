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
	maxRefreshesPerLimit = 10
	// Refreshes overlap, so that their interval does not grow with their latency.
	maxOpenRefreshCount = 4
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
	// lastStartAt is the start of the latest read or refresh. lag is how much older than its start the last refresh's snapshot was.
	lastStartAt, lag time.Duration
	// peakLatency is the longest refresh, and falls by a sixteenth with each later one.
	peakLatency time.Duration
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

// recordResult follows a read or a refresh that began at startedAt.
func (d *itemDemand) recordResult(startedAt time.Duration) {
	d.staleness, d.lastStaleness, d.lastStartAt = 0, cmp.Or(d.staleness, d.lastStaleness), max(d.lastStartAt, startedAt)
}

// recordRefresh takes the times of a refresh that has succeeded. A read predicts neither, because it waits for locks.
func (d *itemDemand) recordRefresh(lag, latency time.Duration) {
	d.lag, d.peakLatency = max(lag, 0), max(latency, d.peakLatency-d.peakLatency/16)
}

// getRefreshTime returns when the next refresh should begin: once the snapshot has half the age of the limit,
// or down to a quarter if the rest would not suffice for a slow refresh.
func (d *itemDemand) getRefreshTime() time.Duration {
	maxAge := min(max(d.lastStaleness-d.peakLatency*3/2, d.lastStaleness/4), d.lastStaleness/2)
	return d.lastStartAt + max(maxAge-d.lag, d.lastStaleness/maxRefreshesPerLimit)
}
