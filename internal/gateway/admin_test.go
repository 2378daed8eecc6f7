package gateway

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/keyspace"
)

func TestStatusListsNodesAndShards(t *testing.T) {
	t.Parallel()
	f := startGateway(t, startCluster(t, 3), func(*Config) {})
	response := callOK(f, f.GetStatus, &jorvikv1.GetStatusRequest{})
	require.Len(t, response.Nodes, 3)
	require.Contains(t, f.gateway.config.Seeds, keyspace.Address(response.MetaLeader))
	for _, shard := range response.Shards {
		require.Len(t, shard.Voters, 3)
		require.NotEmpty(t, shard.Table)
	}
	shards := callOK(f, f.GetStatus, &jorvikv1.GetStatusRequest{ItemId: "lamp"}).Shards
	require.Len(t, shards, 1)
	require.Equal(t, "stock", shards[0].Table)
}

func TestRestoreReproducesSnapshotAndOutcomes(t *testing.T) {
	source := startFixture(t)
	source.createCatalog(20, 1000)
	orders := newOrders("o", 30)
	for _, request := range orders {
		request.Lines[0].PerShopperLimit = 22
	}
	callOK(source, source.ResolveOrder, &jorvikv1.ResolveOrderRequest{OrderId: "o0"})
	outcomes := source.placeOrders(orders)
	restock := &jorvikv1.AdjustStockRequest{RequestId: "restock", ItemId: "lamp", Delta: 5}
	restocked := callOK(source, source.AdjustStock, restock)
	// The source's clock is ahead of the destination's.
	advanced := make(chan error)
	source.gateway.metadata.AdvanceTimestamps(keyspace.NewTimestamp(time.Now().Add(time.Hour)), func(err error) { advanced <- err })
	require.NoError(t, <-advanced)

	var pages []*jorvikv1.RestoreRequest
	for request := (&jorvikv1.BackupRequest{PageSize: 9}); len(pages) == 0 || request.PageToken != ""; {
		page := callOK(source, source.Backup, request)
		pages, request.PageToken = append(pages, &jorvikv1.RestoreRequest{SnapshotTs: page.SnapshotTs, Rows: page.Rows}), page.NextPageToken
		source.placeOrder(newOrder("after the snapshot"))
	}
	snapshotTS := pages[0].SnapshotTs
	requireCode(source, codes.FailedPrecondition, source.Restore, pages[0])

	f := startGateway(t, startCluster(t, 3), func(*Config) {})
	requireCode(f, codes.InvalidArgument, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: math.MaxUint64})
	for _, page := range append(pages, pages[0]) {
		callOK(f, f.Restore, page)
	}
	requireCode(f, codes.FailedPrecondition, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS + 1})

	f.requireCatalog(5, 800)
	listed := callOK(f, f.ListOrders, &jorvikv1.ListOrdersRequest{})
	require.Greater(t, listed.SnapshotTs, snapshotTS)
	listed.SnapshotTs = snapshotTS
	requireEqualMessages(t, callOK(source, source.ListOrders, &jorvikv1.ListOrdersRequest{SnapshotTs: snapshotTS}), listed)
	for index, outcome := range f.placeOrders(orders) {
		requireEqualMessages(t, outcomes[index], outcome)
	}
	requireEqualMessages(t, restocked, callOK(f, f.AdjustStock, restock))
	for _, request := range orders {
		request.OrderId += " again"
	}
	require.Equal(t, 2, countCommitted(f.placeOrders(orders)), "the purchase limit carries over")
}
