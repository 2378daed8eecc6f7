package txn

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/router"
)

// worker is one loop of a Coordinator.
type worker struct {
	config *Config
	loop   loop.Loop
	router *router.Router
	random *rand.Rand
	// now is the time at which the current task began, and instant is that time on both clocks.
	now     time.Duration
	instant loop.Instant
	// openCount estimates the started and queued transactions, for other goroutines.
	openCount atomic.Int64
	// rotation is nil unless the worker's load decides how many are in use.
	rotation *rotation

	admission
	timestamps
	readState
	slowAttempts
	// lockedAttempts are in stateLocked, or have just got the timestamp of their batch.
	lockedAttempts []*attempt
	results        []queuedResult
	// openBatch is nil until a fast attempt joins it.
	openBatch  *batch
	scarceKeys scarceKeys
	failures   boundFailures

	// exhaustedStarts counts those of starts that want one exhausted key.
	starts, exhaustedStarts flow.RateMeter
	flushedAt               time.Duration
	isFlushScheduled        bool
}

func newWorker(config *Config, workerLoop loop.Loop, session kv.SessionID) *worker {
	w := &worker{config: config, loop: workerLoop, random: rand.New(config.Runtime), failures: boundFailures{}}
	w.queues.Timeout = config.Timeout
	w.router = router.New(router.Config{
		Loop: workerLoop, Network: config.Network, Directory: config.Directory,
		Session: session, RunTask: w.run, Links: config.Links,
	})
	return w
}

func (w *worker) post(task func()) { w.loop.Post(func() { w.run(task) }) }

// run runs task and then starts whatever it made possible. Every entry into the
// worker goes through it.
func (w *worker) run(task func()) {
	w.instant = loop.GetInstant(w.config.Runtime)
	w.now = w.instant.Monotonic()
	w.router.SetTime(w.now)
	task()
	w.continueLockedAttempts()
	w.admitQueued()
	w.deliverResults()
	gatherTime := max(flow.GetLoadGatherTime(w.starts.GetRate(w.now)), w.router.GetGatherTime())
	w.scheduleFlush(gatherTime)
	w.requestTimestamps(gatherTime)
	w.openCount.Store(int64(w.activeCount + w.queues.GetQueuedCount()))
	if w.rotation != nil {
		w.rotation.recordTask(w.now, w.config.Runtime.Now())
	}
}

func (w *worker) scheduleFlush(gatherTime time.Duration) {
	if !w.router.HasQueuedCommands() {
		return
	}
	remaining := w.flushedAt + gatherTime - w.now
	switch {
	case gatherTime >= flow.MinGatherTime && remaining <= 0:
		// Timers fire late, so a busy worker does not wait for its own.
		w.flush()
	case w.isFlushScheduled:
	case gatherTime < flow.MinGatherTime:
		w.isFlushScheduled = true
		w.post(w.flushOnSchedule)
	default:
		w.isFlushScheduled = true
		w.loop.After(remaining, func() { w.run(w.checkFlushTimer) })
	}
}

func (w *worker) checkFlushTimer() { w.isFlushScheduled = false }

func (w *worker) flushOnSchedule() {
	w.isFlushScheduled = false
	w.flush()
}

func (w *worker) flush() {
	w.flushedAt = w.now
	w.requestTimestamps(0) // It shares a packet with the batch's request.
	w.router.Flush(w.closeBatch())
}

// getDeadline returns the deadline of a call that starts now.
func (w *worker) getDeadline() time.Duration { return w.now + w.config.Timeout }
