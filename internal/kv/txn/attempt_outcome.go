package txn

import (
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var (
	pathRetry         = coverage.NewPath("attempt_retried")
	pathCommitRefused = coverage.NewPath("commit_after_rollback")
)

// isPrimaryDecided reports whether the reply to a prewrite or a check has the primary's record or fence.
func isPrimaryDecided(index int, reply *kv.Reply) bool {
	return index == 0 && (reply.Status == kv.StatusExists || reply.Status == kv.StatusFenced)
}

// handleFailedCondition ends the transaction with the primary's answer (S7), or with that of the votes (S35).
func (a *attempt) handleFailedCondition(index int, reply *kv.Reply) {
	if isPrimaryDecided(index, reply) {
		if reply.Status == kv.StatusFenced && !a.isFinished {
			a.endEarlierReservations()
		}
		a.handleDecision(reply)
		return
	}
	if reply.Status == kv.StatusInvalid {
		a.abort(newResult(reply))
		return
	}
	switch a.fence = a.Handler.BuildFence(index, reply.Status); {
	case a.fence != nil && reply.Slot != 0:
		a.handleLoggedFailure(index)
	case a.fence != nil:
		a.awaitFence()
	case a.isFast():
		a.states[index] = keyLocked
		a.retry(noKey) // A recovery may yet commit it, so the failure is no answer.
	default:
		a.abort(newResult(reply))
	}
}

func (a *attempt) commitPrimary(commitTS keyspace.Timestamp) {
	if hasMissedDeadline(commitTS, a.CommitDeadline) {
		a.abort(Result{Err: ErrCommitDeadline})
		return
	}
	a.commitTS = commitTS
	a.askPrimary(kv.OpCommitPrimary, a.getDeadline())
}

// askPrimary stops the open prewrites, and leaves the outcome to the primary.
func (a *attempt) askPrimary(op kv.Op, deadline time.Duration) {
	a.timeState()
	a.state = stateDeciding
	for i := 0; i < len(a.states) && a.missingLocks > 0; i++ {
		if !a.states[i].mayBeLocked() && a.releaseKey(i) {
			a.states[i] = keyLocked
		}
	}
	a.send(op, 0, deadline)
	if a.awaitsRollback = (op == kv.OpAbort || op == kv.OpFence) && a.isFast(); a.awaitsRollback && !a.reviewRollback() {
		a.worker.watchAttempt(a)
	}
}

// handleDecision settles the other keys as the primary says (S2, S22).
func (a *attempt) handleDecision(reply *kv.Reply) {
	a.state = stateEnded
	switch reply.Status {
	case kv.StatusCommitted:
		a.commitTS = reply.CommitTS
		a.commitSecondaries()
	case kv.StatusRolledBack:
		if a.missingLocks == 0 && !a.awaitsRollback {
			pathCommitRefused.Record()
		}
		a.batch, a.states[0] = nil, 0
		a.retry(a.firstKey)
	case kv.StatusExists, kv.StatusFenced:
		a.batch = nil
		a.releaseKey(0)
		a.abort(newResult(reply))
	default:
		// The attempt may still commit, so its locks are left to the primary (S3).
		a.finish(Result{Err: a.describeTimeout("decision", 0)})
	}
}

// commitSecondaries reports the commit once every IsAwaited key has settled.
func (a *attempt) commitSecondaries() {
	for i := 1; i < len(a.keys); i++ {
		op := kv.OpCommitSecondary
		if a.keys[i].isAwaited {
			op = kv.OpCommitAwaited
			a.missingCommits++
		}
		a.send(op, i, a.worker.getDeadline())
	}
	if a.missingCommits == 0 {
		a.finish(Result{Status: kv.StatusCommitted, CommitTS: a.commitTS})
	}
}

func (a *attempt) handleAwaitedCommit(index int, reply *kv.Reply) {
	if a.missingCommits--; reply.Status != kv.StatusOK {
		a.finish(Result{Err: a.describeTimeout("commit", index)})
	} else if a.missingCommits == 0 {
		a.finish(Result{Status: kv.StatusCommitted, CommitTS: a.commitTS})
	}
}

// retry rolls the attempt back and starts another. A fast attempt returns here once
// its primary has confirmed the rollback.
func (a *attempt) retry(firstKey int) {
	switch {
	case a.isFast():
		a.firstKey = firstKey
		a.askPrimary(kv.OpAbort, a.getDeadline())
	case a.isFinished:
		a.rollBack()
	case a.worker.now >= a.getDeadline():
		a.abort(Result{Err: fmt.Errorf("%w: no attempt finished within %v", ErrUnavailable, a.worker.config.Timeout)})
	default:
		pathRetry.Record()
		a.rollBack()
		next := &attempt{}
		next.initialize(a.transaction, a.getNextRetryCount(), firstKey)
		if !next.applySharedFailure() && !next.checkOtherKeys() {
			next.takeStartTS()
		}
	}
}

// getNextRetryCount counts only the first yield to an older transaction. Each count doubles the lock timeout,
// and a cart may yield so often that its orphaned lock would hold a contended key for seconds.
func (a *attempt) getNextRetryCount() uint8 {
	if a.hasYielded {
		return max(a.retryCount, 1)
	}
	return max(a.retryCount, a.retryCount+1)
}

// abort ends the transaction. The primary's commit was not sent, or was refused (S3). For
// a fast attempt, result must not deny a commit that a recovery may make.
func (a *attempt) abort(result Result) {
	a.timeState()
	if a.isFast() {
		a.askPrimary(kv.OpAbort, a.worker.getDeadline())
	} else {
		a.rollBack()
	}
	a.finish(result)
}

// rollBack removes the locks of an attempt that no one can commit.
func (a *attempt) rollBack() {
	a.state = stateEnded
	for i := range a.states {
		a.rollBackKey(i)
	}
}

func (a *attempt) rollBackKey(index int) {
	if a.releaseKey(index) {
		a.send(selectOp(index, kv.OpRollbackPrimary, kv.OpRollbackSecondary), index, a.worker.getDeadline())
	}
}

// releaseKey stops a key's prewrite, and reports whether it may hold a lock.
func (a *attempt) releaseKey(index int) (mayBeLocked bool) {
	former := a.states[index]
	a.states[index] = 0
	return former.mayBeLocked() || former != 0 && a.worker.router.Cancel(kv.RequestID(former))
}

func (a *attempt) describeTimeout(phase string, index int) error {
	return fmt.Errorf("%w: %s of key %q at start_ts %d got no answer within %v",
		ErrUnavailable, phase, a.getKey(index)[keyspace.PrefixSize:], a.startTS, a.worker.config.Timeout)
}
