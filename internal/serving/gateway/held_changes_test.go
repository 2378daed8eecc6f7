package gateway

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func newRelease(requestID string, amount, quantity int64) *jorvikv1.ReleaseOrderRequest {
	return &jorvikv1.ReleaseOrderRequest{
		RequestId: requestID, OrderId: "o", Amount: amount, ReturnedLines: newRefund("", 0, quantity).ReturnedLines,
	}
}

func newExtension(orderID string, duration time.Duration) *jorvikv1.ExtendHoldRequest {
	return &jorvikv1.ExtendHoldRequest{OrderId: orderID, ExpiresAt: timestamppb.New(time.Now().Add(duration))}
}

func TestReleasesShrinkTheHoldAndBoundTheRefunds(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(10, 1000)
	requireCode(f, codes.NotFound, f.ReleaseOrder, newRelease("absent", 1, 0))
	placedTS := f.placeOrder(newLimitedOrder("o")).CommitTs
	requireCode(f, codes.NotFound, f.ReleaseOrder, newRelease("absent", 1, 0))
	first := callOK(f, f.ReleaseOrder, newRelease("1", 30, 2))
	require.Contains(t, f.sendHTTP("POST", "/v1/orders:release", `{"request_id": "2", "order_id": "o", "amount": 10, "reason": "mispriced"}`).body, `"released_amount":"40"`)
	require.Contains(t, f.sendHTTP("POST", "/v1/orders:release", `{"request_id": "3", "order_id": "o", "amount": null}`).body, "amount is null")
	f.requireCatalog(7, 940)
	var entries []string
	for _, entry := range callOK(f, f.ListLedgerEntries, &jorvikv1.ListLedgerEntriesRequest{OrderId: "o"}).Entries {
		entries = append(entries, fmt.Sprint(entry.Kind, " ", entry.RequestId, " ", entry.Amount, " ", entry.Reason))
	}
	require.ElementsMatch(t, []string{"LEDGER_ENTRY_KIND_RELEASE 1 30 ", "LEDGER_ENTRY_KIND_RELEASE 2 10 mispriced"}, entries)
	require.EqualValues(t, 60, callOK(f, f.ListHolds, new(jorvikv1.ListHoldsRequest)).Holds[0].Amount)
	require.Equal(t, placedTS, f.placeOrder(newLimitedOrder("o")).CommitTs)
	requireCode(f, codes.AlreadyExists, f.ReleaseOrder, newRelease("1", 30, 1))
	requireCode(f, codes.FailedPrecondition, f.ReleaseOrder, newRelease("amount", 61, 0))
	requireCode(f, codes.FailedPrecondition, f.ReleaseOrder, newRelease("units", 0, 4))
	requireCode(f, codes.InvalidArgument, f.ReleaseOrder, newRelease("empty", 0, 0))

	withinAllowance := newLimitedOrder("within-returned-allowance")
	withinAllowance.Lines[0].Quantity = 2
	require.NotZero(t, f.placeOrder(withinAllowance).CommitTs)
	captured := callOK(f, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: "o"}).Order
	requireEqualMessages(t, captured, callOK(f, f.GetOrder, &jorvikv1.GetOrderRequest{OrderId: "o"}))
	require.Equal(t, []int64{100, 40, 2}, []int64{captured.Amount, captured.ReleasedAmount, captured.ReleasedLines[0].Quantity})
	requireEqualMessages(t, &jorvikv1.ReleaseOrderResponse{Order: captured, CommitTs: first.CommitTs}, callOK(f, f.ReleaseOrder, newRelease("1", 30, 2)))
	requireCode(f, codes.FailedPrecondition, f.ReleaseOrder, newRelease("captured", 1, 0))
	requireCode(f, codes.FailedPrecondition, f.RefundOrder, newRefund("amount", 61, 0))
	requireCode(f, codes.FailedPrecondition, f.RefundOrder, newRefund("units", 0, 4))
	callOK(f, f.RefundOrder, newRefund("1", 60, 3))
	f.requireCatalog(8, 900)
}

func TestCancellationBesideReleasesReturnsEachUnitOnce(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(1000, 100_000)
	store := f.newClient()
	for round := range 20 {
		orderID := fmt.Sprint("order-", round)
		require.NotZero(t, f.placeOrder(newLimitedOrder(orderID)).CommitTs)
		var callers sync.WaitGroup
		for index := range 3 {
			request := newRelease(fmt.Sprint(orderID, "-", index), 10, 1)
			request.OrderId = orderID
			callers.Go(func() {
				_, err := store.ReleaseOrder(f.ctx, request)
				assert.Contains(t, []codes.Code{codes.OK, codes.FailedPrecondition}, status.Code(err), err)
			})
		}
		time.Sleep(time.Duration(round) * 200 * time.Microsecond)
		callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: orderID})
		callers.Wait()
		f.requireCatalog(1000, 100_000)
	}
}

func TestExtendedHoldCanBeCapturedAfterItsFirstDeadline(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(10, 1000)
	requireCode(f, codes.NotFound, f.ExtendHold, newExtension("o", time.Hour))
	f.placeOrder(newOrder("untimed"))
	requireCode(f, codes.FailedPrecondition, f.ExtendHold, newExtension("untimed", time.Hour))
	placed, overdue := newOrder("o"), newOrder("overdue")
	placed.HoldTimeoutMs, overdue.HoldTimeoutMs = 3000, 3000
	outcome := f.placeOrder(placed)
	f.placeOrder(overdue)

	request := newExtension("o", time.Hour)
	extended := callOK(f, f.ExtendHold, request)
	requireEqualMessages(t, request.ExpiresAt, extended.Order.ExpiresAt)
	requireEqualMessages(t, extended, callOK(f, f.ExtendHold, request))
	requireEqualMessages(t, extended, callOK(f, f.ExtendHold, newExtension("o", time.Minute)))
	requireCode(f, codes.InvalidArgument, f.ExtendHold, newExtension("o", 50*24*time.Hour))
	require.Contains(t, f.sendHTTP("POST", "/v1/orders:extendHold", `{"order_id": "o"}`).body, "expires_at is required")
	requireEqualMessages(t, outcome, f.placeOrder(placed))

	require.Eventually(t, func() bool {
		return callOK(f, f.GetOrder, &jorvikv1.GetOrderRequest{OrderId: "overdue"}).State.IsReleased()
	}, 30*time.Second, 50*time.Millisecond)
	requireCode(f, codes.FailedPrecondition, f.ExtendHold, newExtension("overdue", time.Hour))
	captured := callOK(f, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: "o"}).Order
	require.Equal(t, extended.Order.ExtensionCommitTs, captured.ExtensionCommitTs)
	requireCode(f, codes.FailedPrecondition, f.ExtendHold, request)
}

func TestRestoreKeepsReleasesAndExtensions(t *testing.T) {
	source := startFixture(t)
	source.createCatalog(10, 1000)
	requireCode(source, codes.NotFound, source.ReleaseOrder, newRelease("failed", 1, 0))
	source.placeOrder(newLimitedOrder("o"))
	callOK(source, source.ExtendHold, newExtension("o", 2*time.Hour))
	expected := callOK(source, source.ReleaseOrder, newRelease("applied", 30, 2))
	backup := source.readBackup(&jorvikv1.BackupRequest{})

	f := startGateway(t, startCluster(t, 1), func(*Config) {})
	callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: backup.SnapshotTs, Rows: backup.Rows, Finish: true})
	requireEqualMessages(t, expected, callOK(f, f.ReleaseOrder, newRelease("applied", 30, 2)))
	requireCode(f, codes.NotFound, f.ReleaseOrder, newRelease("failed", 1, 0))
	f.requireCatalog(7, 930)
	callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: "o"})
	f.requireCatalog(10, 1000)
}
