package mvcc

import (
	"bytes"
	"math"
	"time"

	"github.com/jorvik-market/jorvik/internal/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// MustWait is the status of a command that has to be evaluated again after one
// of its row's locks settles. It is never sent.
const MustWait kv.Status = 0

var (
	pathPrewriteAfterRollback = coverage.NewPath("prewrite_after_rollback")
	pathIncrementDeferred     = coverage.NewPath("increment_deferred")
	pathBlockedByOlder        = coverage.NewPath("blocked_by_older")
)

// prewrite checks the command's condition and, if it holds, takes the lock.
func (e *Evaluator) prewrite(row *Row, command *kv.Command, now time.Duration) kv.Reply {
	if lock := e.FindLock(row, command.StartTS); lock != nil {
		return kv.Reply{Status: kv.StatusOK, CommitTS: lock.MinCommitTS}
	}
	reply := e.checkLock(row, &command.Lock)
	if reply.Status == kv.StatusOK && row.counter.gate != nil {
		reply.Status = e.checkGate(row, command)
	}
	if reply.Status == kv.StatusOK {
		lock := e.allocateLock()
		e.addLock(row, lock, &command.Lock, now)
		if command.Op == kv.OpPrewriteFast {
			lock.MinCommitTS = e.Floors.chooseMinCommitTS(row, &command.Lock)
		}
		e.effects.addLock(lock, command.EncodedLock)
		reply.CommitTS = lock.MinCommitTS
	} else if reply.Status == MustWait && command.Op != kv.OpPrewriteFirst && hasOlderLock(row, &command.Lock) {
		pathBlockedByOlder.Record()
		reply.Status = kv.StatusBlocked
	}
	return reply
}

// checkCondition evaluates request for an attempt that is newer than all others.
func (e *Evaluator) checkCondition(row *Row, request kv.Lock) kv.Reply {
	request.StartTS = math.MaxUint64
	if reply := e.checkLock(row, &request); reply.Status != MustWait {
		return reply
	}
	return kv.Reply{Status: kv.StatusBlocked}
}

func (e *Evaluator) checkLock(row *Row, request *kv.Lock) kv.Reply {
	switch {
	case request.StartTS < e.safePoint:
		return kv.Reply{Status: kv.StatusConflict}
	case request.Kind.IsCounter():
		return kv.Reply{Status: e.checkCounter(row, request)}
	default:
		return checkValue(row, request)
	}
}

func checkValue(row *Row, request *kv.Lock) kv.Reply {
	// The attempt's own commit comes first, so StatusExists proves that it has none (S22).
	reply, isDecided := row.findDecision(request.StartTS)
	if reply.Status != kv.StatusCommitted && (row.isFenced || request.Kind == kv.Insert && row.hasVersion()) {
		return row.inspect()
	}
	if isDecided {
		if reply.Status == kv.StatusRolledBack {
			pathPrewriteAfterRollback.Record()
		}
		return reply
	}
	status := kv.StatusOK
	switch {
	case request.Kind == kv.Put && row.latest.commitTS > request.StartTS:
		status = kv.StatusConflict
	case row.locks.first != nil:
		status = MustWait
	case request.Kind == kv.CompareAndPut && !row.hasVersion():
		status = kv.StatusNotFound
	case request.Kind == kv.CompareAndPut && !bytes.Equal(row.value, request.Expected):
		status = kv.StatusMismatch
	}
	return kv.Reply{Status: status}
}

func (e *Evaluator) checkCounter(row *Row, request *kv.Lock) kv.Status {
	exists, first := row.counter.maxCommitTS != 0, row.locks.first
	switch {
	case request.Kind == kv.CreateCounter && exists:
		return kv.StatusExists
	case first != nil && (request.Kind == kv.CreateCounter || first.Kind == kv.CreateCounter):
		return MustWait
	case request.Kind == kv.CreateCounter:
		return kv.StatusOK
	case request.Kind != kv.AddOrCreate && !exists:
		return kv.StatusNotFound
	case e.commits.mayContain(row, request.StartTS):
		return kv.StatusConflict
	case first != nil && (request.Kind == kv.SetGate || first.Kind == kv.SetGate):
		return MustWait
	case row.isBehindGateChange(request):
		pathGateAwaited.Record()
		return MustWait
	}
	switch isGrantable, isFeasible := row.reserve.check(row.counter.value, &request.Mutation); {
	case isGrantable && row.DefersIncrements && request.IsIncrement():
		pathIncrementDeferred.Record()
		return MustWait
	case isGrantable:
		return kv.StatusOK
	case isFeasible:
		return MustWait
	}
	return kv.StatusOutOfBounds
}

func hasOlderLock(row *Row, request *kv.Lock) bool {
	lock := row.locks.first
	for lock != nil && lock.Priority >= request.Priority {
		lock = lock.NextInRow()
	}
	return lock != nil || row.isBehindGateChange(request)
}
