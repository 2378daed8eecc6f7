package txn

import (
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var (
	pathFastCommit      = coverage.NewPath("fast_commit")
	pathFastFallback    = coverage.NewPath("fast_attempt_fell_back")
	pathSilentSecondary = coverage.NewPath("fast_attempt_met_silent_shard")
)

// batch is the fast attempts of one flush. They share a timestamp that is requested
// beside their prewrites, and that the oracle logs for their recovery (S17).
type batch struct {
	// id is the highest start_ts.
	id         keyspace.Timestamp
	isAnswered bool
	// timestamp stays zero if the oracle gives none.
	timestamp keyspace.Timestamp
	// waiting holds the attempts in stateAwaitingBatchTS.
	waiting []*attempt
}

func (a *attempt) isFast() bool { return a.batch != nil }

// mayBeFast excludes retries, so that they release their locks at once and need no other shard to be settled.
func (a *attempt) mayBeFast() bool {
	return a.MayCommitFast && a.retryCount == 0 && !a.worker.config.IsFastCommitDisabled
}

// joinBatch makes the attempt fast if it may be.
func (a *attempt) joinBatch() {
	w := a.worker
	if !a.mayBeFast() {
		return
	}
	if w.openBatch == nil {
		w.openBatch = &batch{}
	}
	a.batch = w.openBatch
	a.batch.id = max(a.batch.id, a.startTS)
}

// closeBatch must precede the flush that sends the batch's prewrites. It returns zero if no batch is open.
func (w *worker) closeBatch() (batchID keyspace.Timestamp) {
	closed := w.openBatch
	if closed == nil {
		return 0
	}
	w.openBatch = nil
	w.config.Oracle.GetBatchTimestamp(closed.id, false, func(batchTS keyspace.Timestamp, err error) {
		w.post(func() {
			if closed.isAnswered = true; err == nil {
				closed.timestamp = batchTS
			}
			w.lockedAttempts, closed.waiting = append(w.lockedAttempts, closed.waiting...), nil
		})
	})
	return closed.id
}

// continueLockedAttempts continues the attempts that have got their last lock or their batch's timestamp
// in this task. Their state has left the CPU cache, so it loads that ahead.
func (w *worker) continueLockedAttempts() {
	for i := -prefetch.GroupSize; i < len(w.lockedAttempts) && len(w.lockedAttempts) > 0; i++ {
		if ahead := i + prefetch.GroupSize; ahead < len(w.lockedAttempts) {
			w.lockedAttempts[ahead].Prefetch(0)
		}
		if i >= 0 {
			w.lockedAttempts[i].chooseCommitPath()
		}
	}
	clear(w.lockedAttempts)
	w.lockedAttempts = w.lockedAttempts[:0]
}

// chooseCommitPath continues an attempt that has all its locks (S21).
func (a *attempt) chooseCommitPath() {
	switch hasFastLocks := a.isFast() && !a.hasClassicLock; {
	case hasFastLocks && !a.batch.isAnswered:
		a.state, a.batch.waiting = stateAwaitingBatchTS, append(a.batch.waiting, a)
	case hasFastLocks && a.batch.timestamp != 0:
		if a.commitTS = max(a.commitTS, a.batch.timestamp); hasMissedDeadline(a.commitTS, a.CommitDeadline) {
			a.abort(Result{Err: ErrCommitDeadline})
			return
		}
		pathFastCommit.Record()
		a.askPrimary(kv.OpCommitAnswered, a.worker.getDeadline())
		a.finish(Result{Status: kv.StatusCommitted, CommitTS: a.commitTS})
	default:
		if a.isFast() {
			pathFastFallback.Record()
		}
		a.state = stateAwaitingCommitTS
		a.worker.waiting.commits = append(a.worker.waiting.commits, a)
	}
}
