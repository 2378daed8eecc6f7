package order

import (
	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// FastLayout describes placements, the only transactions that may commit fast (S16).
var FastLayout = txn.FastLayout{PrimaryTable: TableOrder, ListSecondaryKeys: listPlacementKeys}

// listPlacementKeys derives a placement's other keys from its record. Stored locks depend
// on it, so a later release must list the same keys for the same record.
func listPlacementKeys(primary, record []byte) ([][]byte, error) {
	order, err := decodeOrder(decodeOrderID(primary[keyspace.PrefixSize:]), record, 0)
	if err != nil {
		return nil, err
	}
	mutations := appendPlacementMutations(nil, &arena{}, &jorvikv1.PlaceOrderRequest{
		OrderId: order.OrderId, ShopperId: order.ShopperId, CouponCode: order.CouponCode, SaleId: order.SaleId, Lines: order.Lines,
	})
	keys := make([][]byte, len(mutations)-1)
	for i := range keys {
		keys[i] = mutations[i+1].Key
	}
	return keys, nil
}
