package bench

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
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

// itemLedger holds the running totals that bound an item's stock. All are in units.
type itemLedger struct {
	ordered             atomic.Int64 // By orders that were sent.
	sold                atomic.Int64 // By orders whose commit was acknowledged.
	returnsSent         atomic.Int64 // By restocks, cancellations and orders with a timeout that were sent.
	returnsAcknowledged atomic.Int64
	restocked           atomic.Int64

	// stockLimit is one less than the smallest quantity that was answered "sold out".
	stockLimit atomic.Int64
	// emptyAt is the time at which stockLimit first became 0.
	emptyAt atomic.Int64
}

// ledger checks each answer against the answers before it.
type ledger struct {
	*generator
	violations     *violations
	items          []itemLedger
	acknowledgedTS atomic.Uint64 // The highest acknowledged commit_ts.
}

func newLedger(g *generator, v *violations) *ledger {
	l := &ledger{generator: g, violations: v, items: make([]itemLedger, g.Spec.Items)}
	for item := range l.items {
		l.items[item].stockLimit.Store(math.MaxInt64)
		l.items[item].emptyAt.Store(math.MaxInt64)
	}
	return l
}

func (l *ledger) recordSend(o *order) {
	for _, line := range o.lines {
		l.items[line.item].ordered.Add(line.quantity)
		if o.holdTimeoutMs != 0 {
			l.items[line.item].returnsSent.Add(line.quantity)
		}
	}
}

// checkCommitTS checks and records the commit_ts of a call sent after floorTS was acknowledged.
func (l *ledger) checkCommitTS(commitTS, floorTS uint64) bool {
	for current := l.acknowledgedTS.Load(); commitTS > current && !l.acknowledgedTS.CompareAndSwap(current, commitTS); {
		current = l.acknowledgedTS.Load()
	}
	return commitTS != 0 && commitTS >= floorTS
}

func (l *ledger) checkOutcome(o *order, outcome *jorvikv1.Outcome, floorTS uint64, now time.Duration) {
	isExpected := false
	switch {
	case outcome.GetStatus() == jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED:
		l.checkCommit(o, outcome.CommitTs, floorTS)
		return
	case outcome.GetStatus() != jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED:
	case outcome.RejectReason == jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT:
		isExpected = l.checkSoldOut(o, outcome.ItemId, now)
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
		item.sold.Add(line.quantity)
		if emptyAt := item.emptyAt.Load(); int64(o.due) > emptyAt && int64(l.getDue(o.original)) > emptyAt {
			l.violations.add("order %s committed, but %s was reported sold out before it was sent", l.getOrderID(o.index), l.itemIDs[line.item])
		}
	}
}

// checkSoldOut reports whether the orders sent so far can have exhausted the item.
func (l *ledger) checkSoldOut(o *order, itemID string, now time.Duration) bool {
	index := slices.IndexFunc(o.lines, func(line orderLine) bool { return l.itemIDs[line.item] == itemID })
	if index < 0 || l.initialStock == unlimitedStock {
		return false
	}
	line := o.lines[index]
	item := &l.items[line.item]
	if !l.Spec.returnsStock() {
		for limit := item.stockLimit.Load(); line.quantity-1 < limit && !item.stockLimit.CompareAndSwap(limit, line.quantity-1); {
			limit = item.stockLimit.Load()
		}
		if line.quantity == 1 && item.emptyAt.Load() == math.MaxInt64 {
			item.emptyAt.CompareAndSwap(math.MaxInt64, int64(now))
		}
	}
	return l.WorkerCount > 1 || item.ordered.Load() > l.initialStock
}

// stockBaseline is what had been acknowledged when a read of an item started.
type stockBaseline struct {
	item                      int
	floorTS                   uint64
	sold, returns, stockLimit int64
}

func (l *ledger) getBaseline(item int) stockBaseline {
	totals := &l.items[item]
	return stockBaseline{
		item: item, floorTS: l.acknowledgedTS.Load(),
		sold: totals.sold.Load(), returns: totals.returnsAcknowledged.Load(), stockLimit: totals.stockLimit.Load(),
	}
}

// checkStockRead checks that a read includes every acknowledged commit, and none that was not sent.
func (l *ledger) checkStockRead(before stockBaseline, response *jorvikv1.ReadSnapshotResponse) {
	itemID, totals := l.itemIDs[before.item], &l.items[before.item]
	if len(response.Items) != 1 || response.Items[0].ItemId != itemID || response.SnapshotTs < before.floorTS {
		l.violations.add("read of %s returned {%v}, expected the item at snapshot_ts %d or later", itemID, response, before.floorTS)
		return
	}
	low := max(0, l.initialStock+before.returns-totals.ordered.Load())
	high := min(l.initialStock-before.sold+totals.returnsSent.Load(), before.stockLimit)
	if l.WorkerCount > 1 { // The calls of other workers are not in the totals.
		low = 0
		if l.Spec.returnsStock() {
			high = response.Items[0].TotalSupplied
		}
	}
	if stock := response.Items[0].Stock; stock < low || stock > high {
		l.violations.add("%s has stock %d at snapshot_ts %d, expected %d to %d", itemID, stock, response.SnapshotTs, low, high)
	}
}
