package query

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"
	"unsafe"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const (
	// The refreshes of one tick share a timestamp request, and one command to each shard.
	refreshTick = 10 * time.Millisecond
	// maxRefreshesPerTick bounds the servers' load. Further items are read when a call needs them.
	maxRefreshesPerTick = 2048
	// minFreshSnapshotCount covers maxRefreshedStaleness.
	minFreshSnapshotCount = int(maxRefreshedStaleness / refreshTick)
)

// refreshSchedule reads popular items again before they are too stale. Those reads wait for no lock (S40), so
// one item never delays another. The Reader's loop owns it.
type refreshSchedule struct {
	// ticks has the pending refreshes by the start of their tick.
	ticks map[time.Duration][]*cachedItem
	// freshSnapshots date the snapshots that shards choose. They ascend.
	freshSnapshots []freshSnapshot
}

// freshSnapshot includes every commit that was acknowledged before requestedAt, as does any higher snapshot.
type freshSnapshot struct {
	snapshotTS  keyspace.Timestamp
	requestedAt loop.Instant
}

// refreshState is the part of a cachedItem that the Reader's loop owns.
type refreshState struct {
	position keyspace.Position
	// keys has the item's counter and the sum of its adjustments.
	keys kv.KeyList
	// refreshAt is the tick of the next refresh, or zero.
	refreshAt time.Duration
	// ledger is the result of the last refresh.
	ledger schema.ItemRows
}

// refreshList is the items of one command.
type refreshList struct {
	entries []*cachedItem
	keys    kv.KeyList
}

// scheduleRefresh reads entry again in the tick of dueAt, unless that tick is full or entry already has an earlier one.
func (r *Reader) scheduleRefresh(entry *cachedItem, dueAt, now time.Duration) {
	schedule, tick := &r.items.refreshes, max(dueAt, now+refreshTick).Truncate(refreshTick)
	if entry.refreshAt != 0 && entry.refreshAt <= tick {
		return
	}
	entries := schedule.ticks[tick]
	if len(entries) == maxRefreshesPerTick {
		entry.stopRefreshes()
		return
	}
	if schedule.ticks == nil {
		schedule.ticks = map[time.Duration][]*cachedItem{}
	}
	if entry.refreshAt, schedule.ticks[tick] = tick, append(entries, entry); len(entries) == 0 {
		r.Loop.After(tick-now, func() { r.startRefreshes(tick) })
	}
}

// startRefreshes reads the items of tick, in lists of one shard.
func (r *Reader) startRefreshes(tick time.Duration) {
	routes, _ := r.Metadata.GetRoutes()
	var lists []*refreshList
	openLists := make([]*refreshList, len(routes)+1)
	entries, requestedAt := r.items.refreshes.ticks[tick], loop.GetInstant(r.Runtime)
	for index, entry := range entries {
		prefetchEntries(entries, index)
		if entry.refreshAt != tick { // It has moved to an earlier tick.
			continue
		}
		entry.refreshAt = 0
		dueAt, hasBegun := entry.beginRefresh(requestedAt.Monotonic())
		if !hasBegun {
			continue
		}
		r.scheduleRefresh(entry, dueAt, requestedAt.Monotonic())
		if entry.keys == nil {
			entry.position, entry.keys = schema.GetStockPosition(entry.itemID), schema.ListChangingItemKeys(entry.itemID)
		}
		list := &openLists[sort.Search(len(routes), func(i int) bool { return routes[i].Range.End > entry.position })]
		if *list == nil || len((*list).keys)+len(entry.keys) > kv.MaxKeyListSize {
			count := min(len(entries)/len(openLists)*5/4+1, kv.MaxKeyListSize/len(entry.keys)+1)
			*list = &refreshList{entries: make([]*cachedItem, 0, count), keys: make(kv.KeyList, 0, count*len(entry.keys))}
			lists = append(lists, *list)
		}
		(*list).entries, (*list).keys = append((*list).entries, entry), append((*list).keys, entry.keys...)
	}
	if delete(r.items.refreshes.ticks, tick); len(lists) == 0 {
		return
	}
	keyLists := make([]kv.KeyList, len(lists))
	for index, list := range lists {
		keyLists[index] = list.keys
	}
	r.Coordinator.ReadSettled(keyLists, func(index int, result txn.SettledResult) {
		r.Loop.Post(func() { r.finishRefreshes(lists[index].entries, requestedAt, result) })
	})
}

// prefetchEntries overlaps the cache misses of a loop over entries that has reached index.
func prefetchEntries(entries []*cachedItem, index int) {
	const distance = 4
	if index+2*distance < len(entries) {
		prefetch.Object(entries[index+2*distance])
	}
	if index+distance < len(entries) {
		prefetch.Object(unsafe.SliceData(entries[index+distance].keys))
	}
}

func (r *Reader) finishRefreshes(entries []*cachedItem, requestedAt loop.Instant, result txn.SettledResult) {
	schedule, now, rows := &r.items.refreshes, r.Runtime.Now(), wire.NewReader(result.Rows)
	if result.Err == nil {
		schedule.addFreshSnapshot(freshSnapshot{result.FreshTS, requestedAt})
	}
	var counter, adjusted kv.SettledRow
	for index, entry := range entries {
		prefetchEntries(entries, index)
		counter.Decode(&rows)
		adjusted.Decode(&rows)
		refreshed, isKnown := itemResult{}, counter.SnapshotTS != 0 && adjusted.SnapshotTS == counter.SnapshotTS
		switch {
		case result.Err != nil:
			refreshed.err = apierror.ConvertError(result.Err)
		case rows.Err() != nil:
			refreshed.err = apierror.ConvertError(fmt.Errorf("settled rows of item_id %q: %w", entry.itemID, rows.Err()))
		case isKnown:
			refreshed, isKnown = r.decodeRefresh(entry, &counter, &adjusted)
		}
		if !isKnown && refreshed.err == nil {
			r.replaceRefresh(entry)
		} else if dueAt, isDue := r.storeResult(entry, refreshed, requestedAt, true, now-requestedAt.Monotonic()); isDue {
			r.scheduleRefresh(entry, dueAt, now)
		}
	}
}

// decodeRefresh returns false if the rows' snapshot has no date, or the item's starting stock is not cached.
func (r *Reader) decodeRefresh(entry *cachedItem, counter, adjusted *kv.SettledRow) (result itemResult, isKnown bool) {
	if result.requestedAt, isKnown = r.items.refreshes.findDate(counter.SnapshotTS); !isKnown {
		return result, false
	}
	if counter.Kind == kv.RowAbsent {
		result.err = newAbsenceError("item_id", entry.itemID, uint64(counter.SnapshotTS))
		return result, true
	}
	initialStock, isKnown := entry.ledger.GetInitialStock()
	if !isKnown {
		if initialStock = r.initialStocks.findStocks([]string{entry.itemID})[0]; initialStock == unknownStock {
			return result, false
		}
	}
	result.item, result.err = entry.ledger.UpdateItem(entry.itemID, initialStock, &counter.Row, &adjusted.Row)
	return result, true
}

func (s *refreshSchedule) addFreshSnapshot(added freshSnapshot) {
	if len(s.freshSnapshots) == 2*minFreshSnapshotCount {
		s.freshSnapshots = slices.Delete(s.freshSnapshots, 0, minFreshSnapshotCount)
	}
	if index, isFound := s.searchSnapshot(added.snapshotTS); !isFound {
		s.freshSnapshots = slices.Insert(s.freshSnapshots, index, added)
	}
}

func (s *refreshSchedule) searchSnapshot(snapshotTS keyspace.Timestamp) (index int, isFound bool) {
	if last := len(s.freshSnapshots) - 1; last >= 0 && s.freshSnapshots[last].snapshotTS == snapshotTS {
		return last, true
	}
	return slices.BinarySearchFunc(s.freshSnapshots, snapshotTS, func(each freshSnapshot, snapshotTS keyspace.Timestamp) int {
		return cmp.Compare(each.snapshotTS, snapshotTS)
	})
}

// findDate returns a time before which snapshotTS includes every acknowledged commit.
func (s *refreshSchedule) findDate(snapshotTS keyspace.Timestamp) (requestedAt loop.Instant, isKnown bool) {
	index, isFound := s.searchSnapshot(snapshotTS)
	if !isFound {
		index--
	}
	if index < 0 {
		return requestedAt, false
	}
	return s.freshSnapshots[index].requestedAt, true
}
