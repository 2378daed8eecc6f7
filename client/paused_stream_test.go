package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
)

// newPausingBalancer returns an address whose calls of each kind go to a paused gateway while isPaused is true.
func newPausingBalancer(isPaused func(isOrderStream bool) bool) *mockGateway {
	waitIfPaused := func(ctx context.Context, isOrderStream bool) error {
		if isPaused(isOrderStream) {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	return &mockGateway{
		authorize: func(ctx context.Context) error { return waitIfPaused(ctx, true) },
		serverOptions: []grpc.ServerOption{grpc.ChainUnaryInterceptor(
			func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
				if err := waitIfPaused(ctx, false); err != nil {
					return nil, err
				}
				_ = grpc.SetHeader(ctx, metadata.Pairs(clusterpin.Header, "00000000000000ab")) // Otherwise each stream begins with a check.
				return handler(ctx, request)
			})},
	}
}

// placeOrdersEachSecond requires that every order commits, and returns the longest time that one has taken.
func placeOrdersEachSecond(t *testing.T, store *client.Client, orderCount, secondCount int) (maxLatency time.Duration) {
	latencies := make(chan time.Duration, secondCount)
	results := make(chan []client.Result, secondCount)
	for range secondCount {
		startTime, wait := time.Now(), startOrders(store, orderCount)
		go func() {
			results <- wait()
			latencies <- time.Since(startTime)
		}()
		time.Sleep(time.Second)
	}
	for range secondCount {
		requireAllCommitted(t, <-results)
		maxLatency = max(maxLatency, <-latencies)
	}
	return maxLatency
}

func TestOrdersOfAPausedStreamAreResent(t *testing.T) {
	for name, test := range map[string]struct {
		orderCount, secondCount int
		maxLatency              time.Duration
	}{"later orders": {1, 10, 10 * time.Second}, "a blocked send": {2000, 10, 10 * time.Second}, "no later order": {1, 1, 23 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var streamCount atomic.Int64
				balancer := newPausingBalancer(func(isOrderStream bool) bool { return isOrderStream && streamCount.Add(1) == 1 })
				store := newInMemoryClient(t, client.Config{}, balancer)
				require.Less(t, placeOrdersEachSecond(t, store, test.orderCount, test.secondCount), test.maxLatency)
			})
		})
	}
}

func TestOrdersLeaveAPausedGatewayBehindARoundRobinBalancer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int64
		balancer := newPausingBalancer(func(isOrderStream bool) bool {
			return (isOrderStream || callCount.Load() > 0) && callCount.Add(1)%2 == 1
		})
		placeOrdersEachSecond(t, newInMemoryClient(t, client.Config{}, balancer), 1, 20)
	})
}

func TestOrdersLeaveAConnectionThatABalancerHasStoppedReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var connectionCount atomic.Int64
		var isBlocked atomic.Bool
		balancer := newPausingBalancer(func(isOrderStream bool) bool {
			isBlocked.CompareAndSwap(false, isOrderStream)
			return isBlocked.Load() && connectionCount.Load() == 1
		})
		balancer.serverOptions = append(balancer.serverOptions, grpc.Creds(countingCredentials{insecure.NewCredentials(), &connectionCount}))
		require.Less(t, placeOrdersEachSecond(t, newInMemoryClient(t, client.Config{}, balancer), 1, 10), 10*time.Second)
	})
}

type countingCredentials struct {
	credentials.TransportCredentials
	connectionCount *atomic.Int64
}

func (c countingCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	c.connectionCount.Add(1)
	return c.TransportCredentials.ServerHandshake(connection)
}

func TestPingFindsTheOnlyGatewayThatIsNotPaused(t *testing.T) {
	for runningIndex := range 5 {
		synctest.Test(t, func(t *testing.T) {
			gateways := make([]*mockGateway, 20)
			for index := range gateways {
				gateways[index] = new(mockGateway)
				gateways[index].isPaused.Store(index != runningIndex)
			}
			store, startTime := newInMemoryClient(t, client.Config{}, gateways...), time.Now()
			require.NoError(t, store.Ping(t.Context()))
			require.Less(t, time.Since(startTime), time.Second)
		})
	}
}

func TestWatchWaitsWhileItsGatewayAcceptsIt(t *testing.T) {
	const outage = 5 * time.Minute
	for _, sendsHeader := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			gateway := &mockGateway{serverOptions: []grpc.ServerOption{grpc.StreamInterceptor(
				func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
					if time.Since(startTime) > outage {
						return handler(server, stream)
					}
					if sendsHeader {
						_ = stream.SendHeader(nil)
					}
					time.Sleep(12 * time.Second)
					return status.Error(codes.Unavailable, "a shard did not answer in time")
				})}}
			for _, err := range newInMemoryClient(t, client.Config{}, gateway).WatchOrders(t.Context(), new(jorvikv1.WatchOrdersRequest)) {
				require.Equal(t, sendsHeader, err == nil, err)
				break
			}
		})
	}
}
