package client_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

const linkBytesPerSecond = 200_000

// slowConnection reads linkBytesPerSecond. What its peer has written waits in a buffer, as in a socket's.
type slowConnection struct{ net.Conn }

func (c slowConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer[:min(len(buffer), 1500)])
	time.Sleep(time.Duration(size) * time.Second / linkBytesPerSecond)
	return size, err
}

type slowListener struct{ net.Listener }

func (l slowListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return slowConnection{connection}, err
}

// newSlowLinkClient returns a client of three gateways. Call it in a synctest bubble.
func newSlowLinkClient(t *testing.T, newGateway func() *mockGateway) *client.Client {
	t.Cleanup(func() { time.Sleep(time.Minute) })
	var config client.Config
	listeners := map[string]*bufconn.Listener{}
	for index := range 3 {
		address := fmt.Sprint("127.0.0.1:", index+1)
		listeners[address], config.Addresses = bufconn.Listen(1<<20), append(config.Addresses, address)
		serveGateway(t, newGateway(), slowListener{listeners[address]})
	}
	config.AddDialOption(grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := listeners[address].DialContext(ctx)
		return slowConnection{connection}, err
	}))
	return newClient(t, config)
}

func TestReplyThatIsArrivingIsNotCancelled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sendCount atomic.Int64
		store := newSlowLinkClient(t, func() *mockGateway {
			return &mockGateway{listItems: func(*jorvikv1.ListItemsRequest) (*jorvikv1.ListItemsResponse, error) {
				sendCount.Add(1)
				return &jorvikv1.ListItemsResponse{Items: []*jorvikv1.Item{{ItemId: strings.Repeat("x", 5*linkBytesPerSecond)}}}, nil
			}}
		})
		for _, err := range store.ListItems(t.Context(), 0) {
			require.NoError(t, err)
		}
		require.EqualValues(t, 1, sendCount.Load())
	})
}

func TestLargeRequestArrivesOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newSlowLinkClient(t, func() *mockGateway {
			return &mockGateway{
				serverOptions: []grpc.ServerOption{grpc.StaticStreamWindowSize(4 << 20), grpc.StaticConnWindowSize(4 << 20)},
				adjustStock:   func() (*jorvikv1.AdjustStockResponse, error) { return new(jorvikv1.AdjustStockResponse), nil },
			}
		})
		_, err := store.AdjustStock(t.Context(), &jorvikv1.AdjustStockRequest{Reason: strings.Repeat("x", 5*linkBytesPerSecond)})
		require.NoError(t, err)
	})
}

// The orders and the health checks behind them get no answer for longer than a stream may stall.
func TestConnectionIsKeptWhileItsOrdersAreUploaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		listener, config := bufconn.Listen(1<<20), client.Config{Addresses: []string{"127.0.0.1:1"}}
		serverOptions := []grpc.ServerOption{grpc.StaticStreamWindowSize(2 << 20), grpc.StaticConnWindowSize(16 << 20)}
		// Three layers give a third of linkBytesPerSecond.
		serveGateway(t, &mockGateway{serverOptions: serverOptions}, slowListener{slowListener{slowListener{listener}}})
		var connectionCount atomic.Int64
		config.AddDialOption(grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			connectionCount.Add(1)
			return listener.DialContext(ctx)
		}))
		store := newClient(t, config)
		results := make(chan client.Result, 1000)
		for number := range cap(results) {
			request := newOrder(number)
			request.Metadata = map[string]string{"note": strings.Repeat("x", 900)}
			store.PlaceOrderAsync(request, func(result client.Result) { results <- result })
		}
		for range cap(results) {
			require.Equal(t, client.StatusCommitted, (<-results).Status)
		}
		require.EqualValues(t, 1, connectionCount.Load())
	})
}

func TestOversizedRequestFailsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, startTime := newInMemoryClient(t, client.Config{}, &mockGateway{}), time.Now()
		_, err := store.AdjustStock(t.Context(), &jorvikv1.AdjustStockRequest{Reason: strings.Repeat("x", jorvikv1.MaxMessageSize)})
		require.Equal(t, codes.ResourceExhausted, status.Code(err))
		require.Zero(t, time.Since(startTime))
	})
}

func TestReplyAbove256MiBIsReceived(t *testing.T) {
	const size = 257 << 20
	store := newClient(t, client.Config{Timeout: 5 * time.Minute, DisableRetries: true}, startGateway(t, &mockGateway{
		listItems: func(*jorvikv1.ListItemsRequest) (*jorvikv1.ListItemsResponse, error) {
			return &jorvikv1.ListItemsResponse{Items: []*jorvikv1.Item{{ItemId: strings.Repeat("x", size)}}}, nil
		},
	}))
	for item, err := range store.ListItems(t.Context(), 0) {
		require.NoError(t, err)
		require.Equal(t, size, len(item.ItemId)) //nolint:testifylint // Len would print the ID.
	}
}
