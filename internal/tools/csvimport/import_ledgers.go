package csvimport

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

// ledger is the stock and total_supplied of an item, or the balance and total_funded of an account.
type ledger struct{ counter, total int64 }

// importLedgers imports items or accounts.
func (i *importer) importLedgers(ctx context.Context) error {
	conflicts := &ValidationError{}
	// A new row needs only a write, and an existing row only a read. The last batch predicts which comes next.
	var expectsExistingRows atomic.Bool
	err := i.processBatches(ctx, func(ctx context.Context, rows []Row) error {
		ledgers, err := i.createAbsentRows(ctx, rows, expectsExistingRows.Load())
		if err != nil {
			return err
		}
		expectsExistingRows.Store(len(ledgers) > len(rows)/2)
		reducedCount := i.compareRows(rows, ledgers, conflicts)
		i.updateReport(0, func(r *Report) { r.ReducedCount += reducedCount })
		i.addRows(len(rows), slices.Collect(maps.Keys(ledgers))...)
		return nil
	})
	if err == nil && conflicts.ProblemCount > 0 && !i.SkipExisting {
		return fmt.Errorf("imported %d of %d rows, but %d exist with another %s and were left unchanged; "+
			"change them with `jorvik import adjustments`, or pass --skip-existing:\n%w",
			i.report.CreatedCount, i.report.RowCount, conflicts.ProblemCount, i.staged.Schema.ValueColumn, conflicts)
	}
	return err
}

// createAbsentRows returns the ledgers of the other rows. readsFirst affects only its cost.
func (i *importer) createAbsentRows(ctx context.Context, rows []Row, readsFirst bool) (ledgers map[string]ledger, err error) {
	ledgers = map[string]ledger{}
	if readsFirst {
		ids := make([]string, len(rows))
		for index, row := range rows {
			ids[index] = row.ID
		}
		if ledgers, err = readLedgers(ctx, i.store, i.staged.Schema.IDColumn, ids); err != nil || len(ledgers) == len(rows) {
			return ledgers, err
		}
		rows = slices.DeleteFunc(slices.Clone(rows), func(row Row) bool {
			_, exists := ledgers[row.ID]
			return exists
		})
	}
	createRows := createAccounts
	if i.staged.Schema == Items {
		createRows = createItems
	}
	existingIDs, err := createRows(ctx, i.store, rows)
	if err != nil || len(existingIDs) == 0 {
		return ledgers, err
	}
	existing, err := readLedgers(ctx, i.store, i.staged.Schema.IDColumn, existingIDs)
	maps.Copy(ledgers, existing)
	return ledgers, err
}

// compareRows also accepts a value that equals the total, so that an import can be repeated during a sale.
func (i *importer) compareRows(rows []Row, ledgers map[string]ledger, conflicts *ValidationError) (reducedCount int64) {
	for _, row := range rows {
		switch stored, exists := ledgers[row.ID]; {
		case !exists || row.Value == stored.counter:
		case row.Value == stored.total:
			reducedCount++
		default:
			conflicts.Add(&LineError{Line: row.Line, Cause: fmt.Errorf("%s %q has %s %d here, but exists with %[3]s %[5]d and %s %d",
				i.staged.Schema.IDColumn, row.ID, i.staged.Schema.ValueColumn, row.Value, stored.counter, i.staged.Schema.ExportColumn, stored.total)})
		}
	}
	return reducedCount
}

// readLedgers returns the items or the accounts that exist among ids, depending on idColumn.
func readLedgers(ctx context.Context, store *client.Client, idColumn string, ids []string) (map[string]ledger, error) {
	request := &jorvikv1.ReadSnapshotRequest{ShopperIds: ids}
	if idColumn == Items.IDColumn {
		request = &jorvikv1.ReadSnapshotRequest{ItemIds: ids}
	}
	snapshot, err := store.ReadSnapshot(ctx, request)
	ledgers := make(map[string]ledger, len(ids))
	for _, item := range snapshot.GetItems() {
		ledgers[item.ItemId] = ledger{item.Stock, item.TotalSupplied}
	}
	for _, account := range snapshot.GetAccounts() {
		ledgers[account.ShopperId] = ledger{account.Balance, account.TotalFunded}
	}
	return ledgers, err
}

func createItems(ctx context.Context, store *client.Client, rows []Row) ([]string, error) {
	items := make([]*jorvikv1.Item, len(rows))
	for index, row := range rows {
		items[index] = &jorvikv1.Item{ItemId: row.ID, Stock: row.Value}
	}
	return store.CreateItems(ctx, items)
}

func createAccounts(ctx context.Context, store *client.Client, rows []Row) ([]string, error) {
	accounts := make([]*jorvikv1.Account, len(rows))
	for index, row := range rows {
		accounts[index] = &jorvikv1.Account{ShopperId: row.ID, Balance: row.Value}
	}
	return store.CreateAccounts(ctx, accounts)
}
