package schema

import (
	"bytes"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// InternalRowVisitor receives what no listing shows. The table of a counter is TableStock or TableShopper.
type InternalRowVisitor interface {
	VisitCounter(table keyspace.Table, identifier string)
	VisitInitialValue(table keyspace.Table, identifier string)
	VisitAdjustmentSum(table keyspace.Table, identifier string, sum int64)
	VisitAdjustment(table keyspace.Table, identifier string, delta int64, allowsShortfall bool)
	VisitPurchaseCount(shopperID, saleID, itemID string, count int64)
	// VisitRefund also takes a release.
	VisitRefund(commitTS keyspace.Timestamp, contentsHash []byte)
	// VisitCopiedRecord takes a record in TableOrder that says that it has a copy, or such a copy in TableShopper.
	VisitCopiedRecord(table keyspace.Table, orderID string, commitTS keyspace.Timestamp, record []byte)
	VisitEntryChecksum(request RequestRef, checksum uint64)
	VisitEntryRow(request RequestRef, hash uint64)
}

// RequestRef identifies an applied request. Tag is that of its record's key, and selects the namespace of ID.
type RequestRef struct {
	ID       string
	Tag      KeyTag
	CommitTS keyspace.Timestamp
}

// VisitInternalRow passes a row that IsStorableRow accepts to visitor, if it has a method for that kind.
func VisitInternalRow(row kv.Row, visitor InternalRowVisitor) error {
	if row.Kind == kv.RowFence {
		return nil
	}
	table := keyspace.Table(row.Key[0])
	switch identifier, tag, suffix := SplitKey(row.Key); {
	case table == TableOrder && isCopied(row.Value):
		visitor.VisitCopiedRecord(table, decodeOrderID(identifier), row.CommitTS, row.Value)
	case table == TableOrder || table == TableCoupon:
	case tag == TagHold:
		hold, err := parseHoldRow(row)
		if record := hold.appendRecord(nil); record != nil {
			visitor.VisitCopiedRecord(table, decodeOrderID(suffix), row.CommitTS, record)
		}
		return err
	case table == TableAdjustment:
		return visitRequestRecord(row, visitor)
	case tag == TagInitial:
		visitor.VisitInitialValue(table, string(identifier))
	case tag == TagAdjusted:
		visitor.VisitAdjustmentSum(table, string(identifier), row.Counter)
	case tag == TagPurchased:
		saleID, itemID, _ := bytes.Cut(suffix, []byte{0})
		visitor.VisitPurchaseCount(string(identifier), string(saleID), string(itemID), row.Counter)
	default:
		visitor.VisitCounter(table, string(identifier))
	}
	return nil
}

func visitRequestRecord(row kv.Row, visitor InternalRowVisitor) error {
	requestID, tag, _ := SplitKey(row.Key)
	if tag == TagEntry {
		stored, err := decodeEntryRow(row)
		if err == nil {
			visitor.VisitEntryRow(RequestRef{stored.RequestId, stored.requestTag, row.CommitTS}, HashEntryRow(row.Key, row.Value))
		}
		return err
	}
	record, checksum, isListed := splitListedRecord(row.Value)
	if isListed {
		visitor.VisitEntryChecksum(RequestRef{string(requestID), tag, row.CommitTS}, checksum)
	}
	switch entry, err := decodeRequestRecord(row); {
	case err != nil:
		return err
	case tag == TagRefund || tag == TagRelease:
		visitor.VisitRefund(row.CommitTS, record[1:])
	case entry.ItemId != "":
		visitor.VisitAdjustment(TableStock, entry.ItemId, entry.Delta, entry.AllowShortfall)
	case entry.ShopperId != "":
		visitor.VisitAdjustment(TableShopper, entry.ShopperId, entry.Delta, false)
	}
	return nil
}
