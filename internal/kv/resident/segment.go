package resident

import (
	"bytes"
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-market/jorvik/internal/base/prefetch"
)

const (
	maxFieldSize    = math.MaxUint8
	entryHeaderSize = 2
	// typicalEntrySize is how much of an entry is prefetched.
	typicalEntrySize = 40

	// An index slot is the top 8 bits of a key's hash, and its entry's offset plus one. Zero is empty.
	offsetBits    = 24
	offsetMask    = 1<<offsetBits - 1
	maxArenaSize  = offsetMask
	deletedSlot   = 1 << offsetBits
	indexSlotSize = 4
)

// entry starts with a key's size and a value's size, one byte each, followed by the two.
type entry []byte

func (e entry) getKey() []byte { return e[entryHeaderSize : entryHeaderSize+int(e[0])] }

func (e entry) getValue() []byte { return e[entryHeaderSize+int(e[0]) : e.getSize()] }

func (e entry) getSize() int { return entryHeaderSize + int(e[0]) + int(e[1]) }

// segment is an open-addressing index over an append-only arena of entries. It fills one cache line.
type segment struct {
	index []uint32
	arena []byte
	// usedSlotCount counts the deleted slots too.
	usedSlotCount, deletedSlotCount int32
	deletedBytes                    int
}

func getTag(hash uint64) uint32 { return uint32(hash>>32) &^ offsetMask }

func (s *segment) getEntry(slot uint32) entry { return s.arena[slot&offsetMask-1:] }

func (s *segment) getMemorySize() int64 { return int64(indexSlotSize*len(s.index) + cap(s.arena)) }

// findCandidate returns the first slot with the tag of hash from probe on, or nil, and the probe after it.
func (s *segment) findCandidate(hash, probe uint64) (slot *uint32, nextProbe uint64) {
	for tag, mask := getTag(hash), uint64(len(s.index)-1); len(s.index) > 0 && s.index[probe&mask] != 0; probe++ {
		// The difference is 1 to offsetMask only for an undeleted slot with that tag.
		if slot := &s.index[probe&mask]; *slot-tag-1 < offsetMask {
			return slot, probe + 1
		}
	}
	return nil, 0
}

func (s *segment) prefetchEntry(hash uint64) {
	if slot, _ := s.findCandidate(hash, hash); slot != nil {
		found := s.getEntry(*slot)
		prefetch.Bytes(found[:min(len(found), typicalEntrySize)])
	}
}

// findSlot returns the slot of key, or nil.
func (s *segment) findSlot(key Key) *uint32 {
	slot, probe := s.findCandidate(key.Hash, key.Hash)
	for slot != nil && !bytes.Equal(s.getEntry(*slot).getKey(), key.Bytes) {
		slot, probe = s.findCandidate(key.Hash, probe)
	}
	return slot
}

// removeSlot deletes an entry, and compacts the segment once half of its arena is deleted.
func (s *segment) removeSlot(slot *uint32, budget *Budget) {
	s.deletedBytes += s.getEntry(*slot).getSize()
	s.deletedSlotCount++
	if *slot = deletedSlot; 2*s.deletedBytes > len(s.arena) {
		s.replace(s.copyEntries(nil, budget), budget)
	}
}

// addEntry adds a key that the segment lacks, unless that needs memory beyond the budget.
func (s *segment) addEntry(key Key, value []byte, budget *Budget) {
	size := entryHeaderSize + len(key.Bytes) + len(value)
	isIndexFull, isArenaFull := 4*int(s.usedSlotCount+1) > 3*len(s.index), len(s.arena)+size > cap(s.arena)
	if (isIndexFull || isArenaFull) && budget.IsSpent() || len(s.arena)+size > maxArenaSize {
		return
	}
	if isIndexFull {
		s.replace(s.copyEntries(nil, budget), budget)
	}
	if len(s.arena)+size > cap(s.arena) {
		formerCapacity := cap(s.arena)
		s.arena = append(make([]byte, 0, len(s.arena)*5/4+size), s.arena...)
		budget.usedBytes.Add(int64(cap(s.arena) - formerCapacity))
	}
	s.appendEntry(key, value)
}

func (s *segment) appendEntry(key Key, value []byte) {
	probe, mask := key.Hash, uint64(len(s.index)-1)
	for s.index[probe&mask] != 0 {
		probe++
	}
	s.index[probe&mask] = getTag(key.Hash) | uint32(len(s.arena)+1)
	s.arena = append(append(append(s.arena, byte(len(key.Bytes)), byte(len(value))), key.Bytes...), value...)
	s.usedSlotCount++
}

// copyEntries returns a compact segment with the entries that isSelected accepts, or all if it is nil.
// Its index has room for a quarter more.
func (s *segment) copyEntries(isSelected func(key []byte) bool, budget *Budget) segment {
	entryCount := int(s.usedSlotCount - s.deletedSlotCount)
	copied := segment{
		index: make([]uint32, 1<<bits.Len(uint(entryCount*5/3+1))),
		arena: make([]byte, 0, len(s.arena)-s.deletedBytes),
	}
	for _, slot := range s.index {
		if slot&offsetMask == 0 {
			continue
		}
		if found := s.getEntry(slot); isSelected == nil || isSelected(found.getKey()) {
			copied.appendEntry(Key{found.getKey(), xxhash.Sum64(found.getKey())}, found.getValue())
		}
	}
	budget.usedBytes.Add(copied.getMemorySize())
	return copied
}

// replace releases the segment's memory. That of next must already count against budget.
func (s *segment) replace(next segment, budget *Budget) {
	budget.usedBytes.Add(-s.getMemorySize())
	*s = next
}
