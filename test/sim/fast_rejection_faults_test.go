package sim

import (
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// maxVoteDelay is below the silence after which a coordinator aborts a fast attempt.
const maxVoteDelay = 120 * time.Millisecond

// stallRejection places an order that breaks one or two rules. Its prewrites arrive twice, around a restock, and
// the gateway's decision is lost. A recovery's checks arrive in any order, and so find every mix of votes (S35).
func (f *injector) stallRejection() {
	w := f.workload
	placement := w.addProbeOrder()
	placement.Lines[0] = &jorvikv1.OrderLine{ItemId: w.drawItemID(), Quantity: drawElement[int64](f.Random(), 1, 500, 500)}
	if f.DrawBool(0.4) {
		placement.Amount = 2 * reservedAmount
	}
	duration := f.DrawDuration(maxVoteDelay, 600*time.Millisecond)
	f.logFault("stalled rejection", "order_id", placement.OrderId, "duration", duration)
	f.addMessageFilter(duration, func(message simenv.Message) bool {
		if containsCommand(message, kv.OpCloseAttempt) {
			f.After(f.DrawDuration(0, maxVoteDelay), func() { f.Deliver(message) })
			return false
		}
		return f.findServer(message.From) != nil || f.passGatewayRequest(message)
	})
	sendCall(w, (*order.Service).PlaceOrder, placement, func(*jorvikv1.PlaceOrderResponse, error) {
		f.runWhileActive(f.DrawDuration(0, duration), func() { w.lookUpState(placement) })
	})
	f.runWhileActive(f.DrawDuration(0, 2*maxVoteDelay), func() {
		sendOnce(w, (*order.Service).GetOutcome, &jorvikv1.GetOutcomeRequest{OrderId: placement.OrderId})
	})
	f.runWhileActive(f.drawShortDelay(), func() {
		startAdjustment(w, (*order.Service).AdjustStock, &jorvikv1.AdjustStockRequest{
			RequestId: formatID("adjustment", len(w.adjustments)), ItemId: placement.Lines[0].ItemId, Delta: placement.Lines[0].Quantity,
		})
	})
}

// passGatewayRequest drops a rejection. It repeats a fast prewrite later, and may drop the original.
func (f *injector) passGatewayRequest(message simenv.Message) (shouldSend bool) {
	if len(listFastPrewrites(message)) > 0 {
		f.After(f.DrawDuration(0, maxVoteDelay), func() { f.Deliver(message) })
		return f.DrawBool(0.7)
	}
	return !containsCommand(message, kv.OpReject)
}
