package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

const (
	// Reconciliation reads at most this many accounts of a worker; `jorvik audit` checks all.
	maxNewAccountsChecked = 1_000_000
	// Accounts of an earlier run must also be read beforehand, which warms caches.
	maxReusedAccountsChecked = 20_000
	// maxUnitsPerLimitPass bounds the memory of reconcileLimits.
	maxUnitsPerLimitPass = 8 << 20
	sampledOrderCount    = 1000
)

// reconcile compares the final state with the answers. No sender is running.
func (r *run) reconcile(ctx context.Context) (*Report, error) {
	if err := r.resolveUnknowns(ctx); err != nil {
		return nil, fmt.Errorf("resolving unknown orders: %w", err)
	}
	if err := r.completeOpenWrites(ctx); err != nil {
		return nil, fmt.Errorf("repeating unknown calls: %w", err)
	}
	r.recorder.mutex.Lock() // The feed is still recording.
	for index := range r.orderCount {
		r.recorder.seconds.getSecond(r.getDue(index)).Counts.addOrder(*r.getFinalStatus(index))
	}
	r.recorder.mutex.Unlock()
	r.foldCopies()
	feed, err := r.finishFeed(ctx)
	if err != nil {
		return nil, fmt.Errorf("finishing the feed: %w", err)
	}
	report := r.newReport()
	report.Feed = feed
	totals := r.sumOrders()
	r.reconcileCoupons()
	r.reconcileFunds()
	r.reconcileLimits(totals)
	if err := r.checkAfterExpiries(ctx, func(found *violations) error { return r.reconcileBalances(ctx, totals.spent, found) }); err != nil {
		return nil, fmt.Errorf("reading balances: %w", err)
	}
	if err := r.checkAfterExpiries(ctx, func(found *violations) error { return r.reconcileSample(ctx, found) }); err != nil {
		return nil, fmt.Errorf("reading orders: %w", err)
	}
	if report.Stock, err = r.buildStockReport(ctx, totals); err != nil {
		return nil, fmt.Errorf("reading stock: %w", err)
	}
	report.ViolationCount, report.Violations = r.violations.count, r.violations.messages
	if report.IsComplete() {
		report.reconcileWorkers()
	}
	report.summarize()
	return report, nil
}

func (r *run) getFinalStatus(index int64) *orderStatus { return r.getSender(index).getStatus(index) }

func (r *run) resolveUnknowns(ctx context.Context) error {
	var unknown []int64
	for index := range r.orderCount {
		if r.getFinalStatus(index).getResult() == statusUnknown {
			unknown = append(unknown, index)
		}
	}
	if len(unknown) > 0 {
		r.Logf("resolving %d unknown orders", len(unknown))
	}
	return r.forEachChunk(ctx, int64(len(unknown)), 1, func(ctx context.Context, offset, _ int64) error {
		return r.gateways.Retry(ctx, func(ctx context.Context, gateway *gatewaypool.Gateway) error {
			response, err := gateway.ResolveOrder(ctx, &jorvikv1.ResolveOrderRequest{OrderId: r.getOrderID(unknown[offset])})
			if err == nil {
				r.ledger.checkCommitTS(response.Outcome.GetCommitTs(), 0)
				status := r.getFinalStatus(unknown[offset])
				status.setResult(toResult(response.Outcome))
				if *status&flagRefused == 0 {
					*status |= flagUnknown
				}
			}
			return err
		})
	})
}

// orderTotals are sums over a worker's committed orders.
type orderTotals struct {
	sold   []int64 // Units by item.
	active []int64 // Those of them that have not returned.
	spent  []int64 // By reconciled account.
}

// sumOrders also adds them to the history of each item that rejected one.
func (r *run) sumOrders() orderTotals {
	totals := orderTotals{make([]int64, r.Spec.Items), make([]int64, r.Spec.Items), make([]int64, len(r.initialBalances))}
	hasReserved := false
	for item := range r.ledger.items {
		hasReserved = hasReserved || len(r.ledger.items[item].history.Reserved) > 0
	}
	var o order
	for index := range r.orderCount {
		status := *r.getFinalStatus(index)
		if status.getResult() != statusCommitted {
			if hasReserved && status.getResult() != statusUnsent {
				r.generate(index, &o)
				r.ledger.addFailedOrder(&o, status)
			}
			continue
		}
		r.generate(index, &o)
		for _, line := range o.lines {
			if totals.sold[line.item] += line.quantity; isActive(status) {
				totals.active[line.item] += line.quantity
			}
			if history := &r.ledger.items[line.item].history; history.hasRejection() {
				history.Sales.addUnits(roundDown(o.due, r.ledger.tick), uint32(line.quantity))
			}
		}
		if o.shopper < int64(len(totals.spent)) && isActive(status) {
			totals.spent[o.shopper] += o.amount
		}
	}
	return totals
}

// isActive reports whether an order holds stock and funds.
func isActive(status orderStatus) bool {
	return status.getResult() == statusCommitted && status&flagCancelled == 0
}

func (r *run) reconcileCoupons() {
	if !r.Spec.sharesCoupons() {
		return
	}
	type uses struct{ orderCount, commitCount, rejectionCount int32 }
	coupons := make([]uses, r.couponCount)
	var o order
	for index := range r.orderCount {
		r.generate(index, &o)
		coupon := &coupons[o.coupon]
		coupon.orderCount++
		if status := *r.getFinalStatus(index); status.getResult() == statusCommitted {
			coupon.commitCount++
		} else if status.getRejectReason() == jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED {
			coupon.rejectionCount++
		}
	}
	for index, coupon := range coupons {
		if coupon.orderCount == 1 && coupon.rejectionCount > 0 {
			r.violations.add("an order was rejected for coupon %s, which no other order has", r.getCouponCode(int64(index)))
		} else if coupon.commitCount > 1 || coupon.commitCount == 0 && coupon.rejectionCount > 0 {
			r.violations.add("coupon %s has %d commits and %d rejections as redeemed", r.getCouponCode(int64(index)), coupon.commitCount, coupon.rejectionCount)
		}
	}
}

// reconcileFunds checks that each order rejected for its funds exceeds the lowest balance that its account can have had.
func (r *run) reconcileFunds() {
	if r.Spec.Balance == nil && r.Spec.UnfundedFraction == 0 {
		return
	}
	lowestBalances := slices.Clone(r.initialBalances)
	smallestRejected := map[int64]int64{}
	var o order
	for index := range r.orderCount {
		status := *r.getFinalStatus(index)
		if status.getResult() != statusCommitted && status.getRejectReason() != jorvikv1.RejectReason_REJECT_REASON_INSUFFICIENT_FUNDS {
			continue
		}
		switch r.generate(index, &o); {
		case o.shopper >= int64(len(lowestBalances)):
		case status.getResult() == statusCommitted:
			lowestBalances[o.shopper] -= o.amount
		default:
			smallestRejected[o.shopper] = min(cmp.Or(smallestRejected[o.shopper], o.amount), o.amount)
		}
	}
	for shopper, amount := range smallestRejected {
		if amount <= lowestBalances[shopper] {
			r.violations.add("%s was rejected for amount %d, but its balance was at least %d", r.getShopperID(shopper), amount, lowestBalances[shopper])
		}
	}
}

func (r *run) reconcileLimits(totals orderTotals) {
	if r.Spec.PerShopperLimit == 0 {
		return
	}
	var unitCount int64
	for _, units := range totals.sold {
		unitCount += units
	}
	passCount := unitCount/maxUnitsPerLimitPass + 1
	for pass := range passCount {
		r.reconcileLimitsOf(func(shopper int64) bool { return shopper%passCount == pass })
	}
}

func (r *run) reconcileLimitsOf(isIncluded func(shopper int64) bool) {
	limit := r.Spec.PerShopperLimit
	type units struct{ active, ever int32 }
	purchased := map[purchase]units{}
	var rejected []int64
	var o order
	for index := range r.orderCount {
		status := *r.getFinalStatus(index)
		if status.getRejectReason() == jorvikv1.RejectReason_REJECT_REASON_LIMIT_EXCEEDED {
			rejected = append(rejected, index)
		}
		if status.getResult() != statusCommitted {
			continue
		}
		if r.generate(index, &o); !isIncluded(o.shopper) {
			continue
		}
		for _, line := range o.lines {
			key := purchase{int32(o.shopper), int32(line.item)}
			total := purchased[key]
			if total.ever += int32(line.quantity); isActive(status) {
				total.active += int32(line.quantity)
			}
			if purchased[key] = total; int64(total.active) > limit {
				r.violations.add("%s has %d units of %s, above the limit %d", r.getShopperID(o.shopper), total.active, r.itemIDs[line.item], limit)
			}
		}
	}
	for _, index := range rejected {
		r.generate(index, &o)
		if isIncluded(o.shopper) && !slices.ContainsFunc(o.lines, func(line orderLine) bool {
			return int64(purchased[purchase{int32(o.shopper), int32(line.item)}].ever)+line.quantity > limit
		}) {
			r.violations.add("order %s was rejected for a limit that it does not exceed", r.getOrderID(index))
		}
	}
}

func (r *run) loadInitialBalances(ctx context.Context, accountsAreNew bool) (err error) {
	if accountsAreNew {
		r.initialBalances = make([]int64, min(r.accountCount, maxNewAccountsChecked))
		for shopper := range r.initialBalances {
			r.initialBalances[shopper] = r.getInitialBalance(int64(shopper))
		}
		return nil
	}
	r.initialBalances, err = r.readBalances(ctx, min(r.accountCount, maxReusedAccountsChecked))
	return err
}

// readBalances returns the balances of this worker's first count accounts.
func (r *run) readBalances(ctx context.Context, count int64) ([]int64, error) {
	balances := make([]int64, count)
	return balances, r.forEachChunk(ctx, count, maxRowsPerCall/4, func(ctx context.Context, start, end int64) error {
		request, indexes := &jorvikv1.ReadSnapshotRequest{}, make(map[string]int64, end-start)
		for shopper := start; shopper < end; shopper++ {
			shopperID := r.getShopperID(shopper)
			request.ShopperIds, indexes[shopperID] = append(request.ShopperIds, shopperID), shopper
		}
		response, err := r.gateways.ReadSnapshot(ctx, request)
		for _, account := range response.GetAccounts() {
			if shopper, exists := indexes[account.ShopperId]; exists {
				balances[shopper] = account.Balance
			}
		}
		return err
	})
}

func (r *run) reconcileBalances(ctx context.Context, spent []int64, found *violations) error {
	balances, err := r.readBalances(ctx, int64(len(spent)))
	if err != nil {
		return err
	}
	for shopper, actual := range balances {
		if expected := r.initialBalances[shopper] - spent[shopper]; actual != expected || actual < 0 {
			found.add("%s has balance %d, expected %d", r.getShopperID(int64(shopper)), actual, expected)
		}
	}
	return nil
}

// reconcileSample checks that evenly spaced orders have all their effects or none.
func (r *run) reconcileSample(ctx context.Context, found *violations) error {
	count := min(r.orderCount, sampledOrderCount)
	return r.forEachChunk(ctx, count, 1, func(ctx context.Context, number, _ int64) error {
		index := r.getOriginal(number * r.orderCount / count)
		status, placed := *r.getFinalStatus(index), r.newRequest(index)
		response, err := r.gateways.ReadSnapshot(ctx, newEffectsRequest(placed))
		if err != nil {
			return err
		}
		if status.getResult() == statusCommitted {
			if !containsEffects(response, placed) || !r.isExpectedState(response.Orders[0].State, status) {
				found.add("order %s committed and is %s, but a read returned {%v}", placed.OrderId, status.getOrderState(), response)
			}
		} else if len(response.Orders)+len(response.Holds) > 0 || len(response.Coupons) != 1 || response.Coupons[0].RedeemedByOrderId == placed.OrderId {
			found.add("order %s did not commit, but a read returned {%v}", placed.OrderId, response)
		}
		return nil
	})
}

// isExpectedState takes an expiry for a cancellation, as finishFeed does after it has counted them.
func (r *run) isExpectedState(actual jorvikv1.OrderState, status orderStatus) bool {
	return actual == status.getOrderState() || actual.IsReleased() && status.getOrderState().IsReleased() && r.Spec.awaitsExpiry()
}
