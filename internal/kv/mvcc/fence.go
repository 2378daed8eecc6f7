package mvcc

import (
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var (
	pathFenceRace         = coverage.NewPath("fence_race")
	pathFenceBehindChange = coverage.NewPath("fence_behind_fast_change")
)

// fence returns the primary's record or fence, writing fence if it has neither
// (S6). It rolls back the caller's own attempt, and waits for any other.
func (e *Evaluator) fence(row *Row, ownStartTS keyspace.Timestamp, fence []byte) kv.Reply {
	if reply, _ := row.findDecision(ownStartTS); reply.Status == kv.StatusCommitted {
		return reply // A recovery has committed the caller's attempt (S22).
	}
	if row.hasVersion() && row.hasFastLock() {
		pathFenceBehindChange.Record()
		return kv.Reply{Status: MustWait} // The record may already have been answered as changed (S23).
	}
	if row.isFenced || row.hasVersion() {
		return row.inspect()
	}
	if lock := row.locks.first; lock != nil {
		if lock.StartTS != ownStartTS {
			pathFenceRace.Record()
			return kv.Reply{Status: MustWait}
		}
		e.rollbackLock(lock)
	}
	row.isFenced, row.value = true, fence
	e.scratch = append(append(e.scratch[:0], cellFence), fence...)
	e.writeCell(row, getFenceVersion(e.getFenceTime(ownStartTS)), e.scratch)
	return row.inspect()
}
