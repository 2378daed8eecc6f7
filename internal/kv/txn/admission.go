package txn

import (
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var (
	errQueueFull    = fmt.Errorf("%w: the request needs a shard or a key that has more requests than it can serve", ErrOverloaded)
	errUnreachable  = fmt.Errorf("%w: a shard that the request needs has no leader", ErrOverloaded)
	errTooManyReads = fmt.Errorf("%w: too many reads are in progress", ErrOverloaded)
	errContended    = fmt.Errorf("%w: a key that the request needs stayed locked or unreachable", ErrOverloaded)

	pathRefused = coverage.NewPath("admission_refused")
	pathStalled = coverage.NewPath("admission_awaited_leader")
)

// admission connects a worker to flow.Admission, which decides when a transaction
// starts. It never delays the commits and rollbacks of those that started.
type admission struct {
	inbox  flow.Inbox
	queues flow.Admission
	// reservations has a shard's window for each key of the transactions that wait for
	// a start_ts. Otherwise any number could start before the first sends a command.
	reservations []*flow.Window
	scans        flow.ScanLimiter
	activeCount  int
	// The reads that precede writes have their own count, so other reads never get a write refused.
	readKeyCount, writerReadKeyCount int
	// urgentScanRowCount is the row limits of urgent scans, which flow.ScanLimiter does not
	// bound. They are not part of readKeyCount, or idle watches would get other reads refused.
	urgentScanRowCount int
	isPollDue          bool
}

// heldWindows is what a started transaction has acquired. The router charges its commands.
type heldWindows struct {
	// keyWindow belongs to a key that was contended at the start.
	keyWindow       *flow.Window
	hasReservations bool
}

func (w *worker) hasCapacity() bool { return w.inbox.GetState() == flow.StateOpen }

// enqueue is safe for concurrent use.
func (w *worker) enqueue(transactions []transaction, keyCount int) {
	w.openCount.Add(int64(len(transactions)))
	enqueuedAt := w.config.Runtime.Now()
	w.pushToInbox(transactions[0].caller, keyCount, func() { w.submit(transactions, enqueuedAt) })
}

// pushToInbox runs start once the loop has time for new work. It is safe for concurrent use.
func (w *worker) pushToInbox(caller *flow.Caller, keyCount int, start func()) {
	w.inbox.Reserve(caller, keyCount)
	w.loop.Post(func() {
		if w.inbox.Push(caller, keyCount, start) {
			w.post(w.runInboxTurn)
		}
	})
}

func (w *worker) runInboxTurn() {
	if w.inbox.RunTurn(w.now) {
		w.post(w.runInboxTurn)
	}
}

func (w *worker) submit(transactions []transaction, enqueuedAt time.Duration) {
	const distance = 4
	for i := range min(len(transactions), 2*distance) {
		prefetch.Object(&transactions[i])
	}
	for i := range transactions {
		prefetch.Ahead(transactions, i+2*distance)
		if i+distance < len(transactions) {
			transactions[i+distance].prefetchBodies()
			w.scarceKeys.prefetchSlots(&transactions[i+distance].mutations)
		}
		w.admit(&transactions[i], enqueuedAt)
	}
}

func (w *worker) admit(t *transaction, enqueuedAt time.Duration) {
	t.worker, t.submittedAt, t.timedUntil = w, w.now, getStageTick(min(enqueuedAt, w.now))
	t.timeStage(StageInbox, noKey)
	if w.now-enqueuedAt > flow.InboxTimeout {
		t.Refuse(flow.StateOverloaded)
		return
	}
	w.queues.Submit(w.now, t, len(t.keys), t.getPriority())
}

func (w *worker) admitScan(read *snapshotRead, done func(ReadResult)) {
	if read.scan.IsUrgent {
		w.admitUrgentScan(read, done)
		return
	}
	if read.scan.Limit < flow.MinBulkScanRows {
		w.admitRead(read, read.scan.Limit, done)
		return
	}
	finish := func(result ReadResult) {
		w.scans.Finish()
		done(result)
	}
	if !w.scans.Submit(func() { w.admitRead(read, read.scan.Limit, finish) }) {
		done(ReadResult{Err: errTooManyReads})
	}
}

func (w *worker) admitUrgentScan(read *snapshotRead, done func(ReadResult)) {
	if freeCount := flow.MaxReadKeys - w.readKeyCount - w.urgentScanRowCount; freeCount <= 0 {
		done(ReadResult{Err: errTooManyReads})
		return
	}
	w.urgentScanRowCount += read.scan.Limit
	w.admitRead(read, 0, func(result ReadResult) {
		w.urgentScanRowCount -= read.scan.Limit
		done(result)
	})
}

func (w *worker) admitRead(read *snapshotRead, keyCount int, done func(ReadResult)) {
	if read.openKeyCount = &w.readKeyCount; read.precedesWrite {
		read.openKeyCount = &w.writerReadKeyCount
	}
	// The readiness probe has no keys.
	if keyCount > 0 && *read.openKeyCount >= flow.MaxReadKeys {
		done(ReadResult{Err: errTooManyReads})
		return
	}
	read.chargedKeyCount = keyCount + 1
	*read.openKeyCount += read.chargedKeyCount
	read.done = func(result ReadResult) {
		*read.openKeyCount -= read.chargedKeyCount
		done(result)
	}
	w.queueRead(read)
}

func (w *worker) admitQueued() {
	w.scans.Poll(w.now)
	if w.queues.GetQueuedCount() == 0 {
		return
	}
	w.queues.Poll(w.now)
	if !w.isPollDue {
		w.isPollDue = true
		w.loop.After(flow.PollInterval, func() { w.run(func() { w.isPollDue = false }) })
	}
}

// FindClosedWindow implements flow.Transaction. It prefers an overloaded window, or the
// transaction would queue at another one only to be refused afterwards. Increments and changes
// of a gate end the waits of a key's orders, so they do not queue behind those.
func (t *transaction) FindClosedWindow(priority flow.Priority) (closed *flow.Window) {
	w := t.worker
	examineWindow := func(window *flow.Window, index int) {
		if state := window.GetState(w.now, priority); state == flow.StateOverloaded || state != flow.StateOpen && closed == nil {
			closed = window
			t.stageTimes.setKey(StageAdmission, index)
		}
	}
	t.keyWindow = nil
	if t.HasFailed() {
		examineWindow(w.router.GetShardWindow(t.keys[0].position), 0) // Only the fence remains.
		return closed
	}
	for i := range t.keys {
		if window := t.findKeyWindow(i); window != nil && !new(t.getMutation(i)).IsIncrement() && !t.keys[i].kind.IsExclusiveChange() {
			t.keyWindow = window
			examineWindow(window, i)
		}
		if window := w.router.GetShardWindow(t.keys[i].position); !t.keys[i].hasHadTurn || window.IsSuspect() {
			examineWindow(window, i)
		}
	}
	if closed != nil && closed.IsSuspect() {
		pathStalled.Record()
	}
	return closed
}

func (t *transaction) findKeyWindow(index int) *flow.Window {
	if !t.worker.router.MayBeContended(t.keys[index].position) {
		return nil
	}
	return t.worker.router.FindKeyWindow(t.getKey(index))
}

// RecordTurn implements flow.Transaction.
func (t *transaction) RecordTurn() {
	for i := range t.keys {
		if t.worker.router.GetShardWindow(t.keys[i].position).GetState(t.worker.now, t.getPriority()) == flow.StateOpen {
			t.keys[i].hasHadTurn = true
		}
	}
}

func (t *transaction) getPriority() flow.Priority {
	if t.Class.isBulk() {
		return flow.PriorityLow
	}
	return flow.PriorityHigh
}

// GetCaller implements flow.Transaction.
func (t *transaction) GetCaller() *flow.Caller { return t.caller }

// IsSheddable implements flow.Transaction.
func (t *transaction) IsSheddable() bool {
	return t.Class == ClassBatched || t.Class == ClassBackground
}

// Prefetch implements flow.Transaction.
func (t *transaction) Prefetch() { prefetch.Object(t) }

// HasFailed implements flow.Transaction.
func (t *transaction) HasFailed() bool { return t.findSharedFailure() != noKey }

// Start implements flow.Transaction.
func (t *transaction) Start() {
	w := t.worker
	w.activeCount++
	t.timeStage(StageAdmission, noKey)
	w.starts.Add(w.now, 1)
	if t.keyWindow != nil {
		t.keyWindow.Acquire()
		if t.keyWindow.MayExhaust && !t.Class.isBulk() {
			t.spentKeyWait = flow.GetSpentKeyWait(w.now - t.submittedAt)
		}
		for i := range t.keys {
			if window := t.findKeyWindow(i); window != nil {
				window.RecordStart(w.now)
			}
		}
	}
	t.start()
	if t.hasReservations = t.first.state == stateAwaitingStartTS; t.hasReservations {
		for i := range t.keys {
			window := w.router.GetShardWindow(t.keys[i].position)
			window.Acquire()
			w.reservations = append(w.reservations, window)
		}
	}
}

// releaseReservations releases the oldest, which are t's own unless the oracle's
// answers have passed each other.
func (t *transaction) releaseReservations() {
	if !t.hasReservations {
		return
	}
	w, count := t.worker, len(t.keys)
	for _, window := range w.reservations[:count] {
		window.Release(w.now, false)
	}
	t.hasReservations, w.reservations = false, w.reservations[count:]
}

// Refuse implements flow.Transaction.
func (t *transaction) Refuse(state flow.State) {
	pathRefused.Record()
	err := errQueueFull
	if state == flow.StateStalled {
		err = errUnreachable
	}
	result := Result{Err: err}
	t.reportIfSlow(StageAdmission, noKey, &result)
	t.worker.queueResult(t.Handler, result)
}

// getWaitDeadline returns the deadline of an OpPrewriteFirst. Until that is granted
// no attempt can commit, so its timeout is a refusal.
func (t *transaction) getWaitDeadline() time.Duration {
	return min(t.worker.now+flow.GetKeyWaitTimeout(t.worker.config.Timeout)-t.spentKeyWait, t.getDeadline())
}

func (w *worker) recordFinish(t *transaction, result Result) {
	w.activeCount--
	t.releaseReservations()
	if !t.Class.isBulk() {
		w.scans.RecordTransaction(w.now, w.now-t.submittedAt)
	}
	if t.keyWindow == nil {
		return
	}
	isUnsold := t.keyWindow.MayExhaust && result.Status == kv.StatusFenced
	if isUnsold {
		t.keyWindow.RecordRejection(w.now)
	}
	t.keyWindow.Release(w.now, result.Err == nil && !isUnsold)
}
