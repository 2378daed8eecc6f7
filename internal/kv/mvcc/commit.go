package mvcc

import (
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// commitPrimary is the commit point of the attempt startTS (S2). Without its
// lock, it reports the attempt's outcome.
func (e *Evaluator) commitPrimary(row *Row, startTS, commitTS keyspace.Timestamp, now time.Duration) kv.Reply {
	lock := e.FindLock(row, startTS)
	if lock == nil {
		return e.rollbackPrimary(row, startTS)
	}
	e.commitLock(lock, commitTS, now)
	return kv.Reply{Status: kv.StatusCommitted, CommitTS: commitTS}
}

// commitSecondary commits the lock of an attempt whose primary has committed.
// Without the lock, that has already been done.
func (e *Evaluator) commitSecondary(row *Row, startTS, commitTS keyspace.Timestamp, now time.Duration) kv.Reply {
	if lock := e.FindLock(row, startTS); lock != nil {
		e.commitLock(lock, commitTS, now)
	}
	return kv.Reply{Status: kv.StatusOK}
}

func (e *Evaluator) commitLock(lock *Lock, commitTS keyspace.Timestamp, now time.Duration) {
	if lock.Failure != 0 { // Only a repeated prewrite that follows its own commit could have logged it.
		e.rollbackLock(lock)
		return
	}
	row := lock.row
	if commitTS <= lock.StartTS {
		panic(fmt.Sprintf("commit_ts %d of key %q is not above its start_ts %d", commitTS, row.key, lock.StartTS))
	}
	if lock.kind.IsCounter() {
		row.counter.value += lock.delta
		row.counter.maxCommitTS = max(row.counter.maxCommitTS, commitTS)
	} else {
		row.addVersion(decision{lock.StartTS, commitTS}, lock.getValue())
	}
	if lock.kind.IsEscrow() {
		value, bound := row.counter.value, row.reserve.getBound(lock.delta)
		if lock.delta < 0 && value < bound || lock.delta > 0 && value > bound {
			panic(fmt.Sprintf("delta %d moved counter %q to %d, past its bound %d", lock.delta, row.key, value, bound))
		}
		e.commits.add(lock.StartTS, commitTS, now)
		e.sales.addCommit(lock, now)
		if lock.isStockDecrement && (row.reservingLocks != nil || row.standby != nil || row.WaiterCount > 0) {
			e.endReservation(row, lock.GetPrimary())
		}
	} else if lock.kind.IsExclusiveChange() {
		// A repeated prewrite could otherwise apply a delta twice, or undo a later change of the gate (S9).
		e.commits.add(lock.StartTS, commitTS, now)
	}
	if lock.kind == kv.SetGate {
		e.commitGate(lock, commitTS)
	} else {
		e.getOpenEntry().addCommit(lock, commitTS, &row.counter)
	}
	e.recordWrite(row)
	e.removeLock(lock)
}
