package mvcc

import (
	"cmp"
	"time"
	"unsafe"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// Lock is a granted lock in the leader's view. It is reused once it settles, so
// a caller must not keep it across calls of the Evaluator. The fields that a commit reads come first, and fill two cache lines.
type Lock struct {
	row *Row
	// previous and next link the locks of row, in the order of their slots.
	previous, next *Lock
	// GrantedAt is the time that the caller gave when the lock was granted.
	GrantedAt time.Duration
	// Slot ascends with the grants of an Evaluator.
	Slot kv.LockSlot
	kv.Lock
	nextInBucket *Lock
	// IsSettling belongs to the caller, which asks the primary once per lock.
	IsSettling bool
	_          [32]byte // Aligns the locks of a page with the cache lines.
}

// committedLockSize is the part of a Lock that its commit reads.
const committedLockSize = int(unsafe.Offsetof(Lock{}.Lock) + unsafe.Offsetof(kv.Lock{}.Mutation) + unsafe.Offsetof(kv.Mutation{}.Key))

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

// addLock enters a lock into the view, without an effect.
func (e *Evaluator) addLock(row *Row, request *kv.Lock, slot kv.LockSlot, now time.Duration) *Lock {
	lock := e.locks.add(slot)
	e.locks.setTag(slot, uint32(keyspace.GetPosition(request.Key)))
	e.lastSlot = slot
	e.lockCount++
	lock.Lock, lock.row, lock.GrantedAt, lock.Slot, lock.IsSettling = *request, row, now, slot, false
	row.key = lock.Key // A hot row would otherwise keep its first message in memory.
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
	if lock.Kind.IsEscrow() {
		row.reserve.add(&lock.Mutation)
		row.addPrimaryUnits(lock, lock.getDecrement())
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
		if row.locks.remove(lock); lock.Kind.IsEscrow() {
			row.reserve.remove(&lock.Mutation)
			row.addPrimaryUnits(lock, -lock.getDecrement())
		}
	}
	e.locks.remove(lock.Slot)
	e.lockCount--
	e.Unpin(row)
}
