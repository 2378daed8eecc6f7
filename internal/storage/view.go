package storage

import (
	"bytes"
	"fmt"
	"sync/atomic"
)

// runView is a list of runs, oldest first. It keeps their segments open.
type runView struct {
	runs           []*run
	cache          *pageCache
	referenceCount atomic.Int64
}

func newRunView(runs []*run, cache *pageCache) *runView {
	view := &runView{runs: runs, cache: cache}
	view.referenceCount.Store(1)
	for segment := range iterateSegments(runs) {
		segment.viewCount.Add(1)
	}
	return view
}

func (v *runView) Retain() {
	if count := v.referenceCount.Add(1); count <= 1 {
		panic(fmt.Sprintf("storage: Retain of a released view: referenceCount is %d", count))
	}
}

func (v *runView) Release() {
	count := v.referenceCount.Add(-1)
	if count < 0 {
		panic(fmt.Sprintf("storage: Release of a released view: referenceCount is %d", count))
	}
	if count > 0 {
		return
	}
	for segment := range iterateSegments(v.runs) {
		if segment.viewCount.Add(-1) == 0 {
			segment.closeFile()
		}
	}
}

func (v *runView) Scan(start, end []byte, visit func(Cell) bool) error {
	return scanRuns(v.runs, start, func(cell Cell) bool { return bytes.Compare(cell.Key, end) < 0 && visit(cell) })
}
