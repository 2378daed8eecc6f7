package txn

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var (
	pathRecoveryCommit    = coverage.NewPath("fast_attempt_recovered_as_committed")
	pathRecoveryRejection = coverage.NewPath("fast_attempt_recovered_as_rejected")
	pathRecoveryRollback  = coverage.NewPath("fast_attempt_recovered_as_rolled_back")
	pathRecoveryTooLate   = coverage.NewPath("fast_attempt_recovered_as_too_late")
)

// attemptRecovery computes what the coordinator of a fast attempt may have answered (S24, S35).
type attemptRecovery struct {
	layout  *FastLayout
	primary kv.Lock
	// votes has those of the secondaries in their order, and then that of the oracle.
	votes []vote
	// done is nil after the result.
	done func(kv.Settlement, error)
}

// vote is the reply to an OpCloseAttempt, or the batch's timestamp in the form of one.
type vote struct {
	Result
	mutationIndex int
	hasArrived    bool
}

// isFast reports a fast lock, or a batch that has not expired.
func (v vote) isFast() bool { return v.hasArrived && v.Err == nil && v.CommitTS != 0 }

// RecoverAttempt returns how primary's attempt must end. That is a rollback if it cannot have been answered and never will be.
func (c *Coordinator) RecoverAttempt(primary kv.Lock, done func(kv.Settlement, error)) {
	c.dispatch(func(w *worker) {
		layout := &w.config.FastLayout
		keys, err := layout.ListSecondaryKeys(primary.Key, primary.Value)
		if err != nil {
			done(kv.Settlement{}, fmt.Errorf("keys of the attempt with start_ts %d: %w", primary.StartTS, err))
			return
		}
		r := &attemptRecovery{layout: layout, primary: primary, votes: make([]vote, len(keys)+1), done: done}
		isAbandoned := w.abandonsRecovery()
		if isAbandoned {
			r.finish(kv.Settlement{}, errAbandoned)
		}
		// A lock of an earlier release has no leading key.
		leadingIndex := max(min(int(primary.LeadingKeyIndex), len(keys)), 1)
		for i, key := range keys {
			if isAbandoned && w.random.IntN(2) == 0 {
				continue
			}
			w.send(&call{op: kv.OpCloseAttempt, key: key, timestamp: primary.StartTS, done: func(result Result) {
				r.addVote(getVoteRank(i+1, leadingIndex, len(keys)+1), vote{result, i + 1, true})
			}})
		}
		w.config.Oracle.GetBatchTimestamp(primary.BatchID, true, func(batchTS keyspace.Timestamp, err error) {
			w.post(func() {
				r.addVote(len(keys), vote{Result{Status: kv.StatusOK, CommitTS: batchTS, Err: err}, noKey, true})
			})
		})
	})
}

// addVote decides once the first vote that is not fast has arrived, and so needs no answer from the later keys.
func (r *attemptRecovery) addVote(rank int, added vote) {
	if r.votes[rank] = added; r.done == nil {
		return
	}
	switch first := slices.IndexFunc(r.votes, func(v vote) bool { return !v.isFast() }); {
	case first < 0:
		r.finish(r.decideCommit(), nil)
	case !r.votes[first].hasArrived:
	case r.votes[first].Err != nil:
		r.finish(kv.Settlement{}, r.votes[first].Err)
	case r.votes[first].Status == kv.StatusOK:
		pathRecoveryRollback.Record()
		r.finish(kv.Settlement{}, nil)
	default:
		pathRecoveryRejection.Record()
		fence, err := r.layout.BuildFence(r.primary.Key, r.primary.Value, r.votes[first].mutationIndex, r.votes[first].Status)
		r.finish(kv.Settlement{Fence: fence}, err)
	}
}

// decideCommit applies S21 to an attempt whose votes are all fast.
func (r *attemptRecovery) decideCommit() kv.Settlement {
	commitTS := r.primary.MinCommitTS
	for _, each := range r.votes {
		commitTS = max(commitTS, each.CommitTS)
	}
	if hasMissedDeadline(commitTS, r.layout.GetCommitDeadline(r.primary.Value)) {
		pathRecoveryTooLate.Record()
		return kv.Settlement{}
	}
	pathRecoveryCommit.Record()
	return kv.Settlement{CommitTS: commitTS}
}

func (r *attemptRecovery) finish(settlement kv.Settlement, err error) {
	r.done(settlement, err)
	r.done = nil
}

// CloseFastAttempts returns once no attempt up to startTS has or can get a fast primary
// lock, so that none of them needs its batch's record (S25).
func (c *Coordinator) CloseFastAttempts(startTS keyspace.Timestamp, done func(error)) {
	c.dispatch(func(w *worker) {
		w.sendToRange(kv.OpCloseOldAttempts, startTS, w.config.FastLayout.PrimaryTable.Range(), done)
	})
}
