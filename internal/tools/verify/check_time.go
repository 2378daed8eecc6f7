package verify

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/reservation"
)

// event is a commit or a fresh snapshot, which received its timestamp after firstSend.
type event struct {
	firstSend time.Duration
	ts        uint64
	isCommit  bool
	name      string
}

// observation has the highest timestamps that replies had revealed by a time.
type observation struct {
	time                 time.Duration
	commitTS, snapshotTS uint64
}

// logicalClock relates real time to timestamps.
type logicalClock struct {
	observations []observation // In order of time.
	events       []event       // In order of firstSend.
	lowestFrom   []uint64      // lowestFrom[i] is the lowest ts in events[i:].
}

func newLogicalClock(calls []*Call, x *index) *logicalClock {
	c := &logicalClock{events: listCommits(x)}
	var seen observation
	for _, call := range calls {
		seen.time = call.End
		seen.commitTS = max(seen.commitTS, call.getOutcome().GetCommitTs(), call.getRecord().GetChangeTS(), call.getAdjustmentTS())
		seen.snapshotTS = max(seen.snapshotTS, call.getSnapshotTS())
		c.observations = append(c.observations, seen)
		if call.getSnapshotTS() != 0 && call.getRequestedTS() == 0 {
			c.events = append(c.events, event{firstSend: call.Start, ts: call.getSnapshotTS(), name: "a fresh " + call.getMethod()})
		}
	}
	slices.SortFunc(c.events, func(a, b event) int { return cmp.Compare(a.firstSend, b.firstSend) })
	c.lowestFrom = slices.Repeat([]uint64{math.MaxUint64}, len(c.events)+1)
	for index, e := range slices.Backward(c.events) {
		c.lowestFrom[index] = min(e.ts, c.lowestFrom[index+1])
	}
	return c
}

func listCommits(x *index) (events []event) {
	add := func(firstSend time.Duration, commitTS uint64, name string) {
		if commitTS != 0 {
			events = append(events, event{firstSend: firstSend, ts: commitTS, isCommit: true, name: name})
		}
	}
	for _, order := range x.orders {
		add(findFirstSend[*jorvikv1.PlaceOrderRequest](order.calls), order.getOutcome().GetCommitTs(), order.id)
		add(findFirstSend[*jorvikv1.ReleaseOrderRequest](order.calls), order.record.GetReleaseCommitTs(), "the release of "+order.id)
		add(findFirstSend[*jorvikv1.ExtendHoldRequest](order.calls), order.record.GetExtensionCommitTs(), "the extension of "+order.id)
		switch order.record.GetState() {
		case jorvikv1.OrderState_ORDER_STATE_CAPTURED:
			add(findFirstSend[*jorvikv1.CaptureOrderRequest](order.calls), order.record.StateCommitTs, "the capture of "+order.id)
		case jorvikv1.OrderState_ORDER_STATE_CANCELLED:
			add(findFirstSend[*jorvikv1.CancelOrderRequest](order.calls), order.record.StateCommitTs, "the cancellation of "+order.id)
		case jorvikv1.OrderState_ORDER_STATE_EXPIRED:
			add(findFirstSend[*jorvikv1.PlaceOrderRequest](order.calls), order.record.StateCommitTs, "the expiry of "+order.id)
		}
	}
	for _, adjustment := range x.adjustments {
		add(findFirstSend[adjustmentRequest](adjustment.calls), adjustment.getCommitTS(), adjustment.request.GetRequestId())
	}
	return events
}

func (c *logicalClock) getObservedBefore(moment time.Duration) observation {
	count := sort.Search(len(c.observations), func(index int) bool { return c.observations[index].time >= moment })
	if count == 0 {
		return observation{}
	}
	return c.observations[count-1]
}

// getBounds returns a range that includes every timestamp that was current between start and end.
func (c *logicalClock) getBounds(start, end time.Duration) (low, high uint64) {
	seen := c.getObservedBefore(start)
	later := sort.Search(len(c.events), func(index int) bool { return c.events[index].firstSend > end })
	return max(seen.commitTS, seen.snapshotTS), c.lowestFrom[later]
}

// checkRealTime checks that timestamps agree with real time. With checkSnapshots, it implies that a
// read sees every commit that was acknowledged before it started.
func checkRealTime(a *analysis, result *Result) {
	for _, e := range a.clock.events {
		seen := a.clock.getObservedBefore(e.firstSend)
		// A commit at the timestamp of a completed read would change that snapshot.
		isOrdered := e.ts >= seen.commitTS && (e.ts > seen.snapshotTS || e.ts == seen.snapshotTS && !e.isCommit)
		result.expect(isOrdered, "%s, first sent at %v, has timestamp %d, after replies with commit_ts %d and snapshot_ts %d",
			e.name, e.firstSend, e.ts, seen.commitTS, seen.snapshotTS)
	}
	for _, order := range a.orders {
		if record := order.record; record.GetStateCommitTs() != 0 {
			result.expect(record.StateCommitTs > record.CommitTs, "{%v} changed state before it was placed", record)
		}
	}
	checkRowReads(a, result)
}

// checkRejections checks that the reason of each rejection was true at some moment between the first
// send and the first answer.
func checkRejections(a *analysis, result *Result) {
	evidence := collectReservationEvidence(a.calls)
	for _, order := range a.orders {
		outcome := order.getOutcome()
		if outcome.GetStatus() != jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED {
			continue
		}
		firstSend := findFirstSend[*jorvikv1.PlaceOrderRequest](order.calls)
		low, high := a.clock.getBounds(firstSend, order.answer.End)
		wasTrue := slices.ContainsFunc(order.calls, func(call *Call) bool {
			request, ok := call.Request.(*jorvikv1.PlaceOrderRequest)
			if !ok || call.Code == codes.AlreadyExists {
				return false
			}
			line := findLine(request, outcome.ItemId)
			if outcome.RejectReason == jorvikv1.RejectReason_REJECT_REASON_STOCK_RESERVED {
				rejection := reservation.Rejection{OrderID: order.id, Line: line, FirstSend: firstSend, AnsweredAt: order.answer.End}
				return a.getItem(line.ItemId, high) != nil && evidence.IsPossible(rejection, a.catalog.Stock[line.ItemId])
			}
			if outcome.RejectReason == jorvikv1.RejectReason_REJECT_REASON_COUPON_REVOKED {
				revoked := a.getRevocation(request.CouponCode)
				return revoked.firstSend < order.answer.End && revoked.visibleTS != math.MaxUint64
			}
			return a.wasReasonTrue(request, line, outcome, low, high)
		})
		result.expect(wasTrue, "the reason is false at timestamps %d to %d: %v", low, high, order.answer)
	}
	for _, adjustment := range a.adjustments {
		if adjustment.answer == nil || adjustment.answer.Code != codes.FailedPrecondition {
			continue
		}
		delta, key := adjustment.getBoundedChange()
		low, high := a.clock.getBounds(findFirstSend[adjustmentRequest](adjustment.calls), adjustment.answer.End)
		wasTrue := delta < 0 && a.counters[key].holdsWithin(low, high, func(value int64) bool { return value+delta < 0 })
		result.expect(wasTrue, "the result is not below zero at timestamps %d to %d: %v", low, high, adjustment.answer)
	}
}

func collectReservationEvidence(calls []*Call) *reservation.Evidence {
	converted := make([]reservation.Call, len(calls))
	for i, call := range calls {
		converted[i] = reservation.Call{Request: call.Request, Response: call.Response, Start: call.Start, End: call.End}
	}
	return reservation.CollectEvidence(converted)
}

// findLine returns an empty line if request has none for itemID.
func findLine(request *jorvikv1.PlaceOrderRequest, itemID string) *jorvikv1.OrderLine {
	if index := slices.IndexFunc(request.Lines, func(line *jorvikv1.OrderLine) bool { return line.ItemId == itemID }); index >= 0 {
		return request.Lines[index]
	}
	return &jorvikv1.OrderLine{}
}

func (r *replay) wasReasonTrue(request *jorvikv1.PlaceOrderRequest, line *jorvikv1.OrderLine, outcome *jorvikv1.Outcome, low, high uint64) bool {
	switch outcome.RejectReason {
	case jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT:
		return r.getItem(line.ItemId, high) != nil &&
			r.counters[counterKey{kind: counterStock, id: line.ItemId}].holdsWithin(low, high, func(stock int64) bool { return stock < line.Quantity })
	case jorvikv1.RejectReason_REJECT_REASON_INSUFFICIENT_FUNDS:
		return r.getAccount(request.ShopperId, high) != nil &&
			r.counters[counterKey{kind: counterBalance, id: request.ShopperId}].holdsWithin(low, high, func(balance int64) bool { return balance < request.Amount })
	case jorvikv1.RejectReason_REJECT_REASON_LIMIT_EXCEEDED:
		return line.PerShopperLimit > 0 && r.counters[newPurchaseKey(request.ShopperId, request.SaleId, line.ItemId)].holdsWithin(low, high,
			func(units int64) bool { return units+line.Quantity > line.PerShopperLimit })
	case jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED:
		redeemer := r.getCoupon(request.CouponCode, high).GetRedeemedByOrderId()
		return redeemer != "" && redeemer != request.OrderId
	case jorvikv1.RejectReason_REJECT_REASON_ACCOUNT_BLOCKED:
		return r.blocks[request.ShopperId].holdsWithin(low, high, func(value int64) bool { return value != 0 })
	case jorvikv1.RejectReason_REJECT_REASON_ITEM_NOT_FOUND:
		return line.ItemId != "" && r.getItem(line.ItemId, high) == nil
	case jorvikv1.RejectReason_REJECT_REASON_COUPON_NOT_FOUND:
		return request.CouponCode != "" && r.getCoupon(request.CouponCode, high) == nil
	case jorvikv1.RejectReason_REJECT_REASON_ACCOUNT_NOT_FOUND:
		return r.getAccount(request.ShopperId, high) == nil
	default:
		return false
	}
}
