package storage

import (
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// getKeyIndexLimit leaves an eighth of the cache to index pages, which take a tenth as much for the same cells.
func (c *partitionCache) getKeyIndexLimit() int64 { return c.capacity - c.capacity/8 }

func (c *partitionCache) getFreeKeyIndexBytes() int64 {
	return c.getKeyIndexLimit() - c.keyIndexBytes.Load()
}

func (c *partitionCache) addKeyIndexBytes(size int64) {
	c.keyIndexBytes.Add(size)
	keyIndexBytes.Add(float64(size))
}

func (c *partitionCache) newKeyIndex() *keyIndex {
	index := &keyIndex{cache: c}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.keyIndexes = append(c.keyIndexes, index)
	return index
}

// closeKeyIndex frees index. The views that outlive their store then search every run.
func (c *partitionCache) closeKeyIndex(index *keyIndex) {
	index.dropChunksOutside(keyspace.Range{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.keyIndexes = slices.DeleteFunc(c.keyIndexes, func(other *keyIndex) bool { return other == index })
}

// trimKeyIndexes restores the bounds of the cache after a key index has grown. The largest indexes shrink first.
func (c *partitionCache) trimKeyIndexes() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for range c.keyIndexes {
		if excess := -c.getFreeKeyIndexBytes(); excess > 0 {
			largest := slices.MaxFunc(c.keyIndexes, func(a, b *keyIndex) int { return cmp.Compare(a.size.Load(), b.size.Load()) })
			keyIndexEvictedBytes.Add(float64(min(excess, largest.size.Load())))
			largest.evictLevels(excess)
		}
	}
	c.makeRoom(0)
}
