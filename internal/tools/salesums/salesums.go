// Package salesums adds up a sale's orders for the checkers of histories.
package salesums

import (
	"maps"
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// ComputeSummary returns what GetSaleSummary must answer for a sale that has orders at snapshotTS.
// It shares no code with the servers' sums, which it checks.
func ComputeSummary(snapshotTS uint64, orders []*jorvikv1.Order) *jorvikv1.GetSaleSummaryResponse {
	totals, items := new(jorvikv1.SaleFigures), map[string]*jorvikv1.SaleFigures{}
	for _, order := range orders {
		addInState(totals, order.State, 0, order.Amount-order.ReleasedAmount)
		totals.ReleasedAmount += order.ReleasedAmount
		totals.RefundedAmount += order.RefundedAmount
		for _, line := range order.Lines {
			if items[line.ItemId] == nil {
				items[line.ItemId] = &jorvikv1.SaleFigures{ItemId: line.ItemId}
			}
			addInState(items[line.ItemId], order.State, 0, line.GetAmount())
			releasedUnits := jorvikv1.GetReturnedQuantity(order.ReleasedLines, line.ItemId)
			for _, figures := range []*jorvikv1.SaleFigures{totals, items[line.ItemId]} {
				addInState(figures, order.State, line.Quantity-releasedUnits, 0)
				figures.ReleasedUnits += releasedUnits
				figures.RefundedUnits += jorvikv1.GetReturnedQuantity(order.ReturnedLines, line.ItemId)
			}
		}
	}
	summary := &jorvikv1.GetSaleSummaryResponse{SnapshotTs: snapshotTS, Totals: totals}
	for _, itemID := range slices.Sorted(maps.Keys(items)) {
		summary.Items = append(summary.Items, items[itemID])
	}
	return summary
}

func addInState(f *jorvikv1.SaleFigures, state jorvikv1.OrderState, units, amount int64) {
	switch state {
	case jorvikv1.OrderState_ORDER_STATE_HELD:
		f.HeldUnits, f.HeldAmount = f.HeldUnits+units, f.HeldAmount+amount
	case jorvikv1.OrderState_ORDER_STATE_CAPTURED:
		f.CapturedUnits, f.CapturedAmount = f.CapturedUnits+units, f.CapturedAmount+amount
	case jorvikv1.OrderState_ORDER_STATE_CANCELLED:
		f.CancelledUnits, f.CancelledAmount = f.CancelledUnits+units, f.CancelledAmount+amount
	default:
		f.ExpiredUnits, f.ExpiredAmount = f.ExpiredUnits+units, f.ExpiredAmount+amount
	}
}
