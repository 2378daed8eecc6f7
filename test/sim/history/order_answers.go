package history

import (
	"math"
	"slices"

	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/tools/reservation"
)

// checkOrderErrors checks the parts of an order's answers that are not its outcome.
func (c *checker) checkOrderErrors(o *order) {
	for _, call := range o.calls {
		if call.isInconclusive() {
			continue
		}
		if request, isExtension := call.Request.(*jorvikv1.ExtendHoldRequest); isExtension {
			if !c.isExtensionAnswerValid(o, call, request) {
				c.report(HoldDeadline, "%v, but the order ends as {%v}", call, o.getRecordAt(math.MaxUint64))
			}
			continue
		}
		if _, isCapture := call.Request.(*jorvikv1.CaptureOrderRequest); isCapture && call.hasCode(codes.FailedPrecondition) && c.mayHaveTimedOut(o, call) {
			continue
		}
		if promise := o.findBrokenPromise(call); promise != "" {
			c.report(promise, "%v, but the order ends as {%v}, with the outcome from %v", call, o.record, o.outcomeCall)
		}
	}
}

// mayHaveTimedOut reports whether o was never captured, and the oracle can have reached its last expires_at during call.
func (c *checker) mayHaveTimedOut(o *order, call *Call) bool {
	return o.record.GetExpiresAt() != nil && o.record.State != stateCaptured &&
		c.timeline.findCeiling(call.End) >= uint64(keyspace.NewTimestamp(o.getRecordAt(math.MaxUint64).ExpiresAt.AsTime()))
}

// findBrokenPromise returns the empty Promise if the answer to call is valid.
func (o *order) findBrokenPromise(call *Call) Promise {
	require := func(condition bool, promise Promise) Promise {
		if condition {
			return ""
		}
		return promise
	}
	_, isPlacement := call.Request.(*jorvikv1.PlaceOrderRequest)
	_, isLookup := call.Request.(*jorvikv1.GetOutcomeRequest)
	_, isCapture := call.Request.(*jorvikv1.CaptureOrderRequest)
	_, isCancel := call.Request.(*jorvikv1.CancelOrderRequest)
	finalState := o.record.GetState()
	switch {
	case isPlacement && call.hasCode(codes.AlreadyExists):
		return require(o.outcome.Status != statusAborted && slices.ContainsFunc(o.findPlacements(), func(other *Call) bool {
			return other.Start < call.End && !haveSameContents(other, call)
		}), OneOutcome)
	case isLookup && call.hasCode(codes.NotFound):
		return require(call.Start < o.outcomeCall.End, RealTimeOrder)
	case isCapture && call.hasCode(codes.NotFound):
		return require(o.record == nil || call.Start < o.outcomeCall.End, RealTimeOrder)
	case isCapture && call.hasCode(codes.FailedPrecondition):
		return require(finalState == stateCancelled && findFirstStart[*jorvikv1.CancelOrderRequest](o.calls) < call.End, TrueRejection)
	case isCancel && call.hasCode(codes.FailedPrecondition):
		return require(finalState == stateCaptured && findFirstStart[*jorvikv1.CaptureOrderRequest](o.calls) < call.End, TrueRejection)
	case call.Err != nil:
		return DocumentedError
	case isCapture:
		return require(call.Response.(*jorvikv1.CaptureOrderResponse).Order.GetState() == stateCaptured, OneOutcome)
	case isCancel:
		return require(o.record == nil || call.Response.(*jorvikv1.CancelOrderResponse).Order.GetState().IsReleased(), OneOutcome)
	}
	switch state := getAnsweredState(call); state {
	case jorvikv1.OrderState_ORDER_STATE_UNSPECIFIED:
		return ""
	case stateHeld:
		return require(finalState == stateHeld || o.record != nil && call.Start < o.recordCall.End, RealTimeOrder)
	default:
		return require(state == finalState, OneOutcome)
	}
}

// getAnsweredState returns the state beside the outcome in the response of call, if there is one.
func getAnsweredState(call *Call) (state jorvikv1.OrderState) {
	if response, hasState := call.Response.(interface{ GetState() jorvikv1.OrderState }); hasState {
		state = response.GetState()
	}
	return state
}

func (c *checker) collectReservationEvidence() {
	var calls []reservation.Call
	for _, call := range c.history.Calls {
		calls = append(calls, reservation.Call{Request: call.Request, Response: call.Response, Start: call.startTime, End: call.endTime})
	}
	c.evidence = reservation.CollectEvidence(calls)
}

func (c *checker) checkOrderRejection(o *order) {
	if o.outcome.Status != statusRejected {
		return
	}
	placements := o.findPlacements()
	for _, placement := range placements {
		if c.isRejectionTrue(o, placement) {
			return
		}
	}
	c.report(TrueRejection, "%v, but the reason held in none of the snapshots %v after %v",
		o.outcomeCall, c.timeline.findWindow(placements[0].Start, o.outcomeCall.End), placements[0])
}

func (c *checker) isRejectionTrue(o *order, placement *Call) bool {
	contents := placement.Request.(*jorvikv1.PlaceOrderRequest)
	interval := c.timeline.findWindow(placement.Start, o.outcomeCall.End)
	wasBelow := func(key entityKey, amount int64) bool {
		lowest, _ := c.getEntity(key).getValueRange(interval)
		return c.getEntity(key).knownInstant != never && lowest < amount
	}
	wasAbsent := func(key entityKey) bool { return key.id != "" && placement.Start < c.getEntity(key).knownInstant }

	line := &jorvikv1.OrderLine{}
	if index := slices.IndexFunc(contents.Lines, func(each *jorvikv1.OrderLine) bool { return each.ItemId == o.outcome.ItemId }); index >= 0 {
		line = contents.Lines[index]
	}
	item, account, coupon := entityKey{kindItem, line.ItemId}, entityKey{kindAccount, contents.ShopperId}, entityKey{kindCoupon, contents.CouponCode}
	switch o.outcome.RejectReason {
	case jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT:
		return wasBelow(item, line.Quantity)
	case jorvikv1.RejectReason_REJECT_REASON_STOCK_RESERVED:
		rejection := reservation.Rejection{OrderID: o.id, Line: line, FirstSend: placement.startTime, AnsweredAt: o.outcomeCall.endTime}
		return c.getEntity(item).knownInstant != never && c.evidence.IsPossible(rejection, c.getEntity(item).initial)
	case jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED:
		return wasBelow(coupon, 1)
	case jorvikv1.RejectReason_REJECT_REASON_INSUFFICIENT_FUNDS:
		return wasBelow(account, contents.Amount)
	case jorvikv1.RejectReason_REJECT_REASON_LIMIT_EXCEEDED:
		_, purchased := c.getEntity(getPurchasedKey(contents, line)).getValueRange(interval)
		return line.PerShopperLimit > 0 && purchased+line.Quantity > line.PerShopperLimit
	case jorvikv1.RejectReason_REJECT_REASON_NOT_ON_SALE:
		return c.getEntity(item).wasOffSale(interval)
	case jorvikv1.RejectReason_REJECT_REASON_ACCOUNT_BLOCKED:
		return c.getEntity(account).wasOffSale(interval)
	case jorvikv1.RejectReason_REJECT_REASON_COUPON_REVOKED:
		return c.getEntity(coupon).wasRevoked(o.outcomeCall)
	case jorvikv1.RejectReason_REJECT_REASON_ITEM_NOT_FOUND:
		return wasAbsent(item)
	case jorvikv1.RejectReason_REJECT_REASON_COUPON_NOT_FOUND:
		return wasAbsent(coupon)
	case jorvikv1.RejectReason_REJECT_REASON_ACCOUNT_NOT_FOUND:
		return wasAbsent(account)
	default:
		return false
	}
}
