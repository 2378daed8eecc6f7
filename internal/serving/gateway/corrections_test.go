package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func newCouponOrder(orderID, couponCode string) *jorvikv1.PlaceOrderRequest {
	request := newOrder(orderID)
	request.CouponCode = couponCode
	return request
}

func newFreeOrder(orderID string) *jorvikv1.PlaceOrderRequest {
	request := newOrder(orderID)
	request.Amount, request.IsFree = 0, true
	return request
}

func newBlock(requestID string, isBlocked bool, shopperIDs ...string) *jorvikv1.SetAccountsBlockedRequest {
	return &jorvikv1.SetAccountsBlockedRequest{RequestId: requestID, ShopperIds: shopperIDs, Blocked: isBlocked}
}

func newReduction(requestID string, units int64) *jorvikv1.AdjustStockRequest {
	return &jorvikv1.AdjustStockRequest{RequestId: requestID, ItemId: "lamp", Delta: -units, AllowShortfall: true}
}

func (f *fixture) requireRejection(expected string, request *jorvikv1.PlaceOrderRequest) {
	f.t.Helper()
	require.Equal(f.t, "REJECT_REASON_"+expected, f.placeOrder(request).RejectReason.String())
}

func (f *fixture) requireLamp(stock, shortfall, totalSupplied int64) {
	f.t.Helper()
	expected := &jorvikv1.Item{ItemId: "lamp", Stock: stock, Shortfall: shortfall, TotalSupplied: totalSupplied}
	requireEqualMessages(f.t, expected, callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp"}))
	requireEqualMessages(f.t, expected, callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp", MaxStalenessMs: 1}))
	requireEqualMessages(f.t, expected, callOK(f, f.ListItems, new(jorvikv1.ListItemsRequest)).Items[0])
	require.Empty(f.t, f.runAudit(true).Violations)
	require.Empty(f.t, f.runAudit(false).Violations)
}

func TestRevokedCouponIsNeverSpent(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(10, 100)
	callOK(f, f.CreateCoupons, &jorvikv1.CreateCouponsRequest{CouponCodes: []string{"leaked", "kept"}})
	require.Equal(t, committed, f.placeOrder(newCouponOrder("early", "coupon")).Status)
	request := &jorvikv1.RevokeCouponsRequest{CouponCodes: []string{"coupon", "leaked", "absent", "leaked", "absent", "coupon"}}
	expected := &jorvikv1.RevokeCouponsResponse{AlreadyRedeemed: []string{"coupon"}, NotFound: []string{"absent"}}
	requireEqualMessages(t, expected, callOK(f, f.RevokeCoupons, request))
	f.requireRejection("COUPON_REVOKED", newCouponOrder("1", "leaked"))

	callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: "early"})
	callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: "1"})
	require.Len(t, callOK(f, f.CreateCoupons, &jorvikv1.CreateCouponsRequest{CouponCodes: []string{"leaked"}}).ExistingCouponCodes, 1)
	requireEqualMessages(t, expected, callOK(f, f.RevokeCoupons, request))
	f.requireRejection("COUPON_REVOKED", newCouponOrder("2", "leaked"))
	f.requireRejection("COUPON_REDEEMED", newCouponOrder("3", "coupon"))
	require.Equal(t, committed, f.placeOrder(newCouponOrder("4", "kept")).Status)
	requireEqualMessages(t, &jorvikv1.Coupon{CouponCode: "leaked", Revoked: true},
		callOK(f, f.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{CouponCodes: []string{"leaked"}}).Coupons[0])
	require.JSONEq(t, `{"already_redeemed": ["kept"], "not_found": []}`, f.sendHTTP("POST", "/v1/coupons:revoke", `{"coupon_codes": ["kept"]}`).body)
	requireCode(f, codes.InvalidArgument, f.RevokeCoupons, &jorvikv1.RevokeCouponsRequest{CouponCodes: []string{""}})
	f.requireLamp(9, 0, 10)
}

func TestBlockStopsOnlyPlacements(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(10, 100)
	require.Equal(t, 3, countCommitted(f.placeOrders([]*jorvikv1.PlaceOrderRequest{newOrder("o"), newOrder("paid"), newFreeOrder("free")})))
	blocked := callOK(f, f.SetAccountsBlocked, newBlock("block", true, "alice", "alice"))
	f.requireRejection("ACCOUNT_BLOCKED", newOrder("1"))
	f.requireRejection("ACCOUNT_BLOCKED", newFreeOrder("2"))

	callOK(f, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: "o"})
	callOK(f, f.RefundOrder, newRefund("units", 0, 1))
	callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: "paid"})
	callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: "free"})
	callOK(f, f.AdjustBalance, &jorvikv1.AdjustBalanceRequest{RequestId: "fee", ShopperId: "alice", Delta: -5})
	requireEqualMessages(t, &jorvikv1.Account{ShopperId: "alice", Balance: 85, TotalFunded: 95, Blocked: true},
		callOK(f, f.GetAccount, &jorvikv1.GetAccountRequest{ShopperId: "alice"}))
	require.False(t, callOK(f, f.GetAccount, &jorvikv1.GetAccountRequest{ShopperId: "alice", SnapshotTs: blocked.CommitTs - 1}).Blocked)

	const unblock = `{"request_id": "unblock", "shopper_ids": ["alice"]%s}`
	require.Contains(t, f.sendHTTP("POST", "/v1/accounts:setBlocked", fmt.Sprintf(unblock, "")).body, "blocked is absent")
	require.Equal(t, http.StatusOK, f.sendHTTP("POST", "/v1/accounts:setBlocked", fmt.Sprintf(unblock, `, "blocked": false`)).statusCode)
	requireEqualMessages(t, blocked, callOK(f, f.SetAccountsBlocked, newBlock("block", true, "alice")))
	require.Equal(t, 2, countCommitted(f.placeOrders([]*jorvikv1.PlaceOrderRequest{newOrder("3"), newFreeOrder("4")})))
	f.requireLamp(8, 0, 10)
}

func TestFailedBlockIsFinalAndChangesNothing(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(10, 100)
	requireCode(f, codes.NotFound, f.SetAccountsBlocked, newBlock("early", true, "bob", "alice"))
	f.createAccount("bob", 0)
	requireCode(f, codes.NotFound, f.SetAccountsBlocked, newBlock("early", true, "alice", "bob"))
	callOK(f, f.SetAccountsBlocked, newBlock("bob", true, "bob"))
	callOK(f, f.SetAvailability, &jorvikv1.SetAvailabilityRequest{RequestId: "resume", ItemIds: []string{"lamp"}, Paused: new(false)})
	longReason := newBlock("long", true, "alice")
	longReason.Reason = strings.Repeat("x", jorvikv1.MaxReasonSize+1)
	for code, requests := range map[codes.Code][]*jorvikv1.SetAccountsBlockedRequest{
		codes.AlreadyExists:   {newBlock("early", true, "alice"), newBlock("bob", false, "bob"), newBlock("resume", false, "lamp")},
		codes.InvalidArgument: {newBlock("", true, "alice"), newBlock("empty", true), longReason},
	} {
		for _, request := range requests {
			requireCode(f, code, f.SetAccountsBlocked, request)
		}
	}
	requireCode(f, codes.InvalidArgument, f.CreateAccounts, &jorvikv1.CreateAccountsRequest{Accounts: []*jorvikv1.Account{{ShopperId: "c", Blocked: true}}})
	require.Equal(t, committed, f.placeOrder(newOrder("1")).Status)
}

func TestReturnedUnitsCoverTheShortfallFirst(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(10, 1000)
	require.Equal(t, 8, countCommitted(f.placeOrders(newOrders("held-", 8))))
	requireCode(f, codes.FailedPrecondition, f.AdjustStock, &jorvikv1.AdjustStockRequest{RequestId: "strict", ItemId: "lamp", Delta: -7})
	requireCode(f, codes.AlreadyExists, f.AdjustStock, newReduction("strict", 7))
	for range 2 {
		callOK(f, f.AdjustStock, newReduction("count", 7))
		f.requireLamp(0, 5, 3)
	}
	_, err := f.AdjustStock(f.ctx, newReduction("beyond the total", 4))
	require.ErrorContains(t, err, "would have made total_supplied negative")

	callOK(f, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: "held-0"})
	callOK(f, f.BatchCancelOrders, &jorvikv1.BatchCancelOrdersRequest{OrderIds: []string{"held-1", "held-2", "held-3"}})
	callOK(f, f.AdjustStock, newReduction("delivery", -1))
	f.requireRejection("SOLD_OUT", newOrder("1"))
	f.requireLamp(0, 1, 4)
	callOK(f, f.BatchCancelOrders, &jorvikv1.BatchCancelOrdersRequest{OrderIds: []string{"held-4", "held-5"}})
	f.requireLamp(1, 0, 4)
	require.Equal(t, 1, countCommitted(f.placeOrders(newOrders("late-", 3))))
}

func TestRestoreKeepsEveryCorrection(t *testing.T) {
	source := startFixture(t)
	source.createCatalog(1, 100)
	source.createAccount("bob", 100)
	source.placeOrder(newOrder("held"))
	callOK(source, source.RevokeCoupons, &jorvikv1.RevokeCouponsRequest{CouponCodes: []string{"coupon"}})
	callOK(source, source.AdjustStock, newReduction("count", 1))
	blocked := callOK(source, source.SetAccountsBlocked, newBlock("block", true, "bob"))
	backup := source.readBackup(new(jorvikv1.BackupRequest))

	f := startGateway(t, startCluster(t, 1), func(*Config) {})
	callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: backup.SnapshotTs, Rows: backup.Rows, Finish: true})
	f.requireLamp(0, 1, 0)
	requireEqualMessages(t, blocked, callOK(f, f.SetAccountsBlocked, newBlock("block", true, "bob")))
	requireEqualEntries(t, source.listEntries(new(jorvikv1.ListLedgerEntriesRequest)), f.listEntries(new(jorvikv1.ListLedgerEntriesRequest)))
	callOK(f, f.AdjustStock, newReduction("delivery", -5))
	f.requireRejection("COUPON_REVOKED", newCouponOrder("1", "coupon"))
	byBob := newOrder("2")
	byBob.ShopperId = "bob"
	f.requireRejection("ACCOUNT_BLOCKED", byBob)
}
