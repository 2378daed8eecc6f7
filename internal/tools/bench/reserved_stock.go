package bench

import (
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/reservation"
)

// No answer shows a lock, so STOCK_RESERVED is judged by where the units went. An order that was itself rejected for
// the item cannot explain it, or such answers would explain each other: the units were sold, or another order failed.

// reservedTick is the resolution of the answers and the failed orders, which the margin of the check dwarfs.
const reservedTick = 250 * time.Millisecond

// recordReserved keeps the item's first STOCK_RESERVED of each reservedTick.
func (l *ledger) recordReserved(line orderLine, due, now time.Duration) {
	item, dueMs := &l.items[line.item], roundDown(due, reservedTick)
	if int64(dueMs) < item.reservedUntilMs.Load() {
		return
	}
	raise(&item.reservedUntilMs, int64(dueMs)+1)
	item.mutex.Lock()
	defer item.mutex.Unlock()
	item.history.Reserved = append(item.history.Reserved, stockEvent{dueMs, roundUp(now, time.Millisecond) - dueMs, uint32(line.quantity)})
}

// addFailedOrder takes an order that was sent and has not committed.
func (l *ledger) addFailedOrder(o *order, status orderStatus) {
	reason := status.getRejectReason()
	if len(o.lines) == 1 && (reason == jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT || reason == jorvikv1.RejectReason_REJECT_REASON_STOCK_RESERVED) {
		return
	}
	for _, line := range o.lines {
		if history := &l.items[line.item].history; len(history.Reserved) > 0 {
			history.Failures.addUnits(roundDown(o.due, reservedTick), uint32(line.quantity))
		}
	}
}

// checkReserved finds a STOCK_RESERVED around which the item kept enough units for any order, even if
// every failed order had locked its own. clockMarginMs covers the clocks of the workers.
func (r *Report) checkReserved(item int, history *itemHistory, clockMarginMs int64) {
	marginMs := clockMarginMs + r.Stock.MaxLatencyMs + (reservation.LateLockMargin + reservedTick).Milliseconds()
	getSold, getReturned, getFailed := history.Sales.accumulate(), history.Returns.accumulate(), history.Failures.accumulate()
	// The orders of a worker that never got this answer may all have taken their units from the start.
	initial := r.Stock.Initial - (r.Stock.Ordered[item] - history.ExaminedUnits)
	for _, answer := range history.Reserved {
		startMs, endMs := int64(answer.atMs)-marginMs, int64(answer.atMs+answer.durationMs)+marginMs
		lowest := initial + getReturned(startMs) - getSold(endMs) - (getFailed(endMs) - getFailed(startMs))
		if lowest >= r.Run.Spec.MaxQuantity {
			r.addViolation("an order for %d of %s%d was answered STOCK_RESERVED, but at least %d units were free from %d to %d ms",
				answer.units, r.Stock.ItemPrefix, item, lowest, startMs, endMs)
			return
		}
	}
}
