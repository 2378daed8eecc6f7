package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

const (
	// minWindowRecords is the least number of buffered records that a page covers.
	minWindowRecords = 1024
	// A window whose records yield too few cells grows by windowGrowthFactor, up to maxWindowRecords.
	windowGrowthFactor = 4
	maxWindowRecords   = 1 << 18
	// finishedCounterCount is the size of a direct-mapped cache.
	finishedCounterCount = 2048
)

// bufferedCells selects the cells of the unsorted write buffers that one page needs, and sorts only those.
type bufferedCells struct {
	buffers    *[2]records
	snapshotTS keyspace.Timestamp
	isNeeded   func(storage.Cell) bool
	// The cells are those from start to end. end falls once they exceed twice maxCount.
	start, end []byte
	maxCount   int

	// ranks are a sort key and an index of locators, whose sort key is replaced with the buffer's index. Both are newest first.
	ranks    []uint64
	locators []locator
	// visitedCount counts the records in the window.
	visitedCount int
	// keptCount is the number of cells that the last lowerEnd has kept.
	keptCount int
	// finishedCounters has, by sort key, counters whose older cells cannot matter at the snapshot.
	finishedCounters *[finishedCounterCount][]byte
}

// selectWindow selects the cells up to a key, at most limitKey, that gives about maxCount of them. Keys are hashed,
// so the records are spread evenly over keys, but a counter's many records yield few cells.
func (b *bufferedCells) selectWindow(keys keyspace.Range, limitKey []byte) {
	recordCount := uint64(len(b.buffers[0].locators) + len(b.buffers[1].locators))
	for windowRecords := uint64(b.maxCount); ; windowRecords *= windowGrowthFactor {
		width := uint64(keys.End-keys.Start) * windowRecords / (recordCount + 1)
		end := min(keyspace.GetPosition(b.start)+keyspace.Position(width)+1, keys.End)
		isLast := end == keys.End || windowRecords >= maxWindowRecords
		if b.end = end.Key(); bytes.Compare(limitKey, b.end) <= 0 {
			b.end, isLast = limitKey, true
		}
		b.selectCells()
		if isLast || len(b.ranks)*windowGrowthFactor > b.maxCount || b.visitedCount >= maxWindowRecords {
			b.sort()
			return
		}
	}
}

func (b *bufferedCells) selectCells() {
	b.ranks, b.locators, b.visitedCount, b.finishedCounters = b.ranks[:0], b.locators[:0], 0, nil
	first := computeSortKey(keyspace.GetPosition(b.start))
	width := computeSortKey(keyspace.GetPosition(b.end)) - first
	var group [groupSize]locator
	for bufferIndex := range b.buffers {
		buffer, count := &b.buffers[bufferIndex], 0
		for _, location := range slices.Backward(buffer.locators) {
			if (location.getSortKey()-first)%(1<<sortKeyBits) > width {
				continue
			}
			prefetch.Object((*[recordHeaderSize]byte)(buffer.getRecord(location)))
			if group[count], count = location, count+1; count == len(group) {
				b.addGroup(bufferIndex, group[:])
				count = 0
			}
		}
		b.addGroup(bufferIndex, group[:count])
	}
}

func (b *bufferedCells) addGroup(bufferIndex int, group []locator) {
	b.visitedCount += len(group)
	for _, location := range group {
		cell := b.buffers[bufferIndex].getCell(location)
		if bytes.Compare(b.start, cell.Key) > 0 || bytes.Compare(cell.Key, b.end) >= 0 || !b.isNeeded(cell) ||
			getCellKind(cell) == cellCounter && b.isOverridden(cell, location.getSortKey()) {
			continue
		}
		b.ranks = append(b.ranks, location.getSortKey()<<addressBits|uint64(len(b.locators)))
		b.locators = append(b.locators, locator(bufferIndex)<<addressBits|location%(1<<addressBits))
	}
	if len(b.ranks) > 2*max(b.maxCount, b.keptCount) {
		b.lowerEnd()
	}
}

// isOverridden reports whether a newer cell has the counter's value at the snapshot (S10).
func (b *bufferedCells) isOverridden(counter storage.Cell, sortKey uint64) bool {
	if b.finishedCounters == nil {
		b.finishedCounters = new([finishedCounterCount][]byte)
	}
	finishedKey := &b.finishedCounters[sortKey%finishedCounterCount]
	if bytes.Equal(*finishedKey, counter.Key) {
		return true
	}
	if state, _ := decodeCounter(counter.Value); state.maxCommitTS <= b.snapshotTS {
		*finishedKey = counter.Key
	}
	return false
}

// lowerEnd keeps the first maxCount cells, so that a shopper with a long history costs a page no more than one sort of those.
func (b *bufferedCells) lowerEnd() {
	b.sort()
	count, end := b.maxCount, b.getCell(b.maxCount).Key
	for count > 0 && bytes.Equal(b.getCell(count-1).Key, end) {
		count--
	}
	if count < b.maxCount/2 { // One key has most of the cells, and a page cannot end within it.
		b.keptCount = len(b.ranks)
		return
	}
	b.end, b.ranks, b.keptCount = end, b.ranks[:count], count
}

// sort orders the cells by key, newest first. Sorting integers leaves the slow sort only the keys that share a sort key.
func (b *bufferedCells) sort() {
	slices.Sort(b.ranks)
	compareRanks := func(first, second uint64) int {
		return cmp.Or(bytes.Compare(b.getRankedCell(first).Key, b.getRankedCell(second).Key), cmp.Compare(first, second))
	}
	for first, end := 0, 1; first < len(b.ranks); end++ {
		if end == len(b.ranks) || b.ranks[end]>>addressBits != b.ranks[first]>>addressBits {
			if end-first > 1 {
				slices.SortFunc(b.ranks[first:end], compareRanks)
			}
			first = end
		}
	}
}

func (b *bufferedCells) getCell(index int) storage.Cell { return b.getRankedCell(b.ranks[index]) }

func (b *bufferedCells) getRankedCell(rank uint64) storage.Cell {
	location := b.locators[rank%(1<<addressBits)]
	return b.buffers[location.getSortKey()].getCell(location)
}
