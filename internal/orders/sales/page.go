package sales

import (
	"sync"
	"unsafe"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// Grouping is the kv.Grouping of the cluster. Its groups are the sales.
var Grouping = kv.Grouping{GetGroup: schema.GetSaleID, Summarize: summarizePage}

// maxPageItemCount ends the summary of a page, at 2 MiB or less. One more order adds at most 100 items.
const maxPageItemCount = 8192

// pageSummary is the memory of one call of summarizePage. Its strings are parts of the rows.
type pageSummary struct {
	buffer  schema.OrderBuffer
	totals  figures
	items   []pageItem
	indexes map[string]int
}

type pageItem struct {
	id string
	figures
}

var pageSummaries = sync.Pool{New: func() any {
	return &pageSummary{buffer: schema.OrderBuffer{OmitsMetadata: true}, indexes: map[string]int{}}
}}

// summarizePage returns: malformed_key:bytes totals:figures (item_id:bytes figures)*. The key is empty unless a record is malformed.
func summarizePage(saleID string, rows []kv.Row) (summary []byte, rowCount int) {
	s := pageSummaries.Get().(*pageSummary)
	defer s.release()
	var malformedKey []byte
	for ; rowCount < len(rows) && len(s.items) < maxPageItemCount; rowCount++ {
		row := &rows[rowCount]
		// A record that is malformed has no sale ID, so only the decoder can tell.
		if rowSaleID := schema.GetSaleID(row.Key, row.Value); len(rowSaleID) > 0 && string(rowSaleID) != saleID {
			continue
		}
		order, err := s.buffer.DecodeText("", unsafe.String(unsafe.SliceData(row.Value), len(row.Value)), row.CommitTS)
		if err != nil {
			malformedKey = row.Key
		} else if order.SaleId == saleID {
			s.addOrder(order)
		}
	}
	const usualItemSize = 32
	summary = s.totals.append(wire.AppendBytes(make([]byte, 0, usualItemSize*(2+len(s.items))), malformedKey))
	for index := range s.items {
		summary = s.items[index].append(wire.AppendBytes(summary, s.items[index].id))
	}
	return summary, rowCount
}

func (s *pageSummary) addOrder(order *jorvikv1.Order) {
	state := category(order.State - schema.StateHeld)
	s.totals.add(state, 0, order.GetUnreleasedAmount())
	s.totals.add(categoryReleased, 0, order.ReleasedAmount)
	s.totals.add(categoryRefunded, 0, order.RefundedAmount)
	for _, line := range order.Lines {
		index, isKnown := s.indexes[line.ItemId]
		if !isKnown {
			index, s.items = len(s.items), append(s.items, pageItem{id: line.ItemId})
			s.indexes[line.ItemId] = index
		}
		s.totals.addUnits(state, order, line)
		s.items[index].addUnits(state, order, line)
		s.items[index].add(state, 0, line.GetAmount())
	}
}

// release keeps no reference to the rows.
func (s *pageSummary) release() {
	clear(s.indexes)
	clear(s.items)
	s.buffer, s.totals, s.items = schema.OrderBuffer{OmitsMetadata: true}, figures{}, s.items[:0]
	pageSummaries.Put(s)
}
