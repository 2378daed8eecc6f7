package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
)

const expired = jorvikv1.OrderState_ORDER_STATE_EXPIRED

func newTimedOrder(orderID string, holdTimeoutMs uint32) *jorvikv1.PlaceOrderRequest {
	request := newOrder(orderID)
	request.HoldTimeoutMs = holdTimeoutMs
	return request
}

func (f *fixture) waitForExpiry(orderID string) (order *jorvikv1.Order) {
	waitUntil(f.t, func() bool {
		order = callOK(f, f.GetOrder, &jorvikv1.GetOrderRequest{OrderId: orderID})
		return order.State == expired
	})
	return order
}

func TestExpiryReturnsWhatACancellationDoes(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(2, 20)
	request := newTimedOrder("o", 100)
	request.CouponCode, request.Lines[0].PerShopperLimit = "coupon", 1
	outcome := f.placeOrders([]*jorvikv1.PlaceOrderRequest{request})[0]
	f.placeOrder(newTimedOrder("paid", 3_600_000))
	require.NotNil(t, callOK(f, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: "paid"}).Order.ExpiresAt)

	order := f.waitForExpiry("o")
	require.Equal(t, 100*time.Millisecond, order.ExpiresAt.AsTime().Sub(order.PlacedAt.AsTime()))
	requireEqualMessages(t, &jorvikv1.PlaceOrderResponse{Outcome: outcome, State: expired}, callOK(f, f.PlaceOrder, request))
	requireCode(f, codes.FailedPrecondition, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: "o"})
	requireEqualMessages(t, order, callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: "o"}).Order)
	f.requireCatalog(1, 10)
	require.Len(t, callOK(f, f.ListOrders, &jorvikv1.ListOrdersRequest{ShopperId: "alice", State: expired}).Orders, 1)

	request.OrderId = "again"
	require.Equal(t, jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED, f.placeOrder(request).RejectReason)
	request.OrderId, request.CouponCode = "within the limit", ""
	require.Equal(t, committed, f.placeOrder(request).Status)
}

func TestHoldTimeoutIsPartOfTheContents(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(1, 20)
	require.Contains(t, f.sendHTTP("POST", "/v1/orders", orderJSON[:len(orderJSON)-1]+`, "hold_timeout_ms": 3600000}`).body, "ORDER_STATE_HELD")
	require.Regexp(t, `"expires_at": ?"\d{4}-`, f.sendHTTP("GET", "/v1/orders/o", "").body)
	require.Equal(t, rejected, f.placeOrder(newTimedOrder("sold out", 3_600_000)).Status)
	for _, orderID := range []string{"o", "sold out"} {
		callOK(f, f.PlaceOrder, newTimedOrder(orderID, 3_600_000))
		requireCode(f, codes.AlreadyExists, f.PlaceOrder, newTimedOrder(orderID, 3_600_001))
		requireCode(f, codes.AlreadyExists, f.PlaceOrder, newOrder(orderID))
	}
}

func TestRestoredHoldsExpireOnlyAfterTheResumption(t *testing.T) {
	source := startFixture(t)
	source.createCatalog(40, 400)
	orders := newOrders("o", 40)
	for _, request := range orders {
		request.HoldTimeoutMs = 1000
	}
	var lastTS uint64
	for _, outcome := range source.placeOrders(orders) {
		lastTS = max(lastTS, outcome.CommitTs)
	}
	backup := source.readBackup(&jorvikv1.BackupRequest{SnapshotTs: lastTS, PageSize: 1000})
	source.waitForExpiry("o0")

	// The holds are overdue, and arrive one by one before their stock and balance.
	f := startGateway(t, startCluster(t, 1), func(*Config) {})
	for _, row := range backup.Rows {
		callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: backup.SnapshotTs, Rows: [][]byte{row}})
	}
	requireCode(f, codes.FailedPrecondition, f.ResumeExpiry, new(jorvikv1.ResumeExpiryRequest))
	callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: backup.SnapshotTs, Finish: true})
	status := callOK(f, f.GetStatus, new(jorvikv1.GetStatusRequest))
	require.True(t, status.IsExpirySuspended)
	require.Contains(t, status.Warnings, runbook.ExpirySuspended.Format(suspensionNotice))
	resumptionTS := callOK(f, f.ResumeExpiry, new(jorvikv1.ResumeExpiryRequest)).CommitTs
	require.False(t, callOK(f, f.GetStatus, new(jorvikv1.GetStatusRequest)).IsExpirySuspended)
	for _, request := range orders {
		// If placing took longer than a hold lasts, the backup has that hold's expiry. The last order's is always later.
		if sourceTS := source.waitForExpiry(request.OrderId).StateCommitTs; sourceTS <= lastTS {
			require.Equal(t, sourceTS, f.waitForExpiry(request.OrderId).StateCommitTs)
		} else {
			require.Greater(t, f.waitForExpiry(request.OrderId).StateCommitTs, resumptionTS)
		}
	}
	f.requireCatalog(40, 400)
}
