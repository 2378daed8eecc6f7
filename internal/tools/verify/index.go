package verify

import (
	"math"
	"time"

	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

const never = time.Duration(math.MaxInt64)

// orderCalls has the calls that name one order ID, in order of End.
type orderCalls struct {
	id        string
	calls     []*Call
	answer    *Call           // The first call that returned an outcome, or nil.
	finalRead *Call           // The read of the order in the final snapshot, or nil.
	record    *jorvikv1.Order // In the final snapshot, or nil.
}

func (o *orderCalls) getOutcome() *jorvikv1.Outcome {
	if o.answer == nil {
		return nil
	}
	return o.answer.getOutcome()
}

// findFirstSend returns the earliest Start of the calls with a request of type Request that were not
// refused, or never.
func findFirstSend[Request any](calls []*Call) time.Duration {
	first := never
	for _, call := range calls {
		if _, ok := call.Request.(Request); ok && !call.isRefused() {
			first = min(first, call.Start)
		}
	}
	return first
}

// adjustmentRequest is an adjustment of stock or of a balance, or a block.
type adjustmentRequest interface {
	GetRequestId() string
	GetReason() string
}

// adjustmentCalls has the calls with one request ID, in order of End.
type adjustmentCalls struct {
	request adjustmentRequest
	calls   []*Call
	answer  *Call // The first call with a final result, or nil.
}

// getCommitTS returns 0 unless the adjustment committed.
func (a *adjustmentCalls) getCommitTS() uint64 {
	if a.answer == nil {
		return 0
	}
	return a.answer.getAdjustmentTS()
}

// getChange returns the delta, the counter that orders also change, and the total that they do not. A block has zeros.
func (a *adjustmentCalls) getChange() (delta int64, available, total counterKey) {
	switch request := a.request.(type) {
	case *jorvikv1.AdjustStockRequest:
		return request.Delta, counterKey{kind: counterStock, id: request.ItemId}, counterKey{kind: counterSupplied, id: request.ItemId}
	case *jorvikv1.AdjustBalanceRequest:
		return request.Delta, counterKey{kind: counterBalance, id: request.ShopperId}, counterKey{kind: counterFunded, id: request.ShopperId}
	}
	return 0, counterKey{}, counterKey{}
}

// getBoundedChange returns the delta, and the counter that it must not make negative.
func (a *adjustmentCalls) getBoundedChange() (delta int64, bounded counterKey) {
	delta, available, total := a.getChange()
	if request, _ := a.request.(*jorvikv1.AdjustStockRequest); request.GetAllowShortfall() {
		return delta, total
	}
	return delta, available
}

func hasFinalResult(call *Call) bool {
	return call.Code == codes.OK || call.Code == codes.FailedPrecondition
}

// index groups calls by the identifier that they name. Slices are in order of first appearance.
type index struct {
	orders          []*orderCalls
	ordersByID      map[string]*orderCalls
	adjustments     []*adjustmentCalls
	adjustmentsByID map[string]*adjustmentCalls
}

func newIndex(calls []*Call) *index {
	x := &index{ordersByID: map[string]*orderCalls{}, adjustmentsByID: map[string]*adjustmentCalls{}}
	for _, call := range calls {
		switch request := call.Request.(type) {
		case *jorvikv1.GetOrderRequest, *jorvikv1.ListLedgerEntriesRequest: // Checked as a read.
		case interface{ GetOrderId() string }:
			order := x.getOrder(request.GetOrderId())
			if order.calls = append(order.calls, call); order.answer == nil && call.getOutcome() != nil {
				order.answer = call
			}
		case adjustmentRequest:
			x.addAdjustment(request, call)
		case *jorvikv1.ReadSnapshotRequest:
			if call.IsFinal && call.Code == codes.OK {
				x.addFinalRead(request, call)
			}
		}
	}
	return x
}

func (x *index) getOrder(orderID string) *orderCalls {
	order := x.ordersByID[orderID]
	if order == nil {
		order = &orderCalls{id: orderID}
		x.orders, x.ordersByID[orderID] = append(x.orders, order), order
	}
	return order
}

func (x *index) addAdjustment(request adjustmentRequest, call *Call) {
	adjustment := x.adjustmentsByID[request.GetRequestId()]
	if adjustment == nil {
		adjustment = &adjustmentCalls{request: request}
		x.adjustments, x.adjustmentsByID[request.GetRequestId()] = append(x.adjustments, adjustment), adjustment
	}
	if adjustment.calls = append(adjustment.calls, call); adjustment.answer == nil && hasFinalResult(call) {
		adjustment.answer = call
	}
}

func (x *index) addFinalRead(request *jorvikv1.ReadSnapshotRequest, call *Call) {
	for _, orderID := range request.OrderIds {
		x.getOrder(orderID).finalRead = call
	}
	for _, record := range call.Response.(*jorvikv1.ReadSnapshotResponse).Orders {
		x.getOrder(record.OrderId).record = record
	}
}
