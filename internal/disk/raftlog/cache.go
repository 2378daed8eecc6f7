package raftlog

const (
	// cachedEntryOverhead approximates the memory of a cached entry without its data.
	cachedEntryOverhead = 192
	// maxUnneededCacheSize is the size above which entries that no replica needs are evicted.
	// A cache that filled Config.CacheSize would grow the heap at the start of every peak.
	maxUnneededCacheSize = 16 << 20
)

// entryCache orders the cached entries of all groups by age. Log.mutex guards it.
type entryCache struct {
	slots []cacheSlot
	size  int64
}

// cacheSlot may outlive its entry, which can be truncated or replaced.
type cacheSlot struct {
	group    *Group
	index    uint64
	position position
	size     uint32
}

func (c *entryCache) add(slot cacheSlot) {
	c.slots = append(c.slots, slot)
	c.size += int64(slot.size) + cachedEntryOverhead
}

// SetNeededAfter says that no replica is expected to read the entries through index. They may leave the cache early.
func (g *Group) SetNeededAfter(index uint64) { g.neededAfter.Store(index) }

// findEntry returns nil if the slot has outlived its entry.
func (s cacheSlot) findEntry() *indexEntry {
	if g := s.group; s.index > g.entryOffset && s.index <= g.getLastIndex() && g.getEntry(s.index).position == s.position {
		return g.getEntry(s.index)
	}
	return nil
}

// evict drops the oldest entries until the cache fits maxSize, and then those that are not needed, but none beyond durableEnd.
func (c *entryCache) evict(maxSize int64, durableEnd position) {
	for c.size > min(maxSize, maxUnneededCacheSize) && c.slots[0].position <= durableEnd {
		slot := c.slots[0]
		entry := slot.findEntry()
		if c.size <= maxSize && entry != nil && slot.index > slot.group.neededAfter.Load() {
			return
		}
		c.slots[0] = cacheSlot{}
		c.slots = c.slots[1:]
		c.size -= int64(slot.size) + cachedEntryOverhead
		if entry != nil {
			slot.group.mutex.Lock()
			entry.cached = nil
			slot.group.mutex.Unlock()
		}
	}
}
