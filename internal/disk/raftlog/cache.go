package raftlog

// cachedEntryOverhead approximates the memory of a cached entry without its data.
const cachedEntryOverhead = 192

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

// evict drops the oldest entries until the cache fits maxSize, but none beyond durableEnd.
func (c *entryCache) evict(maxSize int64, durableEnd position) {
	for c.size > maxSize && c.slots[0].position <= durableEnd {
		slot := c.slots[0]
		c.slots[0] = cacheSlot{}
		c.slots = c.slots[1:]
		c.size -= int64(slot.size) + cachedEntryOverhead

		g := slot.group
		if slot.index > g.entryOffset && slot.index <= g.getLastIndex() && g.getEntry(slot.index).position == slot.position {
			g.mutex.Lock()
			g.getEntry(slot.index).cached = nil
			g.mutex.Unlock()
		}
	}
}
