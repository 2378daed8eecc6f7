package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

// balancedGateways gives the first stream to a paused gateway, and every other call to a running one.
type balancedGateways struct {
	jorvikv1.UnimplementedOrderServiceServer
	jorvikv1.UnimplementedCatalogServiceServer
	streamCount atomic.Int64
}

func (g *balancedGateways) WatchOrders(_ *jorvikv1.WatchOrdersRequest, stream jorvikv1.OrderService_WatchOrdersServer) error {
	if g.streamCount.Add(1) == 1 {
		<-stream.Context().Done()
	}
	return stream.Send(&jorvikv1.WatchOrdersResponse{ResolvedTs: 7})
}

// WatchItems reports 2 units on the first stream, and 1 on later ones. Each stream then stays silent. For the items
// "paused" and "idle", it refuses every stream but the first, and "idle" gets heartbeats for two periods of silence, and then 1 unit.
func (g *balancedGateways) WatchItems(request *jorvikv1.WatchItemsRequest, stream jorvikv1.CatalogService_WatchItemsServer) error {
	item := &jorvikv1.Item{ItemId: request.ItemIds[0], Stock: 2}
	switch streamNumber := g.streamCount.Add(1); {
	case streamNumber > 1 && item.ItemId != "lamp":
		return status.Error(codes.ResourceExhausted, "the gateway has too many streams")
	case streamNumber > 1:
		item.Stock = 1
	}
	if err := stream.Send(&jorvikv1.WatchItemsResponse{Items: []*jorvikv1.Item{item}}); err != nil {
		return err
	}
	if item.ItemId == "idle" && len(metadata.ValueFromIncomingContext(stream.Context(), jorvikv1.HeartbeatHeader)) > 0 {
		for range 11 {
			time.Sleep(5 * time.Second)
			if err := stream.Send(new(jorvikv1.WatchItemsResponse)); err != nil {
				return err
			}
		}
		return stream.Send(&jorvikv1.WatchItemsResponse{Items: []*jorvikv1.Item{{ItemId: item.ItemId, Stock: 1}}})
	}
	<-stream.Context().Done()
	return nil
}

func startBalancedGateways(t *testing.T) (address string) {
	listener, server, gateways := freeporttest.Listen(t), grpc.NewServer(), new(balancedGateways)
	jorvikv1.RegisterOrderServiceServer(server, gateways)
	jorvikv1.RegisterCatalogServiceServer(server, gateways)
	grpc_health_v1.RegisterHealthServer(server, mockHealth{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestWatchLeavesAPausedGatewayBehindABalancer(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	for response, err := range newClient(t, client.Config{Addresses: []string{startBalancedGateways(t)}}).WatchOrders(ctx, new(jorvikv1.WatchOrdersRequest)) {
		require.NoError(t, err)
		require.EqualValues(t, 7, response.ResolvedTs)
		break
	}
}

func TestSilentItemWatchFailsWhileNoGatewayAdmitsAnother(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	config := client.Config{Addresses: []string{startBalancedGateways(t)}, Timeout: 5 * time.Second}
	var errorCodes []codes.Code
	for _, err := range newClient(t, config).WatchItems(ctx, []string{"paused"}) {
		errorCodes = append(errorCodes, status.Code(err))
	}
	require.Equal(t, []codes.Code{codes.OK, codes.ResourceExhausted}, errorCodes)
}

func TestSilentItemWatchIsReopened(t *testing.T) {
	t.Parallel()
	requireOneChange(t, "lamp", client.Config{})
}

func TestIdleItemWatchKeepsItsStreamAtTheStreamLimit(t *testing.T) {
	t.Parallel()
	requireOneChange(t, "idle", client.Config{DisableRetries: true})
}

func requireOneChange(t *testing.T, itemID string, config client.Config) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	config.Addresses = []string{startBalancedGateways(t)}
	var unitCounts []int64
	for response, err := range newClient(t, config).WatchItems(ctx, []string{itemID}) {
		require.NoError(t, err)
		if unitCounts = append(unitCounts, response.Items[0].Stock); len(unitCounts) == 2 {
			break
		}
	}
	require.Equal(t, []int64{2, 1}, unitCounts)
}
