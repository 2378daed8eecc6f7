package deploy

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

// endlessFeed sends responses until flow control blocks it.
type endlessFeed struct {
	jorvikv1.UnimplementedOrderServiceServer
	sendCount atomic.Int64
}

func (f *endlessFeed) WatchOrders(_ *jorvikv1.WatchOrdersRequest, stream jorvikv1.OrderService_WatchOrdersServer) (err error) {
	for response := (&jorvikv1.WatchOrdersResponse{Orders: []*jorvikv1.Order{{OrderId: strings.Repeat("x", 1<<20)}}}); err == nil; f.sendCount.Add(1) {
		err = stream.Send(response)
	}
	return err
}

// startStalledFeed returns two connections through HAProxy. The first has a feed that is not read.
func startStalledFeed(t *testing.T) (consumer, other *grpc.ClientConn) {
	listener, server, feed := freeporttest.Listen(t), grpc.NewServer(), new(endlessFeed)
	jorvikv1.RegisterOrderServiceServer(server, feed)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	address := freeporttest.ReserveAddress(t)
	// HAProxy shares a connection only within a thread.
	startBalancer(t, fmt.Sprintf("global\nmaxconn 100\nnbthread 1\nlisten gateways\nmode http\nbind %s proto h2\ntimeout connect 1m\ntimeout client 10m\ntimeout server 10m\n%s\nserver a %s proto h2",
		address, strings.Join(readDocumentedSettings(t, "HAProxy", ""), "\n"), listener.Addr()), "haproxy", "-db", "-f")
	consumer = dialBalancer(t, address)
	require.NoError(t, checkHealth(t, consumer, time.Minute))
	_, err := jorvikv1.NewOrderServiceClient(consumer).WatchOrders(t.Context(), new(jorvikv1.WatchOrdersRequest))
	require.NoError(t, err)
	const receiveWindowResponseCount = 16
	var previousCount int64
	require.Eventually(t, func() bool {
		sendCount := feed.sendCount.Load()
		isBlocked := sendCount >= receiveWindowResponseCount && sendCount == previousCount
		previousCount = sendCount
		return isBlocked
	}, time.Minute, 2*time.Second)
	return consumer, dialBalancer(t, address)
}

func dialBalancer(t *testing.T, address string) *grpc.ClientConn {
	connection, err := grpc.NewClient(address, client.Config{}.GetDialOptions()...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func checkHealth(t *testing.T, connection *grpc.ClientConn, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, new(grpc_health_v1.HealthCheckRequest), grpc.WaitForReady(true))
	return err
}

func TestSlowConsumerBehindHAProxyBlocksNoOtherClient(t *testing.T) {
	_, other := startStalledFeed(t)
	require.NoError(t, checkHealth(t, other, 30*time.Second))
}

func TestKnownBugSlowConsumerBehindHAProxyBlocksItsOwnConnection(t *testing.T) {
	consumer, _ := startStalledFeed(t)
	require.Equal(t, codes.DeadlineExceeded, status.Code(checkHealth(t, consumer, 3*time.Second)))
}
