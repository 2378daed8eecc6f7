package gateway

import (
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
)

func TestStatusListsNodesAndShards(t *testing.T) {
	t.Parallel()
	f := startGateway(t, startCluster(t, 3), func(*Config) {})
	response := callOK(f, f.GetStatus, &jorvikv1.GetStatusRequest{})
	require.Len(t, response.Nodes, 3)
	require.Equal(t, []uint32{5, 5, 5}, []uint32{response.ClusterVersion, response.GatewayVersion, response.Nodes[0].Version})
	require.Empty(t, response.UpgradeBlockers)
	require.Contains(t, f.gateway.config.Seeds, keyspace.Address(response.MetaLeader))
	for _, shard := range response.Shards {
		require.Len(t, shard.Voters, 3)
		require.NotEmpty(t, shard.Table)
	}
	shards := callOK(f, f.GetStatus, &jorvikv1.GetStatusRequest{ItemId: "lamp"}).Shards
	require.Len(t, shards, 1)
	require.Equal(t, "stock", shards[0].Table)
}

// getCompleteStatus returns the first status in which every shard has answered in time, and no server is late.
func (f *fixture) getCompleteStatus() (response *jorvikv1.GetStatusResponse) {
	isAboutDelay := func(warning string) bool {
		return slices.ContainsFunc([]runbook.Code{runbook.NodeWithoutHeartbeat, runbook.NodeDegraded, runbook.LinkDegraded},
			func(code runbook.Code) bool { return strings.HasPrefix(warning, code.Format("")) })
	}
	waitUntil(f.t, func() bool {
		response = callOK(f, f.GetStatus, &jorvikv1.GetStatusRequest{})
		return !slices.ContainsFunc(response.Shards, func(shard *jorvikv1.ShardStatus) bool { return shard.Error != "" }) &&
			!slices.ContainsFunc(response.Warnings, isAboutDelay)
	})
	return response
}

func requireRefusalsDuringRestore(f *fixture) {
	requireCode(f, codes.ResourceExhausted, f.PlaceOrder, newOrder("o"))
	requireCode(f, codes.ResourceExhausted, f.ResolveOrder, &jorvikv1.ResolveOrderRequest{OrderId: "o"})
	requireCode(f, codes.ResourceExhausted, f.CreateCoupons, &jorvikv1.CreateCouponsRequest{CouponCodes: []string{"c"}})
	require.Equal(f.t, codes.ResourceExhausted, codes.Code(f.streamOrders(newOrders("o", 1))[0].ErrorCode))
	require.Contains(f.t, f.sendHTTP("POST", "/v1/orders", orderJSON).body, restoreNotice)
	requireCode(f, codes.FailedPrecondition, f.GetOutcome, &jorvikv1.GetOutcomeRequest{OrderId: "o"})
	requireCode(f, codes.FailedPrecondition, f.Backup, &jorvikv1.BackupRequest{})
	require.Equal(f.t, []string{runbook.RestoreUnfinished.Format(restoreNotice)}, f.getCompleteStatus().Warnings)
}

func TestGatewayIsNotReadyWithoutItsCluster(t *testing.T) {
	t.Parallel()
	cluster, stopCluster := startStoppableCluster(t, 1)
	f := startGateway(t, cluster, func(*Config) {})
	stopCluster()
	waitUntil(t, func() bool { return f.sendHTTP("GET", "/readyz", "").statusCode == http.StatusServiceUnavailable })
	require.Contains(t, f.sendHTTP("GET", "/v1/status", "").body, "the metadata group has no reachable leader")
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
	require.Empty(t, callOK(f, f.ListOrders, &jorvikv1.ListOrdersRequest{}).Orders, "a read leaves the cluster empty")
	requireCode(f, codes.InvalidArgument, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: math.MaxUint64})
	for _, page := range append(pages, pages[0]) {
		callOK(f, f.Restore, page)
	}
	requireCode(f, codes.FailedPrecondition, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS + 1})
	other := startGateway(t, f.getCluster(), func(*Config) {})
	requireRefusalsDuringRestore(other)
	duringRestore, err := awaitResult(f.ctx, func(done func(keyspace.Timestamp, error)) { f.gateway.oracle.GetTimestamps(1, done) })
	require.NoError(t, err)
	callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS, Finish: true})
	afterRestore := callOK(f, f.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{}).SnapshotTs
	// A repeated call does not move the start of the history.
	callOK(other, other.Restore, &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS, Finish: true})
	require.Empty(t, other.getCompleteStatus().Warnings)
	requireCode(other, codes.NotFound, other.GetOutcome, &jorvikv1.GetOutcomeRequest{OrderId: "o"})

	f.requireCatalog(5, 800)
	// An older snapshot would have the orders, but not their effects on the counters.
	requireCode(other, codes.OutOfRange, other.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp", SnapshotTs: snapshotTS - 1})
	callOK(other, other.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp", SnapshotTs: snapshotTS})
	callOK(other, other.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp", SnapshotTs: afterRestore})
	// The source may have had commits at these.
	for _, missingTS := range []uint64{snapshotTS + 1, uint64(duringRestore)} {
		requireCode(other, codes.OutOfRange, other.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp", SnapshotTs: missingTS})
		requireCode(other, codes.OutOfRange, other.GetOrder, &jorvikv1.GetOrderRequest{OrderId: "after the snapshot", SnapshotTs: missingTS})
		requireCode(other, codes.OutOfRange, other.ListOrders, &jorvikv1.ListOrdersRequest{SnapshotTs: missingTS})
		requireCode(other, codes.OutOfRange, other.Backup, &jorvikv1.BackupRequest{SnapshotTs: missingTS})
	}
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
