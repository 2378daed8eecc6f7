package mvcc

import (
	"cmp"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// Lock is a granted lock in the leader's view. It is reused once it settles, so a caller must not keep it
// across calls of the Evaluator. It fills two cache lines, and repeats the fields of its mutation that a commit reads.
type Lock struct {
	row *Row
	// previous and next link the locks of row, in the order of their slots.
	previous, next *Lock
	nextInBucket   *Lock
	// GrantedAt is the time that the caller gave when the lock was granted.
	GrantedAt time.Duration
	// Slot ascends with the grants of an Evaluator.
	Slot kv.LockSlot
	kv.Attempt
	mutation kv.EncodedMutation
	delta    int64
	// valueSize is that of kv.Mutation.Value, for a kind without a delta.
	valueSize                   uint32
	kind                        kv.MutationKind
	isPrimary, isStockDecrement bool
	// IsSettling belongs to the caller, which asks the primary once per lock.
	IsSettling bool
}

// GetKey returns the locked key.
func (l *Lock) GetKey() []byte { return l.row.key }

// getValue returns the value of a kind without a delta. It does not read the mutation, which has left the CPU cache.
func (l *Lock) getValue() []byte { return l.mutation.GetValueAfter(len(l.row.key), int(l.valueSize)) }

// GetPrimary returns the key that decides the attempt.
func (l *Lock) GetPrimary() []byte {
	if l.isPrimary {
		return l.row.key
	}
	return l.mutation.GetPrimary()
}

// IsFastPrimary reports whether the lock's attempt may have been answered.
func (l *Lock) IsFastPrimary() bool { return l.MinCommitTS != 0 && l.isPrimary }

// Decode returns every field of the lock but Expected.
func (l *Lock) Decode() kv.Lock {
	decoded := kv.Lock{Attempt: l.Attempt}
	decoded.Primary, _ = l.mutation.Decode(&decoded.Mutation)
	return decoded
}

// WritesKeyIn is kv.Lock.WritesKeyIn.
func (l *Lock) WritesKeyIn(start, end []byte) bool {
	decoded := l.Decode()
	return decoded.WritesKeyIn(start, end)
}

// WritesKey is kv.Lock.WritesKey.
func (l *Lock) WritesKey(key []byte) bool {
	decoded := l.Decode()
	return decoded.WritesKey(key)
}

// NextInRow returns the next younger lock on the same key, or nil.
func (l *Lock) NextInRow() *Lock { return l.next }

// getStatus returns the answer to the lock's prewrite.
func (l *Lock) getStatus() kv.Status { return cmp.Or(l.Failure, kv.StatusOK) }

type lockList struct {
	first, last *Lock
}

func (l *lockList) add(lock *Lock) {
	if lock.previous, lock.next = l.last, nil; l.last == nil {
		l.first = lock
	} else {
		l.last.next = lock
	}
	l.last = lock
}

func (l *lockList) remove(lock *Lock) {
	if lock.previous == nil {
		l.first = lock.next
	} else {
		lock.previous.next = lock.next
	}
	if lock.next == nil {
		l.last = lock.previous
	} else {
		lock.next.previous = lock.previous
	}
}

// FindLock returns the lock or the logged failure of the attempt startTS on row, or nil.
func (e *Evaluator) FindLock(row *Row, startTS keyspace.Timestamp) *Lock {
	if row.inlineLock != nil && row.inlineStartTS == startTS {
		return row.inlineLock
	}
	if row.sharedCount == 0 {
		return nil
	}
	return e.sharedLocks.find(row, startTS)
}

// addLock enters request, whose mutation is encoded, into the view, without an effect.
func (e *Evaluator) addLock(row *Row, request *kv.Lock, encoded kv.EncodedMutation, slot kv.LockSlot, now time.Duration) *Lock {
	lock := e.locks.add(slot)
	e.locks.setTag(slot, uint32(keyspace.GetPosition(request.Key)))
	e.lastSlot = slot
	e.lockCount++
	lock.row, lock.GrantedAt, lock.Slot, lock.Attempt, lock.IsSettling = row, now, slot, request.Attempt, false
	lock.mutation, lock.kind, lock.delta, lock.valueSize = encoded, request.Kind, request.Delta, uint32(len(request.Value))
	lock.isPrimary, lock.isStockDecrement = len(request.Primary) == 0, request.IsStockDecrement()
	row.key = request.Key // A hot row would otherwise keep its first message in memory.
	if row.inlineLock == nil {
		row.inlineLock, row.inlineStartTS = lock, lock.StartTS
	} else {
		e.sharedLocks.add(lock)
		row.sharedCount++
	}
	if e.pinRow(row); lock.Failure != 0 {
		return lock // It is in no row's list, so it blocks nothing.
	}
	row.locks.add(lock)
	if lock.kind.IsEscrow() {
		row.reserve.add(&request.Mutation)
	}
	return lock
}

// removeLock takes a lock out of the view, without an effect.
func (e *Evaluator) removeLock(lock *Lock) {
	row := lock.row
	if row.inlineLock == lock {
		row.inlineLock = nil
	} else {
		e.sharedLocks.remove(lock)
		row.sharedCount--
	}
	if lock.Failure == 0 {
		if row.locks.remove(lock); lock.kind.IsEscrow() {
			row.reserve.remove(lock.delta)
			row.reservingLocks.removeLock(lock)
		}
	}
	e.locks.remove(lock.Slot)
	e.lockCount--
	e.Unpin(row)
}
