package txn

import (
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/coverage"
	"github.com/jorvik-market/jorvik/internal/flow"
)

var (
	errQueueFull   = fmt.Errorf("%w: the request needs a shard or a key that has more requests than it can serve", ErrOverloaded)
	errUnreachable = fmt.Errorf("%w: a shard that the request needs has no leader", ErrOverloaded)
	errContended   = fmt.Errorf("%w: a key that the request needs stayed locked or unreachable", ErrOverloaded)

	pathRefused = coverage.NewPath("admission_refused")
	pathStalled = coverage.NewPath("admission_awaited_leader")
)

// admission connects a worker to flow.Admission, which decides when a transaction
// starts. It never delays the commits and rollbacks of those that started.
type admission struct {
	queues       flow.Admission
	oracleWindow flow.Window
	activeCount  int
	isPollDue    bool
}

// heldWindows is what a started transaction has acquired. The router charges its commands.
type heldWindows struct {
	// keyWindow belongs to a key that was contended at the start.
	keyWindow         *flow.Window
	holdsOracleWindow bool
}

func (w *worker) submit(transactions []transaction) {
	for i := range transactions {
		t, priority := &transactions[i], flow.PriorityHigh
		if t.Class == ClassBulk {
			priority = flow.PriorityLow
		}
		t.worker, t.submittedAt = w, w.now
		w.queues.Submit(w.now, t, len(t.positions), priority)
	}
}

func (w *worker) admitQueued() {
	if w.queues.GetQueuedCount() == 0 {
		return
	}
	w.queues.Poll(w.now)
	if !w.isPollDue {
		w.isPollDue = true
		w.loop.After(flow.PollInterval, func() { w.run(func() { w.isPollDue = false }) })
	}
}

// FindClosedWindow implements flow.Transaction.
func (t *transaction) FindClosedWindow(priority flow.Priority) *flow.Window {
	w := t.worker
	t.keyWindow = nil
	for _, position := range t.positions {
		if window := w.router.FindKeyWindow(position); window != nil {
			if t.keyWindow = window; window.GetState(w.now, priority) != flow.StateOpen {
				return window
			}
		}
		if window := w.router.GetShardWindow(position); window.GetState(w.now, priority) != flow.StateOpen {
			if window.IsStalled {
				pathStalled.Record()
			}
			return window
		}
	}
	if w.oracleWindow.GetState(w.now, priority) != flow.StateOpen {
		return &w.oracleWindow
	}
	return nil
}

// Start implements flow.Transaction.
func (t *transaction) Start() {
	t.worker.activeCount++
	if t.keyWindow != nil {
		t.keyWindow.Acquire(1)
	}
	t.holdsOracleWindow = true
	t.worker.oracleWindow.Acquire(len(t.positions))
	t.start()
}

// Refuse implements flow.Transaction.
func (t *transaction) Refuse(state flow.State) {
	pathRefused.Record()
	err := errQueueFull
	if state == flow.StateStalled {
		err = errUnreachable
	}
	t.Handler.Finish(Result{Err: err})
}

// releaseOracleWindow is called once the transaction has a start_ts, or never will.
// From then on the windows of its shards count it.
func (t *transaction) releaseOracleWindow(isAnswered bool) {
	if t.holdsOracleWindow {
		t.holdsOracleWindow = false
		t.worker.oracleWindow.Release(t.worker.now, len(t.positions), isAnswered)
	}
}

// getWaitDeadline returns the deadline of an OpPrewriteFirst. Until that is granted
// no attempt can commit, so its timeout is a refusal.
func (t *transaction) getWaitDeadline() time.Duration {
	return min(t.worker.now+flow.GetKeyWaitTimeout(t.worker.config.Timeout), t.getDeadline())
}

func (w *worker) recordFinish(t *transaction, isAnswered bool) {
	w.activeCount--
	t.releaseOracleWindow(isAnswered)
	if t.keyWindow != nil {
		t.keyWindow.Release(w.now, 1, isAnswered)
	}
}
