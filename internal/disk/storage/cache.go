package storage

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const (
	// pageReplacementInterval is the number of misses for which a full cache admits one page.
	pageReplacementInterval = 16
	// blockAdmissionCount is the number of block reads that cost as much as reading their partition.
	blockAdmissionCount = 8
	// Those reads must fall within one period of missPeriodCount reads. In a store that is much larger
	// than the cache, every partition would otherwise reach the count in time, and be read for nothing.
	missPeriodCount = 1 << 14
	// blockReplacementInterval is the number of misses of one partition for which a full cache admits it.
	blockReplacementInterval = 256
)

// pageSlot is the part of a partition that every lookup reads.
type pageSlot struct {
	lastPosition keyspace.Position
	// page is nil while the partition's index page is not cached.
	page atomic.Pointer[indexPage]
}

// blockSlot caches all blocks of a partition.
type blockSlot struct {
	// data is nil while the blocks are not cached. Their checksums have been verified.
	data      atomic.Pointer[[]byte]
	missCount atomic.Uint32
	// periodMissCount counts the misses in missPeriod. Concurrent misses may go uncounted.
	missPeriod, periodMissCount atomic.Uint32
}

// partitionCache bounds the bytes in filled slots. A hit takes no lock and writes
// nothing. Keys are hashed, so a store's partitions are equally popular, and random
// eviction is as good as any other. Key indexes come first, then index pages, then blocks.
type partitionCache struct {
	maxBytes, maxBlockBytes int64
	getLentBytes            func() int64
	// pageBytes and blockBytes change under mutex.
	pageBytes, blockBytes atomic.Int64
	blockMissCount        atomic.Uint64
	// bytesByRank holds the bytes of key indexes for each table of evictionOrder, then for all others.
	evictionOrder []keyspace.Table
	bytesByRank   []atomic.Int64

	mutex         sync.Mutex
	pageSlots     map[*pageSlot]struct{}
	blockSlots    map[*blockSlot]struct{}
	pageMissCount int
	// keyIndexes is in the order of opening, so that a simulation replays evictions.
	keyIndexes []*keyIndex
}

func newPartitionCache(config Config) *partitionCache {
	return &partitionCache{
		maxBytes: config.CacheBytes, maxBlockBytes: cmp.Or(config.MaxBlockBytes, config.CacheBytes), getLentBytes: config.GetLentBytes,
		pageSlots: map[*pageSlot]struct{}{}, blockSlots: map[*blockSlot]struct{}{},
		evictionOrder: config.EvictionOrder, bytesByRank: make([]atomic.Int64, len(config.EvictionOrder)+1),
	}
}

// getCapacity returns the bytes that the cache may use now.
func (c *partitionCache) getCapacity() int64 {
	capacity := c.maxBytes
	if c.getLentBytes != nil {
		capacity -= c.getLentBytes()
	}
	return max(capacity, cachedPageSize+filterSize)
}

func (c *partitionCache) getFreeBytes() int64 {
	return c.getPageLimit() - c.pageBytes.Load() - c.blockBytes.Load()
}

// getBlockLimit returns the bytes that blocks may take.
func (c *partitionCache) getBlockLimit() int64 {
	return min(c.getPageLimit()-c.pageBytes.Load(), c.maxBlockBytes)
}

// getPageLimit returns the bytes that the key indexes leave for index pages and blocks.
func (c *partitionCache) getPageLimit() int64 {
	return c.getCapacity() - c.getKeyIndexLimit() + max(c.getAvailableKeyIndexBytes(0), 0)
}

// getPreloadLimit returns the number of pages that may be cached before a lookup needs them.
func (c *partitionCache) getPreloadLimit() int {
	return int((c.getPageLimit() - c.pageBytes.Load()) / cachedPageSize)
}

// offerPage may fill slot with a copy of page.
func (c *partitionCache) offerPage(slot *pageSlot, page *indexPage) {
	if !c.checkPageAdmission() {
		return
	}
	copied := *page
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slot.page.CompareAndSwap(nil, &copied) {
		return
	}
	c.makeRoom(page.getSize())
	c.pageSlots[slot] = struct{}{}
	c.pageBytes.Add(page.getSize())
	cachedPageBytes.Add(float64(page.getSize()))
}

// makeRoom evicts blocks, then index pages, until size bytes are free or none is left.
func (c *partitionCache) makeRoom(size int64) {
	c.evictBlocks(c.getPageLimit() - c.pageBytes.Load() - size)
	for victim := range c.pageSlots {
		if c.getFreeBytes() >= size {
			break
		}
		c.evictPageSlot(victim)
	}
}

// checkPageAdmission keeps a cache that is too small from allocating at every miss.
func (c *partitionCache) checkPageAdmission() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pageMissCount++
	return c.pageBytes.Load()+cachedPageSize <= c.getPageLimit() || c.pageMissCount%pageReplacementInterval == 0
}

// blockMisses counts the reads of a partition's blocks since they were last cached, and within the current period.
type blockMisses struct{ totalCount, periodCount uint32 }

func (c *partitionCache) countBlockMiss(slot *blockSlot) blockMisses {
	if period := uint32(c.blockMissCount.Add(1) / missPeriodCount); slot.missPeriod.Swap(period) != period {
		slot.periodMissCount.Store(0)
	}
	return blockMisses{slot.missCount.Add(1), slot.periodMissCount.Add(1)}
}

// admitsBlocks reports whether size bytes of blocks are worth caching after misses.
func (c *partitionCache) admitsBlocks(size int64, misses blockMisses) bool {
	if c.blockBytes.Load()+size <= c.getBlockLimit() {
		return misses.periodCount >= blockAdmissionCount
	}
	return misses.totalCount%blockReplacementInterval == 0 && size <= c.getBlockLimit()
}

// offerBlocks may fill slot with data.
func (c *partitionCache) offerBlocks(slot *blockSlot, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slot.data.Load() == nil && c.evictBlocks(c.getBlockLimit()-int64(len(data))) {
		slot.data.Store(&data)
		c.blockSlots[slot] = struct{}{}
		c.blockBytes.Add(int64(len(data)))
		cachedBlockBytes.Add(float64(len(data)))
	}
}

// evictBlocks evicts blocks until they take at most maxBytes, and reports whether they do.
func (c *partitionCache) evictBlocks(maxBytes int64) bool {
	for victim := range c.blockSlots {
		if c.blockBytes.Load() <= maxBytes {
			break
		}
		c.evictBlockSlot(victim)
	}
	return c.blockBytes.Load() <= maxBytes
}

func (c *partitionCache) evictSegment(closed *segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range closed.slots {
		c.evictPageSlot(&closed.slots[index])
		c.evictBlockSlot(&closed.partitions[index].blocks)
	}
}

func (c *partitionCache) evictPageSlot(slot *pageSlot) {
	if page := slot.page.Swap(nil); page != nil {
		delete(c.pageSlots, slot)
		c.pageBytes.Add(-page.getSize())
		cachedPageBytes.Sub(float64(page.getSize()))
	}
}

func (c *partitionCache) evictBlockSlot(slot *blockSlot) {
	if data := slot.data.Swap(nil); data != nil {
		slot.missCount.Store(0)
		slot.periodMissCount.Store(0)
		delete(c.blockSlots, slot)
		c.blockBytes.Add(-int64(len(*data)))
		cachedBlockBytes.Sub(float64(len(*data)))
	}
}
