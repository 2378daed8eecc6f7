package storage

import (
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// getKeyIndexLimit leaves an eighth of the cache to index pages, which take a tenth as much for the same cells.
func (c *partitionCache) getKeyIndexLimit() int64 {
	capacity := c.getCapacity()
	return capacity - capacity/8
}

// getRank returns the index of table in evictionOrder, or its length.
func (c *partitionCache) getRank(table keyspace.Table) int {
	if rank := slices.Index(c.evictionOrder, table); rank >= 0 {
		return rank
	}
	return len(c.evictionOrder)
}

// getAvailableKeyIndexBytes returns the bytes that are free, or that an index of rank can take from lower ranks.
func (c *partitionCache) getAvailableKeyIndexBytes(rank int) int64 {
	available := c.getKeyIndexLimit()
	for ; rank < len(c.bytesByRank); rank++ {
		available -= c.bytesByRank[rank].Load()
	}
	return available
}

func (c *partitionCache) addKeyIndexBytes(rank int, size int64) {
	if size != 0 {
		c.bytesByRank[rank].Add(size)
		keyIndexBytes.Add(float64(size))
	}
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

// trimKeyIndexes restores the bounds of the cache after a key index has grown. The largest index of the lowest rank shrinks first.
func (c *partitionCache) trimKeyIndexes() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.getAvailableKeyIndexBytes(0) < 0 {
		victims := slices.SortedStableFunc(slices.Values(c.keyIndexes), func(a, b *keyIndex) int {
			return cmp.Or(cmp.Compare(a.rank.Load(), b.rank.Load()), cmp.Compare(b.size.Load(), a.size.Load()))
		})
		for _, victim := range victims {
			if excess := min(-c.getAvailableKeyIndexBytes(0), victim.size.Load()); excess > 0 {
				keyIndexEvictedBytes.Add(float64(excess))
				victim.evictLevels(excess)
			}
		}
	}
	c.makeRoom(0)
}
