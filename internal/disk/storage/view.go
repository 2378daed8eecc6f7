package storage

import (
	"bytes"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// runView is a list of runs, oldest first. It keeps their segments open.
type runView struct {
	runs           []*run
	engine         *runEngine
	referenceCount atomic.Int64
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

func (v *runView) MayContain(position keyspace.Position, hash uint64) bool {
	var key filterKey
	key.setHash(hash)
	for _, run := range v.runs {
		if !run.keys.Contains(position) {
			continue
		}
		index := searchNear(len(run.slots), run.density.predictIndex(position), func(index int) bool {
			return run.slots[index].lastPosition >= position
		})
		// The keys of one position may fill several partitions.
		for ; index < len(run.slots) && run.partitions[index].firstPosition <= position; index++ {
			page := run.slots[index].page.Load()
			if page == nil {
				return true
			}
			if maybeSmall, maybeLarge := page.getLine(&key).testKey(&key); maybeSmall || maybeLarge {
				return true
			}
		}
	}
	return false
}

func (v *runView) PrefetchKey(keyspace.Position, uint64) {}

func (v *runView) Scan(start, end []byte, visit func(Cell) bool) error {
	return scanRuns(v.runs, start, timeFilter{}, func(cell Cell) bool { return bytes.Compare(cell.Key, end) < 0 && visit(cell) })
}

func (v *runView) ScanAfter(start, end []byte, field TimeField, afterTime uint64, visit func(Cell) bool) error {
	if afterTime == math.MaxUint64 {
		return nil
	}
	return scanRuns(v.runs, start, timeFilter{field, afterTime + 1}, func(cell Cell) bool {
		return bytes.Compare(cell.Key, end) < 0 && (v.engine.GetExpiry.getTime(&cell, field) <= afterTime || visit(cell))
	})
}
