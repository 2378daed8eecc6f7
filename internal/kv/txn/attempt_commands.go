package txn

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// An attempt is the router.Handler of all its commands. A command's tag is the
// index of its mutation followed by opBits of its operation.
const opBits = 8

func selectOp(index int, primaryOp, secondaryOp kv.Op) kv.Op {
	if index == 0 {
		return primaryOp
	}
	return secondaryOp
}

func (a *attempt) send(op kv.Op, index int, deadline time.Duration) kv.RequestID {
	if a.abandonment.step != stepNone && a.dropsCommand(op, index) {
		return 0
	}
	if op == kv.OpCommitSecondary {
		commit := kv.Command{Op: op, CommitTS: a.commitTS, HasWaited: a.hasWaited}
		commit.Key, commit.StartTS = a.Mutations[index].Key, a.startTS
		a.worker.router.SendCommit(a.positions[index], &commit, deadline)
		return 0
	}
	id := a.worker.router.SendWrite(a.positions[index], a, index<<opBits|int(op), deadline)
	if a.expiresOnSilence(op, index) {
		a.worker.router.ExpireOnSilence(id)
	}
	return id
}

// expiresOnSilence reports whether the silence of a prewrite's shard keeps others from settling the attempt's locks.
func (a *attempt) expiresOnSilence(op kv.Op, index int) bool {
	return op == kv.OpPrewriteFast || op == kv.OpPrewrite && index == 0 && len(a.keys) > 1
}

// FillCommand implements router.Handler.
func (a *attempt) FillCommand(tag int, command *kv.Command) {
	index := tag >> opBits
	command.Op, command.StartTS, command.CommitTS, command.HasWaited = kv.Op(tag), a.startTS, a.commitTS, a.hasWaited
	if !command.Op.HasMutation() {
		command.Key, command.Value, command.Primary = a.Mutations[index].Key, nil, nil
		if command.Op == kv.OpFence {
			command.Value = a.fence
		}
		return
	}
	command.Mutation, command.Priority, command.RetryCount, command.Primary = a.Mutations[index], a.priority, a.retryCount, nil
	// Two carts that reject each other leave their units unsold, unless other orders already compete for them.
	command.AwaitsYoungerLocks = a.stockKeyCount > 1 && !a.hasScarceKey
	if command.BatchID = 0; index > 0 {
		command.Primary = a.Mutations[0].Key
	} else if command.Op == kv.OpPrewriteFast {
		command.BatchID = a.batch.id
	}
}

// Prefetch implements router.Handler.
func (a *attempt) Prefetch(tag int) {
	prefetch.Object(a.transaction)
	prefetch.Object(&a.Mutations[tag>>opBits])
}

// HandleReply implements router.Handler. A prewrite is cancelled when its
// attempt moves on, so its reply belongs to the current state.
func (a *attempt) HandleReply(tag int, reply kv.Reply) {
	op := kv.Op(tag)
	if op.HasMutation() { // Also a check that another failure has overtaken shows that failing transactions continue.
		a.worker.scarceKeys.recordReply(a.Mutations, tag>>opBits, reply.Status, a.worker.now)
	}
	switch {
	case op == kv.OpCommitAwaited:
		a.handleAwaitedCommit(tag>>opBits, reply)
	case a.state == stateEnded || a.abandonment.hasBegun:
	case op == kv.OpCheck:
		if a.state < stateLocking {
			a.handleCheck(tag>>opBits, reply)
		}
	case op.IsPrewrite():
		a.handlePrewrite(tag>>opBits, reply)
	case op == kv.OpWithdraw:
		a.handleWithdrawal(reply)
	case !op.IsSecondary():
		a.handleDecision(reply)
	}
}

func newResult(reply kv.Reply) Result {
	switch reply.Status {
	case kv.StatusTimeout:
		return Result{Err: errShardTimeout}
	case kv.StatusInvalid:
		return Result{Err: kv.ErrInvalidCommand}
	default:
		return Result{Status: reply.Status, CommitTS: reply.CommitTS, Value: reply.Value}
	}
}
