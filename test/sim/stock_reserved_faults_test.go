package sim

import (
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// stallLastUnit makes an order wait for the lock on a new item's only unit, while a restock locks behind it.
// When the first lock commits, only the uncommitted restock could serve the waiter (S34, rule 4).
func (f *injector) stallLastUnit() {
	w := f.workload
	first, second := w.addProbeOrder(), w.addProbeOrder()
	itemID := "item-of-" + first.OrderId
	first.Lines[0].ItemId, second.Lines[0].ItemId = itemID, itemID
	creation := &jorvikv1.CreateItemsRequest{Items: []*jorvikv1.Item{{ItemId: itemID, Stock: 1}}}
	sendCall(w, (*order.Service).CreateItems, creation, func(*jorvikv1.CreateItemsResponse, error) {
		f.runWhileActive(maxVoteDelay, func() {
			delay := f.DrawDuration(maxVoteDelay/2, maxVoteDelay)
			f.logFault("stalled last unit", "item_id", itemID, "delay", delay)
			f.delaySettlements(delay, 2*delay)
			w.placeOrder(first)
			f.runWhileActive(delay/3, func() { w.placeOrder(second) })
			f.runWhileActive(2*delay/3, func() {
				restock := &jorvikv1.AdjustStockRequest{RequestId: formatID("adjustment", len(w.adjustments)), ItemId: itemID, Delta: 1}
				startAdjustment(w, (*order.Service).AdjustStock, restock)
			})
		})
	})
}

// delaySettlements adds delay to each message of the next duration that commits a primary or recovers its attempt.
func (f *injector) delaySettlements(delay, duration time.Duration) {
	f.addMessageFilter(duration, func(message simenv.Message) bool {
		if !containsCommand(message, kv.OpCommitAnswered, kv.OpCommitPrimary, kv.OpCloseAttempt) {
			return true
		}
		f.After(delay, func() { f.Deliver(message) })
		return false
	})
}
