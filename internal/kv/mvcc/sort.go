package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"unsafe"

	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

// maxUndividedCounterSize bounds the deltas that a read of a counter's latest value also reads.
const maxUndividedCounterSize = 1 << 10

// prefetchDistance is the number of records whose cache misses overlap.
const prefetchDistance = 24

// cellSorter turns the records of one checkpoint into cells.
type cellSorter struct {
	records
	// Counters are stored at index. If no earlier checkpoint can have had index - 1,
	// hasSpareIndex is set, and a counter with many deltas stores them there.
	index         uint64
	hasSpareIndex bool
	// prefetchSize is a little above the mean size of a record.
	prefetchSize int

	scratch []byte
}

// sortCells returns the records in the store's order, with each counter's records
// merged, for the checkpoint at index.
func (b *writeBuffer) sortCells(index uint64) storage.Cells {
	prefetchSize := max(b.size/max(len(b.locators), 1)-recordOverhead, 1) * 9 / 8
	return (&cellSorter{records: b.records, index: index, hasSpareIndex: b.entryCount > 1, prefetchSize: min(prefetchSize, prefetch.MaxBytes)}).generateCells
}

func (s *cellSorter) generateCells(yield func(storage.Cell) bool) {
	sorter := locatorSorterPool.Get().(*locatorSorter)
	defer locatorSorterPool.Put(sorter)
	sorted := sorter.sortLocators(s.locators)
	for start, prefetchedEnd := 0, 0; start < len(sorted); {
		end := start + 1
		for end < len(sorted) && sorted[end].getSortKey() == sorted[start].getSortKey() {
			end++
		}
		// A larger group prefetches its own records.
		prefetchedEnd = max(prefetchedEnd, end-prefetchDistance)
		for ; prefetchedEnd < min(end+prefetchDistance, len(sorted)); prefetchedEnd++ {
			s.prefetchRecord(sorted[prefetchedEnd])
		}
		if !s.yieldGroup(sorted[start:end], yield) {
			return
		}
		start = end
	}
}

func (s *cellSorter) prefetchRecord(location locator) {
	chunk := s.chunks[location>>chunkBits%maxChunkCount]
	prefetch.Range(uintptr(unsafe.Pointer(unsafe.SliceData(chunk)))+uintptr(location%(1<<chunkBits)), s.prefetchSize)
}

// yieldGroup sorts and yields records that share a sort key and are in the order of their arrival.
func (s *cellSorter) yieldGroup(group []locator, yield func(storage.Cell) bool) bool {
	// Most groups are one record, a balance and a hold, or the deltas of one counter.
	switch len(group) {
	case 1:
		return s.yieldRecord(group[0], yield)
	case 2:
		if order := s.compareRecords(group[0], group[1]); order != 0 {
			first := min(max(order, 0), 1)
			return s.yieldRecord(group[first], yield) && s.yieldRecord(group[1-first], yield)
		}
	}
	if key, value, isJoined := s.joinRecords(group); isJoined {
		return s.yieldCounter(key, value, yield)
	}
	slices.SortStableFunc(group, s.compareRecords)
	for len(group) > 0 {
		// Equal records are a counter's, or a version that was committed twice.
		count := s.countEqualRecords(group)
		if key, value, isJoined := s.joinRecords(group[:count]); isJoined {
			if !s.yieldCounter(key, value, yield) {
				return false
			}
		} else if !s.yieldRecord(group[count-1], yield) {
			return false
		}
		group = group[count:]
	}
	return true
}

func (s *cellSorter) yieldRecord(location locator, yield func(storage.Cell) bool) bool {
	key, version, value := s.getPaddedFields(location)
	if getValueKind(value) == cellCounter {
		return s.yieldCounter(key, value, yield)
	}
	return yield(storage.Cell{Key: key, Version: version, Value: value})
}

// getPaddedFields is getFields with the rest of the chunk as capacity, which lets the store copy whole vectors.
func (r *records) getPaddedFields(location locator) (key []byte, version uint64, value []byte) {
	key, version, value = r.getFields(location)
	rest := r.getRecord(location)[recordHeaderSize:]
	return rest[:len(key)], version, rest[len(key):][:len(value)]
}

// countEqualRecords returns the length of the prefix of group that equals its first record.
func (r *records) countEqualRecords(group []locator) int {
	count := 1
	for count < len(group) && r.compareRecords(group[0], group[count]) == 0 {
		count++
	}
	return count
}

// joinRecords returns the value of the last record of group followed by the deltas of
// the earlier ones, if they are all records of one counter. It is valid until the next call.
func (s *cellSorter) joinRecords(group []locator) (key, value []byte, isJoined bool) {
	key, version, newest := s.getFields(group[len(group)-1])
	if getValueKind(newest) != cellCounter {
		return nil, nil, false
	}
	state, _ := decodeCounter(newest)
	value = append(s.scratch[:0], newest...)
	for index := len(group) - 2; index >= 0; index-- {
		if index >= prefetchDistance {
			s.prefetchRecord(group[index-prefetchDistance])
		}
		olderKey, olderVersion, older := s.getPaddedFields(group[index])
		if olderVersion != version || !bytes.Equal(olderKey, key) {
			return nil, nil, false
		}
		value = state.appendDeltasOf(value, older)
	}
	s.scratch = value
	return key, value, true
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
