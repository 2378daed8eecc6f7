package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

func newSaleCommand() *cobra.Command {
	var saleID string
	var snapshotTS uint64
	summary := newScanCommand(&cobra.Command{
		Use:   "summary --sale-id ID",
		Short: "Add up the units and amounts of a sale",
		Long: `Add up the orders of a sale at one snapshot. Each cell is UNITS/AMOUNT. What is refunded also counts as captured.
An item's amounts are those of its lines as placed, where they have one; releases and refunds change only those of the total.`,
		Example: "  jorvik sale summary --sale-id midnight",
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		response, err := store.GetSaleSummary(cmd.Context(), saleID, snapshotTS)
		if err != nil {
			return err
		}
		return flags.writeResult(cmd, response, formatSaleSummary(response))
	})
	summary.Flags().StringVar(&saleID, "sale-id", "", "the sale's `ID`")
	summary.Flags().Uint64Var(&snapshotTS, "snapshot-ts", 0, "add up the snapshot at `TIMESTAMP`, which an export printed (default: now)")
	requireFlags(summary, "sale-id")
	return newGroupCommand("sale", "Show the figures of a sale", summary)
}

func formatSaleSummary(summary *jorvikv1.GetSaleSummaryResponse) string {
	var text strings.Builder
	text.WriteString("ITEM\tHELD\tCAPTURED\tCANCELLED\tEXPIRED\tRELEASED\tREFUNDED")
	for _, f := range append(summary.Items, summary.Totals) {
		fmt.Fprintf(&text, "\n%s\t%d/%d\t%d/%d\t%d/%d\t%d/%d\t%d/%d\t%d/%d", cmp.Or(f.ItemId, "(total)"),
			f.HeldUnits, f.HeldAmount, f.CapturedUnits, f.CapturedAmount, f.CancelledUnits, f.CancelledAmount,
			f.ExpiredUnits, f.ExpiredAmount, f.ReleasedUnits, f.ReleasedAmount, f.RefundedUnits, f.RefundedAmount)
	}
	fmt.Fprintf(&text, "\n\nEach cell is UNITS/AMOUNT.\nsnapshot_ts %d", summary.SnapshotTs)
	return text.String()
}
