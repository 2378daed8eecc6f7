package query

import (
	"cmp"
	"sync/atomic"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

func validateItemBatch(request *jorvikv1.BatchGetItemsRequest) error {
	if request.CachedOnly && request.MaxStalenessMs == 0 {
		return apierror.NewInvalidError("cached_only needs a max_staleness_ms above 0")
	}
	return cmp.Or(schema.ValidateBatchSize("item_ids", len(request.ItemIds)), schema.ValidateIdentifiers("item_ids", request.ItemIds))
}

// BatchGetItems implements CatalogService.BatchGetItems with one fresh snapshot, which satisfies any request.
func (r *Reader) BatchGetItems(request *jorvikv1.BatchGetItemsRequest, done func(*jorvikv1.BatchGetItemsResponse, error)) {
	if err := validateItemBatch(request); err != nil {
		done(nil, err)
		return
	}
	r.readValidSnapshot(&jorvikv1.ReadSnapshotRequest{ItemIds: request.ItemIds}, func(snapshot *jorvikv1.ReadSnapshotResponse, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(&jorvikv1.BatchGetItemsResponse{Items: snapshot.Items}, nil)
	})
}

// BatchGetRecentItems implements CatalogService.BatchGetItems for a request with max_staleness_ms.
// Callers share the items, and must not modify them.
func (r *Reader) BatchGetRecentItems(request *jorvikv1.BatchGetItemsRequest, done func(*jorvikv1.BatchGetItemsResponse, error)) {
	if err := validateItemBatch(request); err != nil {
		done(nil, err)
		return
	}
	now, staleness := loop.GetInstant(r.Runtime), time.Duration(request.MaxStalenessMs)*time.Millisecond
	results := make([]itemResult, len(request.ItemIds))
	// openCount counts the items that are waited for, and the loop below.
	var openCount atomic.Int64
	openCount.Store(1)
	finishOne := func() {
		if openCount.Add(-1) == 0 {
			done(buildItemBatch(request.ItemIds, results))
		}
	}
	var hashes [prefetch.GroupSize]uint64
	for index, itemID := range request.ItemIds {
		if index%len(hashes) == 0 {
			r.items.prefetchItems(request.ItemIds[index:min(index+len(hashes), len(results))], &hashes)
		}
		result := r.lookUpItem(itemID, hashes[index%len(hashes)], now, staleness, func() func(itemResult) {
			if request.CachedOnly {
				return nil
			}
			openCount.Add(1)
			return func(result itemResult) {
				results[index] = result
				finishOne()
			}
		})
		if result.isSet() {
			results[index] = result
		}
	}
	finishOne()
}

// buildItemBatch takes a result that is not set for an item that is not cached.
func buildItemBatch(itemIDs []string, results []itemResult) (*jorvikv1.BatchGetItemsResponse, error) {
	response := &jorvikv1.BatchGetItemsResponse{Items: make([]*jorvikv1.Item, 0, len(results))}
	for index, result := range results {
		switch {
		case !result.isSet():
			response.UncachedItemIds = append(response.UncachedItemIds, itemIDs[index])
		case result.hasFailed():
			return nil, result.err
		case result.item != nil:
			response.Items = append(response.Items, result.item)
		}
	}
	return response, nil
}
