package bench

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
)

const maxReportedViolations = 100

// violations counts wrong answers and keeps the first messages.
type violations struct {
	mutex    sync.Mutex
	count    int64
	messages []string
}

func (v *violations) add(format string, args ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.count++; len(v.messages) < maxReportedViolations {
		v.messages = append(v.messages, fmt.Sprintf(format, args...))
	}
}

func (v *violations) merge(other *violations) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.count += other.count
	v.messages = append(v.messages, other.messages[:min(len(other.messages), maxReportedViolations-len(v.messages))]...)
}

// raise sets value to candidate if that is higher.
func raise(value *atomic.Int64, candidate int64) {
	for current := value.Load(); candidate > current && !value.CompareAndSwap(current, candidate); {
		current = value.Load()
	}
}

// itemLedger holds the running totals that bound an item's stock. All are in units.
type itemLedger struct {
	sold                atomic.Int64 // By orders whose commit was acknowledged.
	returnsSent         atomic.Int64 // By restocks and cancellations that were sent, and by sold orders that may expire.
	returnsAcknowledged atomic.Int64
	restocked           atomic.Int64

	// stockLimit is one less than the smallest quantity that was answered "sold out".
	stockLimit atomic.Int64
	// emptyAt is the time at which stockLimit first became 0.
	emptyAt atomic.Int64

	lastRejectionMs atomic.Int64 // See StockReport.
	// emptyUntilMs is 1 plus the latest due time in history.SoldOuts of an order for one unit, or 0.
	emptyUntilMs atomic.Int64
	// reservedUntilMs is the same for history.Reserved.
	reservedUntilMs atomic.Int64
	mutex           sync.Mutex // Guards history.
	history         itemHistory
}

// ledger checks each answer against the answers before it.
type ledger struct {
	*generator
	violations *violations
	items      []itemLedger
	// ordered has the units of the orders that were sent, by sender and item. Senders would contend for one counter.
	ordered        [][]atomic.Int64
	acknowledgedTS atomic.Uint64 // The highest acknowledged commit_ts.
	clusterStartMs atomic.Int64  // A lower bound of the run's start on the cluster's clock, or 0.
	maxLatencyMs   atomic.Int64  // From the due time of an order to its outcome.
	tick           time.Duration // The resolution of the items' histories.
}

func newLedger(g *generator, v *violations, senderCount int) *ledger {
	l := &ledger{generator: g, violations: v, items: make([]itemLedger, g.Spec.Items)}
	for range senderCount {
		l.ordered = append(l.ordered, make([]atomic.Int64, g.Spec.Items))
	}
	l.tick = max((g.schedule.duration / maxTickCount).Truncate(time.Millisecond), time.Millisecond)
	for item := range l.items {
		l.items[item].stockLimit.Store(math.MaxInt64)
		l.items[item].emptyAt.Store(math.MaxInt64)
	}
	return l
}

func (l *ledger) recordSend(senderNumber int64, o *order) {
	for _, line := range o.lines {
		l.ordered[senderNumber][line.item].Add(line.quantity)
	}
}

// prefetchItems starts loading the totals that the answer to o will change.
func (l *ledger) prefetchItems(o *order) {
	const totalsSize = 64
	for _, line := range o.lines {
		prefetch.Prefix(&l.items[line.item], totalsSize)
	}
}

func (l *ledger) sumOrdered(item int) (unitCount int64) {
	for _, ordered := range l.ordered {
		unitCount += ordered[item].Load()
	}
	return unitCount
}

func (l *ledger) recordCancellationSend(o *order) {
	for _, line := range o.lines {
		if o.holdTimeoutMs == 0 { // Otherwise checkCommit has counted it.
			l.items[line.item].returnsSent.Add(line.quantity)
		}
	}
}

// recordSettlement records an acknowledged capture or cancellation.
func (l *ledger) recordSettlement(kind settlement, o *order, now time.Duration) {
	for _, line := range o.lines {
		if kind == settlementCancel {
			l.recordReturn(line, now)
		} else if o.holdTimeoutMs != 0 {
			l.items[line.item].returnsSent.Add(-line.quantity)
		}
	}
}

// recordReturn records units that were back in stock at now.
func (l *ledger) recordReturn(line orderLine, now time.Duration) {
	item := &l.items[line.item]
	item.returnsAcknowledged.Add(line.quantity)
	if l.initialStock != unlimitedStock {
		item.mutex.Lock()
		defer item.mutex.Unlock()
		item.history.Returns.addUnits(roundUp(now, l.tick), uint32(line.quantity))
	}
}

// recordClock relates the cluster's clock to the run's. The caller has just recorded answers that arrived at now.
func (l *ledger) recordClock(now time.Duration) {
	raise(&l.clusterStartMs, keyspace.Timestamp(l.acknowledgedTS.Load()).Time().UnixMilli()-now.Milliseconds())
}

// checkCommitTS checks and records the commit_ts of a call sent after floorTS was acknowledged.
func (l *ledger) checkCommitTS(commitTS, floorTS uint64) bool {
	for current := l.acknowledgedTS.Load(); commitTS > current && !l.acknowledgedTS.CompareAndSwap(current, commitTS); {
		current = l.acknowledgedTS.Load()
	}
	return commitTS != 0 && commitTS >= floorTS
}

func (l *ledger) checkOutcome(o *order, outcome *jorvikv1.Outcome, floorTS uint64, now time.Duration) {
	raise(&l.maxLatencyMs, (now - l.getDue(o.original)).Milliseconds())
	isExpected := false
	switch {
	case outcome.GetStatus() == jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED:
		l.checkCommit(o, outcome.CommitTs, floorTS)
		return
	case outcome.GetStatus() != jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED:
	case outcome.RejectReason == jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT,
		outcome.RejectReason == jorvikv1.RejectReason_REJECT_REASON_STOCK_RESERVED:
		isExpected = l.checkStockRejection(o, outcome, now)
	case outcome.RejectReason == jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED:
		isExpected = l.Spec.sharesCoupons() // Checked exactly by reconcileCoupons.
	case outcome.RejectReason == jorvikv1.RejectReason_REJECT_REASON_LIMIT_EXCEEDED:
		isExpected = l.Spec.PerShopperLimit > 0 // Checked exactly by reconcileLimits.
	case outcome.RejectReason == jorvikv1.RejectReason_REJECT_REASON_INSUFFICIENT_FUNDS:
		isExpected = l.getInitialBalance(o.shopper) < unlimitedFunds // Checked exactly by reconcileFunds.
	}
	if !isExpected {
		l.violations.add("order %s: unexpected outcome {%v}", l.getOrderID(o.index), outcome)
	}
}

func (l *ledger) checkCommit(o *order, commitTS, floorTS uint64) {
	if !l.checkCommitTS(commitTS, floorTS) {
		l.violations.add("order %s has commit_ts %d, but %d was acknowledged before it was sent", l.getOrderID(o.index), commitTS, floorTS)
	}
	for _, line := range o.lines {
		item := &l.items[line.item]
		if o.holdTimeoutMs != 0 {
			item.returnsSent.Add(line.quantity) // Before sold, so that the upper bound of stock always holds.
		}
		item.sold.Add(line.quantity)
		if emptyAt := item.emptyAt.Load(); int64(o.due) > emptyAt && int64(l.getDue(o.original)) > emptyAt {
			l.violations.add("order %s committed, but %s was reported sold out before it was sent", l.getOrderID(o.index), l.itemIDs[line.item])
		}
	}
}

// checkStockRejection reports whether the orders sent so far can have exhausted the item.
func (l *ledger) checkStockRejection(o *order, outcome *jorvikv1.Outcome, now time.Duration) bool {
	index := slices.IndexFunc(o.lines, func(line orderLine) bool { return l.itemIDs[line.item] == outcome.ItemId })
	if index < 0 || l.initialStock == unlimitedStock {
		return false
	}
	line := o.lines[index]
	item := &l.items[line.item]
	raise(&item.lastRejectionMs, o.due.Milliseconds()+1)
	if outcome.RejectReason == jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT {
		l.recordSoldOut(line, l.getDue(o.original), now)
	} else {
		l.recordReserved(line, l.getDue(o.original), now)
	}
	return l.WorkerCount > 1 || item.sold.Load() >= l.initialStock || l.sumOrdered(line.item) > l.initialStock
}

func (l *ledger) recordSoldOut(line orderLine, due, now time.Duration) {
	item := &l.items[line.item]
	if !l.Spec.returnsStock() {
		for limit := item.stockLimit.Load(); line.quantity-1 < limit && !item.stockLimit.CompareAndSwap(limit, line.quantity-1); {
			limit = item.stockLimit.Load()
		}
		if line.quantity == 1 && item.emptyAt.Load() == math.MaxInt64 {
			item.emptyAt.CompareAndSwap(math.MaxInt64, int64(now))
		}
	}
	// An earlier answer implies this one if its order was due no earlier, and was for no more units.
	dueMs := roundDown(due, l.tick)
	if int64(dueMs) < item.emptyUntilMs.Load() {
		return
	}
	item.mutex.Lock()
	defer item.mutex.Unlock()
	answers := item.history.SoldOuts
	if last := len(answers) - 1; last >= 0 && answers[last].atMs >= dueMs && int64(answers[last].units) <= line.quantity {
		return
	}
	item.history.SoldOuts = append(answers, stockEvent{dueMs, roundUp(now, time.Millisecond) - dueMs, uint32(line.quantity)})
	if line.quantity == 1 {
		raise(&item.emptyUntilMs, int64(dueMs)+1)
	}
}

// stockBaseline is what had been acknowledged of an item at some time. A later snapshot includes it.
type stockBaseline struct {
	item                      int
	sold, returns, stockLimit int64
}

func (l *ledger) getBaseline(item int) stockBaseline {
	totals := &l.items[item]
	return stockBaseline{item: item, sold: totals.sold.Load(), returns: totals.returnsAcknowledged.Load(), stockLimit: totals.stockLimit.Load()}
}

// checkStock checks that actual includes every commit of before, and none that was not sent.
func (l *ledger) checkStock(before *stockBaseline, actual *jorvikv1.Item) error {
	itemID, totals := l.itemIDs[before.item], &l.items[before.item]
	low, supplied := int64(0), l.initialStock
	if l.WorkerCount == 1 {
		// Sold units have been ordered, so this bound is higher, and usually suffices.
		if low = max(0, l.initialStock+before.returns-totals.sold.Load()); actual.Stock < low {
			low = max(0, l.initialStock+before.returns-l.sumOrdered(before.item))
		}
	} else if l.Spec.RestockRate > 0 { // The restocks of other workers are not in the totals.
		supplied = actual.TotalSupplied
	}
	high := min(supplied-before.sold+totals.returnsSent.Load(), before.stockLimit, actual.TotalSupplied)
	if actual.ItemId != itemID || actual.Stock < low || actual.Stock > high {
		return fmt.Errorf("%s has stock %d, expected %s with %d to %d", actual.ItemId, actual.Stock, itemID, low, high)
	}
	return nil
}
