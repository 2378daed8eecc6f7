package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/freeport/freeporttest"
)

// balancedGateways gives the first stream to a paused gateway, and every other call to a running one.
type balancedGateways struct {
	jorvikv1.UnimplementedOrderServiceServer
	streamCount atomic.Int64
}

func (g *balancedGateways) WatchOrders(_ *jorvikv1.WatchOrdersRequest, stream jorvikv1.OrderService_WatchOrdersServer) error {
	if g.streamCount.Add(1) == 1 {
		<-stream.Context().Done()
	}
	return stream.Send(&jorvikv1.WatchOrdersResponse{ResolvedTs: 7})
}

func TestWatchLeavesAPausedGatewayBehindABalancer(t *testing.T) {
	t.Parallel()
	listener, server := freeporttest.Listen(t), grpc.NewServer()
	jorvikv1.RegisterOrderServiceServer(server, new(balancedGateways))
	grpc_health_v1.RegisterHealthServer(server, mockHealth{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	for response, err := range newClient(t, client.Config{Addresses: []string{listener.Addr().String()}}).WatchOrders(ctx, new(jorvikv1.WatchOrdersRequest)) {
		require.NoError(t, err)
		require.EqualValues(t, 7, response.ResolvedTs)
		break
	}
}
