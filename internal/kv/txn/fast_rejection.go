package txn

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// The secondaries of a fast attempt vote in a fixed order, and the first one without a fast lock decides. If that has
// a logged failure, every recovery writes the same fence, so the coordinator answers before the primary has it (S35).

var (
	pathFastRejection     = coverage.NewPath("fast_rejection")
	pathRejectionFellBack = coverage.NewPath("fast_rejection_fell_back")
	pathLeadingKeyLocked  = coverage.NewPath("exhausted_key_locked")
)

// minFloodRate is the lowest rate, per second and worker, at which the transactions for exhausted keys are a flood.
const minFloodRate = 10_000

// admitLeadingPrewrite counts a transaction with an exhausted key, and reports whether it may prewrite that key. A logged
// failure needs three times the log of a check and its fence, so a flood takes those two rounds (journal/fast-rejection.md).
func (w *worker) admitLeadingPrewrite() bool {
	w.exhaustedStarts.Add(w.now, 1)
	return w.exhaustedStarts.GetRate(w.now) <= max(minFloodRate, w.starts.GetRate(w.now)*2/3)
}

// getVoteRank returns the position of a secondary in the order of votes, which starts at
// leadingIndex and wraps around. Both indexes count the primary, as mutationCount does.
func getVoteRank(index, leadingIndex, mutationCount int) int {
	if index < leadingIndex {
		index += mutationCount - 1
	}
	return index - leadingIndex
}

// chooseLeadingKey puts a placement's stock last, so that any other failure releases its units at once.
func (a *attempt) chooseLeadingKey() {
	a.leadingIndex = uint16(1 + max(0, slices.IndexFunc(a.keys[1:], func(key keySummary) bool { return !key.mayExhaust })))
}

// handleLoggedFailure takes a failure that precedes all earlier ones in the order of votes. No one can commit the attempt
// now, so it releases the later keys and all reserved stock. It then waits for the locks of the primary and of the earlier keys.
func (a *attempt) handleLoggedFailure(index int) {
	getRank := func(index int) int { return getVoteRank(index, int(a.leadingIndex), len(a.states)) }
	a.state, a.states[index], a.missingLocks = stateRejecting, keyLocked, 0
	lacksVote := false
	for i := range a.states {
		isLater := i > 0 && getRank(i) > getRank(index)
		if isLater || i != index && a.keys[i].mayBeReserved {
			a.rollBackKey(i)
		}
		if !isLater && !a.states[i].mayBeLocked() {
			a.missingLocks, lacksVote = a.missingLocks+1, lacksVote || a.states[i] == 0
		}
	}
	if lacksVote {
		a.awaitFence()
	} else {
		a.endReservations()
		a.continueRejection()
	}
}

// continueRejection answers once the primary and every earlier key have a fast lock. The attempt then never aborts or withdraws.
func (a *attempt) continueRejection() {
	switch {
	case a.hasClassicLock:
		a.awaitFence()
	case a.missingLocks == 0:
		pathFastRejection.Record()
		a.askPrimary(kv.OpReject, a.worker.getDeadline())
		a.finish(Result{Status: kv.StatusFenced, Value: a.fence})
	}
}

// awaitFence sends a.fence to the primary, whose reply is the answer (S7).
func (a *attempt) awaitFence() {
	if a.state == stateRejecting {
		pathRejectionFellBack.Record()
	}
	// The fence itself removes the attempt's lock from the primary.
	a.releaseKey(0)
	if !a.isFast() {
		a.rollBack()
	}
	a.askPrimary(kv.OpFence, a.getDeadline())
	a.endReservations()
}
