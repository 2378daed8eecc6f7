package storage

import (
	"bytes"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// scanRuns visits the cells of runs from the key start on, in order, until
// visit returns false. A cell that several runs hold is visited once. The
// blocks in which filter selects no cell may be left out.
func scanRuns(runs []*run, start []byte, filter timeFilter, visit func(Cell) bool) error {
	heap, err := openCursors(runs, start, filter, false)
	if err != nil {
		return err
	}
	return heap.visitCells(visit)
}

// scanPosition is scanRuns for a visit that ends at the next position. One read of a run covers a typical page.
func scanPosition(runs []*run, start []byte, visit func(Cell) bool) error {
	heap, err := openCursors(runs, start, timeFilter{}, true)
	if err != nil {
		return err
	}
	cursors := slices.Clone(heap)
	err = heap.visitCells(visit)
	for _, each := range cursors {
		positionReads.Add(float64(each.readCount))
	}
	return err
}

func (h cursorHeap) visitCells(visit func(Cell) bool) error {
	for heap := h; len(heap) > 0; {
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

// openCursors reads the first block of each run, and requests the rest together once one has needed the disk.
func openCursors(runs []*run, start []byte, filter timeFilter, isOnePosition bool) (cursorHeap, error) {
	heap, isPrefetched := make(cursorHeap, 0, len(runs)), filter.minTime > 0
	for index, run := range runs {
		if run.timeBounds[filter.field] < filter.minTime {
			continue
		}
		key := run.clampStart(start)
		position, next, startTime := keyspace.GetPosition(key), &cursor{filter: filter, readsWholePosition: isOnePosition}, time.Now()
		if next.seekKey(run, run.findPartition(key, position), key, position) {
			heap = append(heap, next)
		} else if next.err != nil {
			return nil, next.err
		}
		if !isPrefetched && time.Since(startTime) > slowReadTime {
			isPrefetched = true
			prefetchStarts(runs[index+1:], start, isOnePosition)
		}
	}
	for index := len(heap)/2 - 1; index >= 0; index-- {
		heap.siftDown(index)
	}
	return heap, nil
}

// clampStart returns the first key of the run's range from start on. That is a whole prefix, so a shorter start is padded.
func (r *run) clampStart(start []byte) []byte {
	if key := r.keys.Start.Key(); bytes.Compare(start, key) <= 0 {
		return key
	}
	return append(slices.Clip(start), make([]byte, max(keyspace.PrefixSize-len(start), 0))...)
}

func prefetchStarts(runs []*run, start []byte, isOnePosition bool) {
	for _, run := range runs {
		key := run.clampStart(start)
		position := keyspace.GetPosition(key)
		prefetchBlocks([]lookupKey{{
			position: position, candidates: []candidate{{run: run}}, partitionIndex: run.findPartition(key, position),
			readsWholePosition: isOnePosition,
		}})
	}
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
