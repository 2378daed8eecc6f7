package sim

import (
	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

var pathRefundCommitted = coverage.NewPath("sim_refund_committed")

// refundOrder captures an order, and sends refunds that race with each other and sometimes with the capture.
func (w *workload) refundOrder() {
	placement := w.drawOrder()
	if w.DrawBool(0.3) {
		w.startRefund(placement)
	}
	sendCall(w, (*order.Service).CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: placement.OrderId}, func(_ *jorvikv1.CaptureOrderResponse, err error) {
		for count := 1 + w.Random().IntN(3); count > 0 && err == nil && w.isRunning; count-- {
			w.startRefund(placement)
		}
	})
}

func (w *workload) startRefund(placement *jorvikv1.PlaceOrderRequest) {
	// The ID is that of an adjustment too, since they have separate namespaces.
	request := &jorvikv1.RefundOrderRequest{
		RequestId: formatID("adjustment", len(w.adjustments)+1), OrderId: placement.OrderId, Amount: 1 + w.Random().Int64N(placement.Amount/2+1),
	}
	for _, line := range placement.Lines {
		if w.DrawBool(0.4) {
			request.ReturnedLines = append(request.ReturnedLines, &jorvikv1.ReturnedLine{ItemId: line.ItemId, Quantity: 1})
			request.Amount /= 2
		}
	}
	startAdjustment(w, func(service *order.Service, request *jorvikv1.RefundOrderRequest, done func(*jorvikv1.RefundOrderResponse, error)) {
		service.RefundOrder(request, func(response *jorvikv1.RefundOrderResponse, err error) {
			if err == nil {
				pathRefundCommitted.Record()
			}
			done(response, err)
		})
	}, request)
}
