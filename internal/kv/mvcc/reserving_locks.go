package mvcc

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/kv"
)

// Only a reserving lock fails other orders, and only one for each order ID (S34). That is known
// to one leader alone. Omitting a lock only turns a failure into a wait, so hashes may collide.

const (
	// scarcityFactor lets the locks that were granted from ample stock settle before a steady sale reaches its last unit.
	scarcityFactor = 8
	// resaleScarcityFactor replaces it on a row that has had a reserving lock. Its units return in bursts that sell at once.
	resaleScarcityFactor = 256
	// decidedOrderCount is the least number of orders that decidedOrders remembers.
	decidedOrderCount = 4096
)

// isScarce reports whether the lock of a grantable command should reserve its units, because others may soon lack them.
func (e *Evaluator) isScarce(row *Row, command *kv.Command, now time.Duration) bool {
	if !command.IsStockDecrement() {
		return false
	}
	lockedUnits := row.reserve.decrements - uint64(command.Delta)
	freeUnits := uint64(row.counter.value) - uint64(command.Bound) - lockedUnits
	factor := uint64(scarcityFactor)
	if row.reservingLocks != nil {
		factor = resaleScarcityFactor
	}
	// In a burst, the item is selling as soon as the present locks commit.
	return freeUnits/factor < lockedUnits && (row.sharedCount >= sellingScore/commitScore || e.isSelling(row, command.StartTS, now))
}

// reservingLocks holds the locks of one row that reserve their units. The methods accept nil.
type reservingLocks struct {
	// byPrimary is keyed by the hash of the lock's primary key.
	byPrimary map[uint64]*Lock
	units     uint64
}

// sumOtherUnits returns the units that are reserved for other orders than that of primary.
func (r *reservingLocks) sumOtherUnits(primary []byte) uint64 {
	if r == nil || r.units == 0 {
		return 0
	}
	if own := r.byPrimary[hashKey(primary)]; own != nil {
		return r.units - own.getDecrement()
	}
	return r.units
}

func (r *reservingLocks) hasOrder(primaryHash uint64) bool {
	return r != nil && r.byPrimary[primaryHash] != nil
}

func (r *reservingLocks) removeLock(lock *Lock) {
	if r == nil || r.units == 0 {
		return
	}
	if primaryHash := hashKey(lock.GetPrimary()); r.byPrimary[primaryHash] == lock {
		r.removeOrder(primaryHash)
	}
}

func (r *reservingLocks) removeOrder(primaryHash uint64) {
	if r.hasOrder(primaryHash) {
		r.units -= r.byPrimary[primaryHash].getDecrement()
		delete(r.byPrimary, primaryHash)
	}
}

// decidedOrders holds the recent calls of endReservation, each as the hash of its row combined with that of its primary.
// A prewrite that was queued or delayed until then, as that of a second send may be, reserves nothing.
type decidedOrders struct{ current, previous map[uint64]bool }

func (s *decidedOrders) add(hash uint64) {
	if s.current == nil || len(s.current) == decidedOrderCount {
		s.previous, s.current = s.current, map[uint64]bool{}
	}
	s.current[hash] = true
}

func (s *decidedOrders) contains(hash uint64) bool { return s.current[hash] || s.previous[hash] }

// addReservation makes a new lock the one that reserves units for its order.
func (e *Evaluator) addReservation(lock *Lock) {
	row, primaryHash := lock.row, hashKey(lock.GetPrimary())
	if e.decidedOrders.contains(row.hash ^ primaryHash) {
		return
	}
	if row.reservingLocks == nil {
		row.reservingLocks = &reservingLocks{byPrimary: map[uint64]*Lock{}}
	}
	row.reservingLocks.removeOrder(primaryHash)
	row.reservingLocks.byPrimary[primaryHash] = lock
	row.reservingLocks.units += lock.getDecrement()
}

// endReservation takes the primary of an order that has an outcome, so that none of its other attempts can commit.
func (e *Evaluator) endReservation(row *Row, primary []byte) {
	primaryHash := hashKey(primary)
	row.reservingLocks.removeOrder(primaryHash)
	row.removeStandby(primary)
	e.decidedOrders.add(row.hash ^ primaryHash)
}

// getDecrement returns the units that a decrement's lock takes.
func (l *Lock) getDecrement() uint64 { return -uint64(l.delta) }
