package schema

import (
	"bytes"
	"cmp"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// ListChangingItemKeys returns the keys of an item's counter and of the sum of its adjustments.
func ListChangingItemKeys(itemID string) kv.KeyList {
	key := AppendKey(nil, TableStock, itemID)
	return kv.KeyList(nil).Append(key).Append(append(key, byte(TagAdjusted)))
}

// ItemRows builds an item again and again, and allocates only if it has changed.
type ItemRows struct {
	// Initial is the item's initial row.
	Initial *kv.Row

	item            *jorvikv1.Item
	stock, adjusted int64
	gate            []byte
}

// UpdateItem returns the item of an existing counter. Callers share it, and must not modify it.
func (r *ItemRows) UpdateItem(itemID string, counter, adjusted *kv.Row) (*jorvikv1.Item, error) {
	if r.item != nil && r.adjusted == adjusted.Counter && bytes.Equal(r.gate, counter.Value) {
		if last := r.item; r.stock != counter.Counter {
			r.stock, r.item = counter.Counter, &jorvikv1.Item{
				ItemId: itemID, Stock: counter.Counter, TotalSupplied: last.TotalSupplied,
				OpensAt: last.OpensAt, ClosesAt: last.ClosesAt, Paused: last.Paused,
			}
		}
		return r.item, nil
	}
	initial, initialErr := DecodeInitial(itemID, r.Initial.Value)
	gate, gateErr := DecodeAvailability(itemID, counter.Value)
	if err := cmp.Or(initialErr, gateErr); err != nil {
		return nil, err
	}
	r.stock, r.adjusted, r.gate = counter.Counter, adjusted.Counter, bytes.Clone(counter.Value)
	r.item = Ledger{itemID, counter.Counter, initial + adjusted.Counter, gate}.BuildItem()
	return r.item, nil
}
