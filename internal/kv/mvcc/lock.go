package mvcc

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// Lock is a granted lock in the leader's view. It is reused once it settles, so
// a caller must not keep it across calls of the Evaluator.
type Lock struct {
	kv.Lock
	// GrantedAt is the time that the caller gave when the lock was granted.
	GrantedAt time.Duration
	// Sequence numbers the locks of an Evaluator in the order of their grants.
	Sequence uint64
	// IsSettling belongs to the caller, which asks the primary once per lock.
	IsSettling bool

	row          *Row
	nextInBucket *Lock
	slot         slotIndex
	links        [listCount]struct{ previous, next *Lock }
}

// Each lock is in two lists, both ordered by Sequence.
const (
	inRow = iota
	inShard
	listCount
)

// NextInRow returns the next younger lock on the same key, or nil.
func (l *Lock) NextInRow() *Lock { return l.links[inRow].next }

// NextInShard returns the next younger lock on any key, or nil.
func (l *Lock) NextInShard() *Lock { return l.links[inShard].next }

type lockList struct {
	first, last *Lock
}

func (l *lockList) add(lock *Lock, list int) {
	lock.links[list].previous = l.last
	if l.last == nil {
		l.first = lock
	} else {
		l.last.links[list].next = lock
	}
	l.last = lock
}

func (l *lockList) remove(lock *Lock, list int) {
	link := lock.links[list]
	if link.previous == nil {
		l.first = link.next
	} else {
		link.previous.links[list].next = link.next
	}
	if link.next == nil {
		l.last = link.previous
	} else {
		link.next.links[list].previous = link.previous
	}
}

// FindLock returns the lock of the attempt startTS on row, or nil.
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
func (e *Evaluator) addLock(row *Row, lock *Lock, request *kv.Lock, now time.Duration) {
	e.lockSequence++
	e.lockCount++
	lock.Lock, lock.row, lock.GrantedAt, lock.Sequence = *request, row, now, e.lockSequence
	if row.inlineLock == nil {
		row.inlineLock, row.inlineStartTS = lock, lock.StartTS
	} else {
		e.sharedLocks.add(lock)
		row.sharedCount++
	}
	row.pinCount++
	row.locks.add(lock, inRow)
	e.locks.add(lock, inShard)
	if lock.Kind.IsEscrow() {
		row.reserve.add(&lock.Mutation)
		row.addPrimaryUnits(lock, lock.getDecrement())
	}
}

// allocateLock returns an unused lock with a free slot.
func (e *Evaluator) allocateLock() *Lock {
	if lock := popFree(&e.freeLocks); lock != nil {
		return lock
	}
	e.slotCount++
	return &Lock{slot: e.slotCount - 1}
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
	if lock.Kind.IsEscrow() {
		row.reserve.remove(&lock.Mutation)
		row.addPrimaryUnits(lock, -lock.getDecrement())
	}
	row.locks.remove(lock, inRow)
	e.locks.remove(lock, inShard)
	e.lockCount--
	*lock = Lock{slot: lock.slot}
	e.freeLocks = append(e.freeLocks, lock)
	e.Unpin(row)
}
