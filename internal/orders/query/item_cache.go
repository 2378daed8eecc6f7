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
	"github.com/jorvik-market/jorvik/internal/base/loop"
)

const (
	itemCachePartitionCount = 64
	maxItemsPerPartition    = 1 << 10
)

// itemCache serves reads that allow staleness. It has at most one read of an item in
// progress, so the servers' load does not grow with the number of callers.
type itemCache [itemCachePartitionCount]itemCachePartition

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

type cachedItem struct {
	// latest is nil until a read has succeeded.
	latest    *itemResult
	isReading bool
	waiters   []itemWaiter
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
	now, staleness := loop.GetInstant(r.Runtime), time.Duration(request.MaxStalenessMs)*time.Millisecond
	partition := &r.items[xxhash.Sum64String(request.ItemId)%itemCachePartitionCount]
	partition.mutex.Lock()
	entry := partition.getEntry(request.ItemId)
	latest := entry.latest
	isHit := latest != nil && now.Since(latest.requestedAt) <= staleness
	if !isHit {
		entry.waiters = append(entry.waiters, itemWaiter{now, staleness, func(result *itemResult) {
			done(result.item, max(staleness-loop.GetInstant(r.Runtime).Since(result.requestedAt), 0), result.err)
		}})
	}
	// A read from half of the limit on keeps the callers of a popular item from ever waiting.
	startsRead := !entry.isReading && (!isHit || now.Since(latest.requestedAt) > staleness/2)
	entry.isReading = entry.isReading || startsRead
	partition.mutex.Unlock()
	if startsRead {
		r.refreshItem(partition, entry, strings.Clone(request.ItemId))
	}
	if isHit {
		done(latest.item, staleness-now.Since(latest.requestedAt), latest.err)
	}
}

func (p *itemCachePartition) getEntry(itemID string) *cachedItem {
	entry := p.entries[itemID]
	if entry != nil {
		return entry
	}
	if p.entries == nil {
		p.entries = map[string]*cachedItem{}
	} else if len(p.entries) >= maxItemsPerPartition {
		maps.DeleteFunc(p.entries, func(_ string, each *cachedItem) bool { return !each.isReading })
	}
	entry = &cachedItem{}
	p.entries[strings.Clone(itemID)] = entry
	return entry
}

func (r *Reader) refreshItem(partition *itemCachePartition, entry *cachedItem, itemID string) {
	result := &itemResult{requestedAt: loop.GetInstant(r.Runtime)}
	r.GetItem(&jorvikv1.GetItemRequest{ItemId: itemID}, func(item *jorvikv1.Item, err error) {
		result.item, result.err = item, err
		hasFailed := err != nil && status.Code(err) != codes.NotFound
		var answered, remaining []itemWaiter
		partition.mutex.Lock()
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
		partition.mutex.Unlock()
		if len(remaining) > 0 {
			r.refreshItem(partition, entry, itemID)
		}
		for _, waiter := range answered {
			waiter.done(result)
		}
	})
}
