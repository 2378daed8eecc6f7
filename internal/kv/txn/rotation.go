package txn

import (
	"sync/atomic"
	"time"
)

const (
	// loadPeriod is how long a worker's load is measured before the rotation may change.
	loadPeriod = 20 * time.Millisecond
	// The rotation grows above maxLoadPercent, and shrinks if its workers would stay below minLoadPercent.
	maxLoadPercent = 75
	minLoadPercent = 50
)

// rotation keeps no more workers in use than the load needs, because each sends its own messages to every
// node (journal/gateway-batches.md). They get equal shares, so it measures only the first.
type rotation struct {
	workerCount int
	// restingCount is the number of workers, from the last, that get no work while the others have room.
	restingCount atomic.Int64
	// The fields below belong to the first worker.
	periodStart, busyTime time.Duration
}

// recordTask takes the start and the end of a task of the first worker.
func (r *rotation) recordTask(start, end time.Duration) {
	if r.busyTime += end - start; end-r.periodStart < loadPeriod {
		return
	}
	activeCount, loadPercent := r.workerCount-int(r.restingCount.Load()), int(100*r.busyTime/(end-r.periodStart))
	if loadPercent > maxLoadPercent {
		activeCount = min(activeCount+1, r.workerCount)
	} else {
		activeCount = min(activeCount, 1+activeCount*loadPercent/minLoadPercent)
	}
	r.restingCount.Store(int64(r.workerCount - activeCount))
	r.periodStart, r.busyTime = end, 0
}
