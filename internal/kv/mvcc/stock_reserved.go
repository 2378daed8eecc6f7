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
	pathReservedForStandby   = coverage.NewPath("stock_reserved_for_standby_orders")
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
	if !e.isSelling(row, command.StartTS, now) {
		return false
	}
	reservedUnits := row.reservingLocks.sumOtherUnits(command.GetPrimary())
	if !row.fitsBeside(reservedUnits, &command.Mutation) {
		pathReservedWhileSelling.Record()
		return true
	}
	if e.admitStandby(row, command, uint64(row.counter.value-command.Bound)-reservedUnits) {
		return false
	}
	pathReservedForStandby.Record()
	return true
}

// fitsBeside reports whether the row's committed value covers both lockedUnits and decrement.
func (r *Row) fitsBeside(lockedUnits uint64, decrement *kv.Mutation) bool {
	return hasDistance(decrement.Bound, r.counter.value-int64(lockedUnits), -uint64(decrement.Delta))
}
