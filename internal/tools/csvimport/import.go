package csvimport

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-market/jorvik/client"
)

const (
	batchRowCount       = 5000
	batchConcurrency    = 16
	maxExistingIDsShown = 10
)

// ImportOptions configures [Import].
type ImportOptions struct {
	// SkipExisting accepts an item or an account that exists with another stock or balance.
	SkipExisting bool
	// SkipRedeemed omits the coupons that are MarkedByExport. Otherwise they must be redeemed or revoked in the cluster too.
	SkipRedeemed bool
	// Reason is that of the ledger entry of every adjustment.
	Reason string
	// ReportProgress, unless nil, receives the number of rows that each step has completed. Its calls do not overlap.
	ReportProgress func(rowCount int)
}

// Report is the result of an import.
type Report struct {
	RowCount       int64    `json:"row_count"`
	CreatedCount   int64    `json:"created_count"`
	ExistingCount  int64    `json:"existing_count"`
	DuplicateCount int64    `json:"duplicate_count"`
	ExistingIDs    []string `json:"existing_ids"` // The lowest few.
	// ReducedCount is of existing rows whose total equals the file's value, and from which orders have taken.
	ReducedCount int64 `json:"reduced_count,omitempty"`
	// SkippedCount is of redeemed coupons that were omitted.
	SkippedCount int64 `json:"skipped_count,omitempty"`
}

// NewReport returns the report of staged before any row is written.
func NewReport(staged *StagedFile) Report {
	return Report{RowCount: staged.RowCount, DuplicateCount: staged.DuplicateCount, ExistingIDs: []string{}}
}

// importer is one call of Import.
type importer struct {
	ImportOptions
	store  *client.Client
	staged *StagedFile

	mutex  sync.Mutex
	report Report
}

// Import writes the rows of staged. It leaves existing rows unchanged, so repeating it is safe. The report counts the
// confirmed rows after an error too. An error that wraps a *ValidationError lists rows that a repetition cannot import.
func Import(ctx context.Context, store *client.Client, staged *StagedFile, options ImportOptions) (Report, error) {
	i := &importer{ImportOptions: options, store: store, staged: staged, report: NewReport(staged)}
	importRows := i.importAdjustments
	switch staged.Schema {
	case Items, Accounts:
		importRows = i.importLedgers
	case Coupons:
		importRows = i.importCoupons
	}
	err := importRows(ctx)
	return i.report, err
}

// updateReport applies update, which accounts for rowCount completed rows.
func (i *importer) updateReport(rowCount int, update func(*Report)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if update(&i.report); i.ReportProgress != nil {
		i.ReportProgress(rowCount)
	}
}

// addRows records rowCount written rows, of which existingIDs were left unchanged.
func (i *importer) addRows(rowCount int, existingIDs ...string) {
	i.updateReport(rowCount, func(r *Report) {
		r.CreatedCount += int64(rowCount - len(existingIDs))
		r.ExistingCount += int64(len(existingIDs))
		for _, id := range existingIDs {
			if index, _ := slices.BinarySearch(r.ExistingIDs, id); index < maxExistingIDsShown {
				r.ExistingIDs = slices.Insert(r.ExistingIDs, index, id)
				r.ExistingIDs = r.ExistingIDs[:min(len(r.ExistingIDs), maxExistingIDsShown)]
			}
		}
	})
}

// processBatches calls process concurrently for the batches of the file, and stops at the first error.
func (i *importer) processBatches(ctx context.Context, process func(context.Context, []Row) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchConcurrency)
	for rows, err := range i.staged.ReadBatches(batchRowCount) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error { return process(ctx, rows) })
	}
	return group.Wait()
}
