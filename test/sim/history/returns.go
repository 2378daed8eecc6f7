package history

import (
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// A return is a refund or a release.

func isRelease(request jorvikv1.ReturnRequest) bool {
	_, isRelease := request.(*jorvikv1.ReleaseOrderRequest)
	return isRelease
}

func isRefund(request jorvikv1.ReturnRequest) bool { return !isRelease(request) }

func isAnyReturn(jorvikv1.ReturnRequest) bool { return true }

func (c *checker) collectReturn(call *Call, request jorvikv1.ReturnRequest) {
	id := string(proto.MessageName(call.Request)) + "\n" + request.GetRequestId()
	c.collectAdjustment(call, id, entityKey{}, 0)
	c.adjustments[id].orderReturn = request
	if response, isCommitted := call.Response.(interface{ GetOrder() *jorvikv1.Order }); isCommitted {
		c.collectRecord(c.getOrder(request.GetOrderId()), call, response.GetOrder())
	}
}

func (c *checker) collectReturnCommit(a *adjustment, commitTS uint64) {
	o, expectedState := c.getOrder(a.orderReturn.GetOrderId()), stateCaptured
	if isRelease(a.orderReturn) {
		expectedState = stateHeld
	}
	if o.getRecordAt(commitTS-1).GetState() != expectedState || o.getRecordAt(commitTS).GetState() != expectedState {
		c.report(ReturnsWithinOrder, "%v, but the order is {%v}", a.result, o.record)
		return
	}
	o.returns = append(o.returns, a)
	c.addOrderChanges(o, o.buildPart(a.orderReturn.GetAmount(), func(line *jorvikv1.OrderLine) int64 {
		return jorvikv1.GetReturnedQuantity(a.orderReturn.GetReturnedLines(), line.ItemId)
	}), commitTS, +1)
}

// collectRemainder returns what the releases have left of a cancelled or expired order.
func (c *checker) collectRemainder(o *order) {
	if !o.record.GetState().IsReleased() {
		return
	}
	releases, _ := o.listReturnsUpTo(math.MaxUint64, isRelease)
	amount, quantities := sumReturns(releases)
	c.addOrderChanges(o, o.buildPart(o.record.Amount-amount, func(line *jorvikv1.OrderLine) int64 {
		return line.Quantity - quantities[line.ItemId]
	}), o.record.StateCommitTs, +1)
}

// buildPart returns the order's contents with another amount and other quantities.
func (o *order) buildPart(amount int64, getQuantity func(*jorvikv1.OrderLine) int64) *jorvikv1.PlaceOrderRequest {
	part := proto.CloneOf(getContents(o.record))
	part.Amount = amount
	for _, line := range part.Lines {
		line.Quantity = getQuantity(line)
	}
	return part
}

func (o *order) listReturnsUpTo(timestamp uint64, isListed func(jorvikv1.ReturnRequest) bool) (returns []jorvikv1.ReturnRequest, lastTS uint64) {
	for _, each := range o.returns {
		if commitTS := getAdjustmentCommitTS(each.result); commitTS <= timestamp && isListed(each.orderReturn) {
			returns, lastTS = append(returns, each.orderReturn), max(lastTS, commitTS)
		}
	}
	return returns, lastTS
}

func sumReturns(returns []jorvikv1.ReturnRequest) (amount int64, quantities map[string]int64) {
	quantities = make(map[string]int64)
	for _, each := range returns {
		amount += each.GetAmount()
		for _, line := range each.GetReturnedLines() {
			quantities[line.ItemId] += line.Quantity
		}
	}
	return amount, quantities
}

// sumReturnsUpTo returns the fields that the refunds, or the releases, of a snapshot give the order.
func (o *order) sumReturnsUpTo(timestamp uint64, isListed func(jorvikv1.ReturnRequest) bool) (amount int64, lines []*jorvikv1.ReturnedLine, lastTS uint64) {
	returns, lastTS := o.listReturnsUpTo(timestamp, isListed)
	amount, quantities := sumReturns(returns)
	for _, line := range o.record.Lines {
		if quantity := quantities[line.ItemId]; quantity > 0 {
			lines = append(lines, &jorvikv1.ReturnedLine{ItemId: line.ItemId, Quantity: quantity})
		}
	}
	return amount, lines, lastTS
}

func (o *order) isExceededBy(returns []jorvikv1.ReturnRequest) bool {
	amount, excesses := sumReturns(returns)
	for _, line := range o.record.GetLines() {
		excesses[line.ItemId] -= line.Quantity
	}
	return amount > o.record.GetAmount() || slices.ContainsFunc(getSortedValues(excesses), func(excess int64) bool { return excess > 0 })
}

func (c *checker) checkReturnTotals(o *order) {
	if returns, _ := o.listReturnsUpTo(math.MaxUint64, isAnyReturn); o.isExceededBy(returns) {
		c.report(ReturnsWithinOrder, "%v exceed {%v}", returns, o.record)
	}
}

// checkAnsweredOrder requires that the order in the answer to a change has every change that was answered before the call.
func (c *checker) checkAnsweredOrder(call *Call) {
	response, hasOrder := call.Response.(interface{ GetOrder() *jorvikv1.Order })
	if !hasOrder || response.GetOrder() == nil {
		return
	}
	record := response.GetOrder()
	o, timestamp := c.orders[record.OrderId], max(record.GetChangeTS(), getAdjustmentCommitTS(call))
	for _, each := range o.returns {
		if each.result.End < call.Start {
			timestamp = max(timestamp, getAdjustmentCommitTS(each.result))
		}
	}
	for _, each := range o.extensions {
		if each.call.End < call.Start {
			timestamp = max(timestamp, each.commitTS)
		}
	}
	if o.recordCall.End < call.Start {
		timestamp = max(timestamp, o.record.StateCommitTs)
	}
	if expected := o.getRecordAt(timestamp); !proto.Equal(expected, record) {
		c.report(ConsistentSnapshot, "expected {%v} in %v", expected, call)
	}
}

func (c *checker) checkReturnRejection(a *adjustment) {
	o, interval := c.getOrder(a.orderReturn.GetOrderId()), c.timeline.findWindow(a.sendInstant, a.result.End)
	first := o.getRecordAt(interval.first)
	hadState := first.GetState() == stateCaptured
	if isRelease(a.orderReturn) {
		hadState = o.getRecordAt(interval.last).GetState() == stateHeld
	}
	earlier, _ := o.listReturnsUpTo(interval.last, isAnyReturn)
	if a.result.hasCode(codes.NotFound) && first != nil ||
		a.result.hasCode(codes.FailedPrecondition) && hadState && !o.isExceededBy(append(earlier, a.orderReturn)) {
		c.report(TrueRejection, "%v, but the order was {%v}, with at most the returns %v", a.result, first, earlier)
	}
}
