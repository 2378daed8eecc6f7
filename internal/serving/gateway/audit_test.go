package gateway

import (
	"context"
	"hash/crc32"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
	"github.com/jorvik-market/jorvik/internal/tools/audit"
)

// rowKind names the row that it has visited.
type rowKind struct{ name string }

func (k *rowKind) VisitCounter(keyspace.Table, string)                 { k.name = "counter" }
func (k *rowKind) VisitInitialValue(keyspace.Table, string)            { k.name = "initial value" }
func (k *rowKind) VisitAdjustmentSum(keyspace.Table, string, int64)    { k.name = "adjustment sum" }
func (k *rowKind) VisitAdjustment(keyspace.Table, string, int64, bool) { k.name = "adjustment" }
func (k *rowKind) VisitPurchaseCount(_, _, _ string, _ int64)          { k.name = "purchase count" }
func (k *rowKind) VisitRefund(keyspace.Timestamp, []byte)              { k.name = "refund" }
func (k *rowKind) VisitEntryChecksum(schema.RequestRef, uint64)        { k.name = "record" }
func (k *rowKind) VisitEntryRow(schema.RequestRef, uint64)             { k.name = "ledger entry" }

func (k *rowKind) VisitCopiedRecord(keyspace.Table, string, keyspace.Timestamp, []byte) {
	k.name = "copied record"
}

// startRowOmittingProxy forwards unary calls to the gateway, and removes omittedRow from backups.
func (f *fixture) startRowOmittingProxy(omittedRow *atomic.Value) (address string) {
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(stream)
		var page jorvikv1.BackupResponse
		var request, response proto.Message = new(emptypb.Empty), new(emptypb.Empty)
		if method == jorvikv1.AdminService_Backup_FullMethodName {
			response = &page
		}
		if err := stream.RecvMsg(request); err != nil {
			return err
		}
		var header, trailer metadata.MD
		if err := f.connection.Invoke(context.WithoutCancel(f.ctx), method, request, response, grpc.Header(&header), grpc.Trailer(&trailer)); err != nil {
			return err
		}
		stream.SetTrailer(trailer)
		if err := stream.SetHeader(header); err != nil {
			return err
		}
		page.Rows = slices.DeleteFunc(page.Rows, func(row []byte) bool { return removeChecksum(page.SnapshotTs, row) == omittedRow.Load() })
		return stream.SendMsg(response)
	}))
	listener := freeporttest.Listen(f.t)
	go func() { _ = server.Serve(listener) }() // A failure fails the audit.
	f.t.Cleanup(server.GracefulStop)
	return listener.Addr().String()
}

func startFixtureWithEveryKindOfRow(t *testing.T) *fixture {
	f := startFixture(t)
	f.createCatalog(10, 100)
	f.createItem("rug", 1)
	limited, cancelled := newOrder("limited"), newOrder("cancelled")
	limited.Lines[0].Quantity, limited.Lines[0].PerShopperLimit, cancelled.Lines[0].ItemId = 2, 2, "rug"
	limited.CouponCode = "audited"
	callOK(f, f.CreateCoupons, &jorvikv1.CreateCouponsRequest{CouponCodes: []string{"audited"}})
	require.Equal(t, 2, countCommitted(f.placeOrders([]*jorvikv1.PlaceOrderRequest{limited, cancelled})))
	callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: "cancelled"})
	callOK(f, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: "limited"})
	callOK(f, f.RefundOrder, &jorvikv1.RefundOrderRequest{RequestId: "r1", OrderId: "limited", Amount: 1})
	callOK(f, f.RefundOrder, &jorvikv1.RefundOrderRequest{RequestId: "r2", OrderId: "limited", ReturnedLines: []*jorvikv1.ReturnedLine{{ItemId: "lamp", Quantity: 1}}})
	callOK(f, f.AdjustStock, &jorvikv1.AdjustStockRequest{RequestId: "a1", ItemId: "lamp", Delta: 5})
	callOK(f, f.AdjustBalance, &jorvikv1.AdjustBalanceRequest{RequestId: "a2", ShopperId: "alice", Delta: -5})
	callOK(f, f.SetAvailability, &jorvikv1.SetAvailabilityRequest{RequestId: "a3", ItemIds: []string{"rug"}, Paused: new(true)})
	return f
}

func TestAuditFailsWithoutAnyInternalRow(t *testing.T) {
	f := startFixtureWithEveryKindOfRow(t)
	var omittedRow atomic.Value
	config := audit.Config{Connection: client.Config{Addresses: []string{f.startRowOmittingProxy(&omittedRow)}}, Concurrency: 1}
	listViolations := func() []string {
		report, err := audit.Run(f.ctx, config)
		require.NoError(t, err)
		return report.Violations
	}
	require.Empty(t, listViolations())
	backup, rowCounts := f.readBackup(new(jorvikv1.BackupRequest)), map[string]int{}
	for _, row := range backup.Rows {
		var kind rowKind
		if encoded, hasData := restore.RemoveRowNumber(keyspace.Timestamp(backup.SnapshotTs), row); hasData {
			decoded, err := restore.DecodeBackupRow(keyspace.Timestamp(backup.SnapshotTs), encoded)
			require.NoError(t, err)
			require.NoError(t, schema.VisitInternalRow(decoded, &kind))
		}
		if omittedRow.Store(removeChecksum(backup.SnapshotTs, row)); kind.name != "" {
			rowCounts[kind.name]++
			expectedCount := 1
			if kind.name == "adjustment" || kind.name == "refund" {
				expectedCount++ // Its ledger entries also lack their record.
			}
			assert.Len(t, listViolations(), expectedCount, "without the %s %q", kind.name, row)
		}
	}
	require.Equal(t, map[string]int{
		"counter": 3, "initial value": 3, "adjustment sum": 2, "adjustment": 2, "purchase count": 1, "refund": 2, "record": 1, "ledger entry": 8,
		"copied record": 4,
	}, rowCounts)
}

func (f *fixture) runAudit(runsOnServers bool) *audit.Report {
	connection := client.Config{Addresses: []string{f.startRowOmittingProxy(new(atomic.Value))}}
	report, err := audit.Run(f.ctx, audit.Config{Connection: connection, Concurrency: 2, RunsOnServers: runsOnServers})
	require.NoError(f.t, err)
	report.SnapshotTS = 0
	return report
}

// The first cluster has the whole backup, and each other one lacks a row.
func TestAuditOnServersFindsWhatTheListingsShow(t *testing.T) {
	source := startFixtureWithEveryKindOfRow(t)
	backup := source.readBackup(new(jorvikv1.BackupRequest))
	var rows [][]byte
	omittedIndexes := []int{-1}
	for _, row := range backup.Rows {
		if encoded, hasData := restore.RemoveRowNumber(keyspace.Timestamp(backup.SnapshotTs), row); hasData {
			decoded, err := restore.DecodeBackupRow(keyspace.Timestamp(backup.SnapshotTs), encoded)
			require.NoError(t, err)
			_, tag, _ := schema.SplitKey(decoded.Key)
			// The listings fail without an initial value. No rule needs an unredeemed coupon.
			isUnneeded := len(decoded.Value) == 0 && decoded.Kind == kv.RowValue
			if rows = append(rows, encoded); tag != schema.TagInitial && !isUnneeded {
				omittedIndexes = append(omittedIndexes, len(rows)-1)
			}
		}
	}
	require.Len(t, omittedIndexes, 1+24)
	for _, omittedIndex := range omittedIndexes {
		t.Run(strconv.Itoa(omittedIndex), func(t *testing.T) {
			target, restored := startFixture(t), slices.Clone(rows)
			if omittedIndex >= 0 {
				restored = slices.Delete(restored, omittedIndex, omittedIndex+1)
			}
			callOK(target, target.Restore, &jorvikv1.RestoreRequest{
				SnapshotTs: backup.SnapshotTs, Rows: restored, FirstRowIndex: new(uint64(0)), RowCount: new(uint64(len(restored))), Finish: true,
			})
			actual := target.runAudit(true)
			require.Equal(t, target.runAudit(false), actual)
			require.Equal(t, omittedIndex >= 0, len(actual.Violations) > 0)
		})
	}
}

// removeChecksum returns the part of a backup's row that does not depend on the snapshot.
func removeChecksum(snapshotTS uint64, row []byte) string {
	row, _ = restore.RemoveRowNumber(keyspace.Timestamp(snapshotTS), row)
	return string(row[:max(len(row)-crc32.Size, 0)])
}
