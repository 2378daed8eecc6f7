package order

import (
	"bytes"
	"crypto/sha256"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// InternalRowVisitor receives the rows that no listing shows. A table is TableStock or TableShopper.
type InternalRowVisitor interface {
	VisitCounter(table keyspace.Table, identifier string)
	VisitInitialValue(table keyspace.Table, identifier string)
	VisitAdjustmentSum(table keyspace.Table, identifier string, sum int64)
	VisitAdjustment(table keyspace.Table, identifier string, delta int64)
	VisitPurchaseCount(shopperID, saleID, itemID string, count int64)
	VisitRefund(commitTS keyspace.Timestamp, contentsHash []byte)
}

// VisitInternalRow passes a row of the backup at snapshotTS to visitor, if it has a method for that kind.
func VisitInternalRow(snapshotTS keyspace.Timestamp, encoded []byte, visitor InternalRowVisitor) error {
	encoded, hasData := RemoveRowNumber(snapshotTS, encoded)
	if !hasData {
		return nil
	}
	row, err := DecodeBackupRow(snapshotTS, encoded)
	if err != nil || row.Kind == kv.RowFence {
		return err
	}
	table := keyspace.Table(row.Key[0])
	switch identifier, tag, suffix := splitKey(row.Key); {
	case table == TableOrder || table == TableCoupon || tag == tagHold:
	case table == TableAdjustment:
		return visitRequestRecord(row, visitor)
	case tag == tagInitial:
		visitor.VisitInitialValue(table, string(identifier))
	case tag == tagAdjusted:
		visitor.VisitAdjustmentSum(table, string(identifier), row.Counter)
	case tag == tagPurchased:
		saleID, itemID, _ := bytes.Cut(suffix, []byte{0})
		visitor.VisitPurchaseCount(string(identifier), string(saleID), string(itemID), row.Counter)
	default:
		visitor.VisitCounter(table, string(identifier))
	}
	return nil
}

func visitRequestRecord(row kv.Row, visitor InternalRowVisitor) error {
	requestID, tag, _ := splitKey(row.Key)
	reader := wire.NewReader(row.Value)
	reader.Byte() // Only an applied request has a value.
	if tag == tagRefund {
		visitor.VisitRefund(row.CommitTS, reader.Rest())
	} else if table := keyspace.Table(reader.Byte()); table != 0 { // SetAvailability has no table.
		delta := reader.Varint()
		visitor.VisitAdjustment(table, string(reader.Rest()), delta)
	}
	if reader.Err() != nil {
		return newCorruptionError("record of request_id", string(requestID))
	}
	return nil
}

// HashRefundTotals returns the contents hash of a single refund that has all the refunds of order.
func HashRefundTotals(order *jorvikv1.Order) [sha256.Size]byte {
	return hashRefundContents(&jorvikv1.RefundOrderRequest{OrderId: order.OrderId, Amount: order.RefundedAmount, ReturnedLines: order.ReturnedLines})
}
