package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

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
	var streamCount atomic.Int64
	store := newClient(t, client.Config{}, startGateway(t, &mockGateway{authorize: func(context.Context) error {
		streamCount.Add(1)
		return nil
	}}))
	requireAllCommitted(t, startOrders(store, 10)())
	time.Sleep(8 * time.Second)
	requireAllCommitted(t, startOrders(store, 10)())
	require.EqualValues(t, 1, streamCount.Load())
}
