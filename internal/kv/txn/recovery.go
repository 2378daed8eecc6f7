package txn

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var (
	pathRecoveryCommit   = coverage.NewPath("fast_attempt_recovered_as_committed")
	pathRecoveryRollback = coverage.NewPath("fast_attempt_recovered_as_rolled_back")
	pathRecoveryTooLate  = coverage.NewPath("fast_attempt_recovered_as_too_late")
)

// attemptRecovery computes what the coordinator of a fast attempt may have answered (S24).
type attemptRecovery struct {
	commitTS, commitDeadline keyspace.Timestamp
	// missingCount counts the keys and the batch that have not answered. It is not positive after the result.
	missingCount int
	done         func(keyspace.Timestamp, error)
}

// RecoverAttempt returns the timestamp at which primary's attempt must commit, or zero
// if it cannot have been answered as committed and never will be.
func (c *Coordinator) RecoverAttempt(primary kv.Lock, done func(keyspace.Timestamp, error)) {
	c.dispatch(func(w *worker) {
		keys, err := w.config.FastLayout.ListSecondaryKeys(primary.Key, primary.Value)
		if err != nil {
			done(0, fmt.Errorf("keys of the attempt with start_ts %d: %w", primary.StartTS, err))
			return
		}
		r := &attemptRecovery{commitTS: primary.MinCommitTS, missingCount: len(keys) + 1, done: done}
		r.commitDeadline = w.config.FastLayout.GetCommitDeadline(primary.Value)
		for _, key := range w.abandonRecovery(keys, r.addAnswer) {
			w.send(&call{op: kv.OpCloseAttempt, key: key, timestamp: primary.StartTS, done: func(result Result) {
				r.addAnswer(result.CommitTS, result.Err)
			}})
		}
		w.config.Oracle.GetBatchTimestamp(primary.BatchID, true, func(batchTS keyspace.Timestamp, err error) {
			w.post(func() { r.addAnswer(batchTS, err) })
		})
	})
}

// addAnswer takes a lock's MinCommitTS or the batch's timestamp. One zero or late timestamp decides,
// so a rollback needs no answer from the other shards.
func (r *attemptRecovery) addAnswer(timestamp keyspace.Timestamp, err error) {
	r.missingCount--
	r.commitTS = max(r.commitTS, timestamp)
	switch {
	case r.missingCount < 0:
	case err != nil:
		r.missingCount = 0
		r.done(0, err)
	case timestamp == 0:
		pathRecoveryRollback.Record()
		r.missingCount = 0
		r.done(0, nil)
	case hasMissedDeadline(r.commitTS, r.commitDeadline):
		pathRecoveryTooLate.Record()
		r.missingCount = 0
		r.done(0, nil)
	case r.missingCount == 0:
		pathRecoveryCommit.Record()
		r.done(r.commitTS, nil)
	}
}

// CloseFastAttempts returns once no attempt up to startTS has or can get a fast primary
// lock, so that none of them needs its batch's record (S25).
func (c *Coordinator) CloseFastAttempts(startTS keyspace.Timestamp, done func(error)) {
	c.dispatch(func(w *worker) {
		w.sendToRange(kv.OpCloseOldAttempts, startTS, w.config.FastLayout.PrimaryTable.Range(), done)
	})
}
