package mvcc

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// Evaluator applies the per-key rules on a leader. Its view is State plus the
// entries that it has produced, so it is valid only while exactly those entries
// apply to State, in order. It is not safe for concurrent use.
type Evaluator struct {
	state         *State
	rows          rowTable
	commits       recentCommits
	sales         recentSales
	decidedOrders decidedOrders
	Floors        Floors
	// startedAt and inheritedCommitTS are the time and the state's highest commit_ts when the leadership began.
	startedAt         time.Duration
	inheritedCommitTS keyspace.Timestamp

	locks       slotTable[Lock]
	sharedLocks lockTable
	lockCount   int
	lastSlot    kv.LockSlot

	safePoint, collectPoint, sealTS keyspace.Timestamp

	// openEntry is nil until there is an effect.
	openEntry *Entry
	scratch   []byte
	// entryWriteCounts has the number of writes in each unapplied entry, and openWriteCount that of openEntry.
	entryWriteCounts []int
	openWriteCount   int
}

// NewEvaluator returns an Evaluator whose view is state. It dates the existing locks at now.
func NewEvaluator(state *State, now time.Duration) *Evaluator {
	state.ApplyDeferred()
	e := &Evaluator{
		state:        state,
		rows:         newRowTable(),
		commits:      recentCommits{floor: state.maxCommitTS, rotatedAt: now},
		sales:        recentSales{},
		safePoint:    state.safePoint,
		collectPoint: state.collectPoint,
		sealTS:       state.sealTS,

		startedAt:         now,
		inheritedCommitTS: state.maxCommitTS,
	}
	var request kv.Lock
	for slot, stored := range state.locks.all() {
		// The state reuses the memory of its mutations.
		copied := storedLock{stored.Attempt, bytes.Clone(stored.mutation)}
		if !copied.decodeLock(&request) {
			panic(fmt.Sprintf("lock slot %d of range %v has the malformed mutation %x", slot, state.keys, stored.mutation))
		}
		row := e.Pin(request.Key)
		e.addLock(row, &request, copied.mutation, slot, now)
		e.Unpin(row)
	}
	return e
}

// Pin returns the key's row, which stays valid until Unpin. The row may keep key.
func (e *Evaluator) Pin(key []byte) *Row { return e.PinHashed(key, 0) }

// PinHashed is Pin with the hash that Prefetch has set, or zero.
func (e *Evaluator) PinHashed(key []byte, hash uint64) *Row {
	if hash == 0 {
		hash = hashKey(key)
	}
	row := e.rows.find(key, hash)
	if row == nil {
		row = e.rows.add(key, hash)
	}
	e.pinRow(row)
	return row
}

func (e *Evaluator) pinRow(row *Row) {
	if row.pinCount++; row.pinCount == 1 {
		e.rows.pinnedCount++
	}
}

// Unpin releases a row.
func (e *Evaluator) Unpin(row *Row) {
	if row.pinCount--; row.pinCount == 0 {
		e.rows.pinnedCount--
	}
}

// HasRows reports whether the Evaluator holds any row, which it does while there is a lock.
func (e *Evaluator) HasRows() bool { return len(e.rows.rows.pages) > 0 }

// ReleaseIdleMemory drops the rows and the spare locks if none is in use. They keep the messages of their keys.
func (e *Evaluator) ReleaseIdleMemory() {
	if e.rows.pinnedCount+e.rows.unappliedWriteCount+len(e.entryWriteCounts) == 0 {
		e.rows, e.locks, e.sharedLocks = newRowTable(), slotTable[Lock]{}, lockTable{}
	}
}

// Evaluate applies the rule of a command that concerns one key, and replaces reply. The row
// must be pinned, and loaded if NeedsHistory says so.
func (e *Evaluator) Evaluate(row *Row, command *kv.Command, now time.Duration, reply *kv.Reply) {
	if command.Op.IsPrewrite() {
		e.prewrite(row, command, now, reply)
	} else {
		*reply = e.evaluateWithoutLocking(row, command, now)
	}
}

func (e *Evaluator) evaluateWithoutLocking(row *Row, command *kv.Command, now time.Duration) kv.Reply {
	switch command.Op {
	case kv.OpCheck:
		return e.checkCondition(row, command, now)
	case kv.OpCommitPrimary:
		return e.commitPrimary(row, command.StartTS, command.CommitTS, now)
	case kv.OpCommitSecondary, kv.OpCommitAwaited:
		return e.commitSecondary(row, command.StartTS, command.CommitTS, now)
	case kv.OpRollbackPrimary:
		if row.hasFastLock() && row.locks.first.StartTS == command.StartTS {
			return kv.Reply{Status: MustWait}
		}
		return e.rollbackPrimary(row, command.StartTS)
	case kv.OpAbort:
		return e.abort(row, command.StartTS)
	case kv.OpReject:
		if e.FindLock(row, command.StartTS) == nil {
			return e.abort(row, command.StartTS)
		}
		return e.fence(row, command.StartTS, command.Value)
	case kv.OpCloseAttempt:
		return e.closeAttempt(row, command.StartTS)
	case kv.OpWithdraw:
		return e.withdrawAttempt(row, command.StartTS)
	case kv.OpEndReservation:
		e.endReservation(row, command.Value)
		return kv.Reply{Status: kv.StatusOK}
	case kv.OpRollbackSecondary:
		return e.rollbackSecondary(row, command.StartTS)
	case kv.OpFence:
		return e.fence(row, command.StartTS, command.Value)
	case kv.OpRestore:
		return kv.Reply{Status: e.restore(row, command.Value)}
	default:
		if row.hasFastLock() {
			return kv.Reply{Status: MustWait}
		}
		return row.inspect()
	}
}

// FindOldestLock returns the first lock on key, or nil.
func (e *Evaluator) FindOldestLock(key []byte) *Lock {
	if row := e.rows.find(key, hashKey(key)); row != nil {
		return row.locks.first
	}
	return nil
}

// OldestLock returns the shard's first lock, or nil.
func (e *Evaluator) OldestLock() *Lock {
	for _, lock := range e.locks.all() {
		return lock
	}
	return nil
}

// GetLocks returns the shard's locks, oldest first. No lock may be granted or settled meanwhile.
func (e *Evaluator) GetLocks() iter.Seq2[kv.LockSlot, *Lock] { return e.locks.all() }

// GetLocksNear is GetLocks without most of the locks outside the keys from start, which is in the shard, to end.
func (e *Evaluator) GetLocksNear(start, end []byte) iter.Seq2[kv.LockSlot, *Lock] {
	lastPosition := min(keyspace.GetPosition(end), e.state.keys.End-1)
	return e.locks.selectByTag(uint32(keyspace.GetPosition(start)), uint32(lastPosition))
}

// FindLockInSlot returns the lock that has slot, or nil. No lock has slot zero.
func (e *Evaluator) FindLockInSlot(slot kv.LockSlot) *Lock { return e.locks.find(slot) }

// LockCount returns the number of locks.
func (e *Evaluator) LockCount() int { return e.lockCount }

// GetLastSlot returns the slot of the last lock granted.
func (e *Evaluator) GetLastSlot() kv.LockSlot { return e.lastSlot }

// SetSafePoint refuses prewrites and reads below safePoint from now on (S13).
func (e *Evaluator) SetSafePoint(safePoint keyspace.Timestamp) {
	if safePoint > e.safePoint {
		e.safePoint = safePoint
		e.getOpenEntry().addTimestamp(effectSetSafePoint, safePoint)
	}
}

// CollectGarbage allows history below safePoint to be dropped. No shard may
// have a lock below it (S13).
func (e *Evaluator) CollectGarbage(safePoint keyspace.Timestamp) {
	if safePoint = min(safePoint, e.safePoint); safePoint > e.collectPoint {
		e.collectPoint = safePoint
		e.getOpenEntry().addTimestamp(effectCollect, safePoint)
	}
}

// recordWrite keeps a written row in the view until State has the write.
func (e *Evaluator) recordWrite(row *Row) {
	row.lastEntryNumber = e.rows.appliedEntryCount + uint64(len(e.entryWriteCounts)) + 1
	e.rows.unappliedWriteCount++
	e.openWriteCount++
}

// EntrySize returns the size of the entry that TakeEntry would return.
func (e *Evaluator) EntrySize() int {
	if e.openEntry == nil {
		return 0
	}
	return e.openEntry.GetSize()
}

// TakeEntry returns the effects since the last call as a log entry. EntrySize must not be zero.
func (e *Evaluator) TakeEntry() (entry *Entry) {
	e.entryWriteCounts, e.openWriteCount = append(e.entryWriteCounts, e.openWriteCount), 0
	entry, e.openEntry = e.openEntry, nil
	return entry
}

// FinishEntry tells the Evaluator that State has applied its oldest entry.
func (e *Evaluator) FinishEntry() {
	e.rows.appliedEntryCount++
	e.rows.unappliedWriteCount -= e.entryWriteCounts[0]
	e.entryWriteCounts = slices.Delete(e.entryWriteCounts, 0, 1)
}
