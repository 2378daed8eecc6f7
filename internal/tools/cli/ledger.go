package cli

import (
	"context"
	"iter"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/csvimport"
)

func addReasonFlag(cmd *cobra.Command, reason *string) {
	cmd.Flags().StringVar(reason, "reason", "", "record `TEXT`, of up to 256 bytes, in the ledger")
}

func newExportLedgerCommand() *cobra.Command {
	filter := &client.LedgerFilter{}
	cmd := exportTable[*jorvikv1.LedgerEntry]{
		name: "ledger", elementsName: "ledger entries",
		header: []string{
			"commit_ts", "committed_at", "kind", "request_id", "token_name", "reason", "shopper_id", "order_id", "sale_id",
			"item_id", "returned_quantity", "amount", "delta", "allow_shortfall", "blocked", "opens_at", "closes_at", "paused",
		},
		list: func(store *client.Client, ctx context.Context, snapshotTS uint64) iter.Seq2[*jorvikv1.LedgerEntry, error] {
			return store.ListLedgerEntries(ctx, snapshotTS, *filter)
		},
		getRecords: getLedgerRecords,
	}.newCommand()
	cmd.Long += "\nThey are the adjustments, refunds, releases, blocks and changes of availability." +
		"\nCSV has one row per returned line of an entry. The amount is on the first, and 0 on the others."
	cmd.Example += "\n  jorvik export ledger --shopper-id alice --json"
	addFilterFlag(cmd, &filter.ShopperID, "shopper-id", "only entries of the shopper `ID`")
	addFilterFlag(cmd, &filter.ItemID, "item-id", "only entries of the item `ID`, or that return it")
	addFilterFlag(cmd, &filter.OrderID, "order-id", "only entries of the order `ID`")
	addCursorFlags(cmd, &filter.ChangedAfterTS, &filter.ClusterID, "entries that committed")
	return cmd
}

func getLedgerRecords(entry *jorvikv1.LedgerEntry) (records [][]string) {
	lines, amount := entry.ReturnedLines, entry.Amount
	if len(lines) == 0 {
		lines = []*jorvikv1.ReturnedLine{{ItemId: entry.ItemId}}
	}
	for _, line := range lines {
		record := []string{
			strconv.FormatUint(entry.CommitTs, 10), formatTimestamp(entry.CommitTs),
			strings.ToLower(strings.TrimPrefix(entry.Kind.String(), "LEDGER_ENTRY_KIND_")),
			csvimport.EscapeText(entry.RequestId), csvimport.EscapeFormulas(entry.TokenName), csvimport.EscapeFormulas(entry.Reason),
		}
		for _, text := range []string{entry.ShopperId, entry.OrderId, entry.SaleId, line.ItemId} {
			record = append(record, csvimport.EscapeText(text))
		}
		records = append(records, append(record,
			formatInteger(line.Quantity), formatInteger(amount), formatInteger(entry.Delta), strconv.FormatBool(entry.AllowShortfall),
			strconv.FormatBool(entry.Blocked), formatOptionalTime(entry.OpensAt), formatOptionalTime(entry.ClosesAt), strconv.FormatBool(entry.Paused),
		))
		amount = 0 // So that the sum of the column is the sum over entries.
	}
	return records
}

func formatOptionalTime(moment *timestamppb.Timestamp) string {
	if moment == nil {
		return ""
	}
	return formatTime(moment.AsTime())
}
