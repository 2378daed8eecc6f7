package verify

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/salesums"
)

type counterKind string

const (
	counterStock     counterKind = "stock"
	counterSupplied  counterKind = "total_supplied"
	counterBalance   counterKind = "balance"
	counterFunded    counterKind = "total_funded"
	counterPurchased counterKind = "purchased units"
)

type counterKey struct {
	kind           counterKind
	id             string // An item or a shopper.
	saleID, itemID string // Only for counterPurchased.
}

func (k counterKey) String() string {
	if k.kind == counterPurchased {
		return fmt.Sprintf("%s of %s by %s in sale %s", k.kind, k.itemID, k.id, k.saleID)
	}
	return fmt.Sprintf("%s of %s", k.kind, k.id)
}

func newPurchaseKey(shopperID, saleID, itemID string) counterKey {
	return counterKey{kind: counterPurchased, id: shopperID, saleID: saleID, itemID: itemID}
}

type point struct {
	ts    uint64
	value int64
}

// timeline has a counter's value from each timestamp on, in ascending order.
type timeline []point

// countUpTo returns the number of points at or before ts.
func (t timeline) countUpTo(ts uint64) int {
	return sort.Search(len(t), func(index int) bool { return t[index].ts > ts })
}

func (t timeline) getValue(ts uint64) int64 {
	if count := t.countUpTo(ts); count > 0 {
		return t[count-1].value
	}
	return 0
}

// listChanges returns the points in (low, high].
func (t timeline) listChanges(low, high uint64) timeline {
	return t[t.countUpTo(low):t.countUpTo(max(low, high))]
}

// holdsWithin reports whether condition holds at some timestamp in [low, high].
func (t timeline) holdsWithin(low, high uint64, condition func(value int64) bool) bool {
	return condition(t.getValue(low)) ||
		slices.ContainsFunc(t.listChanges(low, high), func(p point) bool { return condition(p.value) })
}

// replay is the state at every timestamp that follows from the commits.
type replay struct {
	*index
	catalog         Catalog
	counters        map[counterKey]timeline
	redeemers       map[string][]*jorvikv1.Order // By coupon code.
	ordersByShopper map[string][]*jorvikv1.Order
	blocks          map[string]timeline                // By shopper ID: 1 while the account is blocked.
	revocations     map[string]revocation              // By coupon code.
	entries         map[string][]*jorvikv1.LedgerEntry // By shopper ID or item ID.
}

func newReplay(catalog Catalog, x *index) *replay {
	r := &replay{
		index: x, catalog: catalog, counters: map[counterKey]timeline{},
		redeemers: map[string][]*jorvikv1.Order{}, ordersByShopper: map[string][]*jorvikv1.Order{},
		blocks: map[string]timeline{}, revocations: map[string]revocation{}, entries: map[string][]*jorvikv1.LedgerEntry{},
	}
	for itemID, stock := range catalog.Stock {
		r.addDelta(0, stock, counterKey{kind: counterStock, id: itemID}, counterKey{kind: counterSupplied, id: itemID})
	}
	for shopperID, balance := range catalog.Balances {
		r.addDelta(0, balance, counterKey{kind: counterBalance, id: shopperID}, counterKey{kind: counterFunded, id: shopperID})
	}
	for _, adjustment := range x.adjustments {
		if commitTS := adjustment.getCommitTS(); commitTS != 0 {
			r.addAdjustmentCommit(adjustment, commitTS)
		}
	}
	for _, order := range x.orders {
		if order.record != nil {
			r.addOrder(order.record)
		}
	}
	for key, deltas := range r.counters {
		r.counters[key] = accumulateDeltas(deltas)
	}
	return r
}

func (r *replay) addDelta(ts uint64, delta int64, keys ...counterKey) {
	for _, key := range keys {
		r.counters[key] = append(r.counters[key], point{ts, delta})
	}
}

func (r *replay) addAdjustmentCommit(adjustment *adjustmentCalls, commitTS uint64) {
	r.addAdjustmentEntry(adjustment.request, commitTS)
	if block, isBlock := adjustment.request.(*jorvikv1.SetAccountsBlockedRequest); isBlock {
		r.addBlock(block, commitTS)
		return
	}
	delta, available, total := adjustment.getChange()
	r.addDelta(commitTS, delta, available, total)
}

func (r *replay) addOrder(record *jorvikv1.Order) {
	r.ordersByShopper[record.ShopperId] = append(r.ordersByShopper[record.ShopperId], record)
	if record.CouponCode != "" {
		r.redeemers[record.CouponCode] = append(r.redeemers[record.CouponCode], record)
	}
	moveUnits := func(ts uint64, sign, amount int64, getQuantity func(*jorvikv1.OrderLine) int64) {
		r.addDelta(ts, -sign*amount, counterKey{kind: counterBalance, id: record.ShopperId})
		for _, line := range record.Lines {
			r.addDelta(ts, -sign*getQuantity(line), counterKey{kind: counterStock, id: line.ItemId})
			if line.PerShopperLimit > 0 {
				r.addDelta(ts, sign*getQuantity(line), newPurchaseKey(record.ShopperId, record.SaleId, line.ItemId))
			}
		}
	}
	moveUnits(record.CommitTs, 1, record.Amount, (*jorvikv1.OrderLine).GetQuantity)
	if record.ReleaseCommitTs != 0 {
		r.addReleaseEntry(record)
		moveUnits(record.ReleaseCommitTs, -1, record.ReleasedAmount, func(line *jorvikv1.OrderLine) int64 {
			return jorvikv1.GetReturnedQuantity(record.ReleasedLines, line.ItemId)
		})
	}
	if record.State.IsReleased() {
		moveUnits(record.StateCommitTs, -1, record.GetUnreleasedAmount(), record.GetUnreleasedQuantity)
	}
}

// accumulateDeltas turns deltas into values. Commits that share a timestamp become one point.
func accumulateDeltas(deltas timeline) timeline {
	slices.SortFunc(deltas, func(a, b point) int { return cmp.Compare(a.ts, b.ts) })
	var values timeline
	var sum int64
	for index, delta := range deltas {
		if sum += delta.value; index+1 == len(deltas) || deltas[index+1].ts != delta.ts {
			values = append(values, point{delta.ts, sum})
		}
	}
	return values
}

func (r *replay) getCounter(kind counterKind, id string, ts uint64) int64 {
	return r.counters[counterKey{kind: kind, id: id}].getValue(ts)
}

// The getters below return nil for a row that does not exist at ts.

func (r *replay) getItem(itemID string, ts uint64) *jorvikv1.Item {
	if _, exists := r.catalog.Stock[itemID]; !exists {
		return nil
	}
	stock := r.getCounter(counterStock, itemID, ts)
	return &jorvikv1.Item{ItemId: itemID, Stock: max(stock, 0), Shortfall: max(-stock, 0), TotalSupplied: r.getCounter(counterSupplied, itemID, ts)}
}

func (r *replay) getAccount(shopperID string, ts uint64) *jorvikv1.Account {
	if _, exists := r.catalog.Balances[shopperID]; !exists {
		return nil
	}
	return &jorvikv1.Account{
		ShopperId: shopperID, Balance: r.getCounter(counterBalance, shopperID, ts), TotalFunded: r.getCounter(counterFunded, shopperID, ts),
		Blocked: r.blocks[shopperID].getValue(ts) != 0,
	}
}

func (r *replay) getCoupon(code string, ts uint64) *jorvikv1.Coupon {
	if !r.catalog.Coupons[code] {
		return nil
	}
	coupon := &jorvikv1.Coupon{CouponCode: code, Revoked: r.getRevocation(code).visibleTS <= ts}
	for _, record := range r.redeemers[code] {
		if record.CommitTs <= ts {
			coupon.RedeemedByOrderId = record.OrderId
		}
	}
	return coupon
}

func (r *replay) getRecord(orderID string, ts uint64) *jorvikv1.Order {
	order := r.ordersByID[orderID]
	if order == nil || order.record == nil || order.record.CommitTs > ts {
		return nil
	}
	if order.record.GetChangeTS() <= ts {
		return order.record
	}
	held := proto.CloneOf(order.record)
	held.State, held.StateCommitTs = jorvikv1.OrderState_ORDER_STATE_HELD, 0
	removeLaterChanges(held, ts)
	return held
}

func (r *replay) getHold(key *jorvikv1.HoldKey, ts uint64) *jorvikv1.Hold {
	record := r.getRecord(key.OrderId, ts)
	if record == nil || record.ShopperId != key.ShopperId {
		return nil
	}
	return &jorvikv1.Hold{ShopperId: record.ShopperId, OrderId: record.OrderId, Amount: record.GetUnreleasedAmount(), State: record.State}
}

func (r *replay) computeSummary(saleID string, ts uint64) *jorvikv1.GetSaleSummaryResponse {
	var records []*jorvikv1.Order
	for _, order := range r.orders {
		if order.record.GetSaleId() == saleID && order.record.CommitTs <= ts {
			records = append(records, r.getRecord(order.id, ts))
		}
	}
	return salesums.ComputeSummary(ts, records)
}
