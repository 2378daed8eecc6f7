package verify

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// checkDurability checks that the final snapshot has exactly the orders that were answered
// "committed", and every acknowledged capture and cancellation.
func checkDurability(a *analysis, result *Result) {
	for _, order := range a.orders {
		outcome := order.getOutcome()
		isCommitted := outcome.GetStatus() == jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED
		result.expect(isCommitted == (order.record != nil) && outcome.GetCommitTs() == order.record.GetCommitTs(),
			"the final record of %s is {%v}, after %v", order.id, order.record, order.answer)
		for _, call := range order.calls {
			if record := call.getRecord(); record != nil {
				expected := order.record
				if call.isHeldChange() {
					expected = a.getRecord(order.id, record.GetChangeTS())
				}
				result.expect(proto.Equal(record, expected), "the final record of %s is {%v}, after %v", order.id, order.record, call)
			}
		}
	}
}

// checkOneOutcome checks that all answers for an order ID or a request ID are equal.
func checkOneOutcome(a *analysis, result *Result) {
	for _, order := range a.orders {
		for _, call := range order.calls {
			if call != order.answer && call.getOutcome() != nil {
				result.expect(proto.Equal(call.getOutcome(), order.getOutcome()), "%v contradicts %v", call, order.answer)
			}
		}
	}
	for _, adjustment := range a.adjustments {
		for _, call := range adjustment.calls {
			if call != adjustment.answer && hasFinalResult(call) {
				result.expect(call.getAdjustmentTS() == adjustment.getCommitTS(), "%v contradicts %v", call, adjustment.answer)
			}
		}
	}
}

// checkResolution checks that no result stayed unknown once the faults had ended.
func checkResolution(a *analysis, result *Result) {
	for _, order := range a.orders {
		result.expect(order.answer != nil && order.finalRead != nil, "order %s has no outcome, or was not read at the end", order.id)
	}
	for _, adjustment := range a.adjustments {
		result.expect(adjustment.answer != nil, "adjustment %s has no result", adjustment.request.GetRequestId())
	}
}

// checkReplies checks that each reply is one that the API documents for its request.
func checkReplies(a *analysis, result *Result) {
	snapshotTimes := map[uint64]time.Duration{} // The Start of a fresh read that returned each snapshot_ts.
	for _, call := range a.calls {
		if call.getRequestedTS() == 0 && call.getSnapshotTS() != 0 {
			snapshotTimes[call.getSnapshotTS()] = call.Start
		}
		snapshotTime, isFromRead := snapshotTimes[call.getRequestedTS()]
		hasExpired := call.Code == codes.OutOfRange && isFromRead && call.End-snapshotTime > snapshotLifetime
		result.expect(gatewaypool.IsTransient(call.Code) || hasExpired || isDocumented(call), "undocumented reply: %v", call)
	}
}

func isDocumented(call *Call) bool {
	if call.getRequestedTS() == futureTS {
		return call.Code == codes.OutOfRange
	}
	hasOutcome := call.Code == codes.OK && isWellFormed(call.getOutcome())
	switch request := call.Request.(type) {
	case *jorvikv1.PlaceOrderRequest:
		return hasOutcome || call.Code == codes.AlreadyExists || call.isBeforeUpgrade()
	case *jorvikv1.ResolveOrderRequest:
		return hasOutcome
	case *jorvikv1.GetOutcomeRequest:
		return hasOutcome || call.Code == codes.NotFound
	case *jorvikv1.CaptureOrderRequest:
		return call.getRecord().GetState() == jorvikv1.OrderState_ORDER_STATE_CAPTURED || call.Code == codes.NotFound || call.Code == codes.FailedPrecondition
	case *jorvikv1.CancelOrderRequest:
		isCancelled := call.getRecord().GetState().IsReleased()
		return hasOutcome && isCancelled == (call.getOutcome().CommitTs != 0) || call.Code == codes.FailedPrecondition
	case *jorvikv1.ReleaseOrderRequest, *jorvikv1.ExtendHoldRequest:
		return call.getRecord() != nil || call.Code == codes.NotFound || call.Code == codes.FailedPrecondition
	case *jorvikv1.GetOrderRequest, *jorvikv1.GetItemRequest:
		return call.Code == codes.OK || call.Code == codes.NotFound
	case *jorvikv1.WatchOrdersRequest:
		return call.Code == codes.OK || call.isBeforeUpgrade()
	case *jorvikv1.RevokeCouponsRequest:
		return call.Code == codes.OK
	case adjustmentRequest:
		return call.getAdjustmentTS() != 0 || call.Code == codes.FailedPrecondition
	case *jorvikv1.CreateItemsRequest: // Always of one existing row, as are the next two.
		response, _ := call.Response.(*jorvikv1.CreateItemsResponse)
		return slices.Equal(response.GetExistingItemIds(), []string{request.Items[0].ItemId})
	case *jorvikv1.CreateAccountsRequest:
		response, _ := call.Response.(*jorvikv1.CreateAccountsResponse)
		return slices.Equal(response.GetExistingShopperIds(), []string{request.Accounts[0].ShopperId})
	case *jorvikv1.CreateCouponsRequest:
		response, _ := call.Response.(*jorvikv1.CreateCouponsResponse)
		return slices.Equal(response.GetExistingCouponCodes(), request.CouponCodes)
	default:
		return call.getSnapshotTS() != 0 && (call.getRequestedTS() == 0 || call.getRequestedTS() == call.getSnapshotTS())
	}
}

func isWellFormed(outcome *jorvikv1.Outcome) bool {
	status := outcome.GetStatus()
	return status != jorvikv1.OutcomeStatus_OUTCOME_STATUS_UNSPECIFIED &&
		(outcome.CommitTs != 0) == (status == jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED) &&
		(outcome.RejectReason != jorvikv1.RejectReason_REJECT_REASON_UNSPECIFIED) == (status == jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED)
}
