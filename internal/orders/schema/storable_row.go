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

// parseKey reports whether key has a valid identifier, in the form that calls give it. It leaves the untagged key in c.key.
func (c *rowChecker) parseKey(key []byte) (identifier string, tag KeyTag, isValid bool) {
	table := keyspace.Table(key[0])
	stored, tag, _ := SplitKey(key)
	if table == TableOrder {
		c.orderID = appendDecodedOrderID(c.orderID[:0], stored)
		stored = c.orderID
	}
	identifier = aliasString(stored)
	c.key = AppendKey(c.key[:0], table, identifier)
	return identifier, tag, findIdentifierDefect(identifier) == "" && bytes.HasPrefix(key, c.key) && (tag != TagNone || len(key) == len(c.key))
}

func (c *rowChecker) isStorable(row *kv.Row) bool {
	table := keyspace.Table(row.Key[0])
	identifier, tag, isValid := c.parseKey(row.Key)
	if !isValid {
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
	case isLedger && row.Kind == kv.RowCounter:
		return isStorableCounter(row, identifier, tag)
	case table == TableAdjustment && tag == TagEntry && row.Kind == kv.RowValue:
		_, err = decodeEntryRow(*row)
	case table == TableAdjustment:
		return row.Kind != kv.RowCounter && (tag == TagNone || (tag == TagRefund || tag == TagRelease) && len(row.Key) == len(c.key)+1)
	default:
		return tag == TagNone && table == TableCoupon && row.Kind == kv.RowValue
	}
	return err == nil
}

// isStorableCounter takes a counter of TableStock or TableShopper.
func isStorableCounter(row *kv.Row, identifier string, tag KeyTag) bool {
	table := keyspace.Table(row.Key[0])
	if tag != TagNone {
		return len(row.Value) == 0 && (tag == TagAdjusted || row.Counter >= 0 && tag == TagPurchased && table == TableShopper)
	}
	_, err := DecodeAvailability(identifier, row.Value)
	return err == nil && (row.Counter >= 0 || table == TableStock && row.Counter > math.MinInt64)
}

// checkHold fails if DecodeOrderOfHold would.
func (c *rowChecker) checkHold(row *kv.Row) error {
	hold, err := parseHoldRow(*row)
	if c.record = hold.appendRecord(c.record[:0]); err == nil && len(c.record) > 0 {
		_, err = c.orders.DecodeText("", aliasString(c.record), row.CommitTS)
	}
	return err
}
