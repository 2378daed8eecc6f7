package query

import (
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const (
	itemCachePartitionCount = 64
	maxItemsPerPartition    = 1 << 10
)

// itemCache serves reads that allow staleness. It has at most one read of an item in
// progress, so the servers' load does not grow with the number of callers.
type itemCache struct {
	partitions [itemCachePartitionCount]itemCachePartition
	refreshes  refreshSchedule
}

type itemCachePartition struct {
	mutex   sync.Mutex
	entries map[string]*cachedItem
}

// itemResult is an item, or the NOT_FOUND of an absent one, at a snapshot that was requested at requestedAt.
type itemResult struct {
	item        *jorvikv1.Item
	err         error
	requestedAt loop.Instant
}

func (r *itemResult) hasFailed() bool { return r.err != nil && status.Code(r.err) != codes.NotFound }

// cachedItem is guarded by the mutex of its partition.
type cachedItem struct {
	partition *itemCachePartition
	itemID    string
	position  keyspace.Position
	// latest is nil until a read has succeeded.
	latest    *itemResult
	isReading bool
	waiters   []itemWaiter
	demand    itemDemand
	// refreshAt is the tick of the next refresh, or zero. The mutex of refreshSchedule guards it instead.
	refreshAt time.Duration
}

type itemWaiter struct {
	calledAt  loop.Instant
	staleness time.Duration
	done      func(*itemResult)
}

// GetRecentItem implements CatalogService.GetItem for a request with max_staleness_ms. It also returns
// for how much longer the item satisfies that limit. Callers share the item, and must not modify it.
func (r *Reader) GetRecentItem(request *jorvikv1.GetItemRequest, done func(item *jorvikv1.Item, lifetime time.Duration, err error)) {
	if err := validateItemRequest(request); err != nil {
		done(nil, 0, err)
		return
	}
	staleness := time.Duration(request.MaxStalenessMs) * time.Millisecond
	respond := func(result *itemResult) {
		done(result.item, max(staleness-loop.GetInstant(r.Runtime).Since(result.requestedAt), 0), result.err)
	}
	getWaiter := func() func(*itemResult) { return respond }
	if result := r.lookUpItem(request.ItemId, loop.GetInstant(r.Runtime), staleness, getWaiter); result != nil {
		respond(result)
	}
}

// lookUpItem returns a result that is at most staleness older than now. If there is none, it starts a read and
// returns nil. The function that getWaiter returns, unless it is nil, then gets the result.
func (r *Reader) lookUpItem(itemID string, now loop.Instant, staleness time.Duration, getWaiter func() func(*itemResult)) *itemResult {
	partition := &r.items.partitions[xxhash.Sum64String(itemID)%itemCachePartitionCount]
	partition.mutex.Lock()
	entry := partition.getEntry(itemID)
	entry.demand.recordCall(now.Monotonic(), staleness)
	latest := entry.latest
	if latest == nil || now.Since(latest.requestedAt) > staleness {
		latest = nil
		if done := getWaiter(); done != nil {
			entry.waiters = append(entry.waiters, itemWaiter{now, staleness, done})
		}
	}
	// A read from half of the limit on keeps later callers from waiting.
	startsRead := !entry.isReading && (latest == nil || now.Since(latest.requestedAt) > staleness/2)
	entry.isReading = entry.isReading || startsRead
	partition.mutex.Unlock()
	if startsRead {
		r.refreshItems(entry)
	}
	return latest
}

func (p *itemCachePartition) getEntry(itemID string) *cachedItem {
	entry := p.entries[itemID]
	if entry != nil {
		return entry
	}
	if p.entries == nil {
		p.entries = map[string]*cachedItem{}
	} else if len(p.entries) >= maxItemsPerPartition {
		p.evictEntries()
	}
	entry = &cachedItem{partition: p, itemID: strings.Clone(itemID), position: schema.GetStockPosition(itemID)}
	p.entries[entry.itemID] = entry
	return entry
}

// evictEntries keeps the popular items, unless they fill half of the partition.
func (p *itemCachePartition) evictEntries() {
	maps.DeleteFunc(p.entries, func(_ string, each *cachedItem) bool { return !each.isReading && each.demand.refreshCount == 0 })
	if len(p.entries) > maxItemsPerPartition/2 {
		maps.DeleteFunc(p.entries, func(_ string, each *cachedItem) bool {
			each.demand = itemDemand{}
			return !each.isReading
		})
	}
}

// refreshItems reads entries whose isReading the caller has set, at one snapshot.
func (r *Reader) refreshItems(entries ...*cachedItem) {
	requestedAt, request := loop.GetInstant(r.Runtime), &jorvikv1.ReadSnapshotRequest{ItemIds: make([]string, len(entries))}
	for index, entry := range entries {
		request.ItemIds[index] = entry.itemID
	}
	r.readValidSnapshot(request, func(snapshot *jorvikv1.ReadSnapshotResponse, err error) {
		items := snapshot.GetItems()
		for _, entry := range entries {
			result := &itemResult{err: err, requestedAt: requestedAt}
			if len(items) > 0 && items[0].ItemId == entry.itemID {
				result.item, items = items[0], items[1:]
			} else if err == nil {
				result.err = newAbsenceError("item_id", entry.itemID, snapshot.SnapshotTs)
			}
			r.finishRefresh(entry, result)
		}
	})
}

// finishRefresh answers the waiters that result satisfies, and starts or schedules the next read.
func (r *Reader) finishRefresh(entry *cachedItem, result *itemResult) {
	hasFailed := result.hasFailed()
	var answered, remaining []itemWaiter
	entry.partition.mutex.Lock()
	for _, waiter := range entry.waiters {
		if hasFailed || waiter.calledAt.Since(result.requestedAt) <= waiter.staleness {
			answered = append(answered, waiter)
		} else {
			remaining = append(remaining, waiter)
		}
	}
	if entry.waiters, entry.isReading = remaining, len(remaining) > 0; !hasFailed {
		entry.latest = result
	}
	interval := entry.demand.takeRefresh()
	entry.partition.mutex.Unlock()
	if len(remaining) > 0 {
		r.refreshItems(entry)
	} else if interval > 0 && !hasFailed {
		r.scheduleRefresh(entry, result.requestedAt.Monotonic()+interval)
	}
	for _, waiter := range answered {
		waiter.done(result)
	}
}
