package schema

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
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

// GetTableName returns an empty string for a table that Tables lacks.
func GetTableName(id keyspace.Table) string {
	for _, table := range Tables {
		if table.ID == id {
			return table.Name
		}
	}
	return ""
}

// KeyTag follows the identifier in the secondary keys of an item or a shopper.
// Tags are control characters, which no identifier contains, so the keys of one
// identifier are adjacent and sort in this order.
type KeyTag byte

// The tags.
const (
	TagNone      KeyTag = iota // Not stored: the stock or balance counter.
	TagAdjusted                // Counter: the sum of the adjustments.
	TagInitial                 // Value: the starting stock or balance.
	TagHold                    // Value, followed by the order ID.
	TagPurchased               // Counter, followed by the sale ID, 0x00 and the item ID.
	TagRefund                  // Value or fence, in TableAdjustment: the result of a refund.
	TagRelease                 // The same for a release.
	TagEntry                   // Value, in TableAdjustment: a ledger entry of the order, shopper or item.
)

// An Add of a balance writes the hold as its dependent key. This index is out of range unless the tags are equal.
var _ = [1]struct{}{}[TagHold-kv.DependentTag]

// GetStockPosition returns the position of the keys of itemID.
func GetStockPosition(itemID string) keyspace.Position {
	return keyspace.GetPosition(keyspace.AppendPrefix(nil, TableStock, itemID))
}

// Arena allocates many keys and values from one buffer. It grows if its
// capacity is too small, which leaves earlier slices valid.
type Arena struct {
	Buffer []byte
}

// Commit adopts extended, the result of appending to a.Buffer, and returns the
// appended bytes.
func (a *Arena) Commit(extended []byte) []byte {
	start := len(a.Buffer)
	a.Buffer = extended
	return slices.Clip(extended[start:])
}

// BuildKey is AppendKey in the arena.
func (a *Arena) BuildKey(table keyspace.Table, identifier string) []byte {
	return a.Commit(AppendKey(a.Buffer, table, identifier))
}

// BuildTaggedKey returns the key of identifier that has tag and no suffix.
func (a *Arena) BuildTaggedKey(table keyspace.Table, identifier string, tag KeyTag) []byte {
	return a.Commit(append(AppendKey(a.Buffer, table, identifier), byte(tag)))
}

// BuildHoldKey returns the key of an order's hold.
func (a *Arena) BuildHoldKey(shopperID, orderID string) []byte {
	key := append(AppendKey(a.Buffer, TableShopper, shopperID), byte(TagHold))
	return a.Commit(appendOrderID(key, orderID))
}

// BuildPurchasedKey returns the key of the counter that per_shopper_limit bounds.
func (a *Arena) BuildPurchasedKey(shopperID, saleID, itemID string) []byte {
	key := append(AppendKey(a.Buffer, TableShopper, shopperID), byte(TagPurchased))
	key = append(append(key, saleID...), 0)
	return a.Commit(append(key, itemID...))
}

// AppendKey appends the key of identifier that has no tag.
func AppendKey(buffer []byte, table keyspace.Table, identifier string) []byte {
	buffer = keyspace.AppendPrefix(buffer, table, identifier)
	if table == TableOrder {
		return appendOrderID(buffer, identifier)
	}
	return append(buffer, identifier...)
}

// SplitKey returns a key's identifier, its tag and what follows the tag. Order IDs
// remain in their stored form.
func SplitKey(key []byte) (identifier []byte, tag KeyTag, suffix []byte) {
	identifier = key[keyspace.PrefixSize:]
	if keyspace.Table(key[0]) == TableOrder {
		return identifier, TagNone, nil
	}
	for index, character := range identifier {
		if KeyTag(character) <= TagEntry {
			return identifier[:index], KeyTag(character), identifier[index+1:]
		}
	}
	return identifier, TagNone, nil
}

// NewArena returns an arena with room for keyCount keys of each identifier, and
// for a small value with each key.
func NewArena(identifiers []string, keyCount int) *Arena {
	size := 0
	for _, identifier := range identifiers {
		size += keyCount * (keyspace.PrefixSize + len(identifier) + 5)
	}
	return &Arena{Buffer: make([]byte, 0, size)}
}
