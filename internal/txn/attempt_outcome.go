package txn

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/coverage"
	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var (
	pathRetry         = coverage.NewPath("attempt_retried")
	pathCommitRefused = coverage.NewPath("commit_after_rollback")
)

// handleFailedCondition ends the transaction with the primary's answer (S7).
func (a *attempt) handleFailedCondition(index int, reply kv.Reply) {
	if reply.Status == kv.StatusOutOfBounds {
		a.worker.exhausted.add(&a.Mutations[index])
	}
	isDecided := index == 0 && (reply.Status == kv.StatusExists || reply.Status == kv.StatusFenced)
	if !isDecided && reply.Status != kv.StatusInvalid {
		a.fence = a.Handler.BuildFence(index, reply.Status)
	}
	if a.fence == nil {
		a.abort(newResult(reply))
		return
	}
	// The fence itself removes the attempt's lock from the primary.
	a.releaseKey(0)
	a.rollBack()
	a.state = stateDeciding
	a.send(kv.OpFence, 0, a.getDeadline())
}

func (a *attempt) commitPrimary(commitTS keyspace.Timestamp) {
	a.state, a.commitTS = stateDeciding, commitTS
	a.send(kv.OpCommitPrimary, 0, a.getDeadline())
}

func (a *attempt) handlePrimaryCommit(reply kv.Reply) {
	a.state = stateEnded
	switch reply.Status {
	case kv.StatusCommitted:
		for i := 1; i < len(a.keys); i++ {
			a.send(kv.OpCommitSecondary, i, a.worker.getDeadline())
		}
		a.finish(newResult(reply))
	case kv.StatusRolledBack:
		pathCommitRefused.Record()
		a.keys[0] = 0
		a.retry(a.firstKey)
	default:
		// The commit may still succeed, so the locks are left to the primary (S3).
		a.finish(Result{Err: a.describeTimeout("commit", 0)})
	}
}

// retry rolls the attempt back and starts another.
func (a *attempt) retry(firstKey int) {
	switch {
	case a.StartTS != 0:
		a.abort(Result{Err: ErrConflict})
	case a.worker.now >= a.getDeadline():
		a.abort(Result{Err: fmt.Errorf("%w: no attempt finished within %v", ErrUnavailable, a.worker.config.Timeout)})
	default:
		pathRetry.Record()
		a.rollBack()
		next := &attempt{}
		next.initialize(a.transaction, max(a.retryCount, a.retryCount+1), firstKey)
		if !next.checkOtherKeys() {
			next.takeStartTS()
		}
	}
}

// abort ends the transaction. The primary's commit was not sent, or was refused (S3).
func (a *attempt) abort(result Result) {
	a.rollBack()
	a.finish(result)
}

func (a *attempt) rollBack() {
	a.state = stateEnded
	for i := range a.keys {
		if a.releaseKey(i) {
			a.send(selectOp(i, kv.OpRollbackPrimary, kv.OpRollbackSecondary), i, a.worker.getDeadline())
		}
	}
}

// releaseKey stops a key's prewrite, and reports whether it may hold a lock.
func (a *attempt) releaseKey(index int) (mayBeLocked bool) {
	request := a.keys[index]
	a.keys[index] = 0
	return request == keyLocked || request != 0 && a.worker.router.Cancel(request)
}

func (a *attempt) describeTimeout(phase string, index int) error {
	return fmt.Errorf("%w: %s of key %q at start_ts %d got no answer within %v",
		ErrUnavailable, phase, a.Mutations[index].Key[keyspace.PrefixSize:], a.startTS, a.worker.config.Timeout)
}
