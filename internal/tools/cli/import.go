package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/tools/csvimport"
)

func newImportCommand() *cobra.Command {
	return newGroupCommand("import", "Load items, accounts, coupons or adjustments from a CSV file",
		newImportLedgersCommand("items", csvimport.Items),
		newImportLedgersCommand("accounts", csvimport.Accounts),
		newImportCouponsCommand(),
		newImportAdjustmentsCommand(),
	)
}

// importFlags holds the flags that only some kinds of file have.
type importFlags struct {
	columns csvimport.CouponColumns
	options csvimport.ImportOptions
}

func newImportLedgersCommand(name string, schema csvimport.Schema) *cobra.Command {
	var fileFlags importFlags
	cmd := newImportFileCommand(name, "Create "+name, &fileFlags, schema)
	cmd.Flags().BoolVar(&fileFlags.options.SkipExisting, "skip-existing", false,
		"do not fail if a row exists with another "+schema.ValueColumn)
	return cmd
}

func newImportAdjustmentsCommand() *cobra.Command {
	var fileFlags importFlags
	cmd := newImportFileCommand("adjustments", "Adjust stock or balances", &fileFlags, csvimport.StockAdjustments, csvimport.BalanceAdjustments)
	addReasonFlag(cmd, &fileFlags.options.Reason)
	return cmd
}

func newImportCouponsCommand() *cobra.Command {
	var fileFlags importFlags
	cmd := newImportFileCommand("coupons", "Create coupons", &fileFlags, csvimport.Coupons)
	cmd.Long += "\nAny other column but those of an export refuses the file, unless --ignore-column or --redeemed-column names it."
	cmd.Example += "\n  jorvik import coupons campaign.csv --ignore-column description --redeemed-column used"
	cmd.Flags().BoolVar(&fileFlags.options.SkipRedeemed, "skip-redeemed", false,
		"leave out the coupons that an export marks as redeemed or revoked")
	cmd.Flags().StringArrayVar(&fileFlags.columns.Ignored, "ignore-column", nil,
		"import every row whatever its value in the column `NAME`; repeatable")
	cmd.Flags().StringArrayVar(&fileFlags.columns.Redeemed, "redeemed-column", nil,
		"leave out the rows with 1, true or yes in the column `NAME`, and import those with nothing, 0, false or no; repeatable")
	return cmd
}

func newImportFileCommand(name, summary string, fileFlags *importFlags, schemas ...csvimport.Schema) *cobra.Command {
	description := summary + ` from the CSV file FILE, or from standard input if FILE is "-".
The whole file is validated before anything is written. A row whose ID exists is left unchanged,
so repeating an import is safe.
`
	for _, schema := range schemas {
		description += "\nHeader: " + schema.String()
	}
	cmd := &cobra.Command{
		Use:     name + " FILE",
		Short:   summary,
		Long:    description,
		Example: fmt.Sprintf("  jorvik import %[1]s %[1]s.csv", name),
		Args:    cobra.ExactArgs(1),
	}
	flags := addClientFlags(cmd)
	isDryRun := cmd.Flags().Bool("dry-run", false, "only validate FILE; needs no cluster")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		staged, err := stageFile(cmd, args[0], fileFlags.columns, schemas)
		if err != nil {
			return fmt.Errorf("%s: nothing was imported:\n%w", args[0], err)
		}
		defer staged.Close()
		if *isDryRun {
			if staged.HasRowsMarkedByExport && !fileFlags.options.SkipRedeemed {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s: %s or revoked marks coupons as unusable; unless the cluster agrees, the import needs --skip-redeemed\n",
					args[0], staged.Schema.ExportColumn)
			}
			report := csvimport.NewReport(staged)
			return flags.writeResult(cmd, report, fmt.Sprintf("%d %s are valid; %d duplicate rows", report.RowCount, name, report.DuplicateCount))
		}
		store, err := flags.connect(cmd)
		if err != nil {
			return err
		}
		defer store.Close()
		bar := newProgressBar(cmd, "importing", staged.RowCount, progressbar.OptionShowIts())
		fileFlags.options.ReportProgress = func(rowCount int) { _ = bar.Add(rowCount) }
		report, err := csvimport.Import(cmd.Context(), store, staged, fileFlags.options)
		_ = bar.Finish()
		if _, isRejection := errors.AsType[*csvimport.ValidationError](err); isRejection {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		if err != nil {
			return fmt.Errorf("%s: %d of %d rows are confirmed, and repeating the import is safe:\n%w",
				args[0], report.CreatedCount+report.ExistingCount, report.RowCount, err)
		}
		return flags.writeEffect(cmd, report, formatImportReport(report, name))
	}
	return cmd
}

func stageFile(cmd *cobra.Command, path string, columns csvimport.CouponColumns, schemas []csvimport.Schema) (*csvimport.StagedFile, error) {
	source := cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		source = file
	}
	reader, bar := newProgressReader(cmd, "validating", source)
	staged, err := csvimport.Stage(cmd.Context(), reader, columns, schemas...)
	_ = bar.Finish()
	if err != nil {
		return nil, err
	}
	if staged.Line > 1 {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s: the header is on line %d; ignoring the lines above it\n", path, staged.Line)
	}
	if len(staged.IgnoredColumns) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s: ignoring the columns %q\n", path, staged.IgnoredColumns)
	}
	if rows := staged.MultilineRows; rows.Count > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s: reading quoted text of several lines as one cell in %d rows, first on line %d\n", path, rows.Count, rows.FirstLine)
	}
	return staged, nil
}

func formatImportReport(r csvimport.Report, name string) string {
	text := fmt.Sprintf("imported %d of %d %s", r.CreatedCount, r.RowCount, name)
	if r.ExistingCount > 0 {
		text += fmt.Sprintf("\n%d already existed and were left unchanged: %q", r.ExistingCount, r.ExistingIDs)
		if r.ExistingCount > int64(len(r.ExistingIDs)) {
			text += " and others"
		}
		if r.ReducedCount > 0 {
			text += fmt.Sprintf("\n%d of them now hold less than the file says, because of orders", r.ReducedCount)
		}
		if name == "items" || name == "accounts" {
			text += "\nTo add to existing rows, use `jorvik import adjustments`."
		}
	}
	if r.SkippedCount > 0 {
		text += fmt.Sprintf("\n%d redeemed coupons were skipped", r.SkippedCount)
	}
	if r.DuplicateCount > 0 {
		text += fmt.Sprintf("\n%d duplicate rows were skipped", r.DuplicateCount)
	}
	return text
}
