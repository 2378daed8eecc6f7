package sim

import (
	"time"

	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

var (
	pathRefundCommitted  = coverage.NewPath("sim_refund_committed")
	pathReleaseCommitted = coverage.NewPath("sim_release_committed")
)

func (w *workload) refundOrder() { w.captureAndRefund(w.drawOrder()) }

// captureAndRefund sends refunds that race with each other and sometimes with the capture.
func (w *workload) captureAndRefund(placement *jorvikv1.PlaceOrderRequest) {
	if w.DrawBool(0.3) {
		w.startRefund(placement)
	}
	sendCall(w, (*order.Service).CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: placement.OrderId}, func(_ *jorvikv1.CaptureOrderResponse, err error) {
		for count := 1 + w.Random().IntN(3); count > 0 && err == nil && w.isRunning; count-- {
			w.startRefund(placement)
		}
	})
}

// releaseOrder sends releases that race with each other, and often with a capture, a cancellation or refunds.
func (w *workload) releaseOrder() {
	placement := w.drawOrder()
	for count := 1 + w.Random().IntN(2); count > 0; count-- {
		w.startRelease(placement)
	}
	w.After(w.DrawDuration(0, drawElement(w.Random(), 0, 5*time.Millisecond, 50*time.Millisecond)), func() {
		switch {
		case !w.isRunning:
		case w.DrawBool(0.3):
			w.captureAndRefund(placement)
		case w.DrawBool(0.6):
			w.closeOrder(placement.OrderId, w.DrawBool(0.5))
		}
	})
}

// drawPart returns a request ID that an adjustment has too, since each kind has its own namespace.
func (w *workload) drawPart(placement *jorvikv1.PlaceOrderRequest) (requestID string, amount int64, lines []*jorvikv1.ReturnedLine) {
	amount = 1 + w.Random().Int64N(placement.Amount/2+1)
	for _, line := range placement.Lines {
		if w.DrawBool(0.4) {
			lines, amount = append(lines, &jorvikv1.ReturnedLine{ItemId: line.ItemId, Quantity: 1}), amount/2
		}
	}
	return formatID("adjustment", len(w.adjustments)+1), amount, lines
}

func (w *workload) startRefund(placement *jorvikv1.PlaceOrderRequest) {
	request := &jorvikv1.RefundOrderRequest{OrderId: placement.OrderId}
	request.RequestId, request.Amount, request.ReturnedLines = w.drawPart(placement)
	startAdjustment(w, countSuccesses((*order.Service).RefundOrder, pathRefundCommitted.Record), request)
}

func (w *workload) startRelease(placement *jorvikv1.PlaceOrderRequest) {
	request := &jorvikv1.ReleaseOrderRequest{OrderId: placement.OrderId}
	request.RequestId, request.Amount, request.ReturnedLines = w.drawPart(placement)
	startAdjustment(w, countSuccesses((*order.Service).ReleaseOrder, pathReleaseCommitted.Record), request)
}

func countSuccesses[Request, Response proto.Message](invoke method[Request, Response], count func()) method[Request, Response] {
	return func(service *order.Service, request Request, done func(Response, error)) {
		invoke(service, request, func(response Response, err error) {
			if err == nil {
				count()
			}
			done(response, err)
		})
	}
}
