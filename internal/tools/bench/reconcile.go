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
	sampledOrderCount        = 1000
)

// reconcile compares the final state with the answers. No sender is running.
func (r *run) reconcile(ctx context.Context) (*Report, error) {
	if err := r.resolveUnknowns(ctx); err != nil {
		return nil, fmt.Errorf("resolving unknown orders: %w", err)
	}
	r.recorder.mutex.Lock() // The feed is still recording.
	for index := range r.orderCount {
		r.recorder.seconds.getSecond(r.getDue(index)).Counts.addOrder(*r.getFinalStatus(index))
	}
	r.recorder.mutex.Unlock()
	r.foldCopies()
	r.reconcileFeed(ctx)
	report := r.newReport()
	sold, spent := r.sumActiveOrders()
	r.reconcileCoupons()
	r.reconcileFunds()
	r.reconcileLimits()
	if err := r.reconcileBalances(ctx, spent); err != nil {
		return nil, fmt.Errorf("reading balances: %w", err)
	}
	if err := r.reconcileSample(ctx); err != nil {
		return nil, fmt.Errorf("reading orders: %w", err)
	}
	if err := r.readFinalStock(ctx, sold, &report.Stock); err != nil {
		return nil, fmt.Errorf("reading stock: %w", err)
	}
	report.ViolationCount, report.Violations = r.violations.count, r.violations.messages
	if r.WorkerCount == 1 {
		report.reconcileStock()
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

// sumActiveOrders returns the units sold per item and the amount spent per reconciled account.
func (r *run) sumActiveOrders() (sold, spent []int64) {
	sold, spent = make([]int64, r.Spec.Items), make([]int64, len(r.initialBalances))
	var o order
	for index := range r.orderCount {
		if !isActive(*r.getFinalStatus(index)) {
			continue
		}
		r.generate(index, &o)
		for _, line := range o.lines {
			sold[line.item] += line.quantity
		}
		if o.shopper < int64(len(spent)) {
			spent[o.shopper] += o.amount
		}
	}
	return sold, spent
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
		r.generate(index, &o)
		switch status := *r.getFinalStatus(index); {
		case o.shopper >= int64(len(lowestBalances)):
		case status.getResult() == statusCommitted:
			lowestBalances[o.shopper] -= o.amount
		case status.getRejectReason() == jorvikv1.RejectReason_REJECT_REASON_INSUFFICIENT_FUNDS:
			smallestRejected[o.shopper] = min(cmp.Or(smallestRejected[o.shopper], o.amount), o.amount)
		}
	}
	for shopper, amount := range smallestRejected {
		if amount <= lowestBalances[shopper] {
			r.violations.add("%s was rejected for amount %d, but its balance was at least %d", r.getShopperID(shopper), amount, lowestBalances[shopper])
		}
	}
}

func (r *run) reconcileLimits() {
	limit := r.Spec.PerShopperLimit
	if limit == 0 {
		return
	}
	type purchase struct{ shopper, item int32 }
	type units struct{ active, ever int64 }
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
		r.generate(index, &o)
		for _, line := range o.lines {
			key := purchase{int32(o.shopper), int32(line.item)}
			total := purchased[key]
			if total.ever += line.quantity; isActive(status) {
				total.active += line.quantity
			}
			if purchased[key] = total; total.active > limit {
				r.violations.add("%s has %d units of %s, above the limit %d", r.getShopperID(o.shopper), total.active, r.itemIDs[line.item], limit)
			}
		}
	}
	for _, index := range rejected {
		r.generate(index, &o)
		if !slices.ContainsFunc(o.lines, func(line orderLine) bool {
			return purchased[purchase{int32(o.shopper), int32(line.item)}].ever+line.quantity > limit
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

func (r *run) reconcileBalances(ctx context.Context, spent []int64) error {
	balances, err := r.readBalances(ctx, int64(len(spent)))
	if err != nil {
		return err
	}
	for shopper, actual := range balances {
		if expected := r.initialBalances[shopper] - spent[shopper]; actual != expected || actual < 0 {
			r.violations.add("%s has balance %d, expected %d", r.getShopperID(int64(shopper)), actual, expected)
		}
	}
	return nil
}

// reconcileSample checks that evenly spaced orders have all their effects or none.
func (r *run) reconcileSample(ctx context.Context) error {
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
				r.violations.add("order %s committed and is %s, but a read returned {%v}", placed.OrderId, status.getOrderState(), response)
			}
		} else if len(response.Orders)+len(response.Holds) > 0 || len(response.Coupons) != 1 || response.Coupons[0].RedeemedByOrderId == placed.OrderId {
			r.violations.add("order %s did not commit, but a read returned {%v}", placed.OrderId, response)
		}
		return nil
	})
}

// isExpectedState takes an expiry for a cancellation, as reconcileFeed does after it has counted them.
func (r *run) isExpectedState(actual jorvikv1.OrderState, status orderStatus) bool {
	return actual == status.getOrderState() || actual.IsReleased() && status.getOrderState().IsReleased() && r.Spec.awaitsExpiry()
}

func (r *run) readFinalStock(ctx context.Context, sold []int64, stock *StockReport) error {
	*stock = StockReport{ItemPrefix: r.saleID + "-item-", Initial: r.initialStock, Change: make([]int64, len(sold))}
	for chunk := range slices.Chunk(r.itemIDs, maxRowsPerCall) {
		response, err := r.gateways.ReadSnapshot(ctx, &jorvikv1.ReadSnapshotRequest{SnapshotTs: stock.SnapshotTS, ItemIds: chunk})
		if err != nil {
			return err
		}
		stock.SnapshotTS = response.SnapshotTs
		stockByID := map[string]int64{}
		for _, item := range response.Items {
			stockByID[item.ItemId] = item.Stock
		}
		for _, itemID := range chunk {
			units, exists := stockByID[itemID]
			if !exists || units < 0 {
				r.violations.add("%s is missing or has negative stock %d", itemID, units)
			}
			stock.Final = append(stock.Final, units)
		}
	}
	for item, units := range stock.Final {
		totals := &r.ledger.items[item]
		stock.Change[item] = totals.restocked.Load() - sold[item]
		if limit := totals.stockLimit.Load(); units > limit {
			r.violations.add("%s has stock %d, but an order for %d was answered sold out", r.itemIDs[item], units, limit+1)
		}
	}
	return nil
}
