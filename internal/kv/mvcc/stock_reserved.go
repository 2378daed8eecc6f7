package mvcc

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// A placement's decrement of stock that fits only if other locks settle in its favor may fail with
// kv.StatusReserved instead of waiting for them (S34). The failure changes no state.

var (
	pathReservedWhileSelling = coverage.NewPath("stock_reserved_while_selling")
	pathReservedAfterWait    = coverage.NewPath("stock_reserved_after_wait")
)

// failsAsReserved reports whether command, which would wait on row, gets kv.StatusReserved instead.
func (e *Evaluator) failsAsReserved(row *Row, command *kv.Command, now time.Duration) bool {
	first := row.locks.first
	if !command.IsStockDecrement() || first == nil || !first.kind.IsEscrow() || row.isBehindExclusiveChange(&command.Lock) {
		return false
	}
	// Overlapping increments that roll back would otherwise keep a waiter until its timeout.
	hasOutlivedLocks := command.QueuedAtSlot != 0 && first.Slot > command.QueuedAtSlot
	if hasOutlivedLocks && !row.fitsBeside(0, &command.Mutation) {
		pathReservedAfterWait.Record()
		return true
	}
	if e.isSelling(row, command.StartTS, now) && !row.fitsBeside(row.sumCompetingUnits(command), &command.Mutation) {
		pathReservedWhileSelling.Record()
		return true
	}
	return false
}

// fitsBeside reports whether the row's committed value covers both lockedUnits and decrement.
func (r *Row) fitsBeside(lockedUnits uint64, decrement *kv.Mutation) bool {
	return hasDistance(decrement.Bound, r.counter.value-int64(lockedUnits), -uint64(decrement.Delta))
}

// sumCompetingUnits returns the locked decrements that may reject command. It omits those of the command's
// own order ID. With AwaitsYoungerLocks it also omits the younger ones, or two carts could reject each other.
func (r *Row) sumCompetingUnits(command *kv.Command) uint64 {
	ownHash := hashKey(command.GetPrimary())
	units := r.reserve.decrements - r.getUnitsByPrimary()[ownHash]
	if !command.AwaitsYoungerLocks || command.Priority == 0 || r.sharedCount > maxComparedLockCount {
		return units
	}
	for lock := r.locks.first; lock != nil; lock = lock.NextInRow() {
		if isOlder(&command.Attempt, &lock.Attempt) && hashKey(lock.GetPrimary()) != ownHash {
			units -= lock.getDecrement()
		}
	}
	return units
}

// getUnitsByPrimary builds unitsByPrimary on first use, so that a counter with ample stock never has it.
func (r *Row) getUnitsByPrimary() map[uint64]uint64 {
	if r.unitsByPrimary == nil {
		r.unitsByPrimary = map[uint64]uint64{}
		for lock := r.locks.first; lock != nil; lock = lock.NextInRow() {
			r.addPrimaryUnits(lock, lock.getDecrement())
		}
	}
	return r.unitsByPrimary
}

// addPrimaryUnits keeps unitsByPrimary current, if the row has it. The sum wraps, so a negated units subtracts.
func (r *Row) addPrimaryUnits(lock *Lock, units uint64) {
	if r.unitsByPrimary == nil {
		return
	}
	hash := hashKey(lock.GetPrimary())
	if r.unitsByPrimary[hash] += units; r.unitsByPrimary[hash] == 0 {
		delete(r.unitsByPrimary, hash)
	}
}

// getDecrement returns the units that an escrow lock takes, which is zero for an increment.
func (l *Lock) getDecrement() uint64 { return -uint64(min(l.delta, 0)) }
