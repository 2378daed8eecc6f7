package sim

import (
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// stallCapture places an order and captures it shortly before expires_at. The capture's locks may
// arrive after that time and after a read, and its coordinator's decision is lost, so a recovery decides.
func (f *injector) stallCapture() {
	const holdTimeout = 600 * time.Millisecond
	placement := f.workload.addProbeOrder()
	if f.scenario.maxHoldTimeout > 0 {
		placement.HoldTimeoutMs = uint32(holdTimeout.Milliseconds())
	}
	sendCall(f.workload, (*order.Service).PlaceOrder, placement, func(_ *jorvikv1.PlaceOrderResponse, err error) {
		if err == nil {
			f.runWhileActive(holdTimeout-f.DrawDuration(0, 120*time.Millisecond), func() { f.sendStalledCapture(placement) })
		}
	})
}

func (f *injector) sendStalledCapture(placement *jorvikv1.PlaceOrderRequest) {
	// The delay is below the silence after which a coordinator aborts a fast attempt.
	delay := f.DrawDuration(0, 120*time.Millisecond)
	f.logFault("stalled capture", "order_id", placement.OrderId, "delay", delay)
	f.delayFastPrewrites(delay)
	f.addMessageFilter(delay+100*time.Millisecond, func(message simenv.Message) bool {
		return !containsCommand(message, kv.OpCommitAnswered, kv.OpAbort)
	})
	f.workload.captureAndLookUp(placement)
	f.runWhileActive(delay*9/10, func() { f.workload.readEffects(placement) })
	f.runWhileActive(delay+10*time.Millisecond, func() { f.workload.lookUpState(placement) })
}

// captureAndLookUp asks for the order's state while the capture's commit may still be unsent.
func (w *workload) captureAndLookUp(placement *jorvikv1.PlaceOrderRequest) {
	request := &jorvikv1.CaptureOrderRequest{OrderId: placement.OrderId}
	sendCall(w, (*order.Service).CaptureOrder, request, func(_ *jorvikv1.CaptureOrderResponse, err error) {
		if err == nil && w.isRunning {
			w.lookUpState(placement)
		}
	})
}

// lookUpState sends the calls that return an order's state without a snapshot (S23). A gateway answers
// a repeat of its own placement from a lookup, so the second repeat may reach another one.
func (w *workload) lookUpState(placement *jorvikv1.PlaceOrderRequest) {
	sendOnce(w, (*order.Service).PlaceOrder, placement)
	sendOnce(w, (*order.Service).PlaceOrder, placement)
	sendOnce(w, (*order.Service).ResolveOrder, &jorvikv1.ResolveOrderRequest{OrderId: placement.OrderId})
	sendOnce(w, (*order.Service).GetOutcome, &jorvikv1.GetOutcomeRequest{OrderId: placement.OrderId})
}
