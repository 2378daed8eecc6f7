package storage

import (
	"sync"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// admissionInterval is the number of misses for which a full cache admits one page.
const admissionInterval = 16

// pageSlot is the part of a partition that every lookup reads.
type pageSlot struct {
	lastPosition keyspace.Position
	// page is nil while the partition's index page is not cached.
	page atomic.Pointer[indexPage]
}

// pageCache bounds the number of filled slots. A hit takes no lock and writes
// nothing. Keys are hashed, so a store's pages are equally popular, and random
// eviction is as good as any other.
type pageCache struct {
	capacity int

	mutex     sync.Mutex
	slots     map[*pageSlot]struct{}
	missCount int
}

func newPageCache(capacityBytes int64) *pageCache {
	return &pageCache{capacity: int(max(capacityBytes/indexPageSize, 1)), slots: map[*pageSlot]struct{}{}}
}

// offerPage may fill slot with a copy of page.
func (c *pageCache) offerPage(slot *pageSlot, page *indexPage) {
	if !c.checkAdmission() {
		return
	}
	copied := *page
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slot.page.CompareAndSwap(nil, &copied) {
		return
	}
	if len(c.slots) >= c.capacity {
		for victim := range c.slots {
			c.evictSlot(victim)
			break
		}
	}
	c.slots[slot] = struct{}{}
	cachedBytes.Add(indexPageSize)
}

// checkAdmission keeps a cache that is too small from allocating at every miss.
func (c *pageCache) checkAdmission() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.missCount++
	return len(c.slots) < c.capacity || c.missCount%admissionInterval == 0
}

func (c *pageCache) evictSlots(slots []pageSlot) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range slots {
		c.evictSlot(&slots[index])
	}
}

func (c *pageCache) evictSlot(slot *pageSlot) {
	if slot.page.Swap(nil) != nil {
		delete(c.slots, slot)
		cachedBytes.Sub(indexPageSize)
	}
}
