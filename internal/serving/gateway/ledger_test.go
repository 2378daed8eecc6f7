package gateway

import (
	"cmp"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

type (
	ledgerRequest = jorvikv1.ListLedgerEntriesRequest
	ledgerEntries = []*jorvikv1.LedgerEntry
)

// listEntries joins pages of one entry, and sorts them by commit_ts and IDs.
func (f *fixture) listEntries(request *ledgerRequest) (entries ledgerEntries) {
	f.t.Helper()
	request = proto.CloneOf(request)
	for request.PageSize = 1; ; {
		page := callOK(f, f.ListLedgerEntries, request)
		if entries, request.PageToken = append(entries, page.Entries...), page.NextPageToken; request.PageToken == "" {
			break
		}
	}
	slices.SortFunc(entries, func(a, b *jorvikv1.LedgerEntry) int {
		return cmp.Or(cmp.Compare(a.CommitTs, b.CommitTs), cmp.Compare(a.ShopperId, b.ShopperId), cmp.Compare(a.ItemId, b.ItemId))
	})
	return entries
}

func requireEqualEntries(t *testing.T, expected, actual ledgerEntries) {
	t.Helper()
	require.NotEmpty(t, expected)
	requireEqualMessages(t, &jorvikv1.ListLedgerEntriesResponse{Entries: expected}, &jorvikv1.ListLedgerEntriesResponse{Entries: actual})
}

func TestLedgerHasEveryAppliedRequestWithItsAuthor(t *testing.T) {
	t.Parallel()
	tokenFile, tokens := filepath.Join(t.TempDir(), "tokens"), map[string]string{}
	var err error
	for _, name := range []string{"finance", "support"} {
		tokens[name], err = security.CreateToken(tokenFile, security.Token{Name: name, Role: security.RoleAdmin})
		require.NoError(t, err)
	}
	f := startGateway(t, startCluster(t, 1), func(config *Config) {
		config.Authenticator, err = security.Options{}.LoadAuthenticator(tokenFile)
		require.NoError(t, err)
	})
	f.ctx = metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+tokens["finance"])
	f.createCatalog(10, 1000)
	f.createAccount("lamp", 0) // An account and an item may have the same ID.
	f.captureLimitedOrder()
	var expected ledgerEntries
	expect := func(response interface{ GetCommitTs() uint64 }, kind string, entry *jorvikv1.LedgerEntry) {
		entry.CommitTs, entry.CommittedAt = response.GetCommitTs(), timestamppb.New(keyspace.Timestamp(response.GetCommitTs()).Time())
		entry.Kind, entry.TokenName = jorvikv1.LedgerEntryKind(jorvikv1.LedgerEntryKind_value["LEDGER_ENTRY_KIND_"+kind]), "finance"
		expected = append(expected, entry)
	}
	expect(callOK(f, f.AdjustBalance, &jorvikv1.AdjustBalanceRequest{RequestId: "1", ShopperId: "alice", Delta: 7, Reason: "Gutschrift für Mai"}),
		"BALANCE_ADJUSTMENT", &jorvikv1.LedgerEntry{RequestId: "1", ShopperId: "alice", Delta: 7, Reason: "Gutschrift für Mai"})
	expect(callOK(f, f.AdjustStock, newReduction("2", 8)),
		"STOCK_ADJUSTMENT", &jorvikv1.LedgerEntry{RequestId: "2", ItemId: "lamp", Delta: -8, AllowShortfall: true})
	refund := newRefund("1", 30, 2)
	refund.Reason = "damaged"
	expect(callOK(f, f.RefundOrder, refund), "REFUND", &jorvikv1.LedgerEntry{
		RequestId: "1", OrderId: "o", ShopperId: "alice", Amount: 30, ReturnedLines: refund.ReturnedLines, Reason: "damaged",
	})
	block := callOK(f, f.SetAccountsBlocked, newBlock("3", true, "lamp", "alice"))
	expect(block, "BLOCK", &jorvikv1.LedgerEntry{RequestId: "3", ShopperId: "alice", Blocked: true})
	expect(block, "BLOCK", &jorvikv1.LedgerEntry{RequestId: "3", ShopperId: "lamp", Blocked: true})
	opensAt := timestamppb.New(time.Unix(2e9, 0))
	expect(callOK(f, f.SetAvailability, &jorvikv1.SetAvailabilityRequest{RequestId: "4", ItemIds: []string{"lamp"}, OpensAt: opensAt, Reason: "late"}),
		"AVAILABILITY", &jorvikv1.LedgerEntry{RequestId: "4", ItemId: "lamp", OpensAt: opensAt, Reason: "late"})

	// Neither a refusal nor a repeat with another token and reason adds or changes an entry.
	requireCode(f, codes.FailedPrecondition, f.AdjustStock, newReduction("5", 100))
	requireCode(f, codes.FailedPrecondition, f.RefundOrder, newRefund("6", 1000, 0))
	f.ctx = metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+tokens["support"])
	callOK(f, f.RefundOrder, newRefund("1", 30, 2))
	callOK(f, f.AdjustBalance, &jorvikv1.AdjustBalanceRequest{RequestId: "1", ShopperId: "alice", Delta: 7})

	clusterID := f.gateway.policy.ClusterID
	for request, indexes := range map[*ledgerRequest][]int{
		{}:                                   {0, 1, 2, 3, 4, 5},
		{ShopperId: "alice"}:                 {0, 2, 3},
		{ShopperId: "lamp"}:                  {4},
		{ItemId: "lamp"}:                     {1, 2, 5},
		{OrderId: "o"}:                       {2},
		{ShopperId: "alice", ItemId: "lamp"}: {2},
		{SnapshotTs: expected[1].CommitTs}:   {0, 1},
		{ChangedAfterTs: expected[2].CommitTs, ClusterId: clusterID}:                 {3, 4, 5},
		{ChangedAfterTs: expected[1].CommitTs, ClusterId: clusterID, ItemId: "lamp"}: {2, 5},
	} {
		var selected ledgerEntries
		for _, index := range indexes {
			selected = append(selected, expected[index])
		}
		requireEqualEntries(t, selected, f.listEntries(request))
	}
	require.Empty(t, f.listEntries(&ledgerRequest{OrderId: "o", ShopperId: "lamp"}))
	require.Len(t, append(f.listEntries(&ledgerRequest{PartitionCount: 2}), f.listEntries(&ledgerRequest{PartitionCount: 2, PartitionIndex: 1})...), 6)
	require.Contains(t, f.sendHTTP("GET", "/v1/ledger?order_id=o", "", "Authorization", "Bearer "+tokens["support"]).body, `"token_name":"finance"`)
	requireCode(f, codes.InvalidArgument, f.ListLedgerEntries, &ledgerRequest{ItemId: "lamp", PartitionCount: 2})
	requireCode(f, codes.OutOfRange, f.ListLedgerEntries, &ledgerRequest{ChangedAfterTs: expected[0].CommitTs})
	requireCode(f, codes.OutOfRange, f.ListLedgerEntries, &ledgerRequest{ChangedAfterTs: 1 << 62, ClusterId: clusterID})
}

// restoreChangedRows restores a backup of f into a new cluster. change reports whether to keep a row.
func (f *fixture) restoreChangedRows(change func(*kv.Row) (isKept bool)) *fixture {
	backup := f.readBackup(new(jorvikv1.BackupRequest))
	snapshotTS := keyspace.Timestamp(backup.SnapshotTs)
	var rows [][]byte
	for _, numbered := range backup.Rows {
		if encoded, hasData := restore.RemoveRowNumber(snapshotTS, numbered); hasData {
			row, err := restore.DecodeBackupRow(snapshotTS, encoded)
			if require.NoError(f.t, err); change(&row) {
				rows = append(rows, restore.AppendBackupRow(nil, snapshotTS, row))
			}
		}
	}
	target := startGateway(f.t, startCluster(f.t, 1), func(*Config) {})
	callOK(target, target.Restore, &jorvikv1.RestoreRequest{
		SnapshotTs: backup.SnapshotTs, Rows: rows, FirstRowIndex: new(uint64(0)), RowCount: new(uint64(len(rows))), Finish: true,
	})
	return target
}

func TestLedgerShowsTheRecordsOfEarlierFormats(t *testing.T) {
	source := startFixture(t)
	source.createCatalog(10, 1000)
	source.captureLimitedOrder()
	// These two cancel, so the sum of the item's adjustments does not show that they exist.
	callOK(source, source.AdjustStock, &jorvikv1.AdjustStockRequest{RequestId: "1", ItemId: "lamp", Delta: 5})
	callOK(source, source.AdjustStock, &jorvikv1.AdjustStockRequest{RequestId: "2", ItemId: "lamp", Delta: -5})
	callOK(source, source.RefundOrder, newRefund("3", 30, 2))
	expected := source.listEntries(new(ledgerRequest))
	expected[2].OrderId, expected[2].ShopperId, expected[2].Amount, expected[2].ReturnedLines = "", "", 0, nil

	f := source.restoreChangedRows(func(row *kv.Row) bool {
		if keyspace.Table(row.Key[0]) == schema.TableAdjustment {
			row.Value = schema.GetRequestResult(row.Value)
		}
		_, tag, _ := schema.SplitKey(row.Key)
		return tag != schema.TagEntry
	})
	requireEqualEntries(t, expected, f.listEntries(new(ledgerRequest)))
	require.Equal(t, expected[2].CommitTs, callOK(f, f.RefundOrder, newRefund("3", 30, 2)).CommitTs)
	callOK(f, f.AdjustStock, &jorvikv1.AdjustStockRequest{RequestId: "4", ItemId: "lamp", Delta: 1})
	callOK(f, f.RefundOrder, newRefund("5", 0, 1))
	all := f.listEntries(new(ledgerRequest))
	require.Len(t, all, 5)
	requireEqualEntries(t, slices.Delete(all, 2, 3), f.listEntries(&ledgerRequest{ItemId: "lamp"}))
	require.Empty(t, f.runAudit(true).Violations)
}

func TestAuditTellsOversellingFromAShortfall(t *testing.T) {
	source := startFixture(t)
	source.createCatalog(5, 1000)
	source.placeOrders(newOrders("held-", 5))
	callOK(source, source.AdjustStock, newReduction("count", 2))
	// With one unit less in the beginning, every sum still agrees.
	f := source.restoreChangedRows(func(row *kv.Row) bool {
		if _, tag, _ := schema.SplitKey(row.Key); keyspace.Table(row.Key[0]) == schema.TableStock && tag == schema.TagNone {
			row.Counter--
		} else if keyspace.Table(row.Key[0]) == schema.TableStock && tag == schema.TagInitial {
			row.Value = schema.AppendInitial(nil, 4)
		}
		return true
	})
	for _, runsOnServers := range []bool{true, false} {
		require.Equal(t, []string{`item "lamp" is oversold: its shortfall is 3, but adjustments with allow_shortfall have removed only 2 units`},
			f.runAudit(runsOnServers).Violations)
	}
}
