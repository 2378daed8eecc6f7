package client_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/dialingtest"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

const testTimeout = 20 * time.Second

func TestMain(m *testing.M) {
	dialingtest.ServeRegisteredNames()
	goleak.VerifyTestMain(m)
}

// mockGateway serves the public API from the functions in its fields.
type mockGateway struct {
	jorvikv1.UnimplementedOrderServiceServer
	jorvikv1.UnimplementedCatalogServiceServer

	// answerOrder returns nil to drop the order, or an error to end the stream. The default commits.
	answerOrder   func(*jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResult, error)
	authorize     func(context.Context) error
	adjustStock   func() (*jorvikv1.AdjustStockResponse, error)
	captureOrder  func(ctx context.Context, orderID string, isBatched bool) error
	listItems     func(*jorvikv1.ListItemsRequest) (*jorvikv1.ListItemsResponse, error)
	serverOptions []grpc.ServerOption

	address      string
	server       *grpc.Server
	isPaused     atomic.Bool // Connections stay open, and no request gets a response.
	isUnready    atomic.Bool // Health checks give UNAVAILABLE.
	orderCount   atomic.Int64
	messageCount atomic.Int64
}

func startGateway(t testing.TB, gateway *mockGateway) *mockGateway {
	listener := freeporttest.Listen(t)
	gateway.address = listener.Addr().String()
	return serveGateway(t, gateway, listener)
}

// newInMemoryClient starts gateways without sockets, which would stop the clock of a synctest bubble.
func newInMemoryClient(t testing.TB, config client.Config, gateways ...*mockGateway) *client.Client {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // The bubble fails if a goroutine of gRPC still waits for a timer at its end.
	listeners := map[string]*bufconn.Listener{}
	for index, gateway := range gateways {
		gateway.address = fmt.Sprint("127.0.0.1:", index+1)
		listeners[gateway.address] = bufconn.Listen(1 << 20)
		serveGateway(t, gateway, listeners[gateway.address])
	}
	config.AddDialOption(grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return listeners[address].DialContext(ctx)
	}))
	return newClient(t, config, gateways...)
}

func serveGateway(t testing.TB, gateway *mockGateway, listener net.Listener) *mockGateway {
	gateway.server = grpc.NewServer(append(gateway.serverOptions, grpc.ForceServerCodecV2(jorvikv1.Codec{}), grpc.WaitForHandlers(true),
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if gateway.isPaused.Load() {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			if _, isCheck := request.(*grpc_health_v1.HealthCheckRequest); isCheck && gateway.isUnready.Load() {
				return nil, status.Error(codes.Unavailable, "no gateway is ready")
			}
			return handler(ctx, request)
		}))...)
	jorvikv1.RegisterOrderServiceServer(gateway.server, gateway)
	jorvikv1.RegisterCatalogServiceServer(gateway.server, gateway)
	grpc_health_v1.RegisterHealthServer(gateway.server, mockHealth{})
	go func() { _ = gateway.server.Serve(listener) }()
	t.Cleanup(gateway.server.Stop)
	return gateway
}

type mockHealth struct {
	grpc_health_v1.UnimplementedHealthServer
}

func (mockHealth) Check(context.Context, *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}, nil
}

func (g *mockGateway) PlaceOrders(stream jorvikv1.OrderService_PlaceOrdersServer) error {
	if g.authorize != nil {
		if err := g.authorize(stream.Context()); err != nil {
			return err
		}
	}
	for firstSequence := uint64(0); ; {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		g.messageCount.Add(1)
		g.orderCount.Add(int64(len(request.Orders)))
		response := &jorvikv1.PlaceOrdersResponse{}
		// In reverse, because results may arrive in any order.
		for index := len(request.Orders) - 1; index >= 0 && !g.isPaused.Load(); index-- {
			result := newCommit(request.Orders[index])
			if g.answerOrder != nil {
				if result, err = g.answerOrder(request.Orders[index]); err != nil {
					return err
				}
			}
			if result != nil {
				result.OrderId, result.Sequence = request.Orders[index].OrderId, firstSequence+uint64(index)
				response.Results = append(response.Results, result)
			}
		}
		firstSequence += uint64(len(request.Orders))
		if len(response.Results) > 0 {
			if err := stream.Send(response); err != nil {
				return err
			}
		}
	}
}

func (g *mockGateway) AdjustStock(context.Context, *jorvikv1.AdjustStockRequest) (*jorvikv1.AdjustStockResponse, error) {
	return g.adjustStock()
}

func (g *mockGateway) ListItems(_ context.Context, request *jorvikv1.ListItemsRequest) (*jorvikv1.ListItemsResponse, error) {
	return g.listItems(request)
}

// newOrder returns an order whose number newCommit echoes, which exposes a mismatched result.
func newOrder(number int) *jorvikv1.PlaceOrderRequest {
	return &jorvikv1.PlaceOrderRequest{
		OrderId: fmt.Sprintf("order-%030d", number), ShopperId: "shopper-1234567", CouponCode: "coupon-12345678", Amount: int64(number),
		Lines: []*jorvikv1.OrderLine{{ItemId: "item-1234", Quantity: 1}}, IsFree: number == 0,
	}
}

func newCommit(order *jorvikv1.PlaceOrderRequest) *jorvikv1.PlaceOrderResult {
	return &jorvikv1.PlaceOrderResult{Outcome: &jorvikv1.Outcome{
		Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, CommitTs: uint64(order.Amount),
	}}
}

func newFailure(code codes.Code) *jorvikv1.PlaceOrderResult {
	return &jorvikv1.PlaceOrderResult{ErrorCode: int32(code), ErrorMessage: "injected"}
}

func dropOrder(*jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResult, error) { return nil, nil }

// newScript returns a function that yields steps in turn, and then repeats the last one.
func newScript[Step any](steps ...Step) func() Step {
	var callCount atomic.Int64
	return func() Step { return steps[min(int(callCount.Add(1)), len(steps))-1] }
}

func newClient(t testing.TB, config client.Config, gateways ...*mockGateway) *client.Client {
	for _, gateway := range gateways {
		config.Addresses = append(config.Addresses, gateway.address)
	}
	store, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

// startOrders places orderCount orders, and returns a function that waits for their results. A
// second callback for one order panics on the wait group's counter or is a data race.
func startOrders(store *client.Client, orderCount int) (wait func() []client.Result) {
	results := make([]client.Result, orderCount)
	var pending sync.WaitGroup
	pending.Add(orderCount)
	for number := range orderCount {
		store.PlaceOrderAsync(newOrder(number), func(result client.Result) {
			results[number] = result
			pending.Done()
		})
	}
	return func() []client.Result {
		pending.Wait()
		return results
	}
}

func requireAllCommitted(t *testing.T, results []client.Result) {
	t.Helper()
	for number, result := range results {
		require.Equal(t, client.StatusCommitted, result.Status, "order %d: %v", number, result.Err)
		require.EqualValues(t, number, result.Outcome.CommitTs)
	}
}

func waitForOrders(t *testing.T, gateway *mockGateway, orderCount int64) {
	t.Helper()
	require.Eventually(t, func() bool { return gateway.orderCount.Load() >= orderCount }, testTimeout, time.Millisecond)
}
