package mvcc

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// Evaluator applies the per-key rules on a leader. Its view is State plus the
// entries that it has produced, so it is valid only while exactly those entries
// apply to State, in order. It is not safe for concurrent use.
type Evaluator struct {
	rows     rowTable
	counters counterCache
	commits  recentCommits
	sales    recentSales
	Floors   Floors

	locks        lockList
	sharedLocks  lockTable
	freeLocks    []*Lock
	slotCount    slotIndex
	lockCount    int
	lockSequence uint64

	safePoint, collectPoint keyspace.Timestamp

	effects effects
	scratch []byte
	// writtenRows stay pinned until their writes apply. entryRowCounts splits
	// them by entry, and the last openRowCount belong to effects.
	writtenRows    []*Row
	entryRowCounts []int
	openRowCount   int
}

// NewEvaluator returns an Evaluator whose view is state. It caches up to
// counterCacheSize counters, and dates the existing locks at now.
func NewEvaluator(state *State, counterCacheSize int, now time.Duration) *Evaluator {
	e := &Evaluator{
		rows:         rowTable{buckets: make([]*Row, 16)},
		counters:     newCounterCache(counterCacheSize),
		commits:      recentCommits{floor: state.maxCommitTS, rotatedAt: now},
		sales:        recentSales{},
		slotCount:    slotIndex(len(state.locks)),
		safePoint:    state.safePoint,
		collectPoint: state.collectPoint,
	}
	var request kv.Lock
	for slot, encoded := range state.locks {
		lock := &Lock{slot: slotIndex(slot)}
		if encoded == nil {
			e.freeLocks = append(e.freeLocks, lock)
			continue
		}
		mustDecodeLock(&request, encoded)
		row := e.Pin(request.Key)
		e.addLock(row, lock, &request, now)
		e.Unpin(row)
	}
	return e
}

// Pin returns the key's row, which stays valid until Unpin.
func (e *Evaluator) Pin(key []byte) *Row {
	hash := hashKey(key)
	row := e.rows.find(key, hash)
	if row == nil {
		row = e.rows.add(key, hash)
	}
	row.pinCount++
	return row
}

// Prefetch loads what the evaluation of commands will touch into the CPU cache.
// It takes up to prefetch.GroupSize of them.
func (e *Evaluator) Prefetch(commands []*kv.Command) {
	var buckets [prefetch.GroupSize]**Row
	for i, command := range commands {
		hash := hashKey(command.Key)
		buckets[i] = e.rows.getBucket(hash)
		prefetch.Object(buckets[i])
		if command.Kind.IsCounter() {
			prefetch.Object(e.counters.findSet(hash))
		}
	}
	for _, bucket := range buckets[:len(commands)] {
		prefetch.Object(*bucket)
	}
	var locks [prefetch.GroupSize]**Lock
	for i, command := range commands {
		row := *buckets[i]
		if row == nil {
			continue
		}
		prefetch.Object(row.next)
		if row.counter.maxCommitTS != 0 {
			e.commits.prefetchSlot(row, command.StartTS)
		}
		if row.inlineStartTS == command.StartTS {
			prefetch.Object(row.inlineLock)
		} else if row.sharedCount > 0 {
			locks[i] = e.sharedLocks.getBucket(row, command.StartTS)
			prefetch.Object(locks[i])
		}
	}
	for _, bucket := range locks {
		if bucket != nil {
			prefetch.Object(*bucket)
		}
	}
}

// Unpin releases a row.
func (e *Evaluator) Unpin(row *Row) {
	if row.pinCount--; row.pinCount > 0 {
		return
	}
	if row.counter.maxCommitTS != 0 {
		e.counters.put(row.key, row.hash, row.counter)
	}
	e.rows.remove(row)
}

// NeedsHistory reports whether row must be loaded before command is evaluated.
func (e *Evaluator) NeedsHistory(row *Row, command *kv.Command) bool {
	if row.isLoaded || command.Op == kv.OpCloseAttempt {
		return false
	}
	kind := command.Kind
	if command.Op.IsSecondary() {
		lock := e.FindLock(row, command.StartTS)
		if lock == nil {
			return false
		}
		kind = lock.Kind
	}
	if kind.IsCounter() {
		row.counter, row.isLoaded = e.counters.get(row.key, row.hash)
		return !row.isLoaded
	}
	return kind != kv.InsertDependent
}

// Evaluate applies the rule of a command that concerns one key. The row must be
// pinned, and loaded if NeedsHistory says so.
func (e *Evaluator) Evaluate(row *Row, command *kv.Command, now time.Duration) kv.Reply {
	switch command.Op {
	case kv.OpPrewrite, kv.OpPrewriteFirst, kv.OpPrewriteFast:
		return e.prewrite(row, command, now)
	case kv.OpCheck:
		return e.checkCondition(row, command, now)
	case kv.OpCommitPrimary, kv.OpCommitAnswered:
		return e.commitPrimary(row, command.StartTS, command.CommitTS, now)
	case kv.OpCommitSecondary, kv.OpCommitAwaited:
		return e.commitSecondary(row, command.StartTS, command.CommitTS, now)
	case kv.OpRollbackPrimary:
		if row.hasFastLock() && row.locks.first.StartTS == command.StartTS {
			return kv.Reply{Status: MustWait}
		}
		return e.rollbackPrimary(row, command.StartTS)
	case kv.OpAbort:
		return e.rollbackPrimary(row, command.StartTS)
	case kv.OpCloseAttempt:
		return e.closeAttempt(row, command.StartTS)
	case kv.OpWithdraw:
		return e.withdrawAttempt(row, command.StartTS)
	case kv.OpRollbackSecondary:
		return e.rollbackSecondary(row, command.StartTS)
	case kv.OpFence:
		return e.fence(row, command.StartTS, command.Value)
	case kv.OpRestore:
		return e.restore(row, command.Value)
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

// OldestLock returns the shard's first lock, or nil. Lock.NextInShard continues.
func (e *Evaluator) OldestLock() *Lock { return e.locks.first }

// LockCount returns the number of locks.
func (e *Evaluator) LockCount() int { return e.lockCount }

// LockSequence returns the Sequence of the last lock granted.
func (e *Evaluator) LockSequence() uint64 { return e.lockSequence }

// SetSafePoint refuses prewrites and reads below safePoint from now on (S13).
func (e *Evaluator) SetSafePoint(safePoint keyspace.Timestamp) {
	if safePoint > e.safePoint {
		e.safePoint = safePoint
		e.effects.addTimestamp(effectSetSafePoint, safePoint)
	}
}

// CollectGarbage allows history below safePoint to be dropped. No shard may
// have a lock below it (S13).
func (e *Evaluator) CollectGarbage(safePoint keyspace.Timestamp) {
	if safePoint = min(safePoint, e.safePoint); safePoint > e.collectPoint {
		e.collectPoint = safePoint
		e.effects.addTimestamp(effectCollect, safePoint)
	}
}

// pinUntilApplied keeps a written row in the view until State has the write.
func (e *Evaluator) pinUntilApplied(row *Row) {
	row.pinCount++
	e.writtenRows = append(e.writtenRows, row)
	e.openRowCount++
}

// EntrySize returns the size of the entry that TakeEntry would return.
func (e *Evaluator) EntrySize() int { return len(e.effects) }

// TakeEntry returns the effects since the last call as a log entry, which is
// valid until the next effect. EntrySize must not be zero.
func (e *Evaluator) TakeEntry() []byte {
	entry := e.effects
	e.entryRowCounts = append(e.entryRowCounts, e.openRowCount)
	e.effects, e.openRowCount = e.effects[:0], 0
	return entry
}

// FinishEntry tells the Evaluator that State has applied its oldest entry.
func (e *Evaluator) FinishEntry() {
	count := e.entryRowCounts[0]
	for i, row := range e.writtenRows[:count] {
		prefetch.Element(e.writtenRows, i+prefetch.GroupSize)
		if ahead := i + prefetch.GroupSize/2; ahead < count && e.writtenRows[ahead].counter.maxCommitTS != 0 {
			prefetch.Object(e.counters.findSet(e.writtenRows[ahead].hash))
		}
		e.Unpin(row)
	}
	e.writtenRows = append(e.writtenRows[:0], e.writtenRows[count:]...)
	e.entryRowCounts = append(e.entryRowCounts[:0], e.entryRowCounts[1:]...)
}
