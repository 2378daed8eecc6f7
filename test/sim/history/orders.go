package history

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/consistency"
)

const (
	statusCommitted = jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED
	statusRejected  = jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED
	statusAborted   = jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED

	stateHeld      = jorvikv1.OrderState_ORDER_STATE_HELD
	stateCaptured  = jorvikv1.OrderState_ORDER_STATE_CAPTURED
	stateCancelled = jorvikv1.OrderState_ORDER_STATE_CANCELLED
	stateExpired   = jorvikv1.OrderState_ORDER_STATE_EXPIRED
)

type orderRequest interface{ GetOrderId() string }

// order is everything that the history says about one order ID.
type order struct {
	id    string
	calls []*Call

	outcome *jorvikv1.Outcome
	// outcomeCall is the first call to end with the outcome, or with the record.
	outcomeCall *Call
	// record is the order in its last state, and recordCall the first call to end with that state.
	record     *jorvikv1.Order
	recordCall *Call
	// placement is a PlaceOrder call that received a commit or a rejection.
	placement *Call
	// returns are the committed refunds and releases. record leaves them out, and the extensions too.
	returns    []*adjustment
	extensions []extension
}

func (c *checker) getOrder(id string) *order {
	if c.orders[id] == nil {
		c.orders[id] = &order{id: id}
	}
	return c.orders[id]
}

func (c *checker) collectOrderCall(call *Call, id string) {
	o := c.getOrder(id)
	o.calls = append(o.calls, call)
	if response, has := call.Response.(interface{ GetOutcome() *jorvikv1.Outcome }); has {
		c.collectOutcome(o, call, response.GetOutcome())
	}
	if response, has := call.Response.(interface{ GetOrder() *jorvikv1.Order }); has && response.GetOrder() != nil {
		c.collectRecord(o, call, response.GetOrder())
	}
	if _, isPlacement := call.Response.(*jorvikv1.PlaceOrderResponse); isPlacement && o.outcome.GetStatus() != statusAborted {
		if o.placement != nil && !haveSameContents(o.placement, call) {
			c.report(OneOutcome, "different contents received one outcome: %v and %v", o.placement, call)
		}
		o.placement = call
	}
}

func (c *checker) collectOutcome(o *order, call *Call, outcome *jorvikv1.Outcome) {
	if o.outcomeCall != nil && !proto.Equal(o.outcome, outcome) {
		c.report(OneOutcome, "order %q: %v contradicts %v", o.id, call, o.outcomeCall)
		return
	}
	if o.outcomeCall == nil || call.End < o.outcomeCall.End {
		o.outcome, o.outcomeCall = outcome, call
	}
}

func (c *checker) collectRecord(o *order, call *Call, record *jorvikv1.Order) {
	c.collectOutcome(o, call, &jorvikv1.Outcome{Status: statusCommitted, CommitTs: record.CommitTs})
	if returnTS := max(record.RefundCommitTs, record.ReleaseCommitTs); returnTS != 0 {
		c.timeline.addObservation(call, returnTS)
		record = proto.CloneOf(record)
		record.RefundedAmount, record.ReturnedLines, record.RefundCommitTs = 0, nil, 0
		record.ReleasedAmount, record.ReleasedLines, record.ReleaseCommitTs = 0, nil, 0
	}
	if record.ExtensionCommitTs != 0 {
		c.collectExtension(o, call, record)
		record = proto.CloneOf(record)
		record.ExpiresAt, record.OriginalExpiresAt, record.ExtensionCommitTs = record.OriginalExpiresAt, nil, 0
	}
	switch {
	case o.record == nil, o.record.State == stateHeld && record.State != stateHeld:
		o.record, o.recordCall = record, call
	case record.State == stateHeld:
	case !proto.Equal(o.record, record):
		c.report(OneOutcome, "order %q: %v contradicts %v", o.id, call, o.recordCall)
	case call.End < o.recordCall.End:
		o.recordCall = call
	}
}

// findPlacements returns the PlaceOrder calls that can have caused the outcome.
func (o *order) findPlacements() []*Call {
	return slices.DeleteFunc(slices.Clone(o.calls), func(call *Call) bool {
		request, isPlacement := call.Request.(*jorvikv1.PlaceOrderRequest)
		return !isPlacement || call.Start > o.outcomeCall.End || call.hasCode(codes.ResourceExhausted) || call.hasCode(codes.FailedPrecondition) ||
			o.placement != nil && !haveSameContents(call, o.placement) ||
			o.record != nil && !proto.Equal(request, getContents(o.record))
	})
}

// haveSameContents compares two PlaceOrder calls. The API ignores the order of their lines.
func haveSameContents(a, b *Call) bool {
	sortLines := func(call *Call) *jorvikv1.PlaceOrderRequest {
		request := proto.CloneOf(call.Request.(*jorvikv1.PlaceOrderRequest))
		slices.SortFunc(request.Lines, func(a, b *jorvikv1.OrderLine) int { return cmp.Compare(a.ItemId, b.ItemId) })
		return request
	}
	return proto.Equal(sortLines(a), sortLines(b))
}

func getContents(record *jorvikv1.Order) *jorvikv1.PlaceOrderRequest {
	return &jorvikv1.PlaceOrderRequest{
		OrderId: record.OrderId, ShopperId: record.ShopperId, Lines: record.Lines,
		CouponCode: record.CouponCode, Amount: record.Amount, SaleId: record.SaleId, HoldTimeoutMs: record.ComputeHoldTimeoutMs(),
		IsFree: record.Amount == 0, Metadata: record.Metadata,
	}
}

func (c *checker) collectOrderCommits(o *order) {
	switch status := o.outcome.GetStatus(); {
	case o.outcomeCall == nil:
		c.report(CompleteHistory, "order %q has no outcome", o.id)
	case status == statusAborted:
		closeInstant := min(findFirstStart[*jorvikv1.ResolveOrderRequest](o.calls), findFirstStart[*jorvikv1.CancelOrderRequest](o.calls))
		if closeInstant > o.outcomeCall.End {
			c.report(RequestedEffect, "%v before any resolve or cancel", o.outcomeCall)
		}
	case status != statusCommitted && status != statusRejected:
		c.report(OneOutcome, "%v has an invalid status", o.outcomeCall)
	case len(o.findPlacements()) == 0:
		c.report(RequestedEffect, "%v, but no accepted call had placed the order {%v}", o.outcomeCall, o.record)
	case status == statusCommitted && o.record == nil:
		c.report(ConsistentSnapshot, "%v, but no read returned the order", o.outcomeCall)
	case status == statusCommitted:
		c.collectPlacement(o)
		c.collectExtensionCommits(o)
		c.collectTransition(o)
	}
}

func (c *checker) collectPlacement(o *order) {
	commitTS := o.record.CommitTs
	c.timeline.addObservation(o.outcomeCall, commitTS)
	c.timeline.addIssue(o.outcomeCall, o.findPlacements()[0].Start, commitTS)
	c.addOrderChanges(o, getContents(o.record), commitTS, -1)
	if o.record.CouponCode != "" {
		c.getEntity(entityKey{kindCoupon, o.record.CouponCode}).addChange(change{timestamp: commitTS, delta: -1, orderID: o.id}, o.outcomeCall.End)
	}
}

// collectTransition collects the capture, cancellation or expiry of a committed order.
func (c *checker) collectTransition(o *order) {
	if !consistency.HasTimelyState(o.getRecordAt(math.MaxUint64)) {
		c.report(HoldDeadline, "{%v}", o.record)
	}
	if o.record.State == stateHeld {
		return
	}
	requestInstant := findFirstStart[*jorvikv1.CaptureOrderRequest](o.calls)
	if o.record.State == stateCancelled {
		requestInstant = findFirstStart[*jorvikv1.CancelOrderRequest](o.calls)
	}
	if o.record.State == stateExpired {
		requestInstant = o.findPlacements()[0].Start
	}
	if requestInstant > o.recordCall.End {
		c.report(RequestedEffect, "order %q is %v before any call requested that: %v", o.id, o.record.State, o.recordCall)
	}
	if o.record.StateCommitTs <= o.record.CommitTs {
		c.report(RealTimeOrder, "state_commit_ts is not above commit_ts in {%v}", o.record)
	}
	c.timeline.addObservation(o.recordCall, o.record.StateCommitTs)
	c.timeline.addIssue(o.recordCall, requestInstant, o.record.StateCommitTs)
}

// addOrderChanges takes (sign -1) or returns (sign +1) the stock, funds and allowance of contents.
func (c *checker) addOrderChanges(o *order, contents *jorvikv1.PlaceOrderRequest, timestamp uint64, sign int64) {
	addChange := func(key entityKey, delta int64) {
		c.getEntity(key).addChange(change{timestamp: timestamp, delta: delta, orderID: o.id}, o.outcomeCall.End)
	}
	addChange(entityKey{kindAccount, contents.ShopperId}, sign*contents.Amount)
	for _, line := range contents.Lines {
		addChange(entityKey{kindItem, line.ItemId}, sign*line.Quantity)
		if line.PerShopperLimit > 0 {
			addChange(getPurchasedKey(contents, line), -sign*line.Quantity)
		}
	}
}

func getPurchasedKey(contents *jorvikv1.PlaceOrderRequest, line *jorvikv1.OrderLine) entityKey {
	return entityKey{kindPurchased, contents.ShopperId + "\n" + contents.SaleId + "\n" + line.ItemId}
}

func (c *checker) checkLimits(o *order) {
	for _, line := range o.record.GetLines() {
		purchased, _ := c.getEntity(getPurchasedKey(getContents(o.record), line)).getValues(o.record.CommitTs)
		if line.PerShopperLimit > 0 && purchased > line.PerShopperLimit {
			c.report(NoOverselling, "{%v} brings the shopper to %d units of %q", o.record, purchased, line.ItemId)
		}
	}
}

// getRecordAt returns the order as of a snapshot, or nil.
func (o *order) getRecordAt(timestamp uint64) *jorvikv1.Order {
	if o.record == nil || timestamp < o.record.CommitTs {
		return nil
	}
	record := proto.CloneOf(o.record)
	if timestamp < record.StateCommitTs {
		record.State, record.StateCommitTs = stateHeld, 0
	}
	record.RefundedAmount, record.ReturnedLines, record.RefundCommitTs = o.sumReturnsUpTo(timestamp, isRefund)
	record.ReleasedAmount, record.ReleasedLines, record.ReleaseCommitTs = o.sumReturnsUpTo(timestamp, isRelease)
	o.addExtensionUpTo(record, timestamp)
	return record
}
