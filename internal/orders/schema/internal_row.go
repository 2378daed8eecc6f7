package schema

import (
	"bytes"
	"math"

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
		if record := hold.buildRecord(); record != nil {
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

// IsStorableRow reports whether row's key is one that calls can reach, and whether they can
// decode what it holds. That excludes the markers, which would open a partly restored cluster.
func IsStorableRow(row kv.Row) bool {
	table := keyspace.Table(row.Key[0])
	stored, tag, _ := SplitKey(row.Key)
	identifier := string(stored)
	if table == TableOrder {
		identifier = decodeOrderID(stored)
	}
	untaggedKey := AppendKey(nil, table, identifier)
	if findIdentifierDefect(identifier) != "" || !bytes.HasPrefix(row.Key, untaggedKey) ||
		tag == TagNone && len(row.Key) != len(untaggedKey) {
		return false
	}
	var err error
	isLedger := table == TableStock || table == TableShopper
	switch {
	case table == TableOrder && row.Kind == kv.RowFence:
		_, _, err = DecodeFence(identifier, row.Value)
	case table == TableOrder && row.Kind == kv.RowValue:
		_, err = DecodeOrderRow(row)
	case isLedger && tag == TagInitial && row.Kind == kv.RowValue:
		_, err = DecodeInitial(identifier, row.Value)
	case table == TableShopper && tag == TagHold && row.Kind == kv.RowValue:
		_, _, err = DecodeOrderOfHold(row)
	case isLedger && row.Kind == kv.RowCounter && tag == TagNone:
		_, err = DecodeAvailability(identifier, row.Value)
		return err == nil && (row.Counter >= 0 || table == TableStock && row.Counter > math.MinInt64)
	case isLedger && row.Kind == kv.RowCounter:
		return len(row.Value) == 0 && (tag == TagAdjusted || row.Counter >= 0 && tag == TagPurchased && table == TableShopper)
	case table == TableAdjustment && tag == TagEntry && row.Kind == kv.RowValue:
		_, err = decodeEntryRow(row)
	case table == TableAdjustment:
		return row.Kind != kv.RowCounter && (tag == TagNone || (tag == TagRefund || tag == TagRelease) && len(row.Key) == len(untaggedKey)+1)
	default:
		return tag == TagNone && table == TableCoupon && row.Kind == kv.RowValue
	}
	return err == nil
}
