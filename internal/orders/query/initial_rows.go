package query

import (
	"bytes"
	"strings"
	"sync"

	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const maxInitialRowCount = 1 << 16

// initialRowCache has the initial rows of items, by item ID. Such a row is created in one transaction with its item's
// counter, and never changes. So it is valid at every snapshot that has the counter, and a read can leave it out.
type initialRowCache struct {
	mutex sync.RWMutex
	rows  map[string]*kv.Row
}

// findRows returns the row of each item, or nil.
func (c *initialRowCache) findRows(itemIDs []string) []*kv.Row {
	found := make([]*kv.Row, len(itemIDs))
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for index, itemID := range itemIDs {
		found[index] = c.rows[itemID]
	}
	return found
}

// completeRows takes rows that start with the ledgers of itemIDs, without the initial rows in found.
// It inserts those, and remembers the others.
func (c *initialRowCache) completeRows(itemIDs []string, found []*kv.Row, rows []kv.Row) []kv.Row {
	if len(itemIDs) == 0 {
		return rows
	}
	const initialIndex = schema.LedgerKeyCount - 1
	complete := make([]kv.Row, 0, len(rows)+len(found))
	for index, initial := range found {
		complete, rows = append(complete, rows[:initialIndex]...), rows[initialIndex:]
		if initial == nil {
			initial, rows = &rows[0], rows[1:]
			c.addRow(itemIDs[index], *initial)
		}
		complete = append(complete, *initial)
	}
	return append(complete, rows...)
}

func (c *initialRowCache) addRow(itemID string, row kv.Row) {
	if row.Kind != kv.RowValue {
		return
	}
	row.Key, row.Value = bytes.Clone(row.Key), bytes.Clone(row.Value)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.rows == nil || len(c.rows) == maxInitialRowCount {
		c.rows = map[string]*kv.Row{}
	}
	c.rows[strings.Clone(itemID)] = &row
}
