package mvcc

import "bytes"

const (
	cacheSegmentCount = 256
	cacheWayCount     = 4
	// maxCachedKeySize makes a cachedCounter one cache line. Longer keys are read
	// from the write buffer or the store.
	maxCachedKeySize = 47
)

// counterCache remembers the counters of rows that are no longer pinned. It has
// no pointers for the garbage collector to follow, and grows one small segment
// at a time so that growth never stalls the shard.
type counterCache struct {
	segments       [][]cacheSet
	maxSegmentSets int
}

type cacheSet [cacheWayCount]cachedCounter

type cachedCounter struct {
	state   counterState
	keySize uint8
	key     [maxCachedKeySize]byte
}

func (c *cachedCounter) getKey() []byte { return c.key[:c.keySize] }

func newCounterCache(capacity int) counterCache {
	return counterCache{maxSegmentSets: max(capacity/(cacheSegmentCount*cacheWayCount), 1)}
}

func getSet(segment []cacheSet, hash uint64) *cacheSet {
	return &segment[hash/cacheSegmentCount&uint64(len(segment)-1)]
}

// find returns the entry of key, else an empty entry, else nil.
func (s *cacheSet) find(key []byte) *cachedCounter {
	for i := range s {
		if entry := &s[i]; entry.keySize == 0 || bytes.Equal(entry.getKey(), key) {
			return entry
		}
	}
	return nil
}

// findSet returns the set of hash, or nil if its segment is empty.
func (c *counterCache) findSet(hash uint64) *cacheSet {
	if c.segments == nil || c.segments[hash%cacheSegmentCount] == nil {
		return nil
	}
	return getSet(c.segments[hash%cacheSegmentCount], hash)
}

func (c *counterCache) get(key []byte, hash uint64) (counterState, bool) {
	if set := c.findSet(hash); set != nil {
		if entry := set.find(key); entry != nil {
			return entry.state, entry.keySize != 0
		}
	}
	return counterState{}, false
}

func (c *counterCache) put(key []byte, hash uint64, state counterState) {
	if len(key) > maxCachedKeySize {
		return
	}
	if c.segments == nil {
		c.segments = make([][]cacheSet, cacheSegmentCount)
	}
	segment := &c.segments[hash%cacheSegmentCount]
	if *segment == nil {
		*segment = make([]cacheSet, 1)
	}
	entry := getSet(*segment, hash).find(key)
	if entry == nil && 2*len(*segment) <= c.maxSegmentSets {
		*segment = doubleSegment(*segment)
		entry = getSet(*segment, hash).find(key)
	}
	if entry == nil {
		entry = getSet(*segment, hash).findLeastRecent()
	}
	entry.state, entry.keySize = state, uint8(copy(entry.key[:], key))
}

func (s *cacheSet) findLeastRecent() *cachedCounter {
	oldest := &s[0]
	for i := range s {
		if s[i].state.maxCommitTS < oldest.state.maxCommitTS {
			oldest = &s[i]
		}
	}
	return oldest
}

func doubleSegment(segment []cacheSet) []cacheSet {
	doubled := make([]cacheSet, 2*len(segment))
	for i := range segment {
		for j := range segment[i] {
			if entry := &segment[i][j]; entry.keySize != 0 {
				*getSet(doubled, hashKey(entry.getKey())).find(entry.getKey()) = *entry
			}
		}
	}
	return doubled
}
