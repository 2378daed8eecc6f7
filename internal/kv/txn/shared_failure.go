package txn

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// While units return to a sold-out counter, it is at its bound only for moments. Its waiters are rejected
// then, and their replies also reject the transactions that were queued or waited for another key.

var pathFailureShared = coverage.NewPath("bound_failure_shared")

// boundCondition is all of a mutation that decides whether it is out of bounds, with the position in place of the key.
type boundCondition struct {
	position     keyspace.Position
	delta, bound int64
}

// boundFailure has a time after which a shard has found key out of bounds.
type boundFailure struct {
	key    string
	sentAt time.Duration
}

// boundFailures holds the latest failure of each MayExhaust condition. A transaction that was submitted
// before its time could have got the same reply to its own check.
type boundFailures map[boundCondition]*boundFailure

func getBoundCondition(mutation *kv.Mutation) boundCondition {
	return boundCondition{keyspace.GetPosition(mutation.Key), mutation.Delta, mutation.Bound}
}

// find returns nil unless the condition of mutation has failed.
func (f boundFailures) find(mutation *kv.Mutation) *boundFailure {
	if failure := f[getBoundCondition(mutation)]; failure != nil && failure.key == string(mutation.Key) {
		return failure
	}
	return nil
}

// add takes a StatusOutOfBounds for a command that was first sent at or after sentAt.
func (f boundFailures) add(mutation *kv.Mutation, sentAt time.Duration) {
	if !mutation.MayExhaust || sentAt == 0 {
		return
	}
	if failure := f.find(mutation); failure != nil {
		failure.sentAt = max(failure.sentAt, sentAt)
		return
	}
	if len(f) >= maxScarceKeyCount {
		clear(f)
	}
	f[getBoundCondition(mutation)] = &boundFailure{string(mutation.Key), sentAt}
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
		if !t.keys[i].mayExhaust {
			continue
		}
		if failure := t.worker.failures.find(new(t.getMutation(i))); failure != nil && failure.sentAt > t.submittedAt {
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
