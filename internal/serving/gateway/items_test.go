package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestOnlyAReadThatAllowsStalenessUsesTheCache(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(5, 100)
	stale := &jorvikv1.GetItemRequest{ItemId: "lamp", MaxStalenessMs: 3_600_000}
	require.EqualValues(t, 5, callOK(f, f.GetItem, stale).Stock)
	f.placeOrder(newOrder("o"))
	require.EqualValues(t, 5, callOK(f, f.GetItem, stale).Stock)
	require.EqualValues(t, 4, callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp"}).Stock)
	require.Regexp(t, `^max-age=3[0-5]\d\d$`, f.sendHTTP("GET", "/v1/items/lamp?max_staleness_ms=3600000", "").header.Get("Cache-Control"))
	require.NotContains(t, f.sendHTTP("GET", "/v1/items/lamp", "").header.Get("Cache-Control"), "max-age")
	waitUntil(t, func() bool {
		return callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp", MaxStalenessMs: 1}).Stock == 4
	})

	requireCode(f, codes.NotFound, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "desk", MaxStalenessMs: 1})
	requireCode(f, codes.InvalidArgument, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp", MaxStalenessMs: 1, SnapshotTs: 1 << 62})
}

func TestBatchGetItems(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(5, 100)
	itemIDs := []string{"desk", "lamp"}
	cached := &jorvikv1.BatchGetItemsRequest{ItemIds: itemIDs, MaxStalenessMs: 3_600_000, CachedOnly: true}
	require.Equal(t, itemIDs, callOK(f, f.BatchGetItems, cached).UncachedItemIds)
	require.Len(t, callOK(f, f.BatchGetItems, &jorvikv1.BatchGetItemsRequest{ItemIds: itemIDs, MaxStalenessMs: 3_600_000}).Items, 1)
	f.placeOrder(newOrder("o"))
	response := callOK(f, f.BatchGetItems, cached)
	require.Empty(t, response.UncachedItemIds)
	require.EqualValues(t, 5, response.Items[0].Stock)
	require.EqualValues(t, 4, callOK(f, f.BatchGetItems, &jorvikv1.BatchGetItemsRequest{ItemIds: itemIDs}).Items[0].Stock)
	require.Equal(t, http.StatusOK, f.sendHTTP("POST", "/v1/items:batchGet", `{"item_ids": ["lamp"], "max_staleness_ms": 200}`).statusCode)

	requireCode(f, codes.InvalidArgument, f.BatchGetItems, &jorvikv1.BatchGetItemsRequest{ItemIds: itemIDs, CachedOnly: true})
	requireCode(f, codes.InvalidArgument, f.BatchGetItems, &jorvikv1.BatchGetItemsRequest{ItemIds: []string{""}, MaxStalenessMs: 1})
}

func TestWatchItemsSendsHeartbeatsOnlyOnRequest(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(5, 100)
	request := &jorvikv1.WatchItemsRequest{ItemIds: []string{"lamp"}}
	receiveResponse := func(stream jorvikv1.CatalogService_WatchItemsClient) *jorvikv1.WatchItemsResponse {
		response, err := stream.Recv()
		require.NoError(t, err)
		return response
	}
	plainStream, err := f.WatchItems(f.ctx, request)
	require.NoError(t, err)
	require.Len(t, receiveResponse(plainStream).Items, 1)
	stream, err := f.WatchItems(metadata.AppendToOutgoingContext(f.ctx, jorvikv1.HeartbeatHeader, "1"), request)
	require.NoError(t, err)
	require.Len(t, receiveResponse(stream).Items, 1)
	for range 2 {
		require.True(t, receiveResponse(stream).IsHeartbeat())
	}
	f.placeOrder(newOrder("o"))
	require.Len(t, receiveResponse(plainStream).Items, 1)
}

func TestWatchItemsSendsEachChange(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(5, 100)
	stream, err := f.WatchItems(f.ctx, &jorvikv1.WatchItemsRequest{ItemIds: []string{"lamp", "desk"}})
	require.NoError(t, err)
	requireNext := func(minTS uint64, expected ...*jorvikv1.Item) {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.GreaterOrEqual(t, response.SnapshotTs, minTS)
		requireEqualMessages(t, &jorvikv1.WatchItemsResponse{SnapshotTs: response.SnapshotTs, Items: expected}, response)
	}
	lamp := &jorvikv1.Item{ItemId: "lamp", Stock: 5, TotalSupplied: 5}
	requireNext(1, lamp)
	lamp.Stock = 4
	requireNext(f.placeOrder(newOrder("o")).CommitTs, lamp)
	lamp.Paused = true
	requireNext(callOK(f, f.SetAvailability, newPause("pause", "lamp")).CommitTs, lamp)
	f.createItem("desk", 1)
	requireNext(1, lamp, &jorvikv1.Item{ItemId: "desk", Stock: 1, TotalSupplied: 1})

	require.Contains(t, f.sendHTTP("GET", "/v1/items:watch?item_ids=lamp&item_ids=desk", "", "Grpc-Timeout", "2S").body, `"item_id":"desk"`)
	empty, err := f.WatchItems(f.ctx, &jorvikv1.WatchItemsRequest{})
	require.NoError(t, err)
	_, err = empty.Recv()
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}
