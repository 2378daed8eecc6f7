// Package resident keeps small rows of one shard in memory, in few bytes and without pointers.
//
// A Table is a cache: it may lack any key, and refuses new ones once its Budget is spent. What it
// does return is the last value that was put. Keys are compared in full.
package resident

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
)

const (
	// A key's table has one segment per bytesPerSegment of the budget, up to 1 << maxSegmentBits.
	bytesPerSegment = 16 << 20
	maxSegmentBits  = 14
	positionBits    = 32
	// typicalEntrySize is how much of an entry is prefetched.
	typicalEntrySize        = 40
	maxPrefetchedProbeCount = 2
	// maxCopiesPerRemoval paces the shrinking. Positions are uniform, so all segments become sparse within a moment.
	maxCopiesPerRemoval = 2
)

// Budget is the memory that the tables of one process share. It is safe for concurrent use.
type Budget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// NewBudget returns a Budget of limitBytes.
func NewBudget(limitBytes int64) *Budget { return &Budget{limitBytes: limitBytes} }

// GetUsedBytes returns the memory that the tables hold.
func (b *Budget) GetUsedBytes() int64 { return b.usedBytes.Load() }

// IsSpent reports whether the tables refuse to grow.
func (b *Budget) IsSpent() bool { return b.usedBytes.Load() >= b.limitBytes }

// Table maps the keys of one range to short values. It is not safe for concurrent use.
type Table struct {
	budget *Budget
	// A segment holds the positions that are equal above their low shift bits. Each grows by
	// itself, so that growth never stalls the shard.
	shift        uint8
	firstSegment uint64
	segments     []segment
	probes       []probe
	// removedUnitCount is the weight of the entries that were removed since a segment last shrank.
	removedUnitCount int
}

// NewTable returns an empty table for the keys in a range, which must not be empty.
func NewTable(keys keyspace.Range, budget *Budget) *Table {
	segmentBits := min(bits.Len64(uint64(budget.limitBytes/bytesPerSegment)), maxSegmentBits)
	t := &Table{budget: budget, shift: uint8(positionBits - segmentBits)}
	t.firstSegment = uint64(keys.Start) >> t.shift
	t.segments = make([]segment, uint64(keys.End-1)>>t.shift-t.firstSegment+1)
	return t
}

func (t *Table) getSegmentIndex(key []byte) uint64 {
	return uint64(keyspace.GetPosition(key))>>t.shift - t.firstSegment
}

func (t *Table) getSegment(key []byte) *segment { return &t.segments[t.getSegmentIndex(key)] }

// probe is the state of a lookup that is being prefetched.
type probe struct {
	segment     *segment
	position    keyspace.Position
	bucketIndex int
}

// QueuePrefetch selects key for the next Prefetch.
func (t *Table) QueuePrefetch(key []byte) {
	t.probes = append(t.probes, probe{segment: t.getSegment(key), position: keyspace.GetPosition(key)})
}

// Prefetch loads the entries of the queued keys into the CPU cache. A prefetch stalls the processor until its
// address is translated, so only those of one short loop overlap.
func (t *Table) Prefetch() {
	pending := t.probes
	for i := range pending {
		pending[i].bucketIndex = pending[i].segment.getHomeIndex(pending[i].position)
	}
	for range maxPrefetchedProbeCount {
		for _, p := range pending {
			prefetch.Index(p.segment.buckets, p.bucketIndex)
		}
		pending = slices.DeleteFunc(pending, func(p probe) bool { return !p.segment.prefetchEntry(p.bucketIndex, byte(p.position)) })
		for i := range pending {
			pending[i].bucketIndex = pending[i].segment.getNextIndex(pending[i].bucketIndex)
		}
	}
	t.probes = t.probes[:0]
}

// Get returns the value of key, which is valid until the table changes.
func (t *Table) Get(key []byte) (value []byte, isFound bool) {
	if owner, index := t.getSegment(key).findKey(key); owner != nil {
		return owner.getEntry(index).getValue(), true
	}
	return nil, false
}

// Put sets the value of key. If that does not fit, the table lacks key afterwards.
func (t *Table) Put(key, value []byte) {
	s, isSmall := t.getSegment(key), len(key) <= maxFieldSize && len(value) <= maxFieldSize
	if owner, index := s.findKey(key); owner != nil {
		if former := owner.getEntry(index); isSmall && former.countUnits() == countUnits(len(key), len(value)) {
			former.setValue(value)
			return
		}
		t.removeEntry(s, key, owner, index)
	}
	if !isSmall {
		return
	}
	if len(s.buckets) == 0 {
		t.allocateSegment(t.getSegmentIndex(key))
	}
	s.addEntry(key, value, t.budget)
}

// allocateSegment sizes an empty segment for as many entries as the previous one has. Positions are uniform, so a
// load or a restore, whose keys ascend, then copies no entry. Growth in steps would copy each about five times.
func (t *Table) allocateSegment(index uint64) {
	if s := &t.segments[index]; index > 0 && !t.budget.IsSpent() {
		// With nine tenths it is as full as the mean segment that has grown.
		s.replace(s.copyEntries(nil, t.segments[index-1].usedUnitCount*9/10, t.budget), t.budget)
	}
}

// Delete removes key, if the table has it.
func (t *Table) Delete(key []byte) {
	s := t.getSegment(key)
	if owner, index := s.findKey(key); owner != nil {
		t.removeEntry(s, key, owner, index)
	}
}

// removeEntry takes a result of s.findKey, and shrinks s if it is sparse.
func (t *Table) removeEntry(s *segment, key []byte, owner *bucket, entryIndex int) {
	t.removedUnitCount += s.removeEntry(key, owner, entryIndex)
	if s.isSparse() && s.usedUnitCount <= maxCopiesPerRemoval*t.removedUnitCount {
		s.replace(s.copyEntries(nil, 0, t.budget), t.budget)
		t.removedUnitCount = 0
	}
}

// MoveRange returns a table for keys, a part of t's range, and moves their entries into it.
func (t *Table) MoveRange(keys keyspace.Range) *Table {
	moved := NewTable(keys, t.budget)
	for i := range moved.segments {
		number := moved.firstSegment + uint64(i)
		source := &t.segments[number-t.firstSegment]
		if keyspace.Position(number<<t.shift) >= keys.Start && keyspace.Position((number+1)<<t.shift) <= keys.End {
			moved.segments[i], *source = *source, segment{}
			continue
		}
		isMoved := func(key []byte) bool { return keys.Contains(keyspace.GetPosition(key)) }
		moved.segments[i] = source.copyEntries(isMoved, 0, t.budget)
		source.replace(source.copyEntries(func(key []byte) bool { return !isMoved(key) }, 0, t.budget), t.budget)
	}
	return moved
}

// Close empties the table, and returns its memory to the budget.
func (t *Table) Close() {
	for i := range t.segments {
		t.segments[i].replace(segment{}, t.budget)
	}
}
