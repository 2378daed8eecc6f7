package mvcc

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// maxClosedCount keeps an attempt in the closed set until the start floor that
// replaces it is older than the start_ts in use.
const maxClosedCount = 1 << 14

var (
	pathClassicByFloor   = coverage.NewPath("fast_lock_refused_by_floor")
	pathClassicByClosure = coverage.NewPath("fast_lock_refused_to_closed_attempt")
	pathClassicByCommit  = coverage.NewPath("fast_lock_refused_by_last_commit")
)

// Floors decides which locks are fast, and how early they may commit (S18 to S20). It
// lives in one leader's memory, and its values never fall.
type Floors struct {
	commitFloor, startFloor keyspace.Timestamp
	// coversEarlierLeaders is set once startFloor is above all that they read or closed.
	coversEarlierLeaders bool
	// closed tells, for each closed attempt, whether a withdrawal was the first to close it.
	closed map[keyspace.Timestamp]bool
	// closeOrder lists closed, oldest first.
	closeOrder []keyspace.Timestamp
	// maxClosedTS spares nearly every prewrite the lookup in closed, since its attempt is newer.
	maxClosedTS keyspace.Timestamp
	// wallTime is no floor. With synchronized clocks it is after the send of every pushed prewrite.
	wallTime time.Time
}

// CoverEarlierLeaders takes a timestamp that was requested during this leadership (S20).
func (f *Floors) CoverEarlierLeaders(timestamp keyspace.Timestamp) {
	f.RaiseStartFloor(timestamp)
	f.coversEarlierLeaders = true
}

// RaiseStartFloor makes the later locks of all attempts up to startTS classic.
func (f *Floors) RaiseStartFloor(startTS keyspace.Timestamp) {
	f.startFloor = max(f.startFloor, startTS)
}

// ObserveRead makes every later lock commit above snapshotTS (S18). pushTS may be zero.
func (f *Floors) ObserveRead(snapshotTS, pushTS keyspace.Timestamp) {
	if pushTS == 0 {
		f.RaiseStartFloor(snapshotTS)
	}
	f.Push(pushTS)
}

// Push makes every later lock commit at or above pushTS, which is issued for commits alone.
func (f *Floors) Push(pushTS keyspace.Timestamp) { f.commitFloor = max(f.commitFloor, pushTS) }

func (f *Floors) isClosed(startTS keyspace.Timestamp) bool {
	if startTS > f.maxClosedTS {
		return false
	}
	_, isClosed := f.closed[startTS]
	return isClosed
}

// isOpen reports whether no recovery or withdrawal can have closed the attempt, under any leader.
func (f *Floors) isOpen(startTS keyspace.Timestamp) bool {
	return f.coversEarlierLeaders && startTS > f.startFloor && !f.isClosed(startTS)
}

func (f *Floors) closeAttempt(startTS keyspace.Timestamp) {
	if startTS <= f.startFloor || f.isClosed(startTS) {
		return
	}
	if f.closed == nil {
		f.closed = map[keyspace.Timestamp]bool{}
	}
	f.closed[startTS], f.closeOrder = false, append(f.closeOrder, startTS)
	f.maxClosedTS = max(f.maxClosedTS, startTS)
	if oldest := f.closeOrder[0]; len(f.closeOrder) > maxClosedCount {
		f.RaiseStartFloor(oldest)
		delete(f.closed, oldest)
		f.closeOrder = f.closeOrder[1:]
	}
}

// chooseMinCommitTS returns zero if the lock of a fast attempt must be classic (S19).
func (f *Floors) chooseMinCommitTS(row *Row, request *kv.Lock) keyspace.Timestamp {
	lastCommitTS := max(row.latest.commitTS, row.counter.maxCommitTS)
	switch {
	case !f.coversEarlierLeaders || request.StartTS <= f.startFloor:
		pathClassicByFloor.Record()
	case f.isClosed(request.StartTS):
		pathClassicByClosure.Record()
	case lastCommitTS < request.StartTS:
		return max(request.StartTS, f.commitFloor)
	case request.Kind == kv.Add && request.Delta < 0 && request.Bound == 0:
		// Decrements toward one bound are valid in any order, so they may share a commit_ts.
		return max(lastCommitTS, f.commitFloor)
	default:
		pathClassicByCommit.Record()
	}
	return 0
}

// closeAttempt answers a recovery's check (S24). The attempt is closed even if its
// lock is there, because a repeated prewrite may follow that lock's commit.
func (e *Evaluator) closeAttempt(row *Row, startTS keyspace.Timestamp) kv.Reply {
	e.Floors.closeAttempt(startTS)
	reply := kv.Reply{Status: kv.StatusOK}
	if lock := e.FindLock(row, startTS); lock != nil {
		reply.Status, reply.CommitTS = lock.getStatus(), lock.MinCommitTS
	}
	return reply
}

// hasFastLock reports whether a primary's attempt may have been answered (S23).
func (r *Row) hasFastLock() bool { return r.locks.first != nil && r.locks.first.IsFastPrimary() }
