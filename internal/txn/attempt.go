package txn

import (
	"fmt"
	"math"
	"time"

	"github.com/jorvik-market/jorvik/internal/coverage"
	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var (
	pathRetry          = coverage.NewPath("attempt_retried")
	pathCommitRefused  = coverage.NewPath("commit_after_rollback")
	pathExhaustedFirst = coverage.NewPath("exhausted_key_prewritten_first")
)

// inlineKeyCount is the size of a typical transaction, whose state then needs no
// allocation of its own.
const inlineKeyCount = 5

// noKey is the firstKey of an attempt that prewrites all keys in parallel.
const noKey = -1

// transaction is a Transaction in a worker.
type transaction struct {
	Transaction
	worker      *worker
	submittedAt time.Duration
	heldWindows
	// priority is the start_ts of the first attempt.
	priority keyspace.Timestamp
	fence    []byte
	// positions are those of the keys, so that routing does not read the keys.
	positions       []keyspace.Position
	inlinePositions [inlineKeyCount]keyspace.Position
	first           attempt
}

func (t *transaction) initialize(request Transaction) {
	t.Transaction, t.positions = request, t.inlinePositions[:0]
	for i := range t.Mutations {
		t.positions = append(t.positions, keyspace.GetPosition(t.Mutations[i].Key))
	}
}

func (t *transaction) getDeadline() time.Duration { return t.submittedAt + t.worker.config.Timeout }

// attempt is one run of the protocol at one start_ts. It outlives its
// transaction's result while it commits or rolls back its other keys.
type attempt struct {
	*transaction
	startTS, commitTS keyspace.Timestamp
	retryCount        uint8
	abandonStep       step
	hasWaited         bool
	// firstKey is prewritten alone, so that the attempt may wait for it without
	// holding up an older transaction.
	firstKey int
	// missingLocks counts the keys whose prewrite has not been acknowledged.
	missingLocks int
	// keys has, per mutation, its unanswered prewrite, keyLocked, or zero.
	keys       []kv.RequestID
	inlineKeys [inlineKeyCount]kv.RequestID
}

const keyLocked kv.RequestID = math.MaxUint64

// start begins the transaction's first attempt.
func (t *transaction) start() {
	a := &t.first
	a.initialize(t, 0, t.worker.exhausted.find(t.Mutations))
	if a.firstKey != noKey {
		pathExhaustedFirst.Record()
	}
	if t.StartTS != 0 {
		a.prewrite(t.StartTS)
	} else if startTS, isAvailable := t.worker.takePrefetched(); isAvailable {
		a.prewrite(startTS)
	} else {
		t.worker.waiting.starts = append(t.worker.waiting.starts, a)
	}
}

func (a *attempt) initialize(t *transaction, retryCount uint8, firstKey int) {
	a.transaction, a.retryCount, a.firstKey, a.missingLocks = t, retryCount, firstKey, len(t.Mutations)
	if len(t.Mutations) <= inlineKeyCount {
		a.keys = a.inlineKeys[:len(t.Mutations)]
	} else {
		a.keys = make([]kv.RequestID, len(t.Mutations))
	}
	a.abandonStep = t.worker.chooseAbandonStep(t.Class)
}

func (a *attempt) prewrite(startTS keyspace.Timestamp) {
	a.startTS = startTS
	a.releaseOracleWindow(true)
	if a.priority == 0 {
		a.priority = startTS
	}
	if a.firstKey == noKey {
		a.prewriteUnlockedKeys()
	} else {
		a.keys[a.firstKey] = a.send(kv.OpPrewriteFirst, a.firstKey, a.getWaitDeadline())
	}
}

func (a *attempt) prewriteUnlockedKeys() {
	if a.abandonAt(stepPrewrite) {
		return
	}
	for i := range a.keys {
		if a.keys[i] != keyLocked {
			a.keys[i] = a.send(kv.OpPrewrite, i, a.getDeadline())
		}
	}
}

func (a *attempt) handlePrewrite(index int, reply kv.Reply) {
	if reply.Status == kv.StatusOK {
		a.hasWaited = a.hasWaited || reply.HasWaited
		a.handleLock(index)
		return
	}
	a.keys[index] = 0
	switch reply.Status {
	case kv.StatusTimeout:
		a.keys[index] = keyLocked
		if index == a.firstKey {
			a.abort(Result{Err: errContended})
		} else {
			a.abort(Result{Err: a.describeTimeout("prewrite", index)})
		}
	case kv.StatusInvalid:
		a.abort(newResult(reply))
	case kv.StatusBlocked:
		a.retry(index)
	case kv.StatusConflict, kv.StatusRolledBack:
		a.retry(a.firstKey)
	default:
		a.handleFailedCondition(index, reply)
	}
}

func (a *attempt) handleLock(index int) {
	a.keys[index] = keyLocked
	a.missingLocks--
	switch {
	case a.missingLocks == 0:
		if !a.abandonAt(stepGetCommitTS) {
			a.worker.waiting.commits = append(a.worker.waiting.commits, a)
		}
	case index == a.firstKey:
		a.worker.exhausted.remove(&a.Mutations[index])
		a.prewriteUnlockedKeys()
	}
}

// handleFailedCondition ends the transaction with the primary's answer (S7).
func (a *attempt) handleFailedCondition(index int, reply kv.Reply) {
	if reply.Status == kv.StatusOutOfBounds {
		a.worker.exhausted.add(&a.Mutations[index])
	}
	if isDecided := index == 0 && (reply.Status == kv.StatusExists || reply.Status == kv.StatusFenced); !isDecided {
		a.fence = a.Handler.BuildFence(index, reply.Status)
	}
	if a.fence == nil {
		a.abort(newResult(reply))
		return
	}
	if a.abandonAt(stepFence) {
		return
	}
	// The fence itself removes the attempt's lock from the primary.
	a.releaseKey(0)
	a.rollBack()
	a.send(kv.OpFence, 0, a.getDeadline())
}

func (a *attempt) commitPrimary(commitTS keyspace.Timestamp) {
	a.commitTS = commitTS
	if !a.abandonAt(stepCommitPrimary) {
		a.send(kv.OpCommitPrimary, 0, a.getDeadline())
	}
}

func (a *attempt) handlePrimaryCommit(reply kv.Reply) {
	switch reply.Status {
	case kv.StatusCommitted:
		if a.abandonAt(stepCommitSecondaries) {
			return
		}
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

// retry rolls the attempt back and starts another with a fresh start_ts.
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
		a.worker.waiting.starts = append(a.worker.waiting.starts, next)
	}
}

// abort ends the transaction. The primary's commit was not sent, or was refused (S3).
func (a *attempt) abort(result Result) {
	a.rollBack()
	a.finish(result)
}

func (a *attempt) rollBack() {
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

func (t *transaction) finish(result Result) {
	t.worker.recordFinish(t, result.Err == nil)
	t.Handler.Finish(result)
}

func (a *attempt) describeTimeout(phase string, index int) error {
	return fmt.Errorf("%w: %s of key %q at start_ts %d got no answer within %v",
		ErrUnavailable, phase, a.Mutations[index].Key[keyspace.PrefixSize:], a.startTS, a.worker.config.Timeout)
}
