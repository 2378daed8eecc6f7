package schema

import (
	"bytes"
	"math"
	"sync"
	"unsafe"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// IsStorableRow reports whether row's key is one that calls can reach, and whether they can
// decode what it holds. That excludes the markers, which would open a partly restored cluster.
func IsStorableRow(row kv.Row) bool {
	checker := rowCheckerPool.Get().(*rowChecker)
	defer rowCheckerPool.Put(checker)
	return checker.isStorable(&row)
}

// rowChecker is the scratch space with which IsStorableRow allocates nothing for a typical row.
type rowChecker struct {
	orders               OrderBuffer
	orderID, key, record []byte
}

var rowCheckerPool = sync.Pool{New: func() any { return new(rowChecker) }}

// aliasString returns a string that is valid until data changes.
func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func (c *rowChecker) isStorable(row *kv.Row) bool {
	table := keyspace.Table(row.Key[0])
	stored, tag, _ := SplitKey(row.Key)
	identifier := aliasString(stored)
	if table == TableOrder {
		c.orderID = appendDecodedOrderID(c.orderID[:0], stored)
		identifier = aliasString(c.orderID)
	}
	c.key = AppendKey(c.key[:0], table, identifier)
	if findIdentifierDefect(identifier) != "" || !bytes.HasPrefix(row.Key, c.key) || tag == TagNone && len(row.Key) != len(c.key) {
		return false
	}
	var err error
	isLedger := table == TableStock || table == TableShopper
	switch {
	case table == TableOrder && row.Kind == kv.RowFence:
		_, _, err = DecodeFence(identifier, row.Value)
	case table == TableOrder && row.Kind == kv.RowValue:
		_, err = c.orders.DecodeText(identifier, aliasString(row.Value), row.CommitTS)
	case isLedger && tag == TagInitial && row.Kind == kv.RowValue:
		_, err = DecodeInitial(identifier, row.Value)
	case table == TableShopper && tag == TagHold && row.Kind == kv.RowValue:
		err = c.checkHold(row)
	case isLedger && row.Kind == kv.RowCounter && tag == TagNone:
		_, err = DecodeAvailability(identifier, row.Value)
		return err == nil && (row.Counter >= 0 || table == TableStock && row.Counter > math.MinInt64)
	case isLedger && row.Kind == kv.RowCounter:
		return len(row.Value) == 0 && (tag == TagAdjusted || row.Counter >= 0 && tag == TagPurchased && table == TableShopper)
	case table == TableAdjustment && tag == TagEntry && row.Kind == kv.RowValue:
		_, err = decodeEntryRow(*row)
	case table == TableAdjustment:
		return row.Kind != kv.RowCounter && (tag == TagNone || (tag == TagRefund || tag == TagRelease) && len(row.Key) == len(c.key)+1)
	default:
		return tag == TagNone && table == TableCoupon && row.Kind == kv.RowValue
	}
	return err == nil
}

// checkHold fails if DecodeOrderOfHold would.
func (c *rowChecker) checkHold(row *kv.Row) error {
	hold, err := parseHoldRow(*row)
	if c.record = hold.appendRecord(c.record[:0]); err == nil && len(c.record) > 0 {
		_, err = c.orders.DecodeText("", aliasString(c.record), row.CommitTS)
	}
	return err
}
