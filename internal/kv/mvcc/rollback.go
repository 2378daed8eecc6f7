package mvcc

import (
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var pathRollbackBeforePrewrite = coverage.NewPath("rollback_before_prewrite")

// rollbackPrimary returns the outcome of the attempt startTS. If it has none yet,
// it is rolled back, with a record even if its lock has not arrived (S2, S4).
func (e *Evaluator) rollbackPrimary(row *Row, startTS keyspace.Timestamp) kv.Reply {
	reply, isDecided := row.findDecision(startTS)
	if isDecided {
		return reply
	}
	if lock := e.FindLock(row, startTS); lock != nil {
		e.rollbackLock(lock)
	} else {
		pathRollbackBeforePrewrite.Record()
	}
	row.earlier = append(row.earlier, decision{startTS: startTS})
	e.writeCell(row, uint64(startTS), []byte{cellRollback})
	return reply
}

// abort is rollbackPrimary, except that it returns a fence. A recovery may have written that for this very
// attempt (S35), whose coordinator must then not refuse the order as one without any effect.
func (e *Evaluator) abort(row *Row, startTS keyspace.Timestamp) kv.Reply {
	if row.isFenced {
		return row.inspect()
	}
	return e.rollbackPrimary(row, startTS)
}

// rollbackSecondary removes the lock of an attempt that can never commit. It
// leaves no record: a delayed prewrite makes a lock that the primary refuses.
func (e *Evaluator) rollbackSecondary(row *Row, startTS keyspace.Timestamp) kv.Reply {
	if lock := e.FindLock(row, startTS); lock != nil {
		e.rollbackLock(lock)
	}
	return kv.Reply{Status: kv.StatusOK}
}

func (e *Evaluator) rollbackLock(lock *Lock) {
	e.sales.addRollback(lock)
	e.getOpenEntry().addUnlock(lock.Slot)
	e.removeLock(lock)
}

func (e *Evaluator) writeCell(row *Row, version uint64, value []byte) {
	e.getOpenEntry().addCell(row.key, version, value)
	e.recordWrite(row)
}
