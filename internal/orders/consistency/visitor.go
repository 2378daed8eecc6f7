package consistency

import (
	"strconv"

	"github.com/cespare/xxhash/v2"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// Visitor turns the rows of one partition into terms, and checks the rules that concern one row.
type Visitor struct {
	Collector Collector
	// Bounds may be nil.
	Bounds     BoundCollector
	Counts     RowCounts
	Violations ViolationList
	key        []byte
}

func (v *Visitor) addTerm(r Relation, s Side, weight int64, fields ...string) {
	v.key = v.key[:0]
	for _, field := range fields {
		v.key = append(append(v.key, field...), separator...)
	}
	v.Collector.AddTerm(r, s, v.key, weight)
}

func (v *Visitor) addHoldTerm(s Side, shopperID, orderID string, amount int64, state jorvikv1.OrderState) {
	v.addTerm(relationHold, s, 1, shopperID, orderID, strconv.FormatInt(amount, 10), strconv.Itoa(int(state)))
}

// VisitItem takes a listed item.
func (v *Visitor) VisitItem(item *jorvikv1.Item) {
	v.Counts.Items++
	if item.Stock < 0 {
		v.Violations.Add("item %q has negative stock %d", item.ItemId, item.Stock)
	}
	if item.Shortfall != 0 && v.Bounds != nil {
		v.Bounds.AddShortfall(item.ItemId, item.Shortfall)
	}
	v.addTerm(relationStock, Left, item.TotalSupplied-item.Stock+item.Shortfall, item.ItemId)
}

// VisitAccount takes a listed account.
func (v *Visitor) VisitAccount(account *jorvikv1.Account) {
	v.Counts.Accounts++
	if account.Balance < 0 {
		v.Violations.Add("account %q has negative balance %d", account.ShopperId, account.Balance)
	}
	v.addTerm(relationFunds, Left, account.TotalFunded-account.Balance, account.ShopperId)
}

// VisitCoupon takes a listed coupon.
func (v *Visitor) VisitCoupon(coupon *jorvikv1.Coupon) {
	v.Counts.Coupons++
	if coupon.RedeemedByOrderId != "" {
		v.addTerm(relationCoupon, Right, 1, coupon.CouponCode, coupon.RedeemedByOrderId)
	}
}

// VisitHold takes a listed hold.
func (v *Visitor) VisitHold(hold *jorvikv1.Hold) {
	v.Counts.Holds++
	if hold.Amount < 0 {
		v.Violations.Add("the hold of order %q has negative amount %d", hold.OrderId, hold.Amount)
	}
	v.addHoldTerm(Right, hold.ShopperId, hold.OrderId, hold.Amount, hold.State)
	if !hold.State.IsReleased() {
		v.addTerm(relationFunds, Right, hold.Amount, hold.ShopperId)
	}
}

// VisitOrder takes a listed order.
func (v *Visitor) VisitOrder(order *jorvikv1.Order) {
	v.Counts.Orders++
	v.addHoldTerm(Left, order.ShopperId, order.OrderId, order.GetUnreleasedAmount(), order.State)
	if HasTimelyState(order) == order.IsCapturedLate || order.IsCapturedLate && order.State != jorvikv1.OrderState_ORDER_STATE_CAPTURED {
		v.Violations.Add("order %q became %s at %d, which its expires_at {%v} does not allow", order.OrderId, order.State, order.StateCommitTs, order.ExpiresAt)
	}
	if order.OriginalExpiresAt != nil && !keyspace.Timestamp(order.ExtensionCommitTs).Time().Before(order.ExpiresAt.AsTime()) {
		v.Violations.Add("order %q was extended at %d, after its expires_at {%v}", order.OrderId, order.ExtensionCommitTs, order.ExpiresAt)
	}
	if order.CouponCode != "" {
		v.addTerm(relationCoupon, Left, 1, order.CouponCode, order.OrderId)
	}
	v.visitReturns(order)
	for _, line := range order.Lines {
		if line.Quantity < 1 {
			v.Violations.Add("order %q has quantity %d of item %q", order.OrderId, line.Quantity, line.ItemId)
		}
		if !order.State.IsReleased() {
			v.addTerm(relationStock, Right, order.GetUnreleasedQuantity(line), line.ItemId)
			v.visitPurchase(order, line)
		}
	}
}

func (v *Visitor) visitPurchase(order *jorvikv1.Order, line *jorvikv1.OrderLine) {
	if line.PerShopperLimit == 0 {
		return
	}
	quantity := order.GetUnreleasedQuantity(line) - jorvikv1.GetReturnedQuantity(order.ReturnedLines, line.ItemId)
	v.addTerm(relationPurchase, Right, quantity, order.ShopperId, order.SaleId, line.ItemId)
	if v.Bounds != nil {
		v.Bounds.AddPurchase(string(v.key), PurchaseEntry{quantity, line.PerShopperLimit})
	}
}

// visitReturns checks the releases and refunds of order. Its hold and its lines' terms already lack the releases.
func (v *Visitor) visitReturns(order *jorvikv1.Order) {
	hasRefunds := v.addReturnEntry(order, order.RefundCommitTs, order.RefundedAmount, order.ReturnedLines)
	if !v.addReturnEntry(order, order.ReleaseCommitTs, order.ReleasedAmount, order.ReleasedLines) && !hasRefunds {
		return
	}
	isWithin := func(released, refunded, whole int64) bool {
		return 0 <= released && released <= whole && 0 <= refunded && refunded <= whole-released
	}
	isWithinOrder := isWithin(order.ReleasedAmount, order.RefundedAmount, order.Amount)
	v.addTerm(relationFunds, Right, -order.RefundedAmount, order.ShopperId)
	for _, line := range order.Lines {
		refunded := jorvikv1.GetReturnedQuantity(order.ReturnedLines, line.ItemId)
		isWithinOrder = isWithinOrder && isWithin(jorvikv1.GetReturnedQuantity(order.ReleasedLines, line.ItemId), refunded, line.Quantity)
		v.addTerm(relationStock, Right, -refunded, line.ItemId)
	}
	if hasRefunds && order.State != schema.StateCaptured {
		v.Violations.Add("order %q is not captured, but has refunds", order.OrderId)
	}
	if !isWithinOrder {
		v.Violations.Add("the releases and refunds of order %q exceed it", order.OrderId)
	}
}

// addReturnEntry takes the sums of the releases or of the refunds of order, and reports whether there are any.
func (v *Visitor) addReturnEntry(order *jorvikv1.Order, commitTS uint64, amount int64, lines []*jorvikv1.ReturnedLine) bool {
	if amount == 0 && len(lines) == 0 {
		return false
	}
	if v.Bounds != nil {
		hash := schema.HashReturnContents(order.OrderId, amount, lines)
		v.Bounds.AddRefund(keyspace.Timestamp(commitTS), RefundEntry{order.OrderId, string(hash[:])})
	}
	return true
}

// HasTimelyState reports whether a capture precedes the order's expires_at, and an expiry does not.
func HasTimelyState(order *jorvikv1.Order) bool {
	isDue := order.ExpiresAt != nil && !keyspace.Timestamp(order.StateCommitTs).Time().Before(order.ExpiresAt.AsTime())
	return (order.State != jorvikv1.OrderState_ORDER_STATE_CAPTURED || !isDue) && (order.State != jorvikv1.OrderState_ORDER_STATE_EXPIRED || isDue)
}

var ledgerNames = map[keyspace.Table]string{schema.TableStock: "item", schema.TableShopper: "account"}

// VisitCounter implements schema.InternalRowVisitor.
func (v *Visitor) VisitCounter(table keyspace.Table, identifier string) {
	v.addTerm(relationCounter, Left, 1, ledgerNames[table], identifier)
}

// VisitInitialValue implements schema.InternalRowVisitor.
func (v *Visitor) VisitInitialValue(table keyspace.Table, identifier string) {
	v.addTerm(relationCounter, Right, 1, ledgerNames[table], identifier)
}

// VisitAdjustmentSum implements schema.InternalRowVisitor.
func (v *Visitor) VisitAdjustmentSum(table keyspace.Table, identifier string, sum int64) {
	v.addTerm(relationAdjustment, Left, sum, ledgerNames[table], identifier)
}

// VisitAdjustment implements schema.InternalRowVisitor.
func (v *Visitor) VisitAdjustment(table keyspace.Table, identifier string, delta int64, allowsShortfall bool) {
	v.addTerm(relationAdjustment, Right, delta, ledgerNames[table], identifier)
	if allowsShortfall && delta < 0 && v.Bounds != nil {
		v.Bounds.AddShortfall(identifier, delta)
	}
}

// VisitEntryChecksum implements schema.InternalRowVisitor.
func (v *Visitor) VisitEntryChecksum(request schema.RequestRef, checksum uint64) {
	v.addEntryTerm(Left, request, checksum)
}

// VisitEntryRow implements schema.InternalRowVisitor.
func (v *Visitor) VisitEntryRow(request schema.RequestRef, hash uint64) {
	v.addEntryTerm(Right, request, hash)
}

func (v *Visitor) addEntryTerm(s Side, request schema.RequestRef, weight uint64) {
	v.addTerm(relationEntries, s, int64(weight), request.ID, strconv.Itoa(int(request.Tag)), strconv.FormatUint(uint64(request.CommitTS), 10))
}

// VisitPurchaseCount implements schema.InternalRowVisitor.
func (v *Visitor) VisitPurchaseCount(shopperID, saleID, itemID string, count int64) {
	v.addTerm(relationPurchase, Left, count, shopperID, saleID, itemID)
}

// VisitCopiedRecord implements schema.InternalRowVisitor.
func (v *Visitor) VisitCopiedRecord(table keyspace.Table, orderID string, commitTS keyspace.Timestamp, record []byte) {
	side := Left
	if table != schema.TableOrder {
		side = Right
	}
	v.key = strconv.AppendUint(append(append(v.key[:0], orderID...), separator...), uint64(commitTS), 10)
	v.key = wire.AppendUint64(append(v.key, separator...), xxhash.Sum64(record))
	v.Collector.AddTerm(relationCopy, side, v.key, 1)
}

// VisitRefund implements schema.InternalRowVisitor.
func (v *Visitor) VisitRefund(commitTS keyspace.Timestamp, contentsHash []byte) {
	if v.Bounds != nil {
		v.Bounds.AddRefund(commitTS, RefundEntry{ContentsHash: string(contentsHash)})
	}
}
