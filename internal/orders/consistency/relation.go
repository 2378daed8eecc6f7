package consistency

import (
	"fmt"
	"strconv"
	"strings"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Relation identifies a rule under which two sums must be equal for each key.
type Relation int

// The relations, and their number.
const (
	relationStock      Relation = iota // By item: total_supplied − stock + shortfall, and held or captured units that were not returned.
	relationFunds                      // By shopper: total_funded − balance, and held or captured amounts, less refunds.
	relationHold                       // By shopper, order, amount and state: orders, and holds.
	relationCoupon                     // By code and order: orders, and coupons.
	relationPurchase                   // By shopper, sale and item: the purchase counter, and held or captured units with a limit that were not returned.
	relationCounter                    // By item or account: its counter, and its initial value.
	relationAdjustment                 // By item or account: the stored sum of its adjustments, and their records.
	relationCopy                       // By order, commit_ts and contents: the records that have a copy, and the copies in holds.
	relationEntries                    // By request: the checksum in its record, and the hashes of its ledger entries.
	RelationCount
)

// Side is one of the two sums of a Relation.
type Side int

// The sides.
const (
	Left Side = iota
	Right
)

// separator joins the fields of a key. Identifiers have no control characters.
const separator = "\x00"

// Collector receives the terms of the sums. It does not retain key.
type Collector interface {
	AddTerm(r Relation, s Side, key []byte, weight int64)
}

// DescribeMismatch names the violation of a key whose sums differ.
func DescribeMismatch(r Relation, key string, sums [2]int64) string {
	fields := strings.Split(key, separator)
	switch r {
	case relationStock:
		return fmt.Sprintf("item %q: total_supplied minus stock is %d, but uncancelled orders have %d units", fields[0], sums[Left], sums[Right])
	case relationFunds:
		return fmt.Sprintf("account %q: total_funded minus balance is %d, but its held and captured amounts are %d", fields[0], sums[Left], sums[Right])
	case relationPurchase:
		return fmt.Sprintf("%s: the purchase counter is %d, but orders with a limit have %d units", describePurchase(fields), sums[Left], sums[Right])
	case relationCounter:
		return fmt.Sprintf("%s %q has %d counters and %d initial values, expected one of each", fields[0], fields[1], sums[Left], sums[Right])
	case relationAdjustment:
		return fmt.Sprintf("%s %q was adjusted by %d, but its adjustment records add up to %d", fields[0], fields[1], sums[Left], sums[Right])
	case relationCopy:
		if sums[Left] > sums[Right] {
			return fmt.Sprintf("the hold of order %q has no copy of its record at commit_ts %s", fields[0], fields[1])
		}
		return fmt.Sprintf("the hold of order %q has a copy at commit_ts %s that is not its record", fields[0], fields[1])
	case relationEntries:
		return fmt.Sprintf("request_id %q at commit_ts %s: its ledger entries do not have the checksum of its record", fields[0], fields[2])
	case relationHold:
		state, _ := strconv.Atoi(fields[3]) // Formatted by addHoldTerm.
		contents := fmt.Sprintf("shopper %q, amount %s, %s", fields[0], fields[2], jorvikv1.OrderState(state))
		if sums[Left] > sums[Right] {
			return fmt.Sprintf("order %q has no matching hold (%s)", fields[1], contents)
		}
		return fmt.Sprintf("the hold of order %q has no matching order (%s)", fields[1], contents)
	default:
		if sums[Left] > sums[Right] {
			return fmt.Sprintf("order %q has coupon %q, which it did not redeem", fields[1], fields[0])
		}
		return fmt.Sprintf("coupon %q is redeemed by order %q, which does not exist or does not have it", fields[0], fields[1])
	}
}

func describePurchase(fields []string) string {
	return fmt.Sprintf("shopper %q, sale %q, item %q", fields[0], fields[1], fields[2])
}

// DescribePurchaseKey names the key of a PurchaseEntry.
func DescribePurchaseKey(key string) string { return describePurchase(strings.Split(key, separator)) }

// BoundCollector receives the entries of the rules that are inequalities, which sums cannot express.
type BoundCollector interface {
	AddPurchase(key string, entry PurchaseEntry)
	AddRefund(commitTS keyspace.Timestamp, entry RefundEntry)
	// AddShortfall takes the shortfall of an item, or the negative delta of an adjustment that has allowed one.
	AddShortfall(itemID string, units int64)
}

// PurchaseEntry is a line of a held or captured order that has a limit.
type PurchaseEntry struct{ Quantity, Limit int64 }

// RefundEntry is an order with the hash of the sums of its refunds, or of its releases. Without OrderID it is the record of one.
type RefundEntry struct{ OrderID, ContentsHash string }
