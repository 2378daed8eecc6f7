package mvcc

import "github.com/jorvik-market/jorvik/internal/kv"

// spareStandbyCount allows for standby orders that will break another rule, or whose gateway has stopped.
const spareStandbyCount = 32

// standbyOrders are the undecided orders that a row has made wait or yield for locks that reserve nothing, and that reserve
// nothing themselves. They get any unit that those locks release, so once they are enough, a later order would wait in vain (S34).
type standbyOrders struct {
	// untilSlot is the last slot when the first of them arrived. They count while the row has a lock up to it.
	untilSlot kv.LockSlot
	// primaryHashes identifies them.
	primaryHashes map[uint64]bool
}

// admitStandby reports whether command, which lacks units only because of locks that reserve nothing, may wait for them.
func (e *Evaluator) admitStandby(row *Row, command *kv.Command, unreservedUnits uint64) bool {
	if row.expireStandby(); row.standby == nil {
		row.standby = &standbyOrders{untilSlot: e.lastSlot, primaryHashes: map[uint64]bool{}}
	}
	orders, primaryHash := row.standby.primaryHashes, hashKey(command.GetPrimary())
	switch {
	case orders[primaryHash] || row.reservingLocks.hasOrder(primaryHash) || e.decidedOrders.contains(row.hash^primaryHash):
	case uint64(len(orders)) >= unreservedUnits+spareStandbyCount:
		return false
	case !command.MayBeRepeat:
		orders[primaryHash] = true
	}
	return true
}

func (r *Row) expireStandby() {
	if r.standby != nil && (r.locks.first == nil || r.locks.first.Slot > r.standby.untilSlot) {
		r.standby = nil
	}
}

// removeStandby takes the primary of an order that no longer waits for the row.
func (r *Row) removeStandby(primary []byte) {
	if r.expireStandby(); r.standby != nil {
		delete(r.standby.primaryHashes, hashKey(primary))
	}
}
