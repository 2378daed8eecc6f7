package order

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// The tables. A key is the prefix of an identifier, then the identifier.
const (
	TableOrder keyspace.Table = iota + 1
	TableStock
	TableCoupon
	TableShopper
	TableAdjustment
)

// Table is a table and the name that operators see.
type Table struct {
	ID   keyspace.Table
	Name string
}

// Tables lists every table in key order.
var Tables = []Table{
	{TableOrder, "order"},
	{TableStock, "stock"},
	{TableCoupon, "coupon"},
	{TableShopper, "shopper"},
	{TableAdjustment, "adjustment"},
}

// keyTag follows the identifier in the secondary keys of an item or a shopper.
// Tags are control characters, which no identifier contains, so the keys of one
// identifier are adjacent and sort in this order.
type keyTag byte

const (
	tagNone      keyTag = iota // Not stored: the stock or balance counter.
	tagAdjusted                // Counter: the sum of the adjustments.
	tagInitial                 // Value: the starting stock or balance.
	tagHold                    // Value, followed by the order ID.
	tagPurchased               // Counter, followed by the sale ID, 0x00 and the item ID.
	tagRefund                  // Value or fence, in TableAdjustment: the result of a refund.
)

// GetStockPosition returns the position of the keys of itemID.
func GetStockPosition(itemID string) keyspace.Position {
	return keyspace.GetPosition(keyspace.AppendPrefix(nil, TableStock, itemID))
}

// arena allocates many keys and values from one buffer. It grows if its
// capacity is too small, which leaves earlier slices valid.
type arena struct {
	buffer []byte
}

// commit adopts extended, the result of appending to a.buffer, and returns the
// appended bytes.
func (a *arena) commit(extended []byte) []byte {
	start := len(a.buffer)
	a.buffer = extended
	return slices.Clip(extended[start:])
}

func (a *arena) buildKey(table keyspace.Table, identifier string) []byte {
	return a.commit(appendKey(a.buffer, table, identifier))
}

func (a *arena) buildTaggedKey(table keyspace.Table, identifier string, tag keyTag) []byte {
	return a.commit(append(appendKey(a.buffer, table, identifier), byte(tag)))
}

func (a *arena) buildHoldKey(shopperID, orderID string) []byte {
	key := append(appendKey(a.buffer, TableShopper, shopperID), byte(tagHold))
	return a.commit(appendOrderID(key, orderID))
}

func (a *arena) buildPurchasedKey(shopperID, saleID, itemID string) []byte {
	key := append(appendKey(a.buffer, TableShopper, shopperID), byte(tagPurchased))
	key = append(append(key, saleID...), 0)
	return a.commit(append(key, itemID...))
}

func appendKey(buffer []byte, table keyspace.Table, identifier string) []byte {
	buffer = keyspace.AppendPrefix(buffer, table, identifier)
	if table == TableOrder {
		return appendOrderID(buffer, identifier)
	}
	return append(buffer, identifier...)
}

// splitKey returns a key's identifier, its tag and what follows the tag. Order IDs
// remain in their stored form.
func splitKey(key []byte) (identifier []byte, tag keyTag, suffix []byte) {
	identifier = key[keyspace.PrefixSize:]
	if keyspace.Table(key[0]) == TableOrder {
		return identifier, tagNone, nil
	}
	for index, character := range identifier {
		if keyTag(character) <= tagRefund {
			return identifier[:index], keyTag(character), identifier[index+1:]
		}
	}
	return identifier, tagNone, nil
}
