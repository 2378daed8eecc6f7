package sales

import (
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
)

// Summary adds up the summaries of pages. It keeps the totals, and the figures of the lowest item IDs from a given one on.
type Summary struct {
	saleID       string
	maxItemCount int
	totals       figures
	// items has every ID from firstItemID on that precedes endItemID. An empty endItemID is no limit.
	items                  map[string]*figures
	firstItemID, endItemID string
}

// NewSummary returns a Summary without orders, whose response has up to maxItemCount items.
func NewSummary(saleID, firstItemID string, maxItemCount int) *Summary {
	return &Summary{saleID: saleID, firstItemID: firstItemID, maxItemCount: maxItemCount, items: map[string]*figures{}}
}

// AddPage adds a result of Grouping.Summarize.
func (s *Summary) AddPage(encoded []byte) error {
	reader := wire.NewReader(encoded)
	if malformedKey := reader.Bytes(); len(malformedKey) > 0 {
		return apierror.NewCorruptionError("order record with the key", string(malformedKey))
	}
	var omitted figures
	for s.totals.addEncoded(&reader); reader.Len() > 0; {
		itemID := reader.Bytes()
		item := s.items[string(itemID)]
		switch {
		case item != nil:
		case string(itemID) < s.firstItemID || s.endItemID != "" && string(itemID) >= s.endItemID:
			item = &omitted
		default:
			item = new(figures)
			s.items[string(itemID)] = item
		}
		item.addEncoded(&reader)
	}
	if len(s.items) > s.maxItemCount+s.maxItemCount/2 {
		s.dropExcessItems()
	}
	if reader.Err() != nil {
		return apierror.NewCorruptionError("summary of sale_id", s.saleID)
	}
	return nil
}

// dropExcessItems returns the IDs that remain, sorted.
func (s *Summary) dropExcessItems() []string {
	itemIDs := slices.Sorted(maps.Keys(s.items))
	if len(itemIDs) <= s.maxItemCount {
		return itemIDs
	}
	for _, itemID := range itemIDs[s.maxItemCount:] {
		delete(s.items, itemID)
	}
	s.endItemID = itemIDs[s.maxItemCount]
	return itemIDs[:s.maxItemCount]
}

// BuildResponse returns the totals, the items that fit in about maxSize encoded bytes, and the next item's ID, if there is one.
func (s *Summary) BuildResponse(maxSize int) (response *jorvikv1.GetSaleSummaryResponse, nextItemID string, err error) {
	const maxTagAndLengthSize = 3
	response, size, fitsInt64 := &jorvikv1.GetSaleSummaryResponse{Totals: s.totals.buildMessage("")}, 0, s.totals.fitsInt64()
	for _, itemID := range s.dropExcessItems() {
		item := s.items[itemID].buildMessage(itemID)
		if size += maxTagAndLengthSize + item.SizeVT(); size > maxSize {
			s.endItemID = itemID
			break
		}
		response.Items, fitsInt64 = append(response.Items, item), fitsInt64 && s.items[itemID].fitsInt64()
	}
	if !fitsInt64 {
		return nil, "", status.Errorf(codes.FailedPrecondition, "a sum of sale_id %q exceeds int64; export its orders instead", s.saleID)
	}
	return response, s.endItemID, nil
}
