package mvcc

import (
	"bytes"
	"math"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// MustWait is the status of a command that has to be evaluated again after one
// of its row's locks settles. It is never sent.
const MustWait kv.Status = 0

// maxComparedLockCount bounds the work of fitsBesideOlderLocks.
const maxComparedLockCount = 1024

var (
	pathPrewriteAfterRollback = coverage.NewPath("prewrite_after_rollback")
	pathBlockedByOlder        = coverage.NewPath("blocked_by_older")
	pathLockDeferred          = coverage.NewPath("scarce_lock_deferred")
	pathInsertBehindChange    = coverage.NewPath("insert_behind_fast_change")
)

// prewrite checks the command's condition and, if it holds, takes the lock. A repetition gets the same lock or logged failure.
func (e *Evaluator) prewrite(row *Row, command *kv.Command, now time.Duration, reply *kv.Reply) {
	lock := e.FindLock(row, command.StartTS)
	if lock == nil {
		status := e.checkCommand(row, command, &command.Lock, now)
		if status == MustWait && command.Op != kv.OpPrewriteFirst && mustYield(row, command) {
			pathBlockedByOlder.Record()
			status = kv.StatusBlocked
		}
		isScarce := status == kv.StatusOK && e.isScarce(row, command, now)
		switch {
		case isScarce && command.MayBeRepeat && command.Op != kv.OpPrewriteFirst:
			pathLockDeferred.Record()
			*reply = kv.Reply{Status: kv.StatusDeferred}
			return
		case status == kv.StatusOK:
			if lock = e.addLock(row, &command.Lock, command.Encoded, e.lastSlot+1, now); command.Op == kv.OpPrewriteFast {
				lock.MinCommitTS = e.Floors.chooseMinCommitTS(row, &command.Lock)
			}
			if isScarce && !command.MayBeRepeat {
				e.addReservation(lock)
			}
		case e.mayLogFailure(command, status):
			failure := command.Lock
			failure.Failure = status
			lock = e.addLock(row, &failure, command.Encoded, e.lastSlot+1, now)
		default:
			*reply = row.describeFailure(status, &command.Lock)
			return
		}
		e.getOpenEntry().addLock(lock.Slot, &lock.Attempt, command.Encoded)
	}
	*reply = kv.Reply{}
	reply.Status, reply.CommitTS, reply.Slot = lock.getStatus(), lock.MinCommitTS, lock.Slot
}

// mayLogFailure reports whether status is a vote. It is none if a recovery may have found nothing on this key (S35).
func (e *Evaluator) mayLogFailure(command *kv.Command, status kv.Status) bool {
	return command.Op == kv.OpPrewriteFast && len(command.Primary) > 0 && status.IsFailedCondition() && e.Floors.isOpen(command.StartTS)
}

// describeFailure adds to status the record, the fence or the commit_ts that it refers to.
func (r *Row) describeFailure(status kv.Status, request *kv.Lock) kv.Reply {
	switch {
	case status == kv.StatusCommitted:
		reply, _ := r.findDecision(request.StartTS)
		return reply
	case !request.Kind.IsCounter() && (status == kv.StatusExists || status == kv.StatusFenced):
		return r.inspect()
	default:
		return kv.Reply{Status: status}
	}
}

// checkCondition evaluates command for an attempt that is newer than all others.
func (e *Evaluator) checkCondition(row *Row, command *kv.Command, now time.Duration) kv.Reply {
	request := command.Lock
	request.StartTS = math.MaxUint64
	if status := e.checkCommand(row, command, &request, now); status != MustWait {
		return row.describeFailure(status, &request)
	}
	return kv.Reply{Status: kv.StatusBlocked}
}

// checkCommand applies the condition of request, then the gate, and then the alternative to a wait.
func (e *Evaluator) checkCommand(row *Row, command *kv.Command, request *kv.Lock, now time.Duration) kv.Status {
	status := e.applyGate(row, command, e.checkLock(row, request))
	if status == MustWait && e.failsAsReserved(row, command, now) {
		status = kv.StatusReserved
	}
	if row.standby != nil && status != MustWait {
		row.removeStandby(command.GetPrimary())
	}
	return status
}

func (e *Evaluator) checkLock(row *Row, request *kv.Lock) kv.Status {
	switch {
	case request.StartTS < e.safePoint:
		return kv.StatusConflict
	case request.Kind.IsCounter():
		return e.checkCounter(row, request)
	default:
		return checkValue(row, request)
	}
}

func checkValue(row *Row, request *kv.Lock) kv.Status {
	switch own, isDecided := row.findAttempt(request.StartTS); {
	case own.commitTS != 0: // The attempt's own commit comes first, so StatusExists proves that it has none (S22).
		return kv.StatusCommitted
	case row.isFenced:
		return kv.StatusFenced
	case request.Kind == kv.Insert && row.hasVersion() && row.hasFastLock():
		pathInsertBehindChange.Record()
		return MustWait // StatusExists carries the record, which may already have been answered as changed (S23).
	case request.Kind == kv.Insert && row.hasVersion():
		return kv.StatusExists
	case isDecided:
		pathPrewriteAfterRollback.Record()
		return kv.StatusRolledBack
	case request.Kind == kv.Put && row.latest.commitTS > request.StartTS:
		return kv.StatusConflict
	case row.locks.first != nil:
		return MustWait
	case request.Kind == kv.CompareAndPut && !row.hasVersion():
		return kv.StatusNotFound
	case request.Kind == kv.CompareAndPut && string(row.value) == kv.ClosedValue:
		return kv.StatusClosed
	case request.Kind == kv.CompareAndPut && !bytes.Equal(row.value, request.Expected):
		return kv.StatusMismatch
	default:
		return kv.StatusOK
	}
}

func (e *Evaluator) checkCounter(row *Row, request *kv.Lock) kv.Status {
	exists, first := row.counter.maxCommitTS != 0, row.locks.first
	switch {
	case request.Kind == kv.CreateCounter && exists:
		return kv.StatusExists
	case first != nil && (request.Kind == kv.CreateCounter || first.kind == kv.CreateCounter):
		return MustWait
	case request.Kind == kv.CreateCounter:
		return kv.StatusOK
	case request.Kind != kv.AddOrCreate && !exists:
		return kv.StatusNotFound
	case e.commits.mayContain(row, request.StartTS):
		return kv.StatusConflict
	case first != nil && (request.Kind.IsExclusiveChange() || first.kind.IsExclusiveChange()):
		return MustWait
	case row.isBehindExclusiveChange(request):
		pathGateAwaited.Record()
		return MustWait
	case row.isBehindStarvedDecrement(request):
		pathIncrementHeld.Record()
		return MustWait
	case request.Kind == kv.SetGate && !row.counter.matchesGate(request.Expected):
		return kv.StatusMismatch
	case request.Kind == kv.AddUnbounded:
		return kv.StatusOK
	}
	switch isGrantable, isFeasible := row.reserve.check(row.counter.value, &request.Mutation); {
	case isGrantable:
		return kv.StatusOK
	case isFeasible:
		return MustWait
	}
	return kv.StatusOutOfBounds
}

// mustYield reports whether command may wait only without other locks.
func mustYield(row *Row, command *kv.Command) bool {
	request := &command.Lock
	return row.isBehindExclusiveChange(request) || row.isBehindStarvedDecrement(request) ||
		hasOlderLock(row, request) && (command.Op == kv.OpPrewriteFast || !fitsBesideOlderLocks(row, request))
}

// isOlder is a total order, so that of two attempts with equal priorities one yields.
func isOlder(a, b *kv.Attempt) bool {
	return a.Priority < b.Priority || a.Priority == b.Priority && a.StartTS < b.StartTS
}

func hasOlderLock(row *Row, request *kv.Lock) bool {
	lock := row.locks.first
	for lock != nil && !isOlder(&lock.Attempt, &request.Attempt) {
		lock = lock.NextInRow()
	}
	return lock != nil
}

// fitsBesideOlderLocks reports whether request is a decrement that needs only younger locks to settle.
// If it yielded, only the oldest of all carts that compete for scarce units could complete its locks.
func fitsBesideOlderLocks(row *Row, request *kv.Lock) bool {
	if !request.Kind.IsEscrow() || request.Delta >= 0 || !row.locks.first.kind.IsEscrow() || row.sharedCount > maxComparedLockCount {
		return false
	}
	var older reservation
	for lock := row.locks.first; lock != nil; lock = lock.NextInRow() {
		if isOlder(&lock.Attempt, &request.Attempt) {
			decoded := lock.Decode()
			older.add(&decoded.Mutation)
		}
	}
	isGrantable, _ := older.check(row.counter.value, &request.Mutation)
	return isGrantable
}
