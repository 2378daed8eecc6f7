package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/prefetch"
	"github.com/jorvik-market/jorvik/internal/storage"
)

const typicalRecordSize = 96

// sortCells returns the records in the store's order, with each counter's
// records merged into one cell at counterVersion.
func (r *records) sortCells(counterVersion uint64) storage.Cells {
	return func(yield func(storage.Cell) bool) {
		sorted := sortByHash(r.locators)
		var group []storage.Cell
		var scratch []byte
		for i, location := range sorted {
			if ahead := i + prefetch.GroupSize; ahead < len(sorted) {
				record := r.getRecord(sorted[ahead])
				prefetch.Bytes(record[:min(len(record), typicalRecordSize)])
			}
			group = append(group, r.getCell(location))
			if i+1 < len(sorted) && sorted[i+1].getSortKey() == location.getSortKey() {
				continue
			}
			if !yieldGroup(group, counterVersion, &scratch, yield) {
				return
			}
			group = group[:0]
		}
	}
}

// yieldGroup sorts and yields cells that share a sort key and are in
// the order of their arrival.
func yieldGroup(group []storage.Cell, counterVersion uint64, scratch *[]byte, yield func(storage.Cell) bool) bool {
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
		if cell.Value[0] == cellCounter {
			cell.Version = counterVersion
			if count > 1 {
				*scratch = appendMergedCounter((*scratch)[:0], group[:count])
				cell.Value = *scratch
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
