package client_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

const uncachedDelay = 100 * time.Millisecond

// BatchGetItems gives each item the request's max_staleness_ms as its stock. An item is absent or uncached if its ID says so.
func (g *mockGateway) BatchGetItems(_ context.Context, request *jorvikv1.BatchGetItemsRequest) (*jorvikv1.BatchGetItemsResponse, error) {
	g.messageCount.Add(1)
	response, delay := &jorvikv1.BatchGetItemsResponse{}, time.Millisecond
	for _, itemID := range request.ItemIds {
		isUncached := strings.Contains(itemID, "uncached")
		if isUncached && request.CachedOnly {
			response.UncachedItemIds = append(response.UncachedItemIds, itemID)
			continue
		}
		if isUncached {
			delay = uncachedDelay
		}
		if !strings.Contains(itemID, "absent") {
			response.Items = append(response.Items, &jorvikv1.Item{ItemId: itemID, Stock: int64(request.MaxStalenessMs)})
		}
	}
	time.Sleep(delay)
	return response, nil
}

func (g *mockGateway) GetItem(ctx context.Context, request *jorvikv1.GetItemRequest) (*jorvikv1.Item, error) {
	response, _ := g.BatchGetItems(ctx, &jorvikv1.BatchGetItemsRequest{ItemIds: []string{request.ItemId}, MaxStalenessMs: request.MaxStalenessMs})
	if len(response.Items) == 0 {
		return nil, status.Error(codes.NotFound, "")
	}
	return response.Items[0], nil
}

func TestRecentItemReadsShareMessagesAndCachedOnesDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &mockGateway{}
		store := newInMemoryClient(t, client.Config{}, gateway)
		itemIDs := []string{"lamp", "rug", "absent", "uncached", "uncached and absent"}
		var callers sync.WaitGroup
		var distinctItems sync.Map
		var itemCount atomic.Int64
		for number := range 2000 {
			callers.Go(func() {
				request := &jorvikv1.GetItemRequest{ItemId: itemIDs[number%len(itemIDs)], MaxStalenessMs: uint32(100 + number%7)}
				startTime := time.Now()
				item, err := store.GetItem(t.Context(), request)
				assert.Equal(t, strings.Contains(request.ItemId, "uncached"), time.Since(startTime) >= uncachedDelay, request.ItemId)
				if strings.Contains(request.ItemId, "absent") {
					assert.Equal(t, codes.NotFound, status.Code(err))
				} else if assert.NoError(t, err) {
					assert.Equal(t, request.ItemId, item.ItemId)
					assert.LessOrEqual(t, item.Stock, int64(request.MaxStalenessMs))
					_, isShared := distinctItems.LoadOrStore(item, true)
					assert.False(t, isShared, "two callers have the same message")
					itemCount.Add(1)
				}
			})
		}
		callers.Wait()
		require.EqualValues(t, 1200, itemCount.Load())
		require.Less(t, gateway.messageCount.Load(), int64(60))
	})
}
