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
	worker  *worker
	primary kv.Lock
	keys    [][]byte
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
		keys, err := w.config.FastLayout.ListSecondaryKeys(&primary)
		if err != nil {
			done(kv.Settlement{}, fmt.Errorf("keys of the attempt with start_ts %d: %w", primary.StartTS, err))
			return
		}
		r := &attemptRecovery{worker: w, primary: primary, keys: keys, votes: make([]vote, len(keys)+1), done: done}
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
		r.decideCommit()
	case !r.votes[first].hasArrived:
	case r.votes[first].Err != nil:
		r.finish(kv.Settlement{}, r.votes[first].Err)
	case r.votes[first].Status == kv.StatusOK:
		pathRecoveryRollback.Record()
		r.finish(kv.Settlement{}, nil)
	default:
		pathRecoveryRejection.Record()
		for _, key := range r.keys { // These leave a round before anyone can learn of the fence (S34).
			r.worker.send(&call{op: kv.OpEndReservation, key: key, value: r.primary.Key, done: func(Result) {}})
		}
		failure := r.votes[first]
		fence, err := r.worker.config.FastLayout.BuildFence(r.primary.Key, r.primary.Value, failure.mutationIndex, failure.Status)
		r.finish(kv.Settlement{Fence: fence}, err)
	}
}

// decideCommit applies S21 to an attempt whose votes are all fast.
func (r *attemptRecovery) decideCommit() {
	lockVotes, batchTS := r.votes[:len(r.votes)-1], r.votes[len(r.votes)-1].CommitTS
	minCommitTS := max(r.primary.StartTS+1, r.primary.MinCommitTS)
	for _, each := range lockVotes {
		minCommitTS = max(minCommitTS, each.CommitTS)
	}
	deadline := r.worker.config.FastLayout.GetCommitDeadline(r.primary.Value)
	if !hasMissedDeadline(batchTS, deadline) {
		r.commitBelow(deadline, max(minCommitTS, batchTS))
		return
	}
	// A batch_ts that replaces a lost record says nothing about the one that the coordinator had (S38).
	r.worker.config.GetLossTimestamp(func(lossTS keyspace.Timestamp, err error) {
		r.worker.post(func() {
			if err != nil {
				r.finish(kv.Settlement{}, err)
				return
			}
			if r.primary.BatchID < lossTS {
				batchTS = batchTS.MoveBelow(deadline)
			}
			r.commitBelow(deadline, max(minCommitTS, batchTS))
		})
	})
}

// commitBelow ends the recovery with a commit at commitTS, or with a rollback if that has reached deadline.
func (r *attemptRecovery) commitBelow(deadline, commitTS keyspace.Timestamp) {
	if hasMissedDeadline(commitTS, deadline) {
		pathRecoveryTooLate.Record()
		r.finish(kv.Settlement{}, nil)
		return
	}
	pathRecoveryCommit.Record()
	r.finish(kv.Settlement{CommitTS: commitTS}, nil)
}

func (r *attemptRecovery) finish(settlement kv.Settlement, err error) {
	r.done(settlement, err)
	if r.done = nil; err == nil {
		r.settleSecondaries()
	}
}

// settleSecondaries does at once for every other key what its leader would do after its own timeout: it
// asks the primary, and goes by the reply alone (S2).
func (r *attemptRecovery) settleSecondaries() {
	w, startTS := r.worker, r.primary.StartTS
	w.send(&call{op: kv.OpRollbackPrimary, key: r.primary.Key, timestamp: startTS, done: func(result Result) {
		if result.Err != nil {
			return
		}
		for _, key := range r.keys {
			w.router.Send(keyspace.GetPosition(key), &secondarySettlement{key, startTS, result.CommitTS}, 0, w.getDeadline())
		}
	}})
}

// secondarySettlement is the router.Handler that commits a secondary, or rolls it back if commitTS is zero.
type secondarySettlement struct {
	key               []byte
	startTS, commitTS keyspace.Timestamp
}

func (s *secondarySettlement) AppendCommand(buffer []byte, id kv.RequestID, _ int) []byte {
	if s.commitTS == 0 {
		return kv.AppendCall(buffer, id, kv.OpRollbackSecondary, s.startTS, s.key, nil)
	}
	const hasWaited = true // The lock's lifetime includes a timeout, so it is no sample.
	return kv.AppendCommit(buffer, id, kv.OpCommitSecondary, s.startTS, s.commitTS, hasWaited, s.key)
}

func (*secondarySettlement) Prefetch(int) {}

func (*secondarySettlement) HandleReply(int, *kv.Reply) {}

// CloseFastAttempts returns once no attempt up to startTS has or can get a fast primary
// lock, so that none of them needs its batch's record (S25).
func (c *Coordinator) CloseFastAttempts(startTS keyspace.Timestamp, done func(error)) {
	c.dispatch(func(w *worker) {
		w.sendToRange(kv.OpCloseOldAttempts, startTS, w.config.FastLayout.PrimaryTable.Range(), done)
	})
}
