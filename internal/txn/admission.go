package txn

import (
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/coverage"
)

const (
	// The window admits what the worker recently finished in the latency of an
	// unloaded cluster, doubled, plus targetQueueing. Under overload that keeps the
	// cluster busy, and its queues and locks short.
	targetQueueing = 50 * time.Millisecond
	minWindow      = 2048
	// A transaction stops counting against the window after cohortCount periods,
	// so those stuck on a failed shard do not keep out the others.
	cohortPeriod = 25 * time.Millisecond
	cohortCount  = 16
	// Those that are merely slow still count against what the worker finishes in
	// maxBacklog. A backlog above the lock sweep's age would roll back live attempts,
	// and their retries would lengthen it (journal/admission.md).
	maxBacklog = 600 * time.Millisecond
	// maxActiveCount bounds all started transactions, stuck ones included.
	maxActiveCount = 1 << 16

	maxQueueLength = 1 << 16
	// A burst may queue for burstQueueTimeout. Once the queue has not been empty
	// for that long, the load is above capacity, and waiting would help no one.
	burstQueueTimeout    = time.Second
	overloadQueueTimeout = 30 * time.Millisecond
	// parkTimeout outlasts a failover.
	parkTimeout = 2 * time.Second
)

var (
	errQueueFull   = fmt.Errorf("%w: the gateway's admission queue is full", ErrOverloaded)
	errUnreachable = fmt.Errorf("%w: a shard that the request needs is overloaded or has no leader", ErrOverloaded)

	pathRefused = coverage.NewPath("admission_refused")
	pathParked  = coverage.NewPath("admission_awaited_leader")
)

// admission decides when a transaction starts. It refuses only before the first
// prewrite, and never delays the commits and rollbacks of those that started.
type admission struct {
	interactive, bulk []*transaction
	// parked transactions need a shard that has a backlog or no known leader. They
	// lock nothing elsewhere until it has recovered.
	parked       []*transaction
	queueEmptyAt time.Duration
	isTicking    bool

	activeCount int
	// cohorts counts the active transactions by the period of their start.
	cohorts       [cohortCount]int
	cohort        int64
	windowUsed    int
	finishedCount int
	// finishRate is a slowly decaying maximum of finishedCount per period.
	finishRate float64
	// baseLatency is a slowly growing minimum of the time from start to commit.
	baseLatency time.Duration
}

func (w *worker) submit(transactions []transaction) {
	if len(w.interactive) == 0 {
		w.queueEmptyAt = w.now
	}
	for i := range transactions {
		t := &transactions[i]
		t.worker, t.submittedAt = w, w.now
		if t.Class == ClassBulk {
			w.enqueue(&w.bulk, t, errQueueFull)
		} else {
			w.enqueue(&w.interactive, t, errQueueFull)
		}
	}
}

func (w *worker) enqueue(queue *[]*transaction, t *transaction, errIfFull error) {
	if len(*queue) >= maxQueueLength {
		t.refuse(errIfFull)
		return
	}
	*queue = append(*queue, t)
}

func (t *transaction) refuse(err error) {
	pathRefused.Record()
	t.Handler.Finish(Result{Err: err})
}

func (w *worker) admitQueued() {
	if len(w.interactive)+len(w.bulk)+len(w.parked) == 0 {
		return
	}
	w.advanceCohort()
	timeout := burstQueueTimeout
	if w.now-w.queueEmptyAt > burstQueueTimeout {
		timeout = overloadQueueTimeout
	}
	w.admitFrom(&w.interactive, timeout)
	w.admitFrom(&w.bulk, w.config.Timeout/2)
	if !w.isTicking && len(w.interactive)+len(w.bulk)+len(w.parked) > 0 {
		w.isTicking = true
		w.loop.After(cohortPeriod/2, func() { w.run(w.unpark) })
	}
}

func (w *worker) admitFrom(queue *[]*transaction, timeout time.Duration) {
	window := max(w.predictFinishCount(2*w.baseLatency+targetQueueing), minWindow)
	activeLimit := min(max(w.predictFinishCount(maxBacklog), window+minWindow)+w.router.StalledCount(), maxActiveCount)
	for ; len(*queue) > 0; (*queue)[0], *queue = nil, (*queue)[1:] {
		switch t := (*queue)[0]; {
		case w.windowUsed < window && w.activeCount < activeLimit:
			w.startOrPark(t)
		case w.now-t.submittedAt > timeout:
			t.refuse(errQueueFull)
		default:
			return
		}
	}
}

func (w *worker) predictFinishCount(period time.Duration) int {
	return int(w.finishRate * float64(period) / float64(cohortPeriod))
}

func (w *worker) startOrPark(t *transaction) {
	if !w.isReachable(t) {
		pathParked.Record()
		w.enqueue(&w.parked, t, errUnreachable)
		return
	}
	t.startedAt = w.now
	w.cohorts[w.cohort%cohortCount]++
	w.windowUsed++
	w.activeCount++
	t.start()
}

func (w *worker) isReachable(t *transaction) bool {
	for _, position := range t.positions {
		if !w.router.IsReachable(position) {
			return false
		}
	}
	return true
}

// unpark moves transactions whose shards have leaders again into the bulk queue,
// so that the backlog of a failover does not delay new orders.
func (w *worker) unpark() {
	w.isTicking = false
	parked := w.parked[:0]
	for _, t := range w.parked {
		switch {
		case w.isReachable(t):
			w.enqueue(&w.bulk, t, errQueueFull)
		case w.now-t.submittedAt > parkTimeout:
			t.refuse(errUnreachable)
		default:
			parked = append(parked, t)
		}
	}
	clear(w.parked[len(parked):])
	w.parked = parked
}

func (w *worker) advanceCohort() {
	const decayPerPeriod = 0.95
	current := int64(w.now / cohortPeriod)
	for w.cohort = max(w.cohort, current-cohortCount); w.cohort < current; {
		w.cohort++
		w.windowUsed -= w.cohorts[w.cohort%cohortCount]
		w.cohorts[w.cohort%cohortCount] = 0
		w.finishRate, w.finishedCount = max(w.finishRate*decayPerPeriod, float64(w.finishedCount)), 0
		w.baseLatency += w.baseLatency / 256
	}
}

func (w *worker) recordFinish(t *transaction, isCommitted bool) {
	w.advanceCohort()
	if latency := w.now - t.startedAt; isCommitted && (w.baseLatency == 0 || latency < w.baseLatency) {
		w.baseLatency = min(latency, cohortCount*cohortPeriod)
	}
	w.activeCount--
	w.finishedCount++
	if cohort := int64(t.startedAt / cohortPeriod); w.cohort-cohort < cohortCount {
		w.cohorts[cohort%cohortCount]--
		w.windowUsed--
	}
}
