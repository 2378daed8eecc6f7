package txn

import (
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// A fast attempt whose primary is silent withdraws from its other keys, which would otherwise
// stay locked until the primary's shard returns (S30).

var pathWithdrawn = coverage.NewPath("fast_attempt_withdrawn")

// reviewRollback is only for an attempt that has sent its primary an abort or a fence, and so will never send a commit.
func (a *attempt) reviewRollback() (hasEnded bool) {
	if a.state != stateDeciding {
		return true
	}
	if !a.worker.router.GetShardWindow(a.keys[0].position).IsAbortDue(a.worker.now, a.submittedAt) {
		return false
	}
	for i := 1; i < len(a.states); i++ {
		a.send(kv.OpWithdraw, i, a.worker.getDeadline())
	}
	return true
}

// handleWithdrawal releases the secondaries once one of them has accepted. The answer still comes from the primary (S22).
func (a *attempt) handleWithdrawal(reply *kv.Reply) {
	if reply.Status != kv.StatusRolledBack {
		return
	}
	pathWithdrawn.Record()
	for i := 1; i < len(a.states); i++ {
		a.rollBackKey(i)
	}
}
