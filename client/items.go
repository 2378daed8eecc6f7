package client

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// errUncached makes a call leave the messages that the gateway answers at once.
var errUncached = status.Error(codes.Unavailable, "the gateway has not cached the item")

// recentItemRead is a GetItem call that allows staleness.
type recentItemRead struct {
	itemID         string
	maxStalenessMs uint32
}

// GetItem reads one item. With MaxStalenessMs, callers share the gateway's reads. An absent item gives codes.NotFound.
func (c *Client) GetItem(ctx context.Context, request *jorvikv1.GetItemRequest) (*jorvikv1.Item, error) {
	switch {
	case request.GetSnapshotTs() != 0:
		return c.catalogService.GetItem(ctx, request)
	case request.GetMaxStalenessMs() == 0:
		return c.itemReads.call(ctx, request.GetItemId())
	}
	return c.cachedItemReads.call(ctx, recentItemRead{request.ItemId, request.MaxStalenessMs})
}

// BatchGetItems is GetItem for up to 10,000 items. It omits those that do not exist.
func (c *Client) BatchGetItems(ctx context.Context, request *jorvikv1.BatchGetItemsRequest) (*jorvikv1.BatchGetItemsResponse, error) {
	return c.catalogService.BatchGetItems(ctx, request)
}

func (c *Client) getItemAlone(ctx context.Context, itemID string) (*jorvikv1.Item, error) {
	return c.getRecentItemAlone(ctx, recentItemRead{itemID: itemID})
}

func (c *Client) getRecentItemAlone(ctx context.Context, read recentItemRead) (*jorvikv1.Item, error) {
	return c.catalogService.GetItem(ctx, &jorvikv1.GetItemRequest{ItemId: read.itemID, MaxStalenessMs: read.maxStalenessMs})
}

// getItemsTogether needs only the role stock, unlike ReadSnapshot.
func (c *Client) getItemsTogether(ctx context.Context, itemIDs []string) ([]answer[*jorvikv1.Item], error) {
	reads := make([]recentItemRead, len(itemIDs))
	for index, itemID := range itemIDs {
		reads[index].itemID = itemID
	}
	return c.getRecentItems(ctx, reads, false)
}

func (c *Client) getCachedItemsTogether(ctx context.Context, reads []recentItemRead) ([]answer[*jorvikv1.Item], error) {
	return c.getRecentItems(ctx, reads, true)
}

func (c *Client) getUncachedItemsTogether(ctx context.Context, reads []recentItemRead) ([]answer[*jorvikv1.Item], error) {
	return c.getRecentItems(ctx, reads, false)
}

// getRecentItems reads each distinct item once, within the least limit of reads.
func (c *Client) getRecentItems(ctx context.Context, reads []recentItemRead, isCachedOnly bool) ([]answer[*jorvikv1.Item], error) {
	request := &jorvikv1.BatchGetItemsRequest{MaxStalenessMs: reads[0].maxStalenessMs, CachedOnly: isCachedOnly}
	firstIndexes := make(map[string]int, len(reads))
	for index, read := range reads {
		if _, exists := firstIndexes[read.itemID]; !exists {
			firstIndexes[read.itemID], request.ItemIds = index, append(request.ItemIds, read.itemID)
		}
		request.MaxStalenessMs = min(request.MaxStalenessMs, read.maxStalenessMs)
	}
	var response jorvikv1.BatchGetItemsResponse
	if err := c.sendOnce(ctx, jorvikv1.CatalogService_BatchGetItems_FullMethodName, request, &response); err != nil {
		return nil, err
	}
	answers := make([]answer[*jorvikv1.Item], len(reads))
	for _, item := range response.Items {
		if index, exists := firstIndexes[item.ItemId]; exists {
			answers[index].response = item
		}
	}
	for _, itemID := range response.UncachedItemIds {
		answers[firstIndexes[itemID]].err = errUncached
	}
	for index, read := range reads {
		switch firstIndex := firstIndexes[read.itemID]; {
		case firstIndex < index: // Callers may modify their items.
			answers[index] = answer[*jorvikv1.Item]{proto.CloneOf(answers[firstIndex].response), answers[firstIndex].err}
		case answers[index].response == nil && answers[index].err == nil:
			answers[index].err = status.Errorf(codes.NotFound, "item_id %q does not exist", read.itemID)
		}
	}
	return answers, nil
}
