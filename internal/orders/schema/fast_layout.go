package schema

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// FastLayout describes placements and captures, the only transactions that may commit fast (S16).
// Stored locks depend on it, so a later release must give the same results for the same record.
var FastLayout = txn.FastLayout{
	PrimaryTable: TableOrder, ListSecondaryKeys: listSecondaryKeys, GetCommitDeadline: GetCaptureDeadline,
}

// GetCaptureDeadline returns the lowest commit_ts at which a capture may not write record, which is that of
// expires_at. It is zero if the hold has no timeout, or if no capture before expires_at writes such a record.
func GetCaptureDeadline(record []byte) keyspace.Timestamp {
	if len(record) == 0 || record[0] != byte(StateCaptured)|flagHasTimeout {
		return 0
	}
	reader := wire.NewReader(record)
	_, _, expiry := readRecordTimes(&reader, 0)
	return expiry
}

// listSecondaryKeys derives the other keys of a placement or a capture from the record that it writes.
func listSecondaryKeys(primary, record []byte) ([][]byte, error) {
	order, err := DecodeOrder(decodeOrderID(primary[keyspace.PrefixSize:]), record, 0)
	if err != nil {
		return nil, err
	}
	var a Arena
	if order.State == StateCaptured {
		return [][]byte{a.BuildHoldKey(order.ShopperId, order.OrderId)}, nil
	}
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
