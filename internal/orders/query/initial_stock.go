package query

import (
	"slices"
	"strings"
	"sync"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const (
	maxInitialStockCount = 1 << 16
	unknownStock         = -1
)

// initialStockCache has the starting stock of items, by item ID. Its row is created in one transaction with the item's
// counter, and never changes. So it is valid at every snapshot that has the counter, and a read can leave it out.
type initialStockCache struct {
	mutex  sync.RWMutex
	stocks map[string]int64
}

// findStocks returns the starting stock of each item, or unknownStock.
func (c *initialStockCache) findStocks(itemIDs []string) []int64 {
	found := slices.Repeat([]int64{unknownStock}, len(itemIDs))
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for index, itemID := range itemIDs {
		if stock, isKnown := c.stocks[itemID]; isKnown {
			found[index] = stock
		}
	}
	return found
}

// decodeItems takes rows that start with the ledgers of itemIDs, without the initial rows of the stocks in found.
// It returns the items that exist and the later rows, and remembers the other starting stocks.
func (c *initialStockCache) decodeItems(itemIDs []string, found []int64, rows []kv.Row) (items []*jorvikv1.Item, rest []kv.Row, err error) {
	const initialIndex = schema.LedgerKeyCount - 1
	memory := make([]jorvikv1.Item, len(itemIDs))
	for index, itemID := range itemIDs {
		ledger, initialStock := rows, found[index]
		if rows = rows[initialIndex:]; initialStock == unknownStock {
			rows = rows[1:]
		}
		if ledger[0].Kind == kv.RowAbsent {
			continue
		}
		if initialStock == unknownStock {
			if initialStock, err = schema.DecodeInitial(itemID, ledger[initialIndex].Value); err != nil {
				return nil, nil, err
			}
			c.addStock(itemID, initialStock)
		}
		if err := schema.DecodeItem(&memory[index], itemID, initialStock, &ledger[0], &ledger[1]); err != nil {
			return nil, nil, err
		}
		items = append(slices.Grow(items, len(itemIDs)-index), &memory[index])
	}
	return items, rows, nil
}

func (c *initialStockCache) addStock(itemID string, stock int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stocks == nil || len(c.stocks) == maxInitialStockCount {
		c.stocks = map[string]int64{}
	}
	c.stocks[strings.Clone(itemID)] = stock
}
