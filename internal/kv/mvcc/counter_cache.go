package mvcc

import (
	"bytes"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const (
	cacheSegmentCount = 256
	cacheWayCount     = 4
	// maxCachedKeySize makes a cachedCounter one cache line. Longer keys are read
	// from the write buffer or the store.
	maxCachedKeySize = 46
	maxCachedGates   = 1 << 16
)

// counterCache remembers the counters of rows that are no longer pinned. It has
// no pointers for the garbage collector to follow, and grows one small segment
// at a time so that growth never stalls the shard.
type counterCache struct {
	segments       [][]cacheSet
	maxSegmentSets int
	// gates completes the entries with hasGate. One that it lacks is a miss.
	gates map[string][]byte
}

type cacheSet [cacheWayCount]cachedCounter

type cachedCounter struct {
	value       int64
	maxCommitTS keyspace.Timestamp
	hasGate     bool
	keySize     uint8
	key         [maxCachedKeySize]byte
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
			state := counterState{value: entry.value, maxCommitTS: entry.maxCommitTS}
			if entry.hasGate {
				state.gate = c.gates[string(key)]
			}
			if entry.keySize != 0 && entry.hasGate == (state.gate != nil) {
				return state, true
			}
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
	entry.value, entry.maxCommitTS, entry.keySize = state.value, state.maxCommitTS, uint8(copy(entry.key[:], key))
	if entry.hasGate = state.gate != nil; entry.hasGate && !bytes.Equal(c.gates[string(key)], state.gate) {
		if c.gates == nil || len(c.gates) >= maxCachedGates {
			c.gates = map[string][]byte{}
		}
		c.gates[string(key)] = state.gate
	}
}

func (s *cacheSet) findLeastRecent() *cachedCounter {
	oldest := &s[0]
	for i := range s {
		if s[i].maxCommitTS < oldest.maxCommitTS {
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
