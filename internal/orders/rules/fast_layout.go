package rules

import (
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// FastLayout describes placements and captures, the only transactions that may commit fast (S16).
// Stored locks depend on it, so a later release must give the same results for the same record.
var FastLayout = txn.FastLayout{
	PrimaryTable: schema.TableOrder, ListSecondaryKeys: listSecondaryKeys, GetCommitDeadline: schema.GetCaptureDeadline,
	BuildFence: buildRecordFence,
}

// listSecondaryKeys derives the other keys of a placement or a capture from the record that it writes.
func listSecondaryKeys(primary *kv.Lock) ([][]byte, error) {
	order, err := schema.DecodeOrderRow(kv.Row{Key: primary.Key, Value: primary.Value})
	if err != nil {
		return nil, err
	}
	var a schema.Arena
	if order.State == schema.StateCaptured {
		return [][]byte{a.BuildHoldKey(order.ShopperId, order.OrderId)}, nil
	}
	keys := make([][]byte, 0, 3+len(order.Lines))
	for _, line := range order.Lines {
		keys = append(keys, a.BuildKey(schema.TableStock, line.ItemId))
	}
	if order.CouponCode != "" {
		keys = append(keys, a.BuildKey(schema.TableCoupon, order.CouponCode))
	}
	keys = append(keys, a.BuildKey(schema.TableShopper, order.ShopperId))
	for _, line := range order.Lines {
		if line.PerShopperLimit > 0 {
			keys = append(keys, a.BuildPurchasedKey(order.ShopperId, order.SaleId, line.ItemId))
		}
	}
	if primary.LeadingKeyIndex == 0 { // A placement in directory formats 1 to 3 has a separate lock on its hold.
		keys = append(keys, a.BuildHoldKey(order.ShopperId, order.OrderId))
	}
	return keys, nil
}

// buildRecordFence is BuildRejectionFence for the placement that writes record.
func buildRecordFence(primary, record []byte, mutationIndex int, failure kv.Status) ([]byte, error) {
	order, err := schema.DecodeOrderRow(kv.Row{Key: primary, Value: record})
	if err != nil {
		return nil, err
	}
	return BuildRejectionFence(order.BuildRequest(), mutationIndex, failure), nil
}
