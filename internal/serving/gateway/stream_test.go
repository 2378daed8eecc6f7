package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

// receiveResults reads to the end of the stream, whose results must have
// consecutive sequences, and returns them in that order.
func receiveResults(t *testing.T, stream jorvikv1.OrderService_PlaceOrdersClient) (results []*jorvikv1.PlaceOrderResult, code codes.Code) {
	response, err := stream.Recv()
	for ; err == nil; response, err = stream.Recv() {
		results = append(results, response.Results...)
	}
	slices.SortFunc(results, func(a, b *jorvikv1.PlaceOrderResult) int { return cmp.Compare(a.Sequence, b.Sequence) })
	for index, result := range results {
		require.EqualValues(t, index, result.Sequence)
	}
	if errors.Is(err, io.EOF) {
		return results, codes.OK
	}
	return results, status.Code(err)
}

func TestMalformedOrderFailsAlone(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(5, 100)
	orders := []*jorvikv1.PlaceOrderRequest{newOrder("first"), newOrder("\xff"), {}, newOrder(strings.Repeat("x", 5<<20)), newOrder("lines"), newOrder("last")}
	orders[4].Lines = slices.Repeat(orders[4].Lines, 1000)
	for index, result := range f.streamOrders(orders, grpc.ForceCodecV2(jorvikv1.Codec{})) {
		require.Equal(t, []string{"first", "", "", "", "lines", "last"}[index], result.OrderId)
		if index == 0 || index == len(orders)-1 {
			require.Equal(t, committed, result.Outcome.GetStatus())
		} else {
			require.Equal(t, codes.InvalidArgument, codes.Code(result.ErrorCode))
			require.Nil(t, result.Outcome)
		}
	}
}

func TestOversizedBatchEndsTheStreamAfterEarlierResults(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(5, 100)
	stream, err := f.PlaceOrders(f.ctx)
	require.NoError(t, err)
	for _, orders := range [][]*jorvikv1.PlaceOrderRequest{newOrders("a", 2), nil, newOrders("b", 1), newOrders("c", jorvikv1.MaxBatchSize+1)} {
		require.NoError(t, stream.Send(&jorvikv1.PlaceOrdersRequest{Orders: orders}))
	}
	results, code := receiveResults(t, stream)
	require.Equal(t, codes.InvalidArgument, code)
	require.Len(t, results, 3)
	require.Equal(t, "b0", results[2].OrderId)
	f.requireCatalog(2, 70)
	requireCode(f, codes.ResourceExhausted, f.GetOutcome, &jorvikv1.GetOutcomeRequest{OrderId: strings.Repeat("x", jorvikv1.MaxMessageSize)})
}

func TestDrainAnswersEveryAcceptedOrder(t *testing.T) {
	const stock = 100_000
	f := startFixture(t)
	other := startGateway(t, f.getCluster(), func(*Config) {})
	f.createCatalog(stock, 10*stock)
	stream, err := f.PlaceOrders(f.ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&jorvikv1.PlaceOrdersRequest{Orders: newOrders("o", 2000)}))
	waitUntil(t, func() bool {
		item, err := other.GetItem(f.ctx, &jorvikv1.GetItemRequest{ItemId: "lamp"})
		return err == nil && item.Stock < stock
	})
	ctx, cancel := context.WithTimeout(f.ctx, waitTimeout)
	defer cancel()
	watch, err := healthpb.NewHealthClient(f.connection).Watch(ctx, &healthpb.HealthCheckRequest{})
	require.NoError(t, err)
	// The health status follows readiness after a tick.
	for health := new(healthpb.HealthCheckResponse); health.Status != healthpb.HealthCheckResponse_SERVING; {
		health, err = watch.Recv()
		require.NoError(t, err)
	}

	closed := make(chan error)
	go func() { closed <- f.closeGateway() }()
	results, code := receiveResults(t, stream)
	require.Equal(t, codes.Unavailable, code)
	require.Len(t, results, 2000)
	var committedCount int64
	for _, result := range results {
		require.NotEqual(t, codes.Unavailable, codes.Code(result.ErrorCode))
		if result.Outcome.GetStatus() == committed {
			committedCount++
		}
	}
	health, err := watch.Recv()
	require.NoError(t, err)
	require.Equal(t, healthpb.HealthCheckResponse_NOT_SERVING, health.Status)
	require.NoError(t, <-closed)
	other.requireCatalog(stock-committedCount, 10*(stock-committedCount))
}

func TestDrainFailsNoOrderOfTheGoClient(t *testing.T) {
	const stock, callerCount = 1_000_000, 50
	f := startFixture(t)
	other := startGateway(t, f.getCluster(), func(*Config) {})
	f.createCatalog(stock, 10*stock)
	f.gateway.policy.GracePeriod = waitTimeout
	addresses := []string{f.gateway.config.Listener.Addr().String(), other.gateway.config.Listener.Addr().String()}
	store, err := client.New(client.Config{Addresses: addresses, DisableRetries: true, FailoverTimeout: waitTimeout})
	require.NoError(t, err)
	defer store.Close()

	var orderCount, unknownCount atomic.Int64
	var isStopped atomic.Bool
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for !isStopped.Load() {
				if store.PlaceOrder(f.ctx, newOrder(fmt.Sprint(orderCount.Add(1)))).Status == client.StatusUnknown {
					unknownCount.Add(1)
				}
			}
		})
	}
	waitUntil(t, func() bool { return f.gateway.budget.StreamCount.Load() > 0 && orderCount.Load() > 10*callerCount })
	require.NoError(t, f.closeGateway())
	isStopped.Store(true)
	callers.Wait()
	require.Zero(t, unknownCount.Load())
}

func TestCallsAndStreamsAboveTheLimitsAreRefused(t *testing.T) {
	f := startFixture(t)
	f.gateway.budget.CallCount.Add(f.gateway.budget.Limits.CallCount)
	defer f.gateway.budget.CallCount.Add(-f.gateway.budget.Limits.CallCount)
	f.gateway.budget.StreamCount.Add(f.gateway.budget.Limits.StreamCount)
	defer f.gateway.budget.StreamCount.Add(-f.gateway.budget.Limits.StreamCount)

	requireCode(f, codes.ResourceExhausted, f.PlaceOrder, newOrder("o"))
	response := f.sendHTTP("POST", "/v1/orders", orderJSON)
	require.Equal(t, http.StatusTooManyRequests, response.statusCode)
	require.Equal(t, "1", response.header.Get("Retry-After"))
	stream, err := f.PlaceOrders(f.ctx)
	require.NoError(t, err)
	_, code := receiveResults(t, stream)
	require.Equal(t, codes.ResourceExhausted, code)
	callOK(f, healthpb.NewHealthClient(f.connection).Check, &healthpb.HealthCheckRequest{})
}

func TestLimitsFollowTheMemoryBudget(t *testing.T) {
	require.EqualValues(t, 65_536, budget.ComputeLimits(64*process.GiB).CallCount)
	require.EqualValues(t, 16_384, budget.ComputeLimits(process.GiB).CallCount)
	smallest := budget.ComputeLimits(0)
	require.EqualValues(t, 4_096, smallest.CallCount)
	require.GreaterOrEqual(t, min(smallest.PageRowCount, smallest.WrittenRowCount), int64(jorvikv1.MaxBatchSize), "the largest call would wait forever")
	for _, memoryBudget := range []process.ByteSize{0, process.GiB, 4 * process.GiB, 7 * process.GiB, 64 * process.GiB} {
		l := budget.ComputeLimits(memoryBudget)
		idleCost := l.ConnectionCount*(budget.GRPCConnectionCost+budget.HTTPConnectionCost) + l.StreamCount*(budget.CallCost+l.WindowSize)
		require.LessOrEqual(t, idleCost, l.PoolCapacity*4/5, "idle clients would starve the others at a memoryBudget of %v", memoryBudget)
	}
}
