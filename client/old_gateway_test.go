package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

// oldGateway reads as release 71cff9e does.
type oldGateway struct {
	jorvikv1.UnimplementedOrderServiceServer
	jorvikv1.UnimplementedAdminServiceServer
	clusterID string
}

func (oldGateway) ListOrders(context.Context, *jorvikv1.ListOrdersRequest) (*jorvikv1.ListOrdersResponse, error) {
	return &jorvikv1.ListOrdersResponse{SnapshotTs: 9, Orders: []*jorvikv1.Order{{OrderId: "order", CommitTs: 1}}}, nil
}

func (g oldGateway) GetStatus(context.Context, *jorvikv1.GetStatusRequest) (*jorvikv1.GetStatusResponse, error) {
	return &jorvikv1.GetStatusResponse{ClusterId: g.clusterID}, nil
}

// listThroughOldGateways returns the first result of a listing through one gateway of each cluster.
func listThroughOldGateways(t *testing.T, filter client.OrderFilter, clusterIDs ...string) (err error) {
	config := client.Config{FailoverTimeout: testTimeout}
	for _, clusterID := range clusterIDs {
		listener, server := freeporttest.Listen(t), grpc.NewServer()
		jorvikv1.RegisterOrderServiceServer(server, oldGateway{})
		jorvikv1.RegisterAdminServiceServer(server, oldGateway{clusterID: clusterID})
		grpc_health_v1.RegisterHealthServer(server, mockHealth{})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		config.Addresses = append(config.Addresses, listener.Addr().String())
	}
	for _, err = range newClient(t, config).ListOrders(t.Context(), 0, filter) {
		break
	}
	return err
}

func TestOldGatewaysOfTwoClustersAreRefused(t *testing.T) {
	require.NoError(t, listThroughOldGateways(t, client.OrderFilter{}, "a", "a"))
	require.ErrorIs(t, listThroughOldGateways(t, client.OrderFilter{}, "a", "b"), client.ErrClusterMismatch)
}

func TestCursorThatAnOldGatewayIgnoresFails(t *testing.T) {
	require.Equal(t, codes.FailedPrecondition, status.Code(listThroughOldGateways(t, client.OrderFilter{ChangedAfterTS: 5}, "a")))
}

func TestHoldTimeoutIsNotSentToAnOldGateway(t *testing.T) {
	gateway := startGateway(t, &mockGateway{})
	store := newClient(t, client.Config{}, gateway)
	request := newOrder(1)
	request.HoldTimeoutMs = 60_000
	result := store.PlaceOrder(t.Context(), request)
	require.Equal(t, client.StatusRefused, result.Status)
	require.Equal(t, codes.FailedPrecondition, status.Code(result.Err))
	require.Equal(t, client.StatusCommitted, store.PlaceOrder(t.Context(), newOrder(2)).Status)
	require.EqualValues(t, 1, gateway.orderCount.Load())
}
