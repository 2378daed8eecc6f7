package verify

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// A recording has at most one release and one extension of an order, each of which it may send
// several times. So the final record has the commit_ts and the contents of both.

// changeHold places an order, and races a release and an extension with each other and with the order's end.
func (s *session) changeHold() {
	order := s.newOrder(s.random)
	placedAt := keyspace.Timestamp(s.send(order).getOutcome().GetCommitTs()).Time()
	release := &jorvikv1.ReleaseOrderRequest{
		RequestId: order.OrderId, OrderId: order.OrderId, Amount: s.random.Int64N(order.Amount + 1),
		ReturnedLines: []*jorvikv1.ReturnedLine{{ItemId: order.Lines[0].ItemId, Quantity: 1}},
	}
	duration := time.Duration(order.HoldTimeoutMs+1+s.random.Uint32N(maxHoldTimeoutMs)) * time.Millisecond
	extension := &jorvikv1.ExtendHoldRequest{OrderId: order.OrderId, ExpiresAt: timestamppb.New(placedAt.Add(duration + time.Second))}
	changes := [...]proto.Message{release, extension}
	s.sendConcurrently(changes[s.random.IntN(2)], changes[s.random.IntN(2)])
	s.sendConcurrently(changes[s.random.IntN(2)], s.pickOrderCall(order))
	s.send(newRead(order))
}

func (c *Call) isHeldChange() bool {
	switch c.Request.(type) {
	case *jorvikv1.ReleaseOrderRequest, *jorvikv1.ExtendHoldRequest:
		return true
	}
	return false
}

// removeLaterChanges takes from held, a copy of a final record, its release and extension if they follow ts.
func removeLaterChanges(held *jorvikv1.Order, ts uint64) {
	if held.ReleaseCommitTs > ts {
		held.ReleaseCommitTs, held.ReleasedAmount, held.ReleasedLines = 0, 0, nil
	}
	if held.ExtensionCommitTs > ts {
		held.ExtensionCommitTs, held.ExpiresAt, held.OriginalExpiresAt = 0, held.OriginalExpiresAt, nil
	}
}

// checkHeldChanges checks that each release and extension took effect as requested, once and while the order was held,
// and that each refusal had a reason.
func checkHeldChanges(a *analysis, result *Result) {
	for _, order := range a.orders {
		record := order.record
		for _, changeTS := range []uint64{record.GetReleaseCommitTs(), record.GetExtensionCommitTs()} {
			if changeTS != 0 {
				result.expect(changeTS > record.CommitTs && (record.StateCommitTs == 0 || changeTS < record.StateCommitTs),
					"{%v} changed while it was not held", record)
			}
		}
		if record.GetExtensionCommitTs() != 0 {
			isTimely := keyspace.Timestamp(record.ExtensionCommitTs).Time().Before(record.OriginalExpiresAt.AsTime())
			result.expect(isTimely && order.hasRequest(&jorvikv1.ExtendHoldRequest{OrderId: order.id, ExpiresAt: record.ExpiresAt}),
				"{%v} was extended too late, or without a request", record)
		}
		if record.GetReleaseCommitTs() != 0 {
			result.expect(order.hasRequest(&jorvikv1.ReleaseOrderRequest{
				RequestId: order.id, OrderId: order.id, Amount: record.ReleasedAmount, ReturnedLines: record.ReleasedLines,
			}), "the releases of {%v} are not the one that was requested", record)
		}
		for _, call := range order.calls {
			if call.isHeldChange() && !call.isUnknown() && !call.isRefused() {
				result.expect(a.isHeldChangeAnswerTrue(order, call), "%v, but the final record is {%v}", call, record)
			}
		}
	}
}

func (o *orderCalls) hasRequest(request proto.Message) bool {
	return slices.ContainsFunc(o.calls, func(call *Call) bool { return !call.isRefused() && proto.Equal(call.Request, request) })
}

func (a *analysis) isHeldChangeAnswerTrue(order *orderCalls, call *Call) bool {
	extension, isExtension := call.Request.(*jorvikv1.ExtendHoldRequest)
	firstSend := call.Start
	if !isExtension { // Its result is final, so it may be that of an earlier send.
		firstSend = findFirstSend[*jorvikv1.ReleaseOrderRequest](order.calls)
		if call.getAdjustmentTS() != order.record.GetReleaseCommitTs() {
			return false
		}
	}
	low, high := a.clock.getBounds(firstSend, call.End)
	switch last := a.getRecord(order.id, high); call.Code {
	case codes.NotFound:
		return a.getRecord(order.id, low) == nil
	case codes.FailedPrecondition:
		return last != nil && (last.StateCommitTs != 0 ||
			isExtension && (last.ExpiresAt == nil || high >= uint64(keyspace.NewTimestamp(last.ExpiresAt.AsTime()))))
	default:
		return !isExtension || !call.getRecord().GetExpiresAt().AsTime().Before(extension.ExpiresAt.AsTime())
	}
}
