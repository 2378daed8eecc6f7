package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/csvimport"
)

const (
	bulkBatchSize       = 5000
	bulkConcurrency     = 16
	maxExistingIDsShown = 10
)

// importFunc writes the rows of a validated file.
type importFunc func(context.Context, *client.Client, *csvimport.StagedFile, *importReport) error

func newImportCommand() *cobra.Command {
	return newGroupCommand("import", "Load items, accounts, coupons or adjustments from a CSV file",
		(&ledgerImporter{schema: csvimport.Items, createRows: createItems}).newCommand("items"),
		(&ledgerImporter{schema: csvimport.Accounts, createRows: createAccounts}).newCommand("accounts"),
		new(couponImporter).newCommand(),
		newImportFileCommand("adjustments", "Adjust stock or balances", importAdjustments,
			csvimport.StockAdjustments, csvimport.BalanceAdjustments),
	)
}

func newImportFileCommand(name, summary string, importRows importFunc, schemas ...csvimport.Schema) *cobra.Command {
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
		staged, err := stageFile(cmd, args[0], schemas)
		if err != nil {
			return fmt.Errorf("%s: nothing was imported:\n%w", args[0], err)
		}
		defer staged.Close()
		report := &importReport{RowCount: staged.RowCount, DuplicateCount: staged.DuplicateCount, ExistingIDs: []string{}}
		if *isDryRun {
			if staged.HasRedeemedRows {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s: the columns %q mark coupons as redeemed; unless the cluster agrees, the import needs --skip-redeemed\n",
					args[0], staged.RedemptionColumns)
			}
			return flags.writeResult(cmd, report, fmt.Sprintf("%d %s are valid; %d duplicate rows", report.RowCount, name, report.DuplicateCount))
		}
		store, err := flags.connect(cmd)
		if err != nil {
			return err
		}
		defer store.Close()
		report.bar = newProgressBar(cmd, "importing", staged.RowCount, progressbar.OptionShowIts())
		err = importRows(cmd.Context(), store, staged, report)
		_ = report.bar.Finish()
		if _, isRejection := errors.AsType[*csvimport.ValidationError](err); isRejection {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		if err != nil {
			return fmt.Errorf("%s: %d of %d rows are confirmed, and repeating the import is safe:\n%w",
				args[0], report.CreatedCount+report.ExistingCount, report.RowCount, err)
		}
		return flags.writeEffect(cmd, report, report.format(name))
	}
	return cmd
}

func stageFile(cmd *cobra.Command, path string, schemas []csvimport.Schema) (*csvimport.StagedFile, error) {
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
	staged, err := csvimport.Stage(cmd.Context(), reader, schemas...)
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

// importReport is the result of an import.
type importReport struct {
	RowCount       int64    `json:"row_count"`
	CreatedCount   int64    `json:"created_count"`
	ExistingCount  int64    `json:"existing_count"`
	DuplicateCount int64    `json:"duplicate_count"`
	ExistingIDs    []string `json:"existing_ids"` // The lowest few.
	// ReducedCount is of existing rows whose total equals the file's value, and from which orders have taken.
	ReducedCount int64 `json:"reduced_count,omitempty"`
	// SkippedCount is of redeemed coupons that --skip-redeemed left out.
	SkippedCount int64 `json:"skipped_count,omitempty"`

	mutex sync.Mutex
	bar   *progressbar.ProgressBar
}

// addRows records rowCount written rows, of which existingIDs were left unchanged.
func (r *importReport) addRows(rowCount int, existingIDs ...string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.CreatedCount += int64(rowCount - len(existingIDs))
	r.ExistingCount += int64(len(existingIDs))
	for _, id := range existingIDs {
		if index, _ := slices.BinarySearch(r.ExistingIDs, id); index < maxExistingIDsShown {
			r.ExistingIDs = slices.Insert(r.ExistingIDs, index, id)
			r.ExistingIDs = r.ExistingIDs[:min(len(r.ExistingIDs), maxExistingIDsShown)]
		}
	}
	_ = r.bar.Add(rowCount)
}

func (r *importReport) addReducedRows(rowCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ReducedCount += rowCount
}

func (r *importReport) addSkippedRows(rowCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.SkippedCount += int64(rowCount)
	_ = r.bar.Add(rowCount)
}

func (r *importReport) format(name string) string {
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

// processBatches calls process concurrently for the batches of staged, and stops at the first error.
func processBatches(ctx context.Context, staged *csvimport.StagedFile, process func(context.Context, []csvimport.Row) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bulkConcurrency)
	for rows, err := range staged.ReadBatches(bulkBatchSize) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error { return process(ctx, rows) })
	}
	return group.Wait()
}
