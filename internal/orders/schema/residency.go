package schema

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// GetResidency returns the rule for the rows of table that every replica keeps in memory, or nil if there are
// none. They are what a placement reads: each item's rows, each balance, and each unredeemed or revoked coupon.
func GetResidency(table keyspace.Table) kv.ResidencyFunc {
	switch table {
	case TableStock:
		return func(_, _ []byte) bool { return true }
	case TableCoupon:
		return func(_, redeemedBy []byte) bool { return len(redeemedBy) == 0 || IsRevoked(redeemedBy) }
	case TableShopper:
		return isBalanceKey
	default:
		return nil
	}
}

func isBalanceKey(key, _ []byte) bool {
	_, tag, _ := SplitKey(key)
	return tag == TagNone
}
