package query

import (
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
)

const (
	itemCachePartitionCount = 64
	maxItemsPerPartition    = 1 << 10
	recentEntryCount        = 1 << 16
	// maxBackgroundReadCount bounds the reads for which no call waits, and so none has reserved memory. It covers the largest call.
	maxBackgroundReadCount = jorvikv1.MaxBatchSize
)

// itemCache serves reads that allow staleness. It has at most one read and maxOpenRefreshCount refreshes of an item in
// progress, so the servers' load does not grow with the number of callers.
type itemCache struct {
	partitions          [itemCachePartitionCount]itemCachePartition
	refreshes           refreshSchedule
	backgroundReadCount atomic.Int64
	// recentEntries is a direct-mapped cache of the partitions' maps, whose addresses a batch can prefetch.
	recentEntries [recentEntryCount]atomic.Pointer[cachedItem]
}

type itemCachePartition struct {
	mutex   sync.Mutex
	entries map[string]*cachedItem
	// keptCount is the number of entries that the last eviction has left.
	keptCount int
}

// itemResult is an item, or the NOT_FOUND of an absent one, at a snapshot that was requested at requestedAt.
type itemResult struct {
	item        *jorvikv1.Item
	err         error
	requestedAt loop.Instant
}

func (r *itemResult) isSet() bool { return r.item != nil || r.err != nil }

func (r *itemResult) hasFailed() bool { return r.err != nil && status.Code(r.err) != codes.NotFound }

// cachedItem is guarded by the mutex of its partition.
type cachedItem struct {
	// latest is not set until a read has succeeded.
	latest itemResult
	demand itemDemand
	// A read waits for the item's locks, and a refresh does not. isScheduled is set while refreshes follow each other.
	isReading, isScheduled bool
	isEvicted              bool
	openRefreshCount       uint8
	// partition and itemID never change.
	partition *itemCachePartition
	itemID    string
	// item is that of latest, for a prefetch without the mutex.
	item atomic.Pointer[jorvikv1.Item]

	waiters []itemWaiter
	refreshState
}

type itemWaiter struct {
	calledAt  loop.Instant
	staleness time.Duration
	done      func(itemResult)
}

// GetRecentItem implements CatalogService.GetItem for a request with max_staleness_ms. It also returns
// for how much longer the item satisfies that limit. Callers share the item, and must not modify it.
func (r *Reader) GetRecentItem(request *jorvikv1.GetItemRequest, done func(item *jorvikv1.Item, lifetime time.Duration, err error)) {
	if err := validateItemRequest(request); err != nil {
		done(nil, 0, err)
		return
	}
	staleness := time.Duration(request.MaxStalenessMs) * time.Millisecond
	respond := func(result itemResult) {
		done(result.item, max(staleness-loop.GetInstant(r.Runtime).Since(result.requestedAt), 0), result.err)
	}
	getWaiter := func() func(itemResult) { return respond }
	if result := r.lookUpItem(request.ItemId, xxhash.Sum64String(request.ItemId), loop.GetInstant(r.Runtime), staleness, getWaiter); result.isSet() {
		respond(result)
	}
}

// lookUpItem returns a result that is at most staleness older than now. If there is none, it starts a read and
// returns one that is not set. The function that getWaiter returns, unless it is nil, then gets the result.
func (r *Reader) lookUpItem(itemID string, hash uint64, now loop.Instant, staleness time.Duration, getWaiter func() func(itemResult)) itemResult {
	partition, recent := &r.items.partitions[hash%itemCachePartitionCount], &r.items.recentEntries[hash%recentEntryCount]
	partition.mutex.Lock()
	entry := recent.Load()
	if entry == nil || entry.itemID != itemID || entry.isEvicted {
		entry = partition.getEntry(itemID)
		recent.Store(entry)
	}
	entry.demand.recordCall(now.Monotonic(), staleness)
	latest := entry.latest
	age := now.Since(latest.requestedAt)
	if !latest.isSet() || age > staleness {
		latest = itemResult{}
		if done := getWaiter(); done != nil {
			entry.waiters = append(entry.waiters, itemWaiter{now, staleness, done})
		}
	}
	// A read from half of the limit on keeps later callers from waiting.
	needsRead := !entry.isReading && (!latest.isSet() || age > staleness/2 && !entry.isRefreshedWithin(staleness))
	isBackground := needsRead && len(entry.waiters) == 0
	startsRead := needsRead && (!isBackground || r.items.admitBackgroundRead())
	entry.isReading = entry.isReading || startsRead
	partition.mutex.Unlock()
	if startsRead {
		r.readItem(entry, isBackground)
	}
	return latest
}

// admitBackgroundRead counts a read until readItem has its result, unless there are too many. A later call then starts it.
func (c *itemCache) admitBackgroundRead() bool {
	if c.backgroundReadCount.Add(1) <= maxBackgroundReadCount {
		return true
	}
	c.backgroundReadCount.Add(-1)
	return false
}

// prefetchItems overlaps the cache misses of a group's lookups and of its response, and sets the hash of each ID.
func (c *itemCache) prefetchItems(itemIDs []string, hashes *[prefetch.GroupSize]uint64) {
	for i, itemID := range itemIDs {
		hashes[i] = xxhash.Sum64String(itemID)
		prefetch.Object(&c.recentEntries[hashes[i]%recentEntryCount])
	}
	var entries [prefetch.GroupSize]*cachedItem
	for i := range itemIDs {
		entries[i] = c.recentEntries[hashes[i]%recentEntryCount].Load()
		prefetch.Prefix(entries[i], int(unsafe.Offsetof(cachedItem{}.waiters)))
	}
	for _, entry := range entries[:len(itemIDs)] {
		if entry != nil {
			prefetch.Object(unsafe.StringData(entry.itemID))
			prefetch.Object(entry.item.Load())
		}
	}
}

func (c *cachedItem) isRefreshedWithin(staleness time.Duration) bool {
	return c.isScheduled && c.demand.lastStaleness <= staleness
}

func (p *itemCachePartition) getEntry(itemID string) *cachedItem {
	entry := p.entries[itemID]
	if entry != nil {
		return entry
	}
	if p.entries == nil {
		p.entries = map[string]*cachedItem{}
	} else if len(p.entries) >= max(maxItemsPerPartition, 2*p.keptCount) { // Entries that are being read stay, so each pass must pay for itself.
		p.evictEntries()
		p.keptCount = len(p.entries)
	}
	entry = &cachedItem{partition: p, itemID: strings.Clone(itemID)}
	p.entries[entry.itemID] = entry
	return entry
}

// evictEntries keeps the popular items, unless they fill half of the partition.
func (p *itemCachePartition) evictEntries() {
	maps.DeleteFunc(p.entries, func(_ string, each *cachedItem) bool {
		each.isEvicted = !each.isReading && each.demand.refreshCount == 0
		return each.isEvicted
	})
	if len(p.entries) > maxItemsPerPartition/2 {
		maps.DeleteFunc(p.entries, func(_ string, each *cachedItem) bool {
			each.demand, each.isEvicted = itemDemand{}, !each.isReading
			return each.isEvicted
		})
	}
}

// beginRefresh reports whether the entry is to be refreshed now, and returns when the following refresh is due.
func (c *cachedItem) beginRefresh(now time.Duration) (dueAt time.Duration, hasBegun bool) {
	c.partition.mutex.Lock()
	defer c.partition.mutex.Unlock()
	if c.isScheduled = c.isScheduled && c.demand.refreshCount > 0; !c.isScheduled || c.openRefreshCount == maxOpenRefreshCount {
		return 0, false
	}
	c.openRefreshCount++
	c.demand.refreshCount, c.demand.lastStartAt = c.demand.refreshCount-1, now
	return c.demand.getRefreshTime(), true
}

// stopRefreshes leaves the next read to a call.
func (c *cachedItem) stopRefreshes() {
	c.partition.mutex.Lock()
	defer c.partition.mutex.Unlock()
	c.isScheduled = false
}

// replaceRefresh ends a refresh that has no result, and reads the item in the ordinary way instead.
func (r *Reader) replaceRefresh(entry *cachedItem) {
	entry.partition.mutex.Lock()
	startsRead := !entry.isReading && r.items.admitBackgroundRead()
	entry.isReading, entry.isScheduled = entry.isReading || startsRead, false
	entry.openRefreshCount--
	entry.partition.mutex.Unlock()
	if startsRead {
		r.readItem(entry, true)
	}
}

// readItem reads an entry whose isReading the caller has set, at a fresh snapshot.
func (r *Reader) readItem(entry *cachedItem, isBackground bool) {
	result, request := itemResult{requestedAt: loop.GetInstant(r.Runtime)}, &jorvikv1.ReadSnapshotRequest{ItemIds: []string{entry.itemID}}
	r.readValidSnapshot(request, func(snapshot *jorvikv1.ReadSnapshotResponse, err error) {
		if isBackground {
			r.items.backgroundReadCount.Add(-1)
		}
		if result.err = err; len(snapshot.GetItems()) > 0 {
			result.item = snapshot.Items[0]
		} else if err == nil {
			result.err = newAbsenceError("item_id", entry.itemID, snapshot.SnapshotTs)
		}
		if dueAt, isDue := r.storeResult(entry, result, result.requestedAt, false, 0); isDue {
			r.Loop.Post(func() { r.scheduleRefresh(entry, dueAt, r.Runtime.Now()) })
		}
	})
}

// storeResult ends a read or a refresh that began at startedAt. It answers the waiters that result
// satisfies, starts a read for the others, and returns when the next refresh is due.
func (r *Reader) storeResult(entry *cachedItem, result itemResult, startedAt loop.Instant, isRefresh bool,
	refreshLatency time.Duration,
) (dueAt time.Duration, isDue bool) {
	hasFailed := result.hasFailed()
	var answered, remaining []itemWaiter
	entry.partition.mutex.Lock()
	for _, waiter := range entry.waiters {
		if hasFailed && !isRefresh || !hasFailed && waiter.calledAt.Since(result.requestedAt) <= waiter.staleness {
			answered = append(answered, waiter)
		} else {
			remaining = append(remaining, waiter)
		}
	}
	if !hasFailed && (!entry.latest.isSet() || result.requestedAt.Monotonic() >= entry.latest.requestedAt.Monotonic()) {
		entry.latest = result
		entry.item.Store(result.item)
	}
	isStillReading := isRefresh && entry.isReading
	entry.waiters, entry.isReading = remaining, isStillReading || len(remaining) > 0
	if isRefresh {
		entry.openRefreshCount--
	}
	if entry.demand.recordResult(startedAt.Monotonic()); isRefresh && !hasFailed {
		entry.demand.recordRefresh(startedAt.Monotonic()-result.requestedAt.Monotonic(), refreshLatency)
	}
	entry.isScheduled = entry.demand.refreshCount > 0 && !hasFailed
	dueAt, isDue = entry.demand.getRefreshTime(), entry.isScheduled
	entry.partition.mutex.Unlock()
	if len(remaining) > 0 && !isStillReading {
		r.readItem(entry, false)
	}
	for _, waiter := range answered {
		waiter.done(result)
	}
	return dueAt, isDue
}
