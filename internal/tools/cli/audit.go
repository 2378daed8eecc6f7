package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/audit"
)

// auditPartitionsPerNode keeps about one core of each server busy.
const auditPartitionsPerNode = 2

func newAuditCommand() *cobra.Command {
	var usesListings bool
	command := newScanCommand(&cobra.Command{
		Use:   "audit",
		Short: "Check that every order in one snapshot is applied completely",
		Long: `Scan one snapshot, in bounded memory, and check that:
  - stock plus held and captured units, less returns and shortfall, equals total_supplied;
  - balance plus held and captured amounts, less refunds, equals total_funded;
  - nothing is negative, and a shortfall is within the adjustments that allowed one;
  - each request has exactly its ledger entries;
  - each order has its hold and its coupon, and the reverse;
  - each item and account has its counter, and adjustments and refunds have their records;
  - purchase counters agree with the orders, and no shopper exceeds a limit.
The servers check their own rows. Only if they find a violation are the tables listed, to name it.
It needs about 100 bytes in TMPDIR for each refund and each order line with a limit.
It is safe during a sale, and needs the admin role. The exit status is 1 if there is a violation.`,
		Args:    cobra.NoArgs,
		Example: "  jorvik audit\n  jorvik audit --concurrency 2 --json",
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) (err error) {
		config := audit.Config{Concurrency: flags.concurrency, RunsOnServers: !usesListings}
		if config.Connection, err = flags.getConfig(); err != nil {
			return err
		}
		if config.RunsOnServers && !cmd.Flags().Changed("concurrency") {
			status, err := store.GetStatus(cmd.Context(), &jorvikv1.GetStatusRequest{})
			if err != nil {
				return err
			}
			config.Concurrency = min(max(config.Concurrency, auditPartitionsPerNode*len(status.Nodes)), jorvikv1.MaxPartitionCount)
		}
		return runAudit(cmd, config, flags.outputJSON)
	})
	command.Flags().BoolVar(&usesListings, "listings", false, "check the tables as the list calls return them, which is much slower")
	return command
}

func runAudit(cmd *cobra.Command, config audit.Config, outputJSON bool) error {
	bar := newProgressBar(cmd, "scanning rows", -1)
	config.OnProgress = func(rowCount int64) { _ = bar.Add64(rowCount) }
	report, err := audit.Run(cmd.Context(), config)
	_ = bar.Finish()
	if err != nil {
		return err
	}
	if outputJSON {
		err = writeJSON(cmd.OutOrStdout(), report)
	} else {
		writeAuditReport(cmd.OutOrStdout(), report)
	}
	switch {
	case report.IsTruncated:
		return fmt.Errorf("the audit found more violations than the %d that it lists", len(report.Violations))
	case len(report.Violations) > 0:
		return fmt.Errorf("the audit found %d violations", len(report.Violations))
	}
	return err
}

func writeAuditReport(writer io.Writer, report *audit.Report) {
	for _, violation := range report.Violations {
		fmt.Fprintln(writer, "violation:", violation)
	}
	verdict := "consistent"
	if len(report.Violations) > 0 {
		verdict = "INCONSISTENT"
	}
	fmt.Fprintf(writer, "snapshot %d is %s: %v\n", report.SnapshotTS, verdict, report.Rows)
}
