package schema

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// FastLayout describes placements, the only transactions that may commit fast (S16).
var FastLayout = txn.FastLayout{PrimaryTable: TableOrder, ListSecondaryKeys: listPlacementKeys}

// listPlacementKeys derives a placement's other keys from its record. Stored locks depend
// on it, so a later release must list the same keys for the same record.
func listPlacementKeys(primary, record []byte) ([][]byte, error) {
	order, err := DecodeOrder(decodeOrderID(primary[keyspace.PrefixSize:]), record, 0)
	if err != nil {
		return nil, err
	}
	var a Arena
	keys := make([][]byte, 0, 3+len(order.Lines))
	for _, line := range order.Lines {
		keys = append(keys, a.BuildKey(TableStock, line.ItemId))
	}
	if order.CouponCode != "" {
		keys = append(keys, a.BuildKey(TableCoupon, order.CouponCode))
	}
	keys = append(keys, a.BuildKey(TableShopper, order.ShopperId), a.BuildHoldKey(order.ShopperId, order.OrderId))
	for _, line := range order.Lines {
		if line.PerShopperLimit > 0 {
			keys = append(keys, a.BuildPurchasedKey(order.ShopperId, order.SaleId, line.ItemId))
		}
	}
	return keys, nil
}
