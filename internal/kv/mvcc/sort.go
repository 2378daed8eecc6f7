package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

// maxUndividedCounterSize bounds the deltas that a read of a counter's latest value also reads.
const maxUndividedCounterSize = 1 << 10

// cellSorter turns the records of one checkpoint into cells.
type cellSorter struct {
	records
	// Counters are stored at index. If no earlier checkpoint can have had index - 1,
	// hasSpareIndex is set, and a counter with many deltas stores them there.
	index         uint64
	hasSpareIndex bool
	// prefetchSize is the mean size of a record.
	prefetchSize int

	scratch []byte
}

// sortCells returns the records in the store's order, with each counter's records
// merged, for the checkpoint at index.
func (b *writeBuffer) sortCells(index uint64) storage.Cells {
	prefetchSize := max(b.size/max(len(b.locators), 1)-recordOverhead, 1)
	return (&cellSorter{records: b.records, index: index, hasSpareIndex: b.entryCount > 1, prefetchSize: prefetchSize}).generateCells
}

func (s *cellSorter) generateCells(yield func(storage.Cell) bool) {
	sorter := locatorSorterPool.Get().(*locatorSorter)
	defer locatorSorterPool.Put(sorter)
	sorted := sorter.sortLocators(s.locators)
	for len(sorted) > 0 {
		s.prefetchRecord(sorted, prefetch.GroupSize)
		// The comparisons overlap the cache misses of a counter's many records.
		end, count, order := 1, 1, 0
		for ; end < len(sorted) && sorted[end].getSortKey() == sorted[0].getSortKey(); end++ {
			s.prefetchRecord(sorted, end+prefetch.GroupSize)
			if order == 0 {
				if order = s.compareRecords(sorted[0], sorted[end]); order == 0 {
					count++
				}
			}
		}
		if !s.yieldGroup(sorted[:end], count, order, yield) {
			return
		}
		sorted = sorted[end:]
	}
}

func (s *cellSorter) prefetchRecord(locators []locator, index int) {
	if index < len(locators) {
		record := s.getRecord(locators[index])
		prefetch.Bytes(record[:min(len(record), s.prefetchSize)])
	}
}

// yieldGroup sorts and yields records that share a sort key and are in the order of their
// arrival. The first count are equal, and order is how they compare with the next, or zero.
func (s *cellSorter) yieldGroup(group []locator, count, order int, yield func(storage.Cell) bool) bool {
	// Most groups are one record, the deltas of one counter, or a balance and a hold.
	if order > 0 && len(group) == 2 {
		group[0], group[1] = group[1], group[0]
	} else if order != 0 && len(group) > 2 {
		slices.SortStableFunc(group, s.compareRecords)
		count = s.countEqualRecords(group)
	}
	for {
		// Equal records are a counter's, or a version that was committed twice.
		if key, version, value := s.getFields(group[count-1]); getCellKind(storage.Cell{Value: value}) != cellCounter {
			if !yield(storage.Cell{Key: key, Version: version, Value: value}) {
				return false
			}
		} else if !s.yieldCounter(key, s.mergeCounter(value, group[:count-1]), yield) {
			return false
		}
		if group = group[count:]; len(group) == 0 {
			return true
		}
		count = s.countEqualRecords(group)
	}
}

// countEqualRecords returns the length of the prefix of group that equals its first record.
func (r *records) countEqualRecords(group []locator) int {
	count := 1
	for count < len(group) && r.compareRecords(group[0], group[count]) == 0 {
		count++
	}
	return count
}

// mergeCounter returns the value of a counter's newest record, followed by the deltas of its older records.
func (s *cellSorter) mergeCounter(newest []byte, older []locator) []byte {
	if len(older) == 0 {
		return newest
	}
	state, _ := decodeCounter(newest)
	s.scratch = append(s.scratch[:0], newest...)
	for _, location := range slices.Backward(older) {
		_, _, value := s.getFields(location)
		s.scratch = state.appendDeltasOf(s.scratch, value)
	}
	return s.scratch
}

func (s *cellSorter) yieldCounter(key, value []byte, yield func(storage.Cell) bool) bool {
	if len(value) <= maxUndividedCounterSize || !s.hasSpareIndex {
		return yield(storage.Cell{Key: key, Version: s.index, Value: value})
	}
	_, deltas := decodeCounter(value)
	return yield(storage.Cell{Key: key, Version: s.index, Value: value[:len(value)-deltas.Len()]}) &&
		yield(storage.Cell{Key: key, Version: s.index - 1, Value: value})
}

// compareRecords orders records by key ascending, then by version descending.
func (r *records) compareRecords(a, b locator) int {
	keyA, versionA, _ := r.getFields(a)
	keyB, versionB, _ := r.getFields(b)
	if order := bytes.Compare(keyA, keyB); order != 0 {
		return order
	}
	return cmp.Compare(versionB, versionA)
}

// A sort key is one high digit and two low ones.
const (
	lowDigitBits  = 9
	highDigitBits = sortKeyBits - 2*lowDigitBits
	// minRadixCount is the number of locators from which two passes cost less than comparisons.
	minRadixCount = 48
)

// locatorSorter holds the scratch space of sortLocators.
type locatorSorter struct{ sorted, spare []locator }

var locatorSorterPool = sync.Pool{New: func() any { return new(locatorSorter) }}

// sortLocators returns a copy of locators that is stably sorted by sort key, and valid until the next
// call. Only the pass over the high digit leaves the processor's cache.
func (s *locatorSorter) sortLocators(locators []locator) []locator {
	const highShift = 64 - highDigitBits
	var offsets [1 << highDigitBits]uint32
	for _, location := range locators {
		offsets[location>>highShift]++
	}
	accumulateCounts(offsets[:])
	sorted := slices.Grow(s.sorted[:0], len(locators))[:len(locators)]
	for _, location := range locators {
		offset := &offsets[location>>highShift]
		sorted[*offset] = location
		*offset++
	}
	start := uint32(0)
	for _, end := range &offsets {
		if bucket := sorted[start:end]; len(bucket) >= minRadixCount {
			s.sortLowDigits(bucket)
		} else {
			slices.Sort(bucket) // Addresses ascend in the order of arrival.
		}
		start = end
	}
	s.sorted = sorted
	return sorted
}

func (s *locatorSorter) sortLowDigits(bucket []locator) {
	const radix, secondShift = 1 << lowDigitBits, addressBits + lowDigitBits
	var first, second [radix]uint32
	for _, location := range bucket {
		first[location>>addressBits%radix]++
		second[location>>secondShift%radix]++
	}
	accumulateCounts(first[:])
	accumulateCounts(second[:])
	spare := slices.Grow(s.spare[:0], len(bucket))[:len(bucket)]
	for _, location := range bucket {
		offset := &first[location>>addressBits%radix]
		spare[*offset] = location
		*offset++
	}
	for _, location := range spare {
		offset := &second[location>>secondShift%radix]
		bucket[*offset] = location
		*offset++
	}
	s.spare = spare
}

// accumulateCounts replaces each count with the sum of those before it.
func accumulateCounts(counts []uint32) {
	var total uint32
	for digit, count := range counts {
		counts[digit], total = total, total+count
	}
}
