package gateway

import (
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
)

func newPinnedClient(t *testing.T, fixtures ...*fixture) *client.Client {
	config := client.Config{Timeout: waitTimeout, FailoverTimeout: waitTimeout / 4}
	for _, f := range fixtures {
		config.Addresses = append(config.Addresses, f.connection.Target())
	}
	store, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

// replaceCluster serves a new cluster at the gRPC address of f.
func (f *fixture) replaceCluster() *fixture {
	cluster := startCluster(f.t, 1)
	require.NoError(f.t, f.closeGateway())
	listener, err := net.Listen("tcp", f.connection.Target())
	require.NoError(f.t, err)
	return startGateway(f.t, cluster, func(config *Config) {
		require.NoError(f.t, config.Listener.Close())
		config.Listener = listener
	})
}

func TestClientRefusesGatewaysOfTwoClusters(t *testing.T) {
	first := startFixture(t)
	second := startGateway(t, startCluster(t, 1), func(*Config) {})
	store := newPinnedClient(t, first, second)

	_, err := store.GetSnapshotTimestamp(t.Context())
	require.ErrorIs(t, err, client.ErrClusterMismatch)
	result := store.PlaceOrder(t.Context(), newOrder("order"))
	require.Equal(t, client.StatusRefused, result.Status)
	require.ErrorIs(t, result.Err, client.ErrClusterMismatch)
	require.Equal(t, codes.PermissionDenied, status.Code(result.Err), "callers take InvalidArgument for an invalid order")
	for _, f := range []*fixture{first, second} {
		require.ErrorContains(t, err, callOK(f, f.GetStatus, &jorvikv1.GetStatusRequest{}).ClusterId)
		requireCode(f, codes.NotFound, f.GetOutcome, &jorvikv1.GetOutcomeRequest{OrderId: "order"})
	}
}

func TestClientDoesNotContinueOnAReplacedCluster(t *testing.T) {
	source := startFixture(t)
	source.createCatalog(10, 100)
	backup := source.readBackup(&jorvikv1.BackupRequest{})
	target := startGateway(t, startCluster(t, 1), func(*Config) {})
	store := newPinnedClient(t, target)
	require.NoError(t, store.Restore(t.Context(), backup.SnapshotTs, backup.Rows[:1]))

	target = target.replaceCluster()
	require.ErrorIs(t, store.Restore(t.Context(), backup.SnapshotTs, backup.Rows[1:]), client.ErrClusterMismatch)
	require.ErrorIs(t, store.FinishRestore(t.Context(), backup.SnapshotTs), client.ErrClusterMismatch)
	result := store.PlaceOrder(t.Context(), newOrder("order"))
	require.Equal(t, client.StatusRefused, result.Status)
	require.ErrorIs(t, result.Err, client.ErrClusterMismatch)
	require.Equal(t, codes.PermissionDenied, status.Code(result.Err))
	for _, err := range store.WatchOrders(t.Context(), &jorvikv1.WatchOrdersRequest{}) {
		require.Equal(t, codes.OutOfRange, status.Code(err), "a watch in its first pass has the cursor 0")
	}

	callOK(target, target.Restore, &jorvikv1.RestoreRequest{SnapshotTs: backup.SnapshotTs, Rows: backup.Rows, Finish: true})
	target.requireCatalog(10, 100)
}

func TestClientAvoidsAGatewayThatHasChangedItsCluster(t *testing.T) {
	own := startFixture(t)
	own.createCatalog(100, 1000)
	other := startGateway(t, own.getCluster(), func(*Config) {})
	store := newPinnedClient(t, own, other)
	_, err := store.GetSnapshotTimestamp(t.Context())
	require.NoError(t, err)

	other.replaceCluster()
	for _, request := range newOrders("order", 40) {
		result := store.PlaceOrder(t.Context(), request)
		require.Equal(t, client.StatusCommitted, result.Status, result.Err)
	}
	own.requireCatalog(60, 600)
}

func TestHTTPCallCanNameItsCluster(t *testing.T) {
	f := startFixture(t)
	clusterID := callOK(f, f.GetStatus, &jorvikv1.GetStatusRequest{}).ClusterId
	for expectedID, expectedStatus := range map[string]int{clusterID: http.StatusOK, fmt.Sprintf("%016x", 1): http.StatusBadRequest} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.baseURL+"/v1/status", nil)
		require.NoError(t, err)
		request.Header.Set(clusterpin.Header, expectedID)
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode)
		require.Equal(t, clusterID, response.Header.Get(clusterpin.Header))
	}
}
