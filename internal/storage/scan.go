package storage

import (
	"bytes"
	"math"
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// cursorIndexBits leaves room for a position in the rest of a word.
const cursorIndexBits = 24

// scanRuns visits the cells of runs from the key start on, in order, until
// visit returns false. A cell that several runs hold is visited once. The
// blocks in which filter selects no cell may be left out.
func scanRuns(runs []*run, start []byte, filter timeFilter, visit func(Cell) bool) error {
	cursors, err := openCursors(runs, start, filter)
	if err != nil {
		return err
	}
	positions := make([]keyspace.Position, len(cursors))
	for index, next := range cursors {
		positions[index] = next.position
	}
	for len(cursors) > 0 {
		index, isDuplicate := findFirstCursor(cursors, positions)
		first := cursors[index]
		if !isDuplicate && !visit(first.cell) {
			return nil
		}
		if first.advance() {
			positions[index] = first.position
		} else if first.err != nil {
			return first.err
		} else {
			cursors, positions = slices.Delete(cursors, index, index+1), slices.Delete(positions, index, index+1)
		}
	}
	return nil
}

func openCursors(runs []*run, start []byte, filter timeFilter) (cursors []*cursor, err error) {
	for _, run := range runs {
		// The first key of a range is a whole prefix, and any shorter start is padded to one.
		key := run.keys.Start.Key()
		if bytes.Compare(start, key) > 0 {
			key = append(bytes.Clone(start), make([]byte, max(keyspace.PrefixSize-len(start), 0))...)
		}
		position, next := keyspace.GetPosition(key), &cursor{filter: filter}
		if next.seekKey(run, run.findPartition(key, position), key, position) {
			cursors = append(cursors, next)
		} else if next.err != nil {
			return nil, next.err
		}
	}
	return cursors, nil
}

// findFirstCursor returns the index of a cursor at the smallest cell, and whether another is
// at that cell too. Positions are random, so a pass without branches is faster than a heap.
func findFirstCursor(cursors []*cursor, positions []keyspace.Position) (firstIndex int, isDuplicate bool) {
	var lowest, second uint64 = math.MaxUint64, math.MaxUint64
	for index, position := range positions {
		entry := uint64(position)<<cursorIndexBits | uint64(index)
		lowest, second = min(lowest, entry), min(second, max(lowest, entry))
	}
	firstIndex = int(lowest % (1 << cursorIndexBits))
	if second>>cursorIndexBits != lowest>>cursorIndexBits {
		return firstIndex, false
	}
	for index := int(second % (1 << cursorIndexBits)); index < len(cursors); index++ {
		if positions[index] != positions[firstIndex] {
			continue
		}
		if order := compareCells(cursors[index].cell, cursors[firstIndex].cell); order < 0 {
			firstIndex, isDuplicate = index, false
		} else if order == 0 {
			isDuplicate = true
		}
	}
	return firstIndex, isDuplicate
}
