package storage

import (
	"bytes"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// scanRuns visits the cells of runs from the key start on, in order, until
// visit returns false. A cell that several runs hold is visited once. The
// blocks in which filter selects no cell may be left out.
func scanRuns(runs []*run, start []byte, filter timeFilter, visit func(Cell) bool) error {
	heap, err := openCursors(runs, start, filter)
	if err != nil {
		return err
	}
	for len(heap) > 0 {
		top := heap[0]
		if !heap.isTopDuplicated() && !visit(top.cell) {
			return nil
		}
		if !top.advance() {
			if top.err != nil {
				return top.err
			}
			heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
		}
		heap.siftDown(0)
	}
	return nil
}

// cursorHeap is a binary min-heap of cursors, ordered by their cells.
type cursorHeap []*cursor

func openCursors(runs []*run, start []byte, filter timeFilter) (cursorHeap, error) {
	heap := make(cursorHeap, 0, len(runs))
	for _, run := range runs {
		if run.timeBounds[filter.field] < filter.minTime {
			continue
		}
		// The first key of a range is a whole prefix, and any shorter start is padded to one.
		key := run.keys.Start.Key()
		if bytes.Compare(start, key) > 0 {
			key = append(bytes.Clone(start), make([]byte, max(keyspace.PrefixSize-len(start), 0))...)
		}
		position, next := keyspace.GetPosition(key), &cursor{filter: filter}
		if next.seekKey(run, run.findPartition(key, position), key, position) {
			heap = append(heap, next)
		} else if next.err != nil {
			return nil, next.err
		}
	}
	for index := len(heap)/2 - 1; index >= 0; index-- {
		heap.siftDown(index)
	}
	return heap, nil
}

func (c *cursor) isBefore(other *cursor) bool {
	if c.position != other.position {
		return c.position < other.position
	}
	return compareCells(c.cell, other.cell) < 0
}

// isTopDuplicated reports whether another cursor will return the smallest cell too.
func (h cursorHeap) isTopDuplicated() bool {
	return (len(h) > 1 && !h[0].isBefore(h[1])) || (len(h) > 2 && !h[0].isBefore(h[2]))
}

func (h cursorHeap) siftDown(index int) {
	for child := 2*index + 1; child < len(h); index, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].isBefore(h[child]) {
			child++
		}
		if !h[child].isBefore(h[index]) {
			return
		}
		h[index], h[child] = h[child], h[index]
	}
}
