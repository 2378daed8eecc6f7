package history

import (
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func (c *checker) collectRefund(call *Call, request *jorvikv1.RefundOrderRequest) {
	id := "refund\n" + request.RequestId
	c.collectAdjustment(call, id, entityKey{}, 0)
	c.adjustments[id].refund = request
	if response, isCommitted := call.Response.(*jorvikv1.RefundOrderResponse); isCommitted {
		c.collectRecord(c.getOrder(request.OrderId), call, response.Order)
	}
}

func (c *checker) collectRefundCommit(a *adjustment, commitTS uint64) {
	o := c.getOrder(a.refund.OrderId)
	if o.record.GetState() != stateCaptured || commitTS <= o.record.StateCommitTs {
		c.report(RefundWithinOrder, "%v, but the order is {%v}", a.result, o.record)
		return
	}
	o.refunds = append(o.refunds, a)
	returned := getContents(o.record)
	returned.Amount, returned.Lines = a.refund.Amount, nil
	for _, line := range o.record.Lines {
		quantity := jorvikv1.GetReturnedQuantity(a.refund.ReturnedLines, line.ItemId)
		returned.Lines = append(returned.Lines, &jorvikv1.OrderLine{ItemId: line.ItemId, Quantity: quantity, PerShopperLimit: line.PerShopperLimit})
	}
	c.addOrderChanges(o, returned, commitTS, +1)
}

func (o *order) listRefundsUpTo(timestamp uint64) (refunds []*jorvikv1.RefundOrderRequest, lastTS uint64) {
	for _, each := range o.refunds {
		if commitTS := getAdjustmentCommitTS(each.result); commitTS <= timestamp {
			refunds, lastTS = append(refunds, each.refund), max(lastTS, commitTS)
		}
	}
	return refunds, lastTS
}

func sumRefunds(refunds []*jorvikv1.RefundOrderRequest) (amount int64, quantities map[string]int64) {
	quantities = make(map[string]int64)
	for _, refund := range refunds {
		amount += refund.Amount
		for _, line := range refund.ReturnedLines {
			quantities[line.ItemId] += line.Quantity
		}
	}
	return amount, quantities
}

// addRefundsUpTo returns the record in its last state, with the refunds of a snapshot.
func (o *order) addRefundsUpTo(timestamp uint64) *jorvikv1.Order {
	refunds, lastTS := o.listRefundsUpTo(timestamp)
	if len(refunds) == 0 {
		return o.record
	}
	amount, quantities := sumRefunds(refunds)
	record := proto.CloneOf(o.record)
	record.RefundedAmount, record.RefundCommitTs = amount, lastTS
	for _, line := range record.Lines {
		if quantity := quantities[line.ItemId]; quantity > 0 {
			record.ReturnedLines = append(record.ReturnedLines, &jorvikv1.ReturnedLine{ItemId: line.ItemId, Quantity: quantity})
		}
	}
	return record
}

func (o *order) isExceededBy(refunds []*jorvikv1.RefundOrderRequest) bool {
	amount, excesses := sumRefunds(refunds)
	for _, line := range o.record.GetLines() {
		excesses[line.ItemId] -= line.Quantity
	}
	return amount > o.record.GetAmount() || slices.ContainsFunc(getSortedValues(excesses), func(excess int64) bool { return excess > 0 })
}

func (c *checker) checkRefundTotals(o *order) {
	if refunds, _ := o.listRefundsUpTo(math.MaxUint64); o.isExceededBy(refunds) {
		c.report(RefundWithinOrder, "the refunds %v exceed {%v}", refunds, o.record)
	}
}

// checkAnsweredRefunds checks the refunds of the order in the answer to a capture or a refund.
func (c *checker) checkAnsweredRefunds(call *Call) {
	response, hasOrder := call.Response.(interface{ GetOrder() *jorvikv1.Order })
	if !hasOrder || response.GetOrder() == nil {
		return
	}
	record := response.GetOrder()
	timestamp := max(record.GetChangeTS(), getAdjustmentCommitTS(call))
	for _, each := range c.orders[record.OrderId].refunds {
		if each.result.End < call.Start {
			timestamp = max(timestamp, getAdjustmentCommitTS(each.result))
		}
	}
	if expected := c.findRecordAt(record.OrderId, timestamp); !proto.Equal(expected, record) {
		c.report(ConsistentSnapshot, "expected {%v} in %v", expected, call)
	}
}

func (c *checker) checkRefundRejection(a *adjustment) {
	o, interval := c.getOrder(a.refund.OrderId), c.timeline.findWindow(a.sendInstant, a.result.End)
	first := o.getRecordAt(interval.first)
	earlier, _ := o.listRefundsUpTo(interval.last)
	if a.result.hasCode(codes.NotFound) && first != nil ||
		a.result.hasCode(codes.FailedPrecondition) && first.GetState() == stateCaptured && !o.isExceededBy(append(earlier, a.refund)) {
		c.report(TrueRejection, "%v, but the order was {%v}, with at most the refunds %v", a.result, first, earlier)
	}
}
