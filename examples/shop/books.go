package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

// books has what follows from the ledger and the summaries of one snapshot.
type books struct {
	snapshotTS uint64
	deposits   int64
	shopperIDs []string
	// freeUnits is, by item, the units that were supplied, less those that are held or sold.
	freeUnits map[string]int64
	sales     map[string]*saleBooks
}

// saleBooks has a sale's totals, and the sums of its ledger entries.
type saleBooks struct {
	totals             *jorvikv1.SaleFigures
	released, refunded int64
}

func (s *saleBooks) getRevenue() int64 { return s.totals.CapturedAmount - s.refunded }

func (s *shop) computeBooks(ctx context.Context) (b books, err error) {
	b.freeUnits, b.sales = map[string]int64{}, map[string]*saleBooks{}
	if b.snapshotTS, err = s.store.GetSnapshotTimestamp(ctx); err != nil {
		return books{}, err
	}
	for _, name := range saleNames {
		summary, err := s.store.GetSaleSummary(ctx, s.prefix+name, b.snapshotTS)
		if err != nil {
			return books{}, err
		}
		b.sales[s.prefix+name] = &saleBooks{totals: summary.Totals}
		for _, item := range summary.Items {
			b.freeUnits[item.ItemId] -= item.HeldUnits + item.CapturedUnits - item.RefundedUnits
		}
	}
	for entry, err := range s.store.ListLedgerEntries(ctx, b.snapshotTS, client.LedgerFilter{}) {
		if err != nil {
			return books{}, err
		}
		if strings.HasPrefix(entry.RequestId, s.prefix) {
			b.addEntry(entry)
		}
	}
	return b, nil
}

func (b *books) addEntry(entry *jorvikv1.LedgerEntry) {
	switch entry.Kind {
	case jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_BALANCE_ADJUSTMENT:
		if b.deposits += entry.Delta; !slices.Contains(b.shopperIDs, entry.ShopperId) {
			b.shopperIDs = append(b.shopperIDs, entry.ShopperId)
		}
	case jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_STOCK_ADJUSTMENT:
		b.freeUnits[entry.ItemId] += entry.Delta
	case jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_RELEASE:
		b.sales[entry.SaleId].released += entry.Amount
	case jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_REFUND:
		b.sales[entry.SaleId].refunded += entry.Amount
	default: // A block or a change of availability moves neither money nor units.
	}
}

// getOwedAmount returns the deposits that are neither held nor earned.
func (b *books) getOwedAmount() int64 {
	owed := b.deposits
	for _, each := range b.sales {
		owed -= each.totals.HeldAmount + each.getRevenue()
	}
	return owed
}

func (b *books) writeReport(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "sale\theld\tcancelled\treleased\tcaptured\trefunded\trevenue")
	for _, saleID := range slices.Sorted(maps.Keys(b.sales)) {
		s := b.sales[saleID]
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\n",
			saleID, s.totals.HeldAmount, s.totals.CancelledAmount, s.released, s.totals.CapturedAmount, s.refunded, s.getRevenue())
	}
	fmt.Fprintf(table, "Of %d in deposits, the shop still owes its shoppers %d.\n", b.deposits, b.getOwedAmount())
	_ = table.Flush() // Only standard output can fail.
}

// compareBooks checks the books against the balances and the stock, from which they have taken nothing.
func (s *shop) compareBooks(ctx context.Context, b books) error {
	rows, err := s.store.ReadSnapshot(ctx, &jorvikv1.ReadSnapshotRequest{
		SnapshotTs: b.snapshotTS, ShopperIds: b.shopperIDs, ItemIds: slices.Collect(maps.Keys(b.freeUnits)),
	})
	compare := func(name string, computed, stored int64) {
		if computed != stored {
			err = errors.Join(err, fmt.Errorf("%s: the books have %d, and the store %d", name, computed, stored))
		}
	}
	var balances int64
	for _, account := range rows.GetAccounts() {
		balances += account.Balance
	}
	compare("balances", b.getOwedAmount(), balances)
	for _, item := range rows.GetItems() {
		compare("stock of "+item.ItemId, b.freeUnits[item.ItemId], item.Stock-item.Shortfall)
	}
	for saleID, each := range b.sales {
		compare("releases of "+saleID, each.released, each.totals.ReleasedAmount)
		compare("refunds of "+saleID, each.refunded, each.totals.RefundedAmount)
	}
	return err
}
