package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// fixture builds a sequential history that starts with 2 units of "item", 100
// in the account "shopper", and the coupon "coupon".
type fixture struct{ History }

func newFixture() *fixture {
	f := &fixture{}
	f.GetTime = func() time.Duration { return time.Duration(f.now) * time.Millisecond }
	f.addCall(&jorvikv1.CreateItemsRequest{Items: []*jorvikv1.Item{{ItemId: "item", Stock: 2}}}, &jorvikv1.CreateItemsResponse{})
	f.addCall(&jorvikv1.CreateAccountsRequest{Accounts: []*jorvikv1.Account{{ShopperId: "shopper", Balance: 100}}}, &jorvikv1.CreateAccountsResponse{})
	f.addCall(&jorvikv1.CreateCouponsRequest{CouponCodes: []string{"coupon"}}, &jorvikv1.CreateCouponsResponse{})
	return f
}

func (f *fixture) addCall(request, response proto.Message) {
	f.EndCall(f.StartCall(request, ""), response, nil)
}

func (f *fixture) addError(request proto.Message, code codes.Code) {
	f.EndCall(f.StartCall(request, ""), nil, status.Error(code, ""))
}

func newOrder(id string, commitTS uint64) *jorvikv1.Order {
	lines := []*jorvikv1.OrderLine{{ItemId: "item", Quantity: 1}}
	return &jorvikv1.Order{OrderId: id, ShopperId: "shopper", Lines: lines, Amount: 10, CommitTs: commitTS, State: stateHeld}
}

func newCommit(commitTS uint64) *jorvikv1.Outcome {
	return &jorvikv1.Outcome{Status: statusCommitted, CommitTs: commitTS}
}

func newRejection(reason jorvikv1.RejectReason) *jorvikv1.PlaceOrderResponse {
	return &jorvikv1.PlaceOrderResponse{Outcome: &jorvikv1.Outcome{Status: statusRejected, RejectReason: reason, ItemId: "item"}}
}

func (f *fixture) readOrder(record *jorvikv1.Order, snapshotTS uint64) {
	f.addCall(&jorvikv1.ReadSnapshotRequest{OrderIds: []string{record.OrderId}},
		&jorvikv1.ReadSnapshotResponse{SnapshotTs: snapshotTS, Orders: []*jorvikv1.Order{record}})
}

func (f *fixture) commitOrder(record *jorvikv1.Order) {
	f.addCall(getContents(record), &jorvikv1.PlaceOrderResponse{Outcome: newCommit(record.CommitTs)})
	f.readOrder(record, record.CommitTs)
}

func (f *fixture) cancelOrder(record *jorvikv1.Order, cancelTS uint64) {
	cancelled := proto.CloneOf(record)
	cancelled.State, cancelled.StateCommitTs = stateCancelled, cancelTS
	f.addCall(&jorvikv1.CancelOrderRequest{OrderId: record.OrderId}, &jorvikv1.CancelOrderResponse{Order: cancelled, Outcome: newCommit(record.CommitTs)})
}

func (f *fixture) rejectOrder(id string, reason jorvikv1.RejectReason) {
	record := newOrder(id, 0)
	record.CouponCode, record.Lines[0].PerShopperLimit = "coupon", 1
	f.addCall(getContents(record), newRejection(reason))
}

func (f *fixture) readStock(requestedTS, snapshotTS uint64, stock, total int64) {
	f.addCall(&jorvikv1.ListItemsRequest{SnapshotTs: requestedTS},
		&jorvikv1.ListItemsResponse{SnapshotTs: snapshotTS, Items: []*jorvikv1.Item{{ItemId: "item", Stock: stock, TotalSupplied: total}}})
}

func (f *fixture) adjustStock(id string, delta int64, commitTS uint64) {
	f.addCall(&jorvikv1.AdjustStockRequest{RequestId: id, ItemId: "item", Delta: delta}, &jorvikv1.AdjustStockResponse{CommitTs: commitTS})
}

// rejectCart adds a true rejection of an order with two lines, and returns that
// order with its lines reversed.
func (f *fixture) rejectCart(id string) *jorvikv1.PlaceOrderRequest {
	cart := getContents(newOrder(id, 0))
	cart.Lines = []*jorvikv1.OrderLine{{ItemId: "item", Quantity: 9}, {ItemId: "other", Quantity: 1}}
	f.addCall(cart, newRejection(jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT))
	reversed := proto.CloneOf(cart)
	slices.Reverse(reversed.Lines)
	return reversed
}

func TestCheckAcceptsValidHistory(t *testing.T) {
	f := newFixture()
	f.commitOrder(newOrder("a", 10))
	f.commitOrder(newOrder("b", 20))
	f.rejectOrder("c", jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT)
	f.rejectOrder("reserved", jorvikv1.RejectReason_REJECT_REASON_STOCK_RESERVED)
	f.addCall(f.rejectCart("cart"), newRejection(jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT))
	// The reason of this rejection holds only at its start.
	concurrent := f.StartCall(getContents(newOrder("d", 0)), "")
	f.cancelOrder(newOrder("a", 10), 30)
	f.adjustStock("restock", 5, 40)
	f.EndCall(concurrent, newRejection(jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT), nil)
	f.addError(getContents(newOrder("e", 0)), codes.Unavailable)
	f.addCall(&jorvikv1.ResolveOrderRequest{OrderId: "e"}, &jorvikv1.ResolveOrderResponse{Outcome: &jorvikv1.Outcome{Status: statusAborted}})
	f.addError(&jorvikv1.CaptureOrderRequest{OrderId: "a"}, codes.FailedPrecondition)
	f.addError(&jorvikv1.ListItemsRequest{SnapshotTs: 1000}, codes.OutOfRange)
	f.readStock(0, 50, 6, 7)
	f.readStock(19, 19, 1, 2)
	require.Empty(t, f.Check())
}

// Every case follows the commit of order "a" at timestamp 10.
var invalidHistories = []struct {
	name     string
	expected Promise
	build    func(f *fixture)
}{
	{"oversold item", NoOverselling, func(f *fixture) { f.commitOrder(newOrder("b", 20)); f.commitOrder(newOrder("c", 30)) }},
	{"oversold before a restock", NoOverselling, func(f *fixture) { f.adjustStock("remove", -2, 20); f.adjustStock("add", 5, 30) }},
	{"commit during a pause", OnSale, func(f *fixture) {
		f.addCall(&jorvikv1.SetAvailabilityRequest{RequestId: "pause", ItemIds: []string{"item"}, Paused: new(true)}, &jorvikv1.SetAvailabilityResponse{CommitTs: 15})
		f.commitOrder(newOrder("b", 20))
	}},
	{"commit during a pause that a new closes_at has kept", OnSale, func(f *fixture) {
		f.addCall(&jorvikv1.SetAvailabilityRequest{RequestId: "pause", ItemIds: []string{"item"}, Paused: new(true)}, &jorvikv1.SetAvailabilityResponse{CommitTs: 15})
		f.addCall(&jorvikv1.SetAvailabilityRequest{RequestId: "end", ItemIds: []string{"item"}, ClearClosesAt: true}, &jorvikv1.SetAvailabilityResponse{CommitTs: 16})
		f.commitOrder(newOrder("b", 20))
	}},
	{"item on sale rejected", TrueRejection, func(f *fixture) { f.rejectOrder("b", jorvikv1.RejectReason_REJECT_REASON_NOT_ON_SALE) }},
	{"free unit reported as reserved", TrueRejection, func(f *fixture) { f.rejectOrder("b", jorvikv1.RejectReason_REJECT_REASON_STOCK_RESERVED) }},
	{"overdraft", NoOverselling, func(f *fixture) {
		record := newOrder("b", 20)
		record.Amount = 91
		f.commitOrder(record)
	}},
	{"exceeded limit", NoOverselling, func(f *fixture) {
		f.adjustStock("restock", 5, 15)
		for _, record := range []*jorvikv1.Order{newOrder("b", 20), newOrder("c", 30)} {
			record.Lines[0].PerShopperLimit = 1
			f.commitOrder(record)
		}
	}},
	{"coupon redeemed twice", SingleRedemption, func(f *fixture) {
		f.adjustStock("restock", 5, 15)
		for _, record := range []*jorvikv1.Order{newOrder("b", 20), newOrder("c", 30)} {
			record.CouponCode = "coupon"
			f.commitOrder(record)
		}
	}},
	{"two commit timestamps", OneOutcome, func(f *fixture) { f.commitOrder(newOrder("a", 20)) }},
	{"rejected, then committed", OneOutcome, func(f *fixture) {
		f.addCall(getContents(newOrder("b", 0)), newRejection(jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT))
		f.commitOrder(newOrder("b", 20))
	}},
	{"outcome for other contents", OneOutcome, func(f *fixture) {
		contents := getContents(newOrder("a", 0))
		contents.Amount++
		f.addCall(contents, &jorvikv1.PlaceOrderResponse{Outcome: newCommit(10)})
	}},
	{"ALREADY_EXISTS for the same contents", OneOutcome, func(f *fixture) { f.addError(getContents(newOrder("a", 0)), codes.AlreadyExists) }},
	{"ALREADY_EXISTS for reordered lines", OneOutcome, func(f *fixture) { f.addError(f.rejectCart("b"), codes.AlreadyExists) }},
	{"outcome for exchanged quantities", OneOutcome, func(f *fixture) {
		cart := f.rejectCart("b")
		cart.Lines[0].Quantity, cart.Lines[1].Quantity = cart.Lines[1].Quantity, cart.Lines[0].Quantity
		f.addCall(cart, newRejection(jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT))
	}},
	{"cancelled twice", OneOutcome, func(f *fixture) { f.cancelOrder(newOrder("a", 10), 20); f.cancelOrder(newOrder("a", 10), 30) }},
	{"adjustment applied twice", OneOutcome, func(f *fixture) { f.adjustStock("x", 1, 20); f.adjustStock("x", 1, 30) }},
	{"created twice", OneOutcome, func(f *fixture) { f.addCall(f.Calls[0].Request, f.Calls[0].Response) }},
	{"expiry without a timeout", HoldDeadline, func(f *fixture) {
		record := newOrder("a", 10)
		record.State, record.StateCommitTs = stateExpired, 20
		f.readOrder(record, 30)
	}},
	{"feed without an order", CompleteFeed, func(f *fixture) {
		f.addCall(&jorvikv1.WatchOrdersRequest{AfterTs: 9}, &jorvikv1.WatchOrdersResponse{ResolvedTs: 20})
	}},
	{"feed without a cancellation", CompleteFeed, func(f *fixture) {
		f.cancelOrder(newOrder("a", 10), 20)
		f.addCall(&jorvikv1.WatchOrdersRequest{}, &jorvikv1.WatchOrdersResponse{ResolvedTs: 30, Orders: []*jorvikv1.Order{newOrder("a", 10)}})
	}},
	{"listing of an unchanged order", ConsistentSnapshot, func(f *fixture) {
		f.addCall(&jorvikv1.ListOrdersRequest{ChangedAfterTs: 10}, &jorvikv1.ListOrdersResponse{SnapshotTs: 20, Orders: []*jorvikv1.Order{newOrder("a", 10)}})
	}},
	{"missing decrement", ConsistentSnapshot, func(f *fixture) { f.readStock(0, 20, 2, 2) }},
	{"duplicate decrement", ConsistentSnapshot, func(f *fixture) { f.readStock(0, 20, 0, 2) }},
	{"wrong total", ConsistentSnapshot, func(f *fixture) { f.readStock(0, 20, 1, 3) }},
	{"commit visible below its timestamp", ConsistentSnapshot, func(f *fixture) { f.readStock(9, 9, 1, 2) }},
	{"other snapshot than requested", ConsistentSnapshot, func(f *fixture) { f.readStock(9, 10, 1, 2) }},
	{"missing hold", ConsistentSnapshot, func(f *fixture) {
		f.addCall(&jorvikv1.ListHoldsRequest{}, &jorvikv1.ListHoldsResponse{SnapshotTs: 20})
	}},
	{"missing coupon", ConsistentSnapshot, func(f *fixture) {
		f.addCall(&jorvikv1.ListCouponsRequest{}, &jorvikv1.ListCouponsResponse{SnapshotTs: 20})
	}},
	{"duplicate row", ConsistentSnapshot, func(f *fixture) {
		f.addCall(&jorvikv1.ListOrdersRequest{}, &jorvikv1.ListOrdersResponse{SnapshotTs: 20, Orders: []*jorvikv1.Order{newOrder("a", 10), newOrder("a", 10)}})
	}},
	{"lost order", ConsistentSnapshot, func(f *fixture) {
		f.addCall(getContents(newOrder("b", 0)), &jorvikv1.PlaceOrderResponse{Outcome: newCommit(20)})
	}},
	{"stale fresh read", RealTimeOrder, func(f *fixture) { f.readStock(0, 9, 2, 2) }},
	{"commit below an earlier commit", RealTimeOrder, func(f *fixture) { f.commitOrder(newOrder("b", 5)) }},
	{"stale outcome lookup", RealTimeOrder, func(f *fixture) { f.addError(&jorvikv1.GetOutcomeRequest{OrderId: "a"}, codes.NotFound) }},
	{"held after its cancellation", RealTimeOrder, func(f *fixture) {
		f.cancelOrder(newOrder("a", 10), 20)
		f.addCall(&jorvikv1.ResolveOrderRequest{OrderId: "a"}, &jorvikv1.ResolveOrderResponse{Outcome: newCommit(10), State: stateHeld})
	}},
	{"state that the order never had", OneOutcome, func(f *fixture) {
		f.addCall(&jorvikv1.ResolveOrderRequest{OrderId: "a"}, &jorvikv1.ResolveOrderResponse{Outcome: newCommit(10), State: stateCaptured})
	}},
	{"stale capture", RealTimeOrder, func(f *fixture) { f.addError(&jorvikv1.CaptureOrderRequest{OrderId: "a"}, codes.NotFound) }},
	{"sold out only after the answer", TrueRejection, func(f *fixture) {
		f.rejectOrder("b", jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT)
		f.readStock(0, 15, 1, 2)
		f.commitOrder(newOrder("c", 20))
	}},
	{"sold out only before the send", TrueRejection, func(f *fixture) {
		f.commitOrder(newOrder("b", 20))
		f.adjustStock("restock", 1, 30)
		f.rejectOrder("c", jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT)
	}},
	{"unredeemed coupon", TrueRejection, func(f *fixture) { f.rejectOrder("b", jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED) }},
	{"sufficient funds", TrueRejection, func(f *fixture) { f.rejectOrder("b", jorvikv1.RejectReason_REJECT_REASON_INSUFFICIENT_FUNDS) }},
	{"limit not reached", TrueRejection, func(f *fixture) { f.rejectOrder("b", jorvikv1.RejectReason_REJECT_REASON_LIMIT_EXCEEDED) }},
	{"existing item not found", TrueRejection, func(f *fixture) { f.rejectOrder("b", jorvikv1.RejectReason_REJECT_REASON_ITEM_NOT_FOUND) }},
	{"valid adjustment refused", TrueRejection, func(f *fixture) {
		f.addError(&jorvikv1.AdjustStockRequest{RequestId: "x", ItemId: "item", Delta: -1}, codes.FailedPrecondition)
	}},
	{"held order not cancellable", TrueRejection, func(f *fixture) {
		f.addError(&jorvikv1.CancelOrderRequest{OrderId: "a"}, codes.FailedPrecondition)
	}},
	{"refused order committed", RequestedEffect, func(f *fixture) {
		f.addError(getContents(newOrder("b", 0)), codes.ResourceExhausted)
		f.readOrder(newOrder("b", 20), 20)
	}},
	{"aborted without a resolve", RequestedEffect, func(f *fixture) {
		f.addCall(getContents(newOrder("b", 0)), &jorvikv1.PlaceOrderResponse{Outcome: &jorvikv1.Outcome{Status: statusAborted}})
	}},
	{"captured without a request", RequestedEffect, func(f *fixture) {
		record := newOrder("a", 10)
		record.State, record.StateCommitTs = stateCaptured, 20
		f.readOrder(record, 20)
	}},
	{"retained snapshot refused", DocumentedError, func(f *fixture) { f.addError(&jorvikv1.ListItemsRequest{SnapshotTs: 10}, codes.OutOfRange) }},
	{"internal error", DocumentedError, func(f *fixture) { f.addError(getContents(newOrder("a", 0)), codes.Internal) }},
	{"unresolved order", CompleteHistory, func(f *fixture) { f.addError(getContents(newOrder("b", 0)), codes.Unavailable) }},
}

func TestCheckRejectsInvalidHistories(t *testing.T) {
	for _, test := range invalidHistories {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			f.commitOrder(newOrder("a", 10))
			require.Empty(t, f.Check())
			test.build(f)
			violations := f.Check()
			require.NotEmpty(t, violations)
			require.Equal(t, test.expected, violations[0].Promise, violations[0].Detail)
		})
	}
}
