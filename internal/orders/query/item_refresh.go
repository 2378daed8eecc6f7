package query

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// The refreshes of one tick share a timestamp request, and one message to each server.
	refreshTick = 10 * time.Millisecond
	// maxRefreshesPerTick bounds the servers' load. Further items are read when a call needs them.
	maxRefreshesPerTick = 1024
	// A group is read with its slowest item, which may wait for a lock.
	maxRefreshGroupSize = 16
	// The least limit leaves a refresh two ticks. The greatest bounds the schedule's memory.
	minRefreshedStaleness, maxRefreshedStaleness = 4 * refreshTick, 5 * time.Second
	// A call that follows another within popularAgeFactor times its staleness earns refreshesPerCall.
	popularAgeFactor = 16
	refreshesPerCall = 16
	maxRefreshCount  = 64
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

// takeRefresh follows a read, and returns the time from its start to that of the next, or zero for none.
func (d *itemDemand) takeRefresh() time.Duration {
	d.staleness, d.lastStaleness = 0, cmp.Or(d.staleness, d.lastStaleness)
	if d.refreshCount == 0 {
		return 0
	}
	d.refreshCount--
	return d.lastStaleness / 2
}

// refreshSchedule has the pending refreshes by the start of their tick.
type refreshSchedule struct {
	mutex sync.Mutex
	ticks map[time.Duration][]*cachedItem
}

// scheduleRefresh reads entry again in the tick of dueAt, unless that tick is full or entry already has an earlier one.
func (r *Reader) scheduleRefresh(entry *cachedItem, dueAt time.Duration) {
	now, schedule := r.Runtime.Now(), &r.items.refreshes
	tick := max(dueAt, now).Truncate(refreshTick)
	schedule.mutex.Lock()
	defer schedule.mutex.Unlock()
	entries := schedule.ticks[tick]
	if len(entries) == maxRefreshesPerTick || entry.refreshAt != 0 && entry.refreshAt <= tick {
		return
	}
	if schedule.ticks == nil {
		schedule.ticks = map[time.Duration][]*cachedItem{}
	}
	if entry.refreshAt, schedule.ticks[tick] = tick, append(entries, entry); len(entries) == 0 {
		r.Loop.After(max(tick-now, 0), func() { r.startRefreshes(tick) })
	}
}

// startRefreshes reads the items of tick in groups. A group has one shard, so that an unavailable one delays no other.
func (r *Reader) startRefreshes(tick time.Duration) {
	entries := slices.DeleteFunc(r.items.refreshes.takeEntries(tick), func(entry *cachedItem) (wasReading bool) {
		entry.partition.mutex.Lock()
		defer entry.partition.mutex.Unlock()
		wasReading, entry.isReading = entry.isReading, true
		return wasReading
	})
	slices.SortStableFunc(entries, func(a, b *cachedItem) int { return cmp.Compare(a.position, b.position) })
	routes, _ := r.Metadata.GetRoutes()
	for len(entries) > 0 {
		for len(routes) > 0 && routes[0].Range.End <= entries[0].position {
			routes = routes[1:]
		}
		count := 1
		for len(routes) > 0 && count < min(len(entries), maxRefreshGroupSize) && entries[count].position < routes[0].Range.End {
			count++
		}
		r.refreshItems(entries[:count]...)
		entries = entries[count:]
	}
}

// takeEntries removes tick, and returns its entries that have not moved to an earlier one.
func (s *refreshSchedule) takeEntries(tick time.Duration) (due []*cachedItem) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.ticks[tick] {
		if entry.refreshAt == tick {
			entry.refreshAt, due = 0, append(due, entry)
		}
	}
	delete(s.ticks, tick)
	return due
}
