package txn

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// While units return to a sold-out counter, it is at its bound only for moments. Its waiters are rejected
// then, and their replies also reject the transactions that were queued or waited for another key.

var pathFailureShared = coverage.NewPath("bound_failure_shared")

// boundCondition is all of a mutation that decides whether it is out of bounds.
type boundCondition struct {
	key          string
	delta, bound int64
}

// boundFailures holds, per MayExhaust condition, a time after which a shard has found it out of bounds.
// A transaction that was submitted before that time could have got the same reply to its own check.
type boundFailures map[boundCondition]time.Duration

func (f boundFailures) getSendTime(mutation *kv.Mutation) time.Duration {
	return f[boundCondition{string(mutation.Key), mutation.Delta, mutation.Bound}]
}

// add takes a StatusOutOfBounds for a command that was first sent at or after sentAt.
func (f boundFailures) add(mutation *kv.Mutation, sentAt time.Duration) {
	if !mutation.MayExhaust || sentAt <= f.getSendTime(mutation) {
		return
	}
	if len(f) >= maxScarceKeyCount {
		clear(f)
	}
	f[boundCondition{string(mutation.Key), mutation.Delta, mutation.Bound}] = sentAt
}

func (t *transaction) recordBoundFailure(index int, sentAt time.Duration) {
	t.worker.failures.add(new(t.getMutation(index)), sentAt)
}

// findSharedFailure returns the index of a mutation that has been out of bounds since t was submitted, or noKey.
func (t *transaction) findSharedFailure() int {
	if t.submittedAt == t.worker.now || len(t.worker.failures) == 0 {
		return noKey
	}
	for i := range t.keys {
		if t.keys[i].mayExhaust && t.worker.failures.getSendTime(new(t.getMutation(i))) > t.submittedAt {
			return i
		}
	}
	return noKey
}

// applySharedFailure reports whether it has ended the attempt, which must hold no lock but that of firstKey.
func (a *attempt) applySharedFailure() bool {
	index := a.findSharedFailure()
	if index == noKey {
		return false
	}
	pathFailureShared.Record()
	a.handleFailedCondition(index, &kv.Reply{Status: kv.StatusOutOfBounds})
	return true
}
