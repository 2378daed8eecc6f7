package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

// A load balancer keeps the first stream on a failed gateway, and gives other calls, health checks included, to a healthy one.
func TestStreamWithoutOutcomesIsReplaced(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isPaused bool
		// orderCount orders are sent at a time.
		orderCount int
	}{"unready": {false, 1}, "paused": {true, 1}, "paused with a blocked send": {true, 20_000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var streamCount atomic.Int64
			firstStreamEnded := make(chan struct{})
			balancer := startGateway(t, &mockGateway{
				authorize: func(ctx context.Context) error {
					if streamCount.Add(1) == 1 {
						context.AfterFunc(ctx, func() { close(firstStreamEnded) })
						if test.isPaused {
							<-ctx.Done()
						}
					}
					return ctx.Err()
				},
				answerOrder: func(order *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResult, error) {
					if streamCount.Load() == 1 {
						return newFailure(codes.ResourceExhausted), nil
					}
					return newCommit(order), nil
				},
			})
			store := newClient(t, client.Config{Timeout: 2 * time.Second}, balancer)
			for deadline := time.Now().Add(time.Minute); startOrders(store, test.orderCount)()[0].Status != client.StatusCommitted; {
				require.True(t, time.Now().Before(deadline), "no order has reached the healthy gateway")
			}
			select {
			case <-firstStreamEnded:
			case <-time.After(time.Minute):
				require.Fail(t, "the replaced stream is still open")
			}
		})
	}
}

func TestIdleStreamIsKept(t *testing.T) {
	t.Parallel()
	for _, lastCode := range []codes.Code{codes.OK, codes.InvalidArgument, codes.ResourceExhausted} {
		t.Run(lastCode.String(), func(t *testing.T) {
			t.Parallel()
			var streamCount atomic.Int64
			nextCode := newScript(lastCode, codes.OK)
			store := newClient(t, client.Config{DisableRetries: true}, startGateway(t, &mockGateway{
				authorize: func(context.Context) error {
					streamCount.Add(1)
					return nil
				},
				answerOrder: func(order *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResult, error) {
					if code := nextCode(); code != codes.OK {
						return newFailure(code), nil
					}
					return newCommit(order), nil
				},
			}))
			require.Equal(t, lastCode, status.Code(startOrders(store, 1)()[0].Err))
			time.Sleep(15 * time.Second)
			requireAllCommitted(t, startOrders(store, 10)())
			require.EqualValues(t, 1, streamCount.Load())
		})
	}
}

// A load balancer without a ready gateway fails every new call.
func TestRefusingStreamIsKeptWhileNoGatewayIsReady(t *testing.T) {
	t.Parallel()
	var streamCount atomic.Int64
	balancer := &mockGateway{
		authorize: func(context.Context) error {
			if streamCount.Add(1) > 1 {
				return status.Error(codes.Unavailable, "503")
			}
			return nil
		},
		answerOrder: func(*jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResult, error) {
			return newFailure(codes.ResourceExhausted), nil
		},
	}
	balancer.isUnready.Store(true)
	store := newClient(t, client.Config{DisableRetries: true}, startGateway(t, balancer))
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		require.Equal(t, client.StatusRefused, startOrders(store, 1)()[0].Status)
	}
}
