package audit

import (
	"fmt"
	"strconv"
	"strings"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// relation identifies a rule under which two sums must be equal for each key.
type relation int

const (
	relationStock      relation = iota // By item: total_supplied − stock, and held or captured units that were not returned.
	relationFunds                      // By shopper: total_funded − balance, and held or captured amounts, less refunds.
	relationHold                       // By shopper, order, amount and state: orders, and holds.
	relationCoupon                     // By code and order: orders, and coupons.
	relationPurchase                   // By shopper, sale and item: the purchase counter, and held or captured units with a limit that were not returned.
	relationCounter                    // By item or account: its counter, and its initial value.
	relationAdjustment                 // By item or account: the stored sum of its adjustments, and their records.
	relationCount
)

type side int

const (
	left side = iota
	right
)

// separator joins the fields of a key. Identifiers have no control characters.
const separator = "\x00"

// collector receives the terms of the sums. It does not retain key.
type collector interface {
	addTerm(r relation, s side, key []byte, weight int64)
}

// visitor turns the rows of one partition into terms, and checks the rules that concern one row.
type visitor struct {
	collector  collector
	bounds     *boundChecker // Nil after the first scan.
	key        []byte
	counts     RowCounts
	violations violationList
}

func (v *visitor) addTerm(r relation, s side, weight int64, fields ...string) {
	v.key = v.key[:0]
	for _, field := range fields {
		v.key = append(append(v.key, field...), separator...)
	}
	v.collector.addTerm(r, s, v.key, weight)
}

func (v *visitor) addHoldTerm(s side, shopperID, orderID string, amount int64, state jorvikv1.OrderState) {
	v.addTerm(relationHold, s, 1, shopperID, orderID, strconv.FormatInt(amount, 10), strconv.Itoa(int(state)))
}

func (v *visitor) visitItem(item *jorvikv1.Item) {
	v.counts.Items++
	if item.Stock < 0 {
		v.violations.add("item %q has negative stock %d", item.ItemId, item.Stock)
	}
	v.addTerm(relationStock, left, item.TotalSupplied-item.Stock, item.ItemId)
}

func (v *visitor) visitAccount(account *jorvikv1.Account) {
	v.counts.Accounts++
	if account.Balance < 0 {
		v.violations.add("account %q has negative balance %d", account.ShopperId, account.Balance)
	}
	v.addTerm(relationFunds, left, account.TotalFunded-account.Balance, account.ShopperId)
}

func (v *visitor) visitCoupon(coupon *jorvikv1.Coupon) {
	v.counts.Coupons++
	if coupon.RedeemedByOrderId != "" {
		v.addTerm(relationCoupon, right, 1, coupon.CouponCode, coupon.RedeemedByOrderId)
	}
}

func (v *visitor) visitHold(hold *jorvikv1.Hold) {
	v.counts.Holds++
	if hold.Amount < 0 {
		v.violations.add("the hold of order %q has negative amount %d", hold.OrderId, hold.Amount)
	}
	v.addHoldTerm(right, hold.ShopperId, hold.OrderId, hold.Amount, hold.State)
	if !hold.State.IsReleased() {
		v.addTerm(relationFunds, right, hold.Amount, hold.ShopperId)
	}
}

func (v *visitor) visitOrder(order *jorvikv1.Order) {
	v.counts.Orders++
	v.addHoldTerm(left, order.ShopperId, order.OrderId, order.Amount, order.State)
	if HasTimelyState(order) == order.IsCapturedLate || order.IsCapturedLate && order.State != jorvikv1.OrderState_ORDER_STATE_CAPTURED {
		v.violations.add("order %q became %s at %d, which its expires_at {%v} does not allow", order.OrderId, order.State, order.StateCommitTs, order.ExpiresAt)
	}
	if order.CouponCode != "" {
		v.addTerm(relationCoupon, left, 1, order.CouponCode, order.OrderId)
	}
	v.visitRefunds(order)
	for _, line := range order.Lines {
		if line.Quantity < 1 {
			v.violations.add("order %q has quantity %d of item %q", order.OrderId, line.Quantity, line.ItemId)
		}
		if !order.State.IsReleased() {
			v.addTerm(relationStock, right, line.Quantity, line.ItemId)
			v.visitPurchase(order, line)
		}
	}
}

func (v *visitor) visitPurchase(order *jorvikv1.Order, line *jorvikv1.OrderLine) {
	if line.PerShopperLimit == 0 {
		return
	}
	quantity := line.Quantity - jorvikv1.GetReturnedQuantity(order.ReturnedLines, line.ItemId)
	v.addTerm(relationPurchase, right, quantity, order.ShopperId, order.SaleId, line.ItemId)
	if v.bounds != nil {
		v.bounds.purchases.addEntry(string(v.key), purchaseEntry{quantity, line.PerShopperLimit})
	}
}

func describePurchase(fields []string) string {
	return fmt.Sprintf("shopper %q, sale %q, item %q", fields[0], fields[1], fields[2])
}

func (v *visitor) visitRefunds(order *jorvikv1.Order) {
	if order.RefundedAmount == 0 && len(order.ReturnedLines) == 0 {
		return
	}
	if v.bounds != nil {
		v.bounds.addRefundedOrder(order)
	}
	isWithinOrder := order.State == jorvikv1.OrderState_ORDER_STATE_CAPTURED && 0 <= order.RefundedAmount && order.RefundedAmount <= order.Amount
	v.addTerm(relationFunds, right, -order.RefundedAmount, order.ShopperId)
	for _, line := range order.Lines {
		quantity := jorvikv1.GetReturnedQuantity(order.ReturnedLines, line.ItemId)
		isWithinOrder = isWithinOrder && 0 <= quantity && quantity <= line.Quantity
		v.addTerm(relationStock, right, -quantity, line.ItemId)
	}
	if !isWithinOrder {
		v.violations.add("order %q is not captured, or its refunds exceed it", order.OrderId)
	}
}

// HasTimelyState reports whether a capture precedes the order's expires_at, and an expiry does not.
func HasTimelyState(order *jorvikv1.Order) bool {
	isDue := order.ExpiresAt != nil && !keyspace.Timestamp(order.StateCommitTs).Time().Before(order.ExpiresAt.AsTime())
	return (order.State != jorvikv1.OrderState_ORDER_STATE_CAPTURED || !isDue) && (order.State != jorvikv1.OrderState_ORDER_STATE_EXPIRED || isDue)
}

// describeMismatch names the violation of a key whose sums differ.
func describeMismatch(r relation, key string, sums [2]int64) string {
	fields := strings.Split(key, separator)
	switch r {
	case relationStock:
		return fmt.Sprintf("item %q: total_supplied minus stock is %d, but uncancelled orders have %d units", fields[0], sums[left], sums[right])
	case relationFunds:
		return fmt.Sprintf("account %q: total_funded minus balance is %d, but its held and captured amounts are %d", fields[0], sums[left], sums[right])
	case relationPurchase:
		return fmt.Sprintf("%s: the purchase counter is %d, but orders with a limit have %d units", describePurchase(fields), sums[left], sums[right])
	case relationCounter:
		return fmt.Sprintf("%s %q has %d counters and %d initial values, expected one of each", fields[0], fields[1], sums[left], sums[right])
	case relationAdjustment:
		return fmt.Sprintf("%s %q was adjusted by %d, but its adjustment records add up to %d", fields[0], fields[1], sums[left], sums[right])
	case relationHold:
		state, _ := strconv.Atoi(fields[3]) // Formatted by addHoldTerm.
		contents := fmt.Sprintf("shopper %q, amount %s, %s", fields[0], fields[2], jorvikv1.OrderState(state))
		if sums[left] > sums[right] {
			return fmt.Sprintf("order %q has no matching hold (%s)", fields[1], contents)
		}
		return fmt.Sprintf("the hold of order %q has no matching order (%s)", fields[1], contents)
	default:
		if sums[left] > sums[right] {
			return fmt.Sprintf("order %q has coupon %q, which it did not redeem", fields[1], fields[0])
		}
		return fmt.Sprintf("coupon %q is redeemed by order %q, which does not exist or does not have it", fields[0], fields[1])
	}
}
