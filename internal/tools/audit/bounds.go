package audit

import (
	"errors"
	"strconv"
	"strings"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// boundChecker checks the rules that are inequalities, which a sketch of sums cannot express.
type boundChecker struct {
	purchases diskGroups[purchaseEntry] // By shopper, sale and item.
	refunds   diskGroups[refundEntry]   // By commit timestamp, which several refunds may share.
}

// purchaseEntry is a line of a held or captured order that has a limit.
type purchaseEntry struct{ Quantity, Limit int64 }

// refundEntry is a refunded order with the hash of its totals or, without OrderID, a refund's record.
type refundEntry struct{ OrderID, ContentsHash string }

func (b *boundChecker) addRefundedOrder(refunded *jorvikv1.Order) {
	hash := schema.HashRefundTotals(refunded)
	b.refunds.addEntry(strconv.FormatUint(refunded.RefundCommitTs, 10), refundEntry{refunded.OrderId, string(hash[:])})
}

func (b *boundChecker) reportViolations(violations *violationList) error {
	return errors.Join(b.checkLimits(violations), b.checkRefundRecords(violations))
}

func (b *boundChecker) closeFiles() {
	b.purchases.closeFiles()
	b.refunds.closeFiles()
}

func (b *boundChecker) checkLimits(violations *violationList) error {
	return b.purchases.visitGroups(func(key string, entries []purchaseEntry) {
		var quantity, maxLimit int64
		for _, entry := range entries {
			quantity, maxLimit = quantity+entry.Quantity, max(maxLimit, entry.Limit)
		}
		if quantity > maxLimit {
			violations.add("%s: its orders have %d units, but their highest per_shopper_limit is %d", describePurchase(strings.Split(key, separator)), quantity, maxLimit)
		}
	})
}

// checkRefundRecords requires a record of each order's latest refund, and one more if that refund is
// not the whole. A record has only a hash of its order, so further ones cannot be counted.
func (b *boundChecker) checkRefundRecords(violations *violationList) error {
	var earlierRecordCount, expectedEarlierCount int
	err := b.refunds.visitGroups(func(commitTS string, entries []refundEntry) {
		recordCount, hasRecord := 0, map[string]bool{}
		for _, entry := range entries {
			if entry.OrderID == "" {
				recordCount, hasRecord[entry.ContentsHash] = recordCount+1, true
			}
		}
		var unmatchedIDs []string
		for _, entry := range entries {
			if !hasRecord[entry.ContentsHash] {
				unmatchedIDs = append(unmatchedIDs, entry.OrderID)
			}
		}
		if orderCount := len(entries) - recordCount; recordCount < orderCount {
			violations.add("refunds at commit_ts %s: %d records are missing, among those of the orders %q", commitTS, orderCount-recordCount, unmatchedIDs)
		} else {
			earlierRecordCount, expectedEarlierCount = earlierRecordCount+recordCount-orderCount, expectedEarlierCount+len(unmatchedIDs)
		}
	})
	if err == nil && earlierRecordCount < expectedEarlierCount {
		violations.add("refunds: %d orders have several, but only %d earlier ones have a record", expectedEarlierCount, earlierRecordCount)
	}
	return err
}
