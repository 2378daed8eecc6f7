package mvcc

import "github.com/jorvik-market/jorvik/internal/kv"

// spareStandbyCount allows for standby orders that break another rule, or that repeat a decided order.
const spareStandbyCount = 32

// standbyOrders are the orders that a row has made wait or yield for locks that reserve nothing. They get any
// unit that those locks release, so once they are enough, a later order would wait in vain (S34).
type standbyOrders struct {
	// untilSlot is the last slot when the first of them arrived. They count while the row has a lock up to it.
	untilSlot kv.LockSlot
	// primaryHashes identifies them.
	primaryHashes map[uint64]bool
}

// admitStandby reports whether command, which lacks units only because of locks that reserve nothing, may wait for them.
func (e *Evaluator) admitStandby(row *Row, command *kv.Command, unreservedUnits uint64) bool {
	if row.standby == nil || row.locks.first.Slot > row.standby.untilSlot {
		row.standby = &standbyOrders{untilSlot: e.lastSlot, primaryHashes: map[uint64]bool{}}
	}
	orders, primaryHash := row.standby.primaryHashes, hashKey(command.GetPrimary())
	if uint64(len(orders)) < unreservedUnits+spareStandbyCount {
		orders[primaryHash] = true
	}
	return orders[primaryHash]
}
