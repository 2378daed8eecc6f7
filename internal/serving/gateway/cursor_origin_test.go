package gateway

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
)

func TestUntaggedCursorNeedsItsClusterID(t *testing.T) {
	other := startFixture(t)
	f := startGateway(t, startCluster(t, 1), func(*Config) {})
	f.createCatalog(1, 1)
	other.createCatalog(1, 100)
	cursor := other.placeOrder(newOrder("o")).CommitTs
	require.NotZero(t, cursor)
	waitUntil(t, func() bool { return f.getFreshTS() > cursor })
	f.requireCursorCode(codes.OutOfRange, cursor)

	ownID := f.gateway.policy.ClusterID
	for clusterID, expected := range map[string]int{
		"": http.StatusBadRequest, other.gateway.policy.ClusterID: http.StatusBadRequest, ownID: http.StatusOK,
	} {
		path := fmt.Sprintf("/v1/orders?changed_after_ts=%d&cluster_id=%s", cursor, clusterID)
		require.Equal(t, expected, f.sendHTTP("GET", path, "").statusCode, clusterID)
	}
	path := fmt.Sprint("/v1/orders?changed_after_ts=", cursor)
	require.Equal(t, http.StatusBadRequest, f.sendHTTP("GET", path, "", clusterpin.Header, ownID).statusCode)

	// The Go client of 09c3f79 sends only the header, with the ID of whichever cluster it has reached.
	f.ctx = metadata.AppendToOutgoingContext(f.ctx, clusterpin.Header, ownID)
	f.requireCursorCode(codes.OutOfRange, cursor)
	requireCode(f, codes.OutOfRange, f.ListLedgerEntries, &jorvikv1.ListLedgerEntriesRequest{ChangedAfterTs: cursor})
	f.cursorClusterID = clusterpin.UnknownID
	f.requireCursorCode(codes.OutOfRange, cursor)
	f.cursorClusterID = ownID
	f.requireCursorCode(codes.OK, cursor)
}

func TestEveryReadRefusesASnapshotWithAnotherTag(t *testing.T) {
	f := startFixture(t)
	ownID := uint64(f.gateway.metadata.GetClusterID())
	requireRefusals := func(ownTS uint64) {
		foreignTS := uint64(keyspace.Timestamp(ownTS).WithTag(ownID + 100))
		waitUntil(t, func() bool { return f.getFreshTS() > foreignTS })
		for _, route := range []string{
			"items", "items/lamp", "accounts", "accounts/alice", "coupons", "orders", "orders/o", "holds", "ledger", "sales/s/summary", "backup", "rowSummaries",
		} {
			response := f.sendHTTP("GET", fmt.Sprintf("/v1/%s?snapshot_ts=%d", route, foreignTS), "")
			require.Equal(t, http.StatusBadRequest, response.statusCode, route)
			require.Contains(t, response.body, "is not from cluster", route)
		}
		requireCode(f, codes.OutOfRange, f.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{SnapshotTs: foreignTS})
		callOK(f, f.ListItems, &jorvikv1.ListItemsRequest{SnapshotTs: ownTS})
	}
	requireRefusals(f.getFreshTS()) // The cluster is empty.
	f.createCatalog(1, 100)
	requireRefusals(f.placeOrder(newOrder("o")).CommitTs)
}
