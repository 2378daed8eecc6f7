package gateway

import (
	"context"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestSummaryAddsUpOneSaleAtOneSnapshot(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(100, 10_000)
	f.createItem("rug", 100)
	place := func(orderID, saleID string, hasLineAmounts bool) uint64 {
		request := newOrder(orderID)
		request.SaleId, request.Amount = saleID, 100
		request.Lines = []*jorvikv1.OrderLine{{ItemId: "rug", Quantity: 1}, {ItemId: "lamp", Quantity: 3}}
		if hasLineAmounts {
			request.Lines[0].Amount, request.Lines[1].Amount = new(int64(40)), new(int64(60))
		}
		return f.placeOrder(request).CommitTs
	}
	place("earlier", "other", true)
	firstTS := place("o", "week/1", true)
	place("held", "week/1", false)
	place("cancelled", "week/1", true)
	place("later", "", true)
	callOK(f, f.ReleaseOrder, newRelease("1", 20, 1))
	callOK(f, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: "o"})
	callOK(f, f.RefundOrder, newRefund("1", 5, 2))
	callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: "cancelled"})

	actual, err := f.newClient().GetSaleSummary(f.ctx, "week/1", 0)
	require.NoError(t, err)
	expected := &jorvikv1.GetSaleSummaryResponse{
		SnapshotTs: actual.SnapshotTs,
		Totals: &jorvikv1.SaleFigures{
			HeldUnits: 4, HeldAmount: 100, CapturedUnits: 3, CapturedAmount: 80, CancelledUnits: 4, CancelledAmount: 100,
			ReleasedUnits: 1, ReleasedAmount: 20, RefundedUnits: 2, RefundedAmount: 5,
		},
		Items: []*jorvikv1.SaleFigures{
			{ItemId: "lamp", HeldUnits: 3, CapturedUnits: 2, CapturedAmount: 60, CancelledUnits: 3, CancelledAmount: 60, ReleasedUnits: 1, RefundedUnits: 2},
			{ItemId: "rug", HeldUnits: 1, CapturedUnits: 1, CapturedAmount: 40, CancelledUnits: 1, CancelledAmount: 40},
		},
	}
	requireEqualMessages(t, expected, actual)
	require.Contains(t, f.sendHTTP("GET", "/v1/sales/week%2F1/summary", "").body, `"captured_amount":"80"`)
	for snapshotTS, totals := range map[uint64]*jorvikv1.SaleFigures{firstTS - 1: {}, firstTS: {HeldUnits: 4, HeldAmount: 100}} {
		requireEqualMessages(t, totals, callOK(f, f.GetSaleSummary, &jorvikv1.GetSaleSummaryRequest{SaleId: "week/1", SnapshotTs: snapshotTS}).Totals)
	}
	require.Empty(t, callOK(f, f.GetSaleSummary, &jorvikv1.GetSaleSummaryRequest{SaleId: "absent"}).Items)
	requireCode(f, codes.InvalidArgument, f.GetSaleSummary, new(jorvikv1.GetSaleSummaryRequest))
	requireCode(f, codes.InvalidArgument, f.GetSaleSummary, &jorvikv1.GetSaleSummaryRequest{SaleId: "week/1", PageToken: "x"})
	requireCode(f, codes.OutOfRange, f.GetSaleSummary, &jorvikv1.GetSaleSummaryRequest{SaleId: "week/1", SnapshotTs: math.MaxInt64})

	backup := f.readBackup(&jorvikv1.BackupRequest{})
	restored := startGateway(t, startCluster(t, 1), func(*Config) {})
	callOK(restored, restored.Restore, &jorvikv1.RestoreRequest{SnapshotTs: backup.SnapshotTs, Rows: backup.Rows, Finish: true})
	actual = callOK(restored, restored.GetSaleSummary, &jorvikv1.GetSaleSummaryRequest{SaleId: "week/1"})
	expected.SnapshotTs = actual.SnapshotTs
	requireEqualMessages(t, expected, actual)
}

func TestSummaryOfManyItemsHasSeveralPages(t *testing.T) {
	const orderCount = 250 // Their items exceed 3 MiB.
	f := startFixture(t)
	f.createAccount("alice", 1_000_000)
	for index := range orderCount {
		request, catalog := newOrder(fmt.Sprint(index)), new(jorvikv1.CreateItemsRequest)
		request.SaleId, request.Lines = "sale", nil
		for line := range jorvikv1.MaxLineCount {
			itemID := fmt.Sprintf("%0128d", line*orderCount+index)
			catalog.Items = append(catalog.Items, &jorvikv1.Item{ItemId: itemID, Stock: 1})
			request.Lines = append(request.Lines, &jorvikv1.OrderLine{ItemId: itemID, Quantity: 1})
		}
		callOK(f, f.CreateItems, catalog)
		require.NotZero(t, f.placeOrder(request).CommitTs)
	}
	token := callOK(f, f.GetSaleSummary, &jorvikv1.GetSaleSummaryRequest{SaleId: "sale"}).NextPageToken
	requireCode(f, codes.InvalidArgument, f.GetSaleSummary, &jorvikv1.GetSaleSummaryRequest{SaleId: "other", PageToken: token})
	summary, err := f.newClient().GetSaleSummary(f.ctx, "sale", 0)
	require.NoError(t, err)
	require.EqualValues(t, orderCount*jorvikv1.MaxLineCount, summary.Totals.HeldUnits)
	require.Len(t, summary.Items, orderCount*jorvikv1.MaxLineCount)
	for index, item := range summary.Items {
		requireEqualMessages(t, &jorvikv1.SaleFigures{ItemId: fmt.Sprintf("%0128d", index), HeldUnits: 1}, item)
	}
}

func TestViewersOfTheStatusPageShareOneSummary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 3 * time.Second
		var startCount int64
		sale := runningSale{sumTotals: func(_ context.Context, _ string, done func(*jorvikv1.GetSaleSummaryResponse, error)) {
			startCount++
			summary := &jorvikv1.GetSaleSummaryResponse{Totals: &jorvikv1.SaleFigures{HeldUnits: startCount}}
			time.AfterFunc(duration, func() { done(summary, nil) })
		}}
		sale.getReport(t.Context(), "")
		require.Zero(t, startCount)
		for range 50 * duration / (10 * time.Millisecond) {
			sale.getReport(t.Context(), "sale")
			time.Sleep(10 * time.Millisecond)
		}
		require.EqualValues(t, 3, startCount)
		require.EqualValues(t, 3, sale.getReport(t.Context(), "sale").Totals.HeldUnits)
		require.Nil(t, sale.getReport(t.Context(), "next").Totals)
	})
}

func TestOneSummaryThatWaitedDoesNotDelayTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		durations := []time.Duration{time.Millisecond, 3 * time.Second}
		sale := runningSale{sumTotals: func(_ context.Context, _ string, done func(*jorvikv1.GetSaleSummaryResponse, error)) {
			duration := time.Millisecond
			if len(durations) > 0 {
				duration, durations = durations[0], durations[1:]
			}
			time.AfterFunc(duration, func() { done(new(jorvikv1.GetSaleSummaryResponse), nil) })
		}}
		for range 100 {
			sale.getReport(t.Context(), "sale")
			time.Sleep(100 * time.Millisecond)
		}
		require.Less(t, time.Since(sale.getReport(t.Context(), "sale").ReadAt), 2*minSaleRefreshDelay)
	})
}
