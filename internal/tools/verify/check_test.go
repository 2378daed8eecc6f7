package verify

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/referencestore"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

func TestCheckAcceptsReferenceStoreThatDropsReplies(t *testing.T) {
	var replyCount atomic.Int64
	address, _ := referencestore.New().Serve(t, referencestore.EditResponses(func(proto.Message) error {
		if replyCount.Add(1)%10 == 0 {
			return status.Error(codes.Unavailable, "reply dropped")
		}
		return nil
	})...)
	recording, err := Start(t.Context(), Config{Connection: client.Config{Addresses: []string{address, address}}, Rate: 2000, ExpectedDuration: 2 * time.Second})
	require.NoError(t, err)
	defer recording.Close()
	require.NoError(t, recording.WaitUntilAvailable(t.Context()))
	require.Eventually(t, func() bool { return recording.GetSessionCount() >= 3000 }, time.Minute, 10*time.Millisecond)
	recorded, err := recording.Finish(t.Context())
	require.NoError(t, err)

	report := Check(recorded)
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	t.Log("\n" + text.String())
	assert.True(t, report.Passed)
	for _, outcome := range []string{"committed", "aborted", "sold_out", "coupon_redeemed", "insufficient_funds", "limit_exceeded", "coupon_revoked", "account_blocked"} {
		assert.Positive(t, report.Outcomes[outcome], outcome)
	}
	require.NoError(t, recorded.WriteJSONLines(&text))
	assert.Contains(t, text.String(), `"method":"PlaceOrder"`)
}

func TestCheckRejectsEmptyHistory(t *testing.T) {
	assert.False(t, Check(&History{}).Passed)
}

func TestCheckAcceptsExpiryOfOldSnapshot(t *testing.T) {
	s := recordScenario(t)
	s.setError("repeat read", codes.OutOfRange)
	s.named["repeat read"].End += snapshotLifetime
	s.sortCalls()
	assert.True(t, Check(&s.History).Passed)
}

func TestListStallsMergesOverlappingSlowOrders(t *testing.T) {
	newCall := func(request proto.Message, startMilliseconds, endMilliseconds int) *Call {
		return &Call{Request: request, Start: time.Duration(startMilliseconds) * time.Millisecond, End: time.Duration(endMilliseconds) * time.Millisecond}
	}
	order := &jorvikv1.PlaceOrderRequest{}
	stalls := listStalls([]*Call{
		newCall(order, 0, 100), newCall(order, 1100, 1400), newCall(order, 1000, 1500), newCall(order, 1400, 2000),
		newCall(&jorvikv1.ReadSnapshotRequest{}, 1900, 3100), newCall(order, 3000, 4000),
	})
	assert.Equal(t, []Stall{{time.Second, time.Second}, {3 * time.Second, time.Second}}, stalls)
}

// scenario is a correct sequential history, with a name for each call.
type scenario struct {
	History
	named map[string]*Call
}

func newOrderRequest(orderID, itemID, couponCode string, limit int64) *jorvikv1.PlaceOrderRequest {
	return &jorvikv1.PlaceOrderRequest{
		OrderId: orderID, ShopperId: "alice", CouponCode: couponCode, Amount: 10,
		Lines: []*jorvikv1.OrderLine{{ItemId: itemID, Quantity: 1, PerShopperLimit: limit}},
	}
}

func recordScenario(t *testing.T) *scenario {
	address, _ := referencestore.New().Serve(t)
	r := &Recording{}
	r.catalog = Catalog{
		Stock: map[string]int64{"lamp": 1, "desk": 9}, Balances: map[string]int64{"alice": 30}, Coupons: map[string]bool{"one": true, "two": true, "leaked": true},
	}
	var err error
	r.gateways, err = gatewaypool.Dial(client.Config{Addresses: []string{address}}, 0)
	require.NoError(t, err)
	defer r.gateways.Close()
	require.NoError(t, r.createCatalog(t.Context()))
	r.epoch, r.stopSessions = time.Now(), func() {}

	s := &scenario{named: map[string]*Call{}}
	send := func(name string, request proto.Message) {
		time.Sleep(time.Millisecond) // Separates the calls on a coarse clock.
		s.named[name] = r.invoke(t.Context(), 0, request)
	}
	first := newOrderRequest("a", "lamp", "one", 0)
	send("read before", newRead(first))
	send("no outcome yet", &jorvikv1.GetOutcomeRequest{OrderId: "a"})
	send("place a", first)
	send("read after", newRead(first))
	send("get order", &jorvikv1.GetOrderRequest{OrderId: "a"})
	send("get item", &jorvikv1.GetItemRequest{ItemId: "lamp"})
	send("list items", &jorvikv1.ListItemsRequest{PageSize: 1, PartitionCount: 2})
	send("repeat read", &jorvikv1.ReadSnapshotRequest{SnapshotTs: s.getRead("read before").SnapshotTs})
	send("repeat a", first)
	send("get a", &jorvikv1.GetOutcomeRequest{OrderId: "a"})
	send("other contents", newOrderRequest("a", "desk", "", 0))
	send("sold out", newOrderRequest("b", "lamp", "", 0))
	send("coupon redeemed", newOrderRequest("c", "desk", "one", 0))
	cart := newOrderRequest("cart", "lamp", "", 0)
	cart.Lines = append(cart.Lines, &jorvikv1.OrderLine{ItemId: "desk", Quantity: 2})
	reordered := proto.CloneOf(cart)
	slices.Reverse(reordered.Lines)
	send("cart", cart)
	send("reordered cart", reordered)
	send("restock", &jorvikv1.AdjustStockRequest{RequestId: "r1", ItemId: "lamp", Delta: 1})
	send("place d", newOrderRequest("d", "lamp", "two", 0))
	send("place e", newOrderRequest("e", "desk", "", 1))
	send("over limit", newOrderRequest("f", "desk", "", 1))
	send("insufficient funds", newOrderRequest("g", "desk", "", 0))
	send("below zero", &jorvikv1.AdjustBalanceRequest{RequestId: "r2", ShopperId: "alice", Delta: -1})
	send("capture a", &jorvikv1.CaptureOrderRequest{OrderId: "a"})
	send("cancel captured", &jorvikv1.CancelOrderRequest{OrderId: "a"})
	send("cancel d", &jorvikv1.CancelOrderRequest{OrderId: "d"})
	send("repeat cancelled d", newOrderRequest("d", "lamp", "two", 0))
	send("abort h", &jorvikv1.ResolveOrderRequest{OrderId: "h"})
	send("place aborted", newOrderRequest("h", "desk", "", 0))
	timed, short := newOrderRequest("timed", "desk", "", 0), newOrderRequest("short", "desk", "", 0)
	timed.Amount, timed.HoldTimeoutMs, short.Amount, short.HoldTimeoutMs = 0, 60_000, 0, 1
	timed.IsFree, short.IsFree = true, true
	send("place timed", timed)
	changed := proto.CloneOf(timed)
	changed.OrderId, changed.SaleId = "changed", "sale"
	send("place changed", changed)
	send("extend", &jorvikv1.ExtendHoldRequest{OrderId: "changed", ExpiresAt: timestamppb.New(time.Now().Add(time.Hour))})
	release := &jorvikv1.ReleaseOrderRequest{RequestId: "changed", OrderId: "changed", ReturnedLines: []*jorvikv1.ReturnedLine{{ItemId: "desk", Quantity: 1}}}
	send("release", release)
	send("repeat release", release)
	send("read leaked", &jorvikv1.ReadSnapshotRequest{CouponCodes: []string{"leaked"}})
	send("revoke", &jorvikv1.RevokeCouponsRequest{CouponCodes: []string{"leaked"}})
	send("read revoked", &jorvikv1.ReadSnapshotRequest{CouponCodes: []string{"leaked"}})
	send("revoke redeemed", &jorvikv1.RevokeCouponsRequest{CouponCodes: []string{"one"}})
	send("coupon revoked", newOrderRequest("i", "desk", "leaked", 0))
	send("block", &jorvikv1.SetAccountsBlockedRequest{RequestId: "r3", ShopperIds: []string{"alice"}, Blocked: true})
	send("account blocked", newOrderRequest("j", "desk", "", 0))
	send("unblock", &jorvikv1.SetAccountsBlockedRequest{RequestId: "r4", ShopperIds: []string{"alice"}})
	send("shortfall", &jorvikv1.AdjustStockRequest{RequestId: "r5", ItemId: "lamp", Delta: -2, AllowShortfall: true})
	send("ledger", &jorvikv1.ListLedgerEntriesRequest{ShopperId: "alice"})
	send("summary", &jorvikv1.GetSaleSummaryRequest{SaleId: "sale"})
	send("cancel changed", &jorvikv1.CancelOrderRequest{OrderId: "changed"})
	send("capture timed", &jorvikv1.CaptureOrderRequest{OrderId: "timed"})
	send("place short", short)
	send("late capture", &jorvikv1.CaptureOrderRequest{OrderId: "short"})
	send("cancel expired", &jorvikv1.CancelOrderRequest{OrderId: "short"})
	s.named["watch"] = r.watchOnce(t.Context(), 0, 0)
	send("list", &jorvikv1.ListOrdersRequest{ShopperId: "alice", PageSize: 2})
	recorded, err := r.Finish(t.Context())
	require.NoError(t, err)
	s.History = *recorded
	return s
}

func (s *scenario) getRead(name string) *jorvikv1.ReadSnapshotResponse {
	return s.named[name].Response.(*jorvikv1.ReadSnapshotResponse)
}

func (s *scenario) getWatch() *jorvikv1.WatchOrdersResponse {
	return s.named["watch"].Response.(*jorvikv1.WatchOrdersResponse)
}

func (s *scenario) getFinalRecord(orderID string) *jorvikv1.Order {
	return newIndex(s.Calls).ordersByID[orderID].record
}

func (s *scenario) setError(name string, code codes.Code) {
	s.named[name].Response, s.named[name].Code = nil, code
}

func (s *scenario) setStockReserved(name, itemID string) {
	for _, call := range newIndex(s.Calls).ordersByID[s.named[name].Request.(*jorvikv1.PlaceOrderRequest).OrderId].calls {
		call.getOutcome().RejectReason, call.getOutcome().ItemId = jorvikv1.RejectReason_REJECT_REASON_STOCK_RESERVED, itemID
	}
}

func TestCheckAcceptsStockReservedAfterAnOrderForTheLastUnit(t *testing.T) {
	s := recordScenario(t)
	s.setStockReserved("sold out", "lamp")
	assert.True(t, Check(&s.History).Passed)
}

// moveBefore makes a call start and end just before another.
func (s *scenario) moveBefore(name, otherName string) {
	start := s.named[otherName].Start
	s.named[name].Start, s.named[name].End = start-2, start-1
	s.sortCalls()
}

func (s *scenario) sortCalls() {
	slices.SortFunc(s.Calls, func(a, b *Call) int { return int(a.End - b.End) })
}

func TestEachCheckerRejectsItsViolations(t *testing.T) {
	require.True(t, Check(&recordScenario(t).History).Passed)
	tests := []struct {
		promise, name string
		falsify       func(*scenario)
	}{
		{"durability", "lost order", func(s *scenario) {
			newIndex(s.Calls).ordersByID["e"].finalRead.Response.(*jorvikv1.ReadSnapshotResponse).Orders = nil
		}},
		{"durability", "rejected order exists", func(s *scenario) { s.getFinalRecord("e").OrderId = "f" }},
		{"durability", "lost capture", func(s *scenario) { s.getFinalRecord("a").State = jorvikv1.OrderState_ORDER_STATE_HELD }},
		{"no_overselling", "stock", func(s *scenario) { s.Catalog.Stock["lamp"] = 0 }},
		{"no_overselling", "sale before the restock", func(s *scenario) { s.getFinalRecord("d").CommitTs = s.named["restock"].getAdjustmentTS() - 1 }},
		{"no_overselling", "balance", func(s *scenario) { s.Catalog.Balances["alice"] = 29 }},
		{"no_overselling", "limit", func(s *scenario) { s.getFinalRecord("e").Lines[0].Quantity = 2 }},
		{"single_redemption", "two orders", func(s *scenario) { s.getFinalRecord("d").CouponCode = "one" }},
		{"snapshot_reads", "missing hold", func(s *scenario) { s.getRead("read after").Holds = nil }},
		{"snapshot_reads", "stale stock", func(s *scenario) { s.getRead("read after").Items[0].Stock++ }},
		{"snapshot_reads", "stale balance", func(s *scenario) { s.getRead("read after").Accounts[0].Balance += 10 }},
		{"snapshot_reads", "early coupon", func(s *scenario) { s.getRead("read before").Coupons = s.getRead("read after").Coupons }},
		{"snapshot_reads", "early order", func(s *scenario) { s.getRead("read before").Orders = s.getRead("read after").Orders }},
		{"snapshot_reads", "order listed twice", func(s *scenario) {
			list := s.named["list"].Response.(*jorvikv1.ListOrdersResponse)
			list.Orders = append(list.Orders, list.Orders[0])
		}},
		{"snapshot_reads", "item missing from a listing", func(s *scenario) {
			list := s.named["list items"].Response.(*jorvikv1.ListItemsResponse)
			list.Items = list.Items[1:]
		}},
		{"real_time_order", "stale item", func(s *scenario) { s.named["get item"].Response.(*jorvikv1.Item).Stock++ }},
		{"real_time_order", "stale order", func(s *scenario) { s.setError("get order", codes.NotFound) }},
		{"real_time_order", "order from the future", func(s *scenario) { s.named["get order"].Response = s.getFinalRecord("a") }},
		{"real_time_order", "consistent but stale read", func(s *scenario) { s.named["read after"].Response = s.getRead("read before") }},
		{"real_time_order", "commit below an earlier one", func(s *scenario) { s.moveBefore("place e", "place d") }},
		{"real_time_order", "commit at a completed snapshot", func(s *scenario) { s.getRead("read before").SnapshotTs = s.getFinalRecord("a").CommitTs }},
		{"snapshot_reads", "wrong sum", func(s *scenario) { s.named["summary"].Response.(*jorvikv1.GetSaleSummaryResponse).Totals.HeldUnits++ }},
		{"corrections", "order of a blocked account", func(s *scenario) { s.named["unblock"].Request.(*jorvikv1.SetAccountsBlockedRequest).Blocked = true }},
		{"corrections", "redeemed coupon revoked", func(s *scenario) { s.named["revoke redeemed"].Response = new(jorvikv1.RevokeCouponsResponse) }},
		{"corrections", "revoked without a request", func(s *scenario) { s.setError("revoke", codes.ResourceExhausted) }},
		{"corrections", "existing coupon not found", func(s *scenario) {
			s.named["revoke"].Response = &jorvikv1.RevokeCouponsResponse{NotFound: []string{"leaked"}}
		}},
		{"snapshot_reads", "revocation invisible", func(s *scenario) { s.getRead("read revoked").Coupons = s.getRead("read leaked").Coupons }},
		{"snapshot_reads", "missing ledger entry", func(s *scenario) { s.named["ledger"].Response.(*jorvikv1.ListLedgerEntriesResponse).Entries = nil }},
		{"true_rejections", "rejected before the revocation", func(s *scenario) { s.moveBefore("coupon revoked", "read leaked") }},
		{"true_rejections", "rejected before the block", func(s *scenario) { s.moveBefore("account blocked", "read leaked") }},
		{"no_overselling", "shortfall without permission", func(s *scenario) { s.named["shortfall"].Request.(*jorvikv1.AdjustStockRequest).AllowShortfall = false }},
		{"held_changes", "release applied twice", func(s *scenario) { s.getFinalRecord("changed").ReleasedLines[0].Quantity++ }},
		{"held_changes", "release with two results", func(s *scenario) { s.setError("repeat release", codes.FailedPrecondition) }},
		{"held_changes", "extension refused in time", func(s *scenario) { s.setError("extend", codes.FailedPrecondition) }},
		{"held_changes", "late extension", func(s *scenario) { s.getFinalRecord("changed").OriginalExpiresAt.Seconds -= 60 }},
		{"one_outcome", "commit_ts", func(s *scenario) { s.named["repeat a"].getOutcome().CommitTs++ }},
		{"one_outcome", "reason", func(s *scenario) { s.named["sold out"].getOutcome().ItemId = "desk" }},
		{"one_outcome", "adjustment", func(s *scenario) { s.setError("restock", codes.FailedPrecondition) }},
		{"linearizable_orders", "outcome disappears", func(s *scenario) { s.setError("get a", codes.NotFound) }},
		{"linearizable_orders", "cancelled order is reported as held", func(s *scenario) {
			s.named["repeat cancelled d"].Response = s.named["place d"].Response
		}},
		{"linearizable_orders", "state from the future", func(s *scenario) {
			s.named["get a"].Response.(*jorvikv1.GetOutcomeResponse).State = jorvikv1.OrderState_ORDER_STATE_CAPTURED
		}},
		{"linearizable_orders", "refused order commits", func(s *scenario) { s.setError("place d", codes.ResourceExhausted) }},
		{"linearizable_orders", "other contents get the outcome", func(s *scenario) {
			s.named["other contents"].Code, s.named["other contents"].Response = codes.OK, s.named["place a"].Response
		}},
		{"linearizable_orders", "reordered lines count as other contents", func(s *scenario) { s.setError("reordered cart", codes.AlreadyExists) }},
		{"linearizable_orders", "cancel fails before the capture", func(s *scenario) { s.moveBefore("cancel captured", "capture a") }},
		{"linearizable_orders", "aborted without a resolve", func(s *scenario) { s.moveBefore("place aborted", "abort h") }},
		{"linearizable_orders", "record differs from the request", func(s *scenario) { s.getFinalRecord("e").Amount-- }},
		{"true_rejections", "sold out", func(s *scenario) { s.moveBefore("sold out", "read before") }},
		{"true_rejections", "coupon", func(s *scenario) { s.moveBefore("coupon redeemed", "read before") }},
		{"true_rejections", "limit", func(s *scenario) { s.moveBefore("over limit", "place d") }},
		{"true_rejections", "funds", func(s *scenario) { s.moveBefore("insufficient funds", "place d") }},
		{"true_rejections", "adjustment", func(s *scenario) { s.moveBefore("below zero", "place d") }},
		{"true_rejections", "item exists", func(s *scenario) {
			s.named["sold out"].getOutcome().RejectReason = jorvikv1.RejectReason_REJECT_REASON_ITEM_NOT_FOUND
		}},
		{"true_rejections", "reserved beside free units", func(s *scenario) { s.setStockReserved("coupon redeemed", "desk") }},
		{"resolution", "unknown stays unknown", func(s *scenario) { s.setError("place e", codes.Unavailable) }},
		{"hold_expiry", "early expiry", func(s *scenario) { s.getFinalRecord("short").ExpiresAt.Seconds++ }},
		{"hold_expiry", "no expiry", func(s *scenario) { s.getFinalRecord("short").State = jorvikv1.OrderState_ORDER_STATE_HELD }},
		{"hold_expiry", "late capture", func(s *scenario) { s.getFinalRecord("timed").ExpiresAt.Seconds -= 60 }},
		{"hold_expiry", "early refusal", func(s *scenario) { s.moveBefore("late capture", "place short") }},
		{"linearizable_orders", "captured order has timed out", func(s *scenario) { s.setError("capture timed", codes.FailedPrecondition) }},
		{"change_feed", "missing order", func(s *scenario) { s.getWatch().Orders = s.getWatch().Orders[1:] }},
		{"change_feed", "state goes backward", func(s *scenario) {
			s.getWatch().Orders = append(s.getWatch().Orders, s.getRead("read after").Orders...)
		}},
		{"change_feed", "wrong contents", func(s *scenario) { s.getWatch().Orders[0].Amount++ }},
		{"documented_replies", "snapshot expires early", func(s *scenario) { s.setError("repeat read", codes.OutOfRange) }},
		{"documented_replies", "internal error", func(s *scenario) { s.setError("repeat a", codes.Internal) }},
		{"documented_replies", "commit without a timestamp", func(s *scenario) { s.named["repeat a"].getOutcome().CommitTs = 0 }},
	}
	tested := map[string]bool{}
	for _, test := range tests {
		tested[test.promise] = true
		t.Run(test.promise+"/"+test.name, func(t *testing.T) {
			s := recordScenario(t)
			test.falsify(s)
			report := Check(&s.History)
			index := slices.IndexFunc(report.Promises, func(result Result) bool { return result.Promise == test.promise })
			assert.Positive(t, report.Promises[index].ViolationCount)
			assert.False(t, report.Passed)
		})
	}
	assert.Len(t, tested, len(promises))
}

func TestCheckRejectsACurrentGatewayThatOmitsDates(t *testing.T) {
	address, _ := referencestore.New().Serve(t, referencestore.EditResponses(func(response proto.Message) error {
		if page, hasOrders := response.(interface{ GetOrders() []*jorvikv1.Order }); hasOrders {
			for _, order := range page.GetOrders() {
				order.PlacedAt = nil
			}
		}
		return nil
	})...)
	recording, err := Start(t.Context(), Config{Connection: client.Config{Addresses: []string{address}}, Rate: 2000, ExpectedDuration: time.Second})
	require.NoError(t, err)
	defer recording.Close()
	require.Eventually(t, func() bool { return recording.GetSessionCount() >= 300 }, time.Minute, 10*time.Millisecond)
	recorded, err := recording.Finish(t.Context())
	require.NoError(t, err)
	var text strings.Builder
	require.NoError(t, Check(recorded).WriteText(&text))
	require.Contains(t, text.String(), "placed_at is not the date")
}
