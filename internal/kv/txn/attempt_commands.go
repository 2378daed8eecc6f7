package txn

import (
	"time"
	"unsafe"

	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/router"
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

// send returns the state of a key whose prewrite this is.
func (a *attempt) send(op kv.Op, index int, deadline time.Duration) keyState {
	if a.abandonment.step != stepNone && a.dropsCommand(op, index) {
		return 0
	}
	position := a.keys[index].position
	commit := kv.ListedCommit{Slot: a.states[index].getSlot(), StartTS: a.startTS, CommitTS: a.commitTS, HasWaited: a.hasWaited}
	switch {
	case op == kv.OpCommitAnswered:
		a.worker.router.SendAnsweredCommit(position, commit, a, deadline)
		return 0
	case op == kv.OpCommitSecondary && commit.Slot != 0:
		a.worker.router.SendSecondaryCommit(position, commit, deadline)
		return 0
	}
	if a.isPrimaryFree && op.IsPrewrite() {
		a.keys[index].mayBeReserved = a.keys[index].mayExhaust
	}
	var options router.WriteOptions
	if a.expiresOnSilence(op, index) {
		options = router.ExpiresOnSilence
	}
	return keyState(a.worker.router.SendWrite(position, a, index<<opBits|int(op), deadline, options))
}

// expiresOnSilence reports whether the silence of a prewrite's shard keeps others from settling the attempt's locks.
func (a *attempt) expiresOnSilence(op kv.Op, index int) bool {
	return op == kv.OpPrewriteFast || op == kv.OpPrewrite && index == 0 && len(a.states) > 1
}

// AppendCommand implements router.Handler.
func (a *attempt) AppendCommand(buffer []byte, id kv.RequestID, tag int) []byte {
	switch op, index := kv.Op(tag), tag>>opBits; {
	case op.HasMutation():
		header := kv.Attempt{StartTS: a.startTS, Priority: a.priority, RetryCount: a.retryCount}
		if op == kv.OpPrewriteFast && index == 0 {
			header.BatchID, header.LeadingKeyIndex = a.batch.id, a.leadingIndex
			if a.batch == a.worker.openBatch {
				header.BatchID = kv.OpenBatchID
			}
		}
		mayBeRepeat := a.keys[index].mayExhaust && !a.keys[index].mayBeReserved
		return append(kv.AppendMutationHeader(buffer, id, op, &header, mayBeRepeat), a.getBody(index)...)
	case op.IsCommit():
		return kv.AppendCommit(buffer, id, op, a.startTS, a.commitTS, a.hasWaited, a.getKey(index))
	case op == kv.OpEndReservation:
		return kv.AppendCall(buffer, id, op, 0, a.getKey(index), a.getKey(0))
	case op == kv.OpFence || op == kv.OpReject:
		return kv.AppendCall(buffer, id, op, a.startTS, a.getKey(index), a.fence)
	default:
		return kv.AppendCall(buffer, id, op, a.startTS, a.getKey(index), nil)
	}
}

// lockReplySize is the part of a transaction that the reply to a first attempt's prewrite needs.
const lockReplySize = int(unsafe.Offsetof(transaction{}.first) + unsafe.Offsetof(attempt{}.startTS))

// Prefetch implements router.Handler. It finds a first attempt's transaction by its address, without reading it.
func (a *attempt) Prefetch(tag int) {
	size := int(unsafe.Sizeof(transaction{}))
	if tag>>opBits > 0 {
		size = lockReplySize
	}
	prefetch.Range(uintptr(unsafe.Pointer(a))-unsafe.Offsetof(transaction{}.first), size)
}

// PrefetchFailure implements router.FailurePrefetcher.
func (a *attempt) PrefetchFailure(depth int) {
	if depth == 0 {
		a.Prefetch(0)
		return
	}
	if depth == 1 {
		a.prefetchBodies()
		a.worker.scarceKeys.prefetchSlots(&a.mutations)
	}
	if prefetcher, isPrefetcher := a.Handler.(Prefetcher); isPrefetcher {
		prefetcher.Prefetch(depth - 1)
	}
}

// HandleReply implements router.Handler. A prewrite is cancelled when its
// attempt moves on, so its reply belongs to the current state.
func (a *attempt) HandleReply(tag int, reply *kv.Reply) {
	op := kv.Op(tag)
	if a.hasUntimedWait() {
		a.timeReply(op, tag>>opBits, reply)
	}
	if reply.Status != kv.StatusOK && op.HasMutation() && a.isSkipped(tag>>opBits, reply.Status) {
		reply = &kv.Reply{Status: kv.StatusOK} // The key's commit then finds no lock, and changes nothing.
	}
	if reply.Status != kv.StatusOK && op.HasMutation() {
		// Also a check that another failure has overtaken shows that failing transactions continue.
		a.worker.scarceKeys.recordReply(&a.mutations, tag>>opBits, reply.Status, a.worker.now)
	}
	switch {
	case op == kv.OpCommitAwaited:
		a.handleAwaitedCommit(tag>>opBits, reply)
	case op == kv.OpEndReservation:
		a.handleEndedReservation()
	case a.state == stateEnded || a.abandonment.hasBegun:
	case op == kv.OpCheck:
		if a.state <= stateLockingFirst {
			a.handleCheck(tag>>opBits, reply)
		}
	case op.IsPrewrite():
		a.handlePrewrite(tag>>opBits, reply)
	case op == kv.OpCommitAnswered && reply.Status == kv.StatusNotFound:
		a.send(kv.OpCommitPrimary, 0, a.worker.getDeadline())
	case op == kv.OpWithdraw:
		a.handleWithdrawal(reply)
	case !op.IsSecondary():
		a.handleDecision(reply)
	}
}

func newResult(reply *kv.Reply) Result {
	switch reply.Status {
	case kv.StatusTimeout:
		return Result{Err: errShardTimeout}
	case kv.StatusInvalid:
		return Result{Err: kv.ErrInvalidCommand}
	default:
		return Result{Status: reply.Status, CommitTS: reply.CommitTS, Value: reply.Value}
	}
}
