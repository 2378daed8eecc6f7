package storage

import (
	"bytes"
	"fmt"
	"math"
	"sync/atomic"
)

// runView is a list of runs, oldest first. It keeps their segments open.
type runView struct {
	runs           []*run
	engine         *runEngine
	referenceCount atomic.Int64

	// index is nil in a view that only keeps its segments open.
	index *keyIndex
	// firstSources holds each run's first source, and lastSources the highest of that run and the
	// earlier ones. The view has the sources below nextSource.
	firstSources, lastSources []sourceID
	nextSource                sourceID
}

func newRunView(runs []*run, engine *runEngine) *runView {
	view := &runView{runs: runs, engine: engine}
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

// tryRetain adds a reference unless the view has been released.
func (v *runView) tryRetain() bool {
	for count := v.referenceCount.Load(); count > 0; count = v.referenceCount.Load() {
		if v.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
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
	visitUntilEnd := func(cell Cell) bool { return bytes.Compare(cell.Key, end) < 0 && visit(cell) }
	if isOnePosition(start, end) {
		return scanPosition(v.selectRuns(start, end), start, visitUntilEnd)
	}
	return scanRuns(v.runs, start, timeFilter{}, visitUntilEnd)
}

func (v *runView) ScanAfter(start, end []byte, field TimeField, afterTime uint64, visit func(Cell) bool) error {
	if field == ChangeTime && afterTime != math.MaxUint64 {
		return v.scanChanges(start, end, afterTime, visit)
	}
	return v.ScanBlocksAfter(start, end, field, afterTime, visit, func(Cell) bool { return true })
}

func (v *runView) ScanBlocksAfter(start, end []byte, field TimeField, afterTime uint64, visit, skip func(Cell) bool) error {
	if afterTime == math.MaxUint64 {
		return nil
	}
	return scanRuns(v.selectRuns(start, end), start, timeFilter{field, afterTime + 1}, func(cell Cell) bool {
		switch {
		case bytes.Compare(cell.Key, end) >= 0:
			return false
		case v.engine.GetExpiry.getTime(&cell, field) <= afterTime:
			return skip(cell)
		default:
			return visit(cell)
		}
	})
}

func (v *runView) scanChanges(start, end []byte, afterTime uint64, visit func(Cell) bool) error {
	getChangeTime := v.engine.GetChangeTime
	if getChangeTime == nil {
		return v.Scan(start, end, visit)
	}
	return scanRuns(v.selectRuns(start, end), start, timeFilter{CommitTime, afterTime + 1}, func(cell Cell) bool {
		return bytes.Compare(cell.Key, end) < 0 && (getChangeTime(cell) <= afterTime || visit(cell))
	})
}
