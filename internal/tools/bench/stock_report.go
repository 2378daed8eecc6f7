package bench

import (
	"context"
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// StockReport has what is needed to reconcile stock over all workers. Slices are indexed by item.
type StockReport struct {
	ItemPrefix string  `json:"item_prefix"`
	Initial    int64   `json:"initial"`
	Change     []int64 `json:"change"` // Expected from the answers.
	Final      []int64 `json:"final"`  // Read at SnapshotTS, after the last answer.
	SnapshotTS uint64  `json:"snapshot_ts"`

	// The remaining fields are empty if stock is unlimited.
	Ordered []int64 `json:"ordered,omitempty"` // Units of the orders that were sent.
	Sold    []int64 `json:"sold,omitempty"`    // Units of the committed orders, including those that returned.
	// LastRejectionMs is 1 plus the latest due time of an order that was rejected for the item's stock, or 0.
	LastRejectionMs []int64 `json:"last_rejection_ms,omitempty"`
	AtEnd           []int64 `json:"at_end,omitempty"` // Read by worker 0 at the end of the schedule.

	// MaxLatencyMs bounds how long after the time in a history an order had its outcome.
	MaxLatencyMs int64 `json:"max_latency_ms,omitempty"`

	// Until the reports of all workers are merged, Histories has the items that rejected an order,
	// and ClusterStartsMs has each worker's start on the cluster's clock.
	Histories       map[int]*itemHistory `json:"histories,omitempty"`
	ClusterStartsMs []int64              `json:"cluster_starts_ms,omitempty"`
}

// Sales compares a run with an ideal store. Units count even if they returned later.
type Sales struct {
	// UnsoldUnits is the stock, at the end of the schedule, of the items that rejected an order in its
	// last second. It is nil if that read failed.
	UnsoldUnits *int64      `json:"unsold_units"`
	Ideal       *IdealSales `json:"ideal,omitempty"` // Nil unless Spec.hasIdealStore.
}

// IdealSales has the units of the items that rejected an order in the run or in the ideal store.
type IdealSales struct {
	Committed    int64   `json:"committed"` // The ideal store's orders, of all items.
	SoldOutItems int     `json:"sold_out_items"`
	IdealUnits   int64   `json:"ideal_units"`
	ActualUnits  int64   `json:"actual_units"`
	Share        float64 `json:"share"`
}

// readStock returns the stock of every item at one snapshot.
func (r *run) readStock(ctx context.Context) (stock []int64, snapshotTS uint64, err error) {
	for chunk := range slices.Chunk(r.itemIDs, maxRowsPerCall) {
		response, err := r.gateways.ReadSnapshot(ctx, &jorvikv1.ReadSnapshotRequest{SnapshotTs: snapshotTS, ItemIds: chunk})
		if err != nil {
			return nil, 0, err
		}
		snapshotTS = response.SnapshotTs
		stockByID := map[string]int64{}
		for _, item := range response.Items {
			stockByID[item.ItemId] = item.Stock
		}
		for _, itemID := range chunk {
			units, exists := stockByID[itemID]
			if !exists || units < 0 {
				r.violations.add("%s is missing or has negative stock %d", itemID, units)
			}
			stock = append(stock, units)
		}
	}
	return stock, snapshotTS, nil
}

func (r *run) readStockAtEnd() {
	r.sleepUntil(r.schedule.duration)
	var err error
	r.stockAtEnd, _, err = r.readStock(r.ctx)
	r.checkError("reading the unsold units", err)
}

func (r *run) buildStockReport(ctx context.Context, totals orderTotals) (stock StockReport, err error) {
	stock = StockReport{ItemPrefix: r.saleID + "-item-", Initial: r.initialStock}
	if stock.Final, stock.SnapshotTS, err = r.readStock(ctx); err != nil {
		return stock, err
	}
	for item, units := range stock.Final {
		counters := &r.ledger.items[item]
		stock.Change = append(stock.Change, counters.restocked.Load()-totals.active[item])
		if limit := counters.stockLimit.Load(); units > limit {
			r.violations.add("%s has stock %d, but an order for %d was answered sold out", r.itemIDs[item], units, limit+1)
		}
	}
	if r.initialStock == unlimitedStock {
		return stock, nil
	}
	stock.Sold, stock.AtEnd, stock.Histories = totals.sold, r.stockAtEnd, map[int]*itemHistory{}
	for item := range r.ledger.items {
		counters := &r.ledger.items[item]
		stock.Ordered = append(stock.Ordered, r.ledger.sumOrdered(item))
		stock.LastRejectionMs = append(stock.LastRejectionMs, counters.lastRejectionMs.Load())
		if len(counters.history.Reserved) > 0 {
			counters.history.ExaminedUnits = stock.Ordered[item]
		}
		if counters.history.hasRejection() {
			stock.Histories[item] = &counters.history
		}
	}
	if startMs := r.ledger.clusterStartMs.Load(); startMs > 0 {
		stock.ClusterStartsMs = []int64{startMs}
	}
	if stock.MaxLatencyMs = r.ledger.maxLatencyMs.Load(); r.WorkerCount > 1 {
		stock.MaxLatencyMs += coarsenHistories(stock.Histories, r.schedule.duration).Milliseconds()
	}
	return stock, nil
}

// isValid reports whether every slice and history fits itemCount items.
func (s *StockReport) isValid(itemCount int) bool {
	for item, history := range s.Histories {
		if history == nil || item < 0 || item >= len(s.Sold) {
			return false
		}
	}
	return len(s.Change) == itemCount && len(s.Final) == itemCount && (len(s.AtEnd) == 0 || len(s.AtEnd) == itemCount) &&
		(len(s.Sold) == 0 || len(s.Sold) == itemCount) && len(s.Ordered) == len(s.Sold) && len(s.LastRejectionMs) == len(s.Sold)
}

// combineByItem combines other, which is empty or has every item, into totals.
func combineByItem(totals, other []int64, combine func(a, b int64) int64) []int64 {
	if len(totals) == 0 {
		return slices.Clone(other)
	}
	for item, value := range other {
		totals[item] = combine(totals[item], value)
	}
	return totals
}

func (s *StockReport) merge(other *StockReport) {
	add, getHigher := func(a, b int64) int64 { return a + b }, func(a, b int64) int64 { return max(a, b) }
	s.Change, s.Ordered, s.Sold = combineByItem(s.Change, other.Change, add), combineByItem(s.Ordered, other.Ordered, add), combineByItem(s.Sold, other.Sold, add)
	s.LastRejectionMs, s.AtEnd = combineByItem(s.LastRejectionMs, other.LastRejectionMs, getHigher), combineByItem(s.AtEnd, other.AtEnd, getHigher)
	s.MaxLatencyMs = max(s.MaxLatencyMs, other.MaxLatencyMs)
	s.ClusterStartsMs = append(s.ClusterStartsMs, other.ClusterStartsMs...)
	for item, history := range other.Histories {
		if s.Histories == nil {
			s.Histories = map[int]*itemHistory{}
		}
		if s.Histories[item] == nil {
			s.Histories[item] = &itemHistory{}
		}
		total := s.Histories[item]
		total.Sales, total.Returns = append(total.Sales, history.Sales...), append(total.Returns, history.Returns...)
		total.SoldOuts = append(total.SoldOuts, history.SoldOuts...)
		total.Reserved, total.Failures = append(total.Reserved, history.Reserved...), append(total.Failures, history.Failures...)
		total.ExaminedUnits += history.ExaminedUnits
	}
	// Each worker reads after its own last answer, so the latest snapshot follows all answers.
	if s.Final == nil || other.SnapshotTS > s.SnapshotTS {
		s.SnapshotTS, s.Final = other.SnapshotTS, other.Final
	}
}

// reconcileStock needs the reports of all workers.
func (r *Report) reconcileStock() {
	for item, actual := range r.Stock.Final {
		if expected := r.Stock.Initial + r.Stock.Change[item]; actual != expected {
			r.addViolation("%s%d has stock %d, expected %d", r.Stock.ItemPrefix, item, actual, expected)
		}
	}
	for item, ordered := range r.Stock.Ordered {
		if r.Stock.LastRejectionMs[item] > 0 && ordered <= r.Stock.Initial {
			r.addViolation("%s%d rejected an order, but only %d of its %d units were ordered", r.Stock.ItemPrefix, item, ordered, r.Stock.Initial)
		}
	}
	r.checkSoldOuts()
	if len(r.Stock.Sold) > 0 {
		r.Sales = &Sales{UnsoldUnits: r.countUnsoldUnits(), Ideal: r.compareWithIdealStore()}
	}
}

func (r *Report) countUnsoldUnits() *int64 {
	if len(r.Stock.AtEnd) == 0 {
		return nil
	}
	lastSecondMs := max(newSchedule(r.Run.Spec.Phases).duration.Milliseconds()-1000, 0)
	var unitCount int64
	for item, units := range r.Stock.AtEnd {
		if r.Stock.LastRejectionMs[item] > lastSecondMs {
			unitCount += units
		}
	}
	return &unitCount
}

func (r *Report) compareWithIdealStore() *IdealSales {
	if !r.Run.Spec.hasIdealStore() {
		return nil
	}
	store := runIdealStore(r.Run)
	sales := &IdealSales{Committed: store.committedCount, Share: 1}
	for item, isSoldOut := range store.isSoldOut {
		if isSoldOut || r.Stock.LastRejectionMs[item] > 0 {
			sales.SoldOutItems++
			sales.IdealUnits += store.sold[item]
			sales.ActualUnits += r.Stock.Sold[item]
		}
	}
	if sales.IdealUnits > 0 {
		sales.Share = float64(sales.ActualUnits) / float64(sales.IdealUnits)
	}
	return sales
}
