package audit

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/consistency"
)

// boundChecker checks the rules that are inequalities, which a sketch of sums cannot express.
type boundChecker struct {
	purchases  diskGroups[consistency.PurchaseEntry] // By shopper, sale and item.
	refunds    diskGroups[consistency.RefundEntry]   // By commit timestamp, which several refunds may share.
	shortfalls diskGroups[int64]                     // By item.
}

func (b *boundChecker) AddPurchase(key string, entry consistency.PurchaseEntry) {
	b.purchases.addEntry(key, entry)
}

func (b *boundChecker) AddRefund(commitTS keyspace.Timestamp, entry consistency.RefundEntry) {
	b.refunds.addEntry(strconv.FormatUint(uint64(commitTS), 10), entry)
}

func (b *boundChecker) AddShortfall(itemID string, units int64) { b.shortfalls.addEntry(itemID, units) }

func (b *boundChecker) reportViolations(violations *consistency.ViolationList) error {
	if err := errors.Join(b.checkLimits(violations), b.checkRefundRecords(violations), b.checkShortfalls(violations)); err != nil {
		return fmt.Errorf("grouping purchases, refunds and shortfalls in TMPDIR: %w", err)
	}
	return nil
}

func (b *boundChecker) closeFiles() {
	b.purchases.closeFiles()
	b.refunds.closeFiles()
	b.shortfalls.closeFiles()
}

// checkShortfalls tells a shortfall from overselling: only the reductions that allow one can make the counter negative.
func (b *boundChecker) checkShortfalls(violations *consistency.ViolationList) error {
	return b.shortfalls.visitGroups(func(itemID string, entries []int64) {
		shortfall := slices.Max(entries)
		unexplained := shortfall
		for _, units := range entries {
			unexplained = max(unexplained, 0) + min(units, 0)
		}
		if unexplained > 0 {
			violations.Add("item %q is oversold: its shortfall is %d, but adjustments with allow_shortfall have removed only %d units",
				itemID, shortfall, shortfall-unexplained)
		}
	})
}

func (b *boundChecker) checkLimits(violations *consistency.ViolationList) error {
	return b.purchases.visitGroups(func(key string, entries []consistency.PurchaseEntry) {
		var quantity, maxLimit int64
		for _, entry := range entries {
			quantity, maxLimit = quantity+entry.Quantity, max(maxLimit, entry.Limit)
		}
		if quantity > maxLimit {
			violations.Add("%s: its orders have %d units, but their highest per_shopper_limit is %d", consistency.DescribePurchaseKey(key), quantity, maxLimit)
		}
	})
}

// checkRefundRecords requires a record of each order's latest refund, and one more if that refund is
// not the whole. A record has only a hash of its order, so further ones cannot be counted. Releases count likewise.
func (b *boundChecker) checkRefundRecords(violations *consistency.ViolationList) error {
	var earlierRecordCount, expectedEarlierCount int
	err := b.refunds.visitGroups(func(commitTS string, entries []consistency.RefundEntry) {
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
			violations.Add("refunds or releases at commit_ts %s: %d records are missing, among those of the orders %q", commitTS, orderCount-recordCount, unmatchedIDs)
		} else {
			earlierRecordCount, expectedEarlierCount = earlierRecordCount+recordCount-orderCount, expectedEarlierCount+len(unmatchedIDs)
		}
	})
	if err == nil && earlierRecordCount < expectedEarlierCount {
		violations.Add("refunds or releases: %d orders have several, but only %d earlier ones have a record", expectedEarlierCount, earlierRecordCount)
	}
	return err
}
