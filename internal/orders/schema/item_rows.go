package schema

import (
	"bytes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// ListChangingItemKeys returns the keys of an item's counter and of the sum of its adjustments.
func ListChangingItemKeys(itemID string) kv.KeyList {
	key := AppendKey(nil, TableStock, itemID)
	return kv.KeyList(nil).Append(key).Append(append(key, byte(TagAdjusted)))
}

// DecodeItem fills an empty item from its existing counter and the sum of its adjustments.
func DecodeItem(item *jorvikv1.Item, itemID string, initialStock int64, counter, adjusted *kv.Row) error {
	gate, err := DecodeAvailability(itemID, counter.Value)
	Ledger{itemID, counter.Counter, initialStock + adjusted.Counter, gate}.fillItem(item)
	return err
}

// ItemRows builds an item again and again, and allocates only if it has changed.
type ItemRows struct {
	item                          *jorvikv1.Item
	initialStock, stock, adjusted int64
	gate                          []byte
}

// GetInitialStock returns that of the last UpdateItem.
func (r *ItemRows) GetInitialStock() (stock int64, isKnown bool) {
	return r.initialStock, r.item != nil
}

// UpdateItem returns what DecodeItem fills. Callers share the item, and must not modify it.
func (r *ItemRows) UpdateItem(itemID string, initialStock int64, counter, adjusted *kv.Row) (*jorvikv1.Item, error) {
	if r.item == nil || r.stock != counter.Counter || r.adjusted != adjusted.Counter || !bytes.Equal(r.gate, counter.Value) {
		item := new(jorvikv1.Item)
		if err := DecodeItem(item, itemID, initialStock, counter, adjusted); err != nil {
			return nil, err
		}
		*r = ItemRows{item, initialStock, counter.Counter, adjusted.Counter, append(r.gate[:0], counter.Value...)}
	}
	return r.item, nil
}
