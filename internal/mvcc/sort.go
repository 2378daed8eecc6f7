package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/prefetch"
	"github.com/jorvik-market/jorvik/internal/storage"
)

const (
	typicalRecordSize = 96
	// maxUndividedCounterSize bounds the deltas that a read of a counter's latest value also reads.
	maxUndividedCounterSize = 1 << 10
)

// cellSorter turns the records of one checkpoint into cells.
type cellSorter struct {
	records
	// Counters are stored at index. If no earlier checkpoint can have had index - 1,
	// hasSpareIndex is set, and a counter with many deltas stores them there.
	index         uint64
	hasSpareIndex bool

	scratch []byte
}

// sortCells returns the records in the store's order, with each counter's records
// merged, for the checkpoint at index.
func (b *writeBuffer) sortCells(index uint64) storage.Cells {
	return (&cellSorter{records: b.records, index: index, hasSpareIndex: b.entryCount > 1}).generateCells
}

func (s *cellSorter) generateCells(yield func(storage.Cell) bool) {
	sorted := sortByHash(s.locators)
	var group []storage.Cell
	for i, location := range sorted {
		if ahead := i + prefetch.GroupSize; ahead < len(sorted) {
			record := s.getRecord(sorted[ahead])
			prefetch.Bytes(record[:min(len(record), typicalRecordSize)])
		}
		group = append(group, s.getCell(location))
		if i+1 < len(sorted) && sorted[i+1].getSortKey() == location.getSortKey() {
			continue
		}
		if !s.yieldGroup(group, yield) {
			return
		}
		group = group[:0]
	}
}

// yieldGroup sorts and yields cells that share a sort key and are in
// the order of their arrival.
func (s *cellSorter) yieldGroup(group []storage.Cell, yield func(storage.Cell) bool) bool {
	if len(group) > 1 {
		slices.Reverse(group)
		slices.SortStableFunc(group, compareCells)
	}
	for len(group) > 0 {
		// Equal cells are a counter's records, or a version that was committed twice.
		cell, count := group[0], 1
		for count < len(group) && compareCells(cell, group[count]) == 0 {
			count++
		}
		if getCellKind(cell) == cellCounter {
			cell.Version = s.index
			if count > 1 {
				s.scratch = appendMergedCounter(s.scratch[:0], group[:count])
				cell.Value = s.scratch
			}
			if len(cell.Value) > maxUndividedCounterSize && s.hasSpareIndex {
				_, deltas := decodeCounter(cell.Value)
				if !yield(storage.Cell{Key: cell.Key, Version: s.index, Value: cell.Value[:len(cell.Value)-deltas.Len()]}) {
					return false
				}
				cell.Version--
			}
		}
		if !yield(cell) {
			return false
		}
		group = group[count:]
	}
	return true
}

func compareCells(a, b storage.Cell) int {
	if order := bytes.Compare(a.Key, b.Key); order != 0 {
		return order
	}
	return cmp.Compare(b.Version, a.Version)
}

// sortByHash returns a copy of locators, stably radix sorted by sort key.
func sortByHash(locators []locator) []locator {
	const digitBits = 10
	source, target, spare := locators, make([]locator, len(locators)), make([]locator, len(locators))
	for shift := addressBits; shift < 64; shift += digitBits {
		var offsets [1 << digitBits]uint32
		for _, location := range source {
			offsets[location>>shift%(1<<digitBits)]++
		}
		var total uint32
		for digit, count := range &offsets {
			offsets[digit], total = total, total+count
		}
		for _, location := range source {
			offset := &offsets[location>>shift%(1<<digitBits)]
			target[*offset] = location
			*offset++
		}
		source, target, spare = target, spare, target
	}
	return source
}
