package resident

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
)

const (
	// A segment grows above maxUnitsPerBucket, and shrinks below minUnitsPerBucket. It then has targetUnitsPerBucket.
	maxUnitsPerBucket    = unitsPerBucket * 5 / 6
	targetUnitsPerBucket = maxUnitsPerBucket * 4 / 5
	minUnitsPerBucket    = targetUnitsPerBucket / 4
	// maxProbeCount bounds a lookup. The table lacks the keys that collide beyond it.
	maxProbeCount = 64
)

// segment is a hash table of buckets with linear probing.
type segment struct {
	buckets []bucket
	// usedUnitCount sums computeWeight over the entries.
	usedUnitCount int
}

// computeWeight returns the share of a bucket, in units, that each of its entries takes if all have unitCount.
func computeWeight(unitCount int) int {
	entryCount := min(unitsPerBucket/uint32(unitCount), entriesPerBucket)
	return int((unitsPerBucket + entryCount - 1) / entryCount)
}

// getTag returns the lowest byte of the key's position.
func getTag(key []byte) byte { return key[keyspace.PrefixSize-1] }

// getHomeIndex scatters the positions, because a load adds them in ascending order.
func (s *segment) getHomeIndex(position keyspace.Position) int {
	return int(uint64(uint32(position)*0x9e3779b1) * uint64(len(s.buckets)) >> 32)
}

func (s *segment) getNextIndex(index int) int {
	if index++; index == len(s.buckets) {
		return 0
	}
	return index
}

// prefetchEntry starts loading the entry that has tag in a bucket, and reports whether it may be in a later one.
func (s *segment) prefetchEntry(bucketIndex int, tag byte) (mayBeLater bool) {
	if len(s.buckets) == 0 {
		return false
	}
	probed := &s.buckets[bucketIndex]
	index := probed.findTag(tag, 0)
	if index >= 0 {
		found := probed.getEntry(index)
		prefetch.Bytes(found[:min(len(found), typicalEntrySize)])
	}
	return index < 0 && probed.overflowCount > 0
}

// findKey returns the bucket that has key and the index of its entry, or nil.
func (s *segment) findKey(key []byte) (found *bucket, entryIndex int) {
	index := s.getHomeIndex(keyspace.GetPosition(key))
	for range min(len(s.buckets), maxProbeCount) {
		found = &s.buckets[index]
		if entryIndex = found.findKey(key); entryIndex >= 0 {
			return found, entryIndex
		}
		if found.overflowCount == 0 {
			break
		}
		index = s.getNextIndex(index)
	}
	return nil, 0
}

// countOverflow adds difference to the overflowCount of the buckets that key has passed on its way to owner.
func (s *segment) countOverflow(key []byte, owner *bucket, difference int16) {
	for index := s.getHomeIndex(keyspace.GetPosition(key)); &s.buckets[index] != owner; index = s.getNextIndex(index) {
		s.buckets[index].overflowCount += uint16(difference)
	}
}

// removeEntry takes a result of findKey, and returns the entry's weight.
func (s *segment) removeEntry(key []byte, owner *bucket, entryIndex int) (weight int) {
	weight = computeWeight(owner.getEntry(entryIndex).countUnits())
	s.usedUnitCount -= weight
	s.countOverflow(key, owner, -1)
	owner.removeEntry(entryIndex)
	return weight
}

func (s *segment) isSparse() bool {
	return len(s.buckets) > 1 && s.usedUnitCount < minUnitsPerBucket*len(s.buckets)
}

// addEntry adds a key that the segment lacks, unless that needs memory beyond the budget.
func (s *segment) addEntry(key, value []byte, budget *Budget) {
	weight := computeWeight(countUnits(len(key), len(value)))
	if s.usedUnitCount+weight <= maxUnitsPerBucket*len(s.buckets) && s.tryAdd(key, value) {
		return
	}
	// Long entries can leave no bucket with room in a segment that is only half full.
	if !budget.IsSpent() && 2*(s.usedUnitCount+weight) > targetUnitsPerBucket*len(s.buckets) {
		s.replace(s.copyEntries(nil, max(weight, targetUnitsPerBucket*(len(s.buckets)+1)-s.usedUnitCount), budget), budget)
		s.tryAdd(key, value)
	}
}

func (s *segment) tryAdd(key, value []byte) bool {
	index := s.getHomeIndex(keyspace.GetPosition(key))
	for range min(len(s.buckets), maxProbeCount) {
		if owner := &s.buckets[index]; owner.tryAdd(key, value) {
			s.countOverflow(key, owner, 1)
			s.usedUnitCount += computeWeight(countUnits(len(key), len(value)))
			return true
		}
		index = s.getNextIndex(index)
	}
	return false
}

// copyEntries returns a segment with the entries that isSelected accepts, or all if it is nil. Its size
// is that for all entries and for spareUnitCount further units.
func (s *segment) copyEntries(isSelected func(key []byte) bool, spareUnitCount int, budget *Budget) segment {
	bucketCount := (s.usedUnitCount + spareUnitCount + targetUnitsPerBucket - 1) / targetUnitsPerBucket
	copied := segment{buckets: make([]bucket, bucketCount)}
	for i := range s.buckets {
		for index := range int(s.buckets[i].entryCount) {
			if found := s.buckets[i].getEntry(index); isSelected == nil || isSelected(found.getKey()) {
				copied.tryAdd(found.getKey(), found.getValue())
			}
		}
	}
	budget.usedBytes.Add(int64(bucketCount) * bucketSize)
	return copied
}

// replace releases the segment's memory. That of next must already count against budget.
func (s *segment) replace(next segment, budget *Budget) {
	budget.usedBytes.Add(-int64(len(s.buckets)) * bucketSize)
	*s = next
}
