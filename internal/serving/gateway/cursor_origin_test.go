package gateway

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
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
	require.Equal(t, http.StatusOK, f.sendHTTP("GET", path, "", clusterpin.Header, ownID).statusCode)

	f.sendClusterID()
	f.requireCursorCode(codes.OK, cursor)
	// The Go client sends the header by itself, and overrides it in this way.
	requireCode(f, codes.OutOfRange, f.ListOrders, &jorvikv1.ListOrdersRequest{ChangedAfterTs: cursor, ClusterId: clusterpin.UnknownID})
}

// sendClusterID adds the cluster's header to the fixture's later gRPC calls.
func (f *fixture) sendClusterID() {
	f.ctx = metadata.AppendToOutgoingContext(f.ctx, clusterpin.Header, f.gateway.policy.ClusterID)
}
