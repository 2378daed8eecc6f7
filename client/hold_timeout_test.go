package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

func (g *mockGateway) RefundOrder(ctx context.Context, request *jorvikv1.RefundOrderRequest) (*jorvikv1.RefundOrderResponse, error) {
	if g.refundOrder == nil {
		return g.UnimplementedOrderServiceServer.RefundOrder(ctx, request)
	}
	return nil, g.refundOrder(ctx)
}

// A load balancer gives the first check to a paused gateway, and every other call to a running one.
func TestUnansweredCheckOfHoldTimeoutSupportIsRepeated(t *testing.T) {
	t.Parallel()
	var checkCount atomic.Int64
	store := newClient(t, client.Config{Timeout: time.Minute, DisableRetries: true}, startGateway(t, &mockGateway{refundOrder: func(ctx context.Context) error {
		if checkCount.Add(1) == 1 {
			<-ctx.Done()
			return ctx.Err()
		}
		return status.Error(codes.InvalidArgument, "request_id is required")
	}}))
	request := newOrder(1)
	request.HoldTimeoutMs = 60_000
	require.Equal(t, client.StatusCommitted, store.PlaceOrder(t.Context(), request).Status)
}

// Regression test of journal/bugs/bug-hold-timeout-check-reaches-another-gateway.md.
func TestHoldTimeoutIsNotSentOnTheStreamOfAPreviousConnection(t *testing.T) {
	t.Parallel()
	for _, hasPendingOrder := range []bool{false, true} {
		t.Run(fmt.Sprint("hasPendingOrder=", hasPendingOrder), func(t *testing.T) {
			t.Parallel()
			name := startGatewayName(t, "", ownClusterID)
			previous, upgraded := name.gateways[0], name.gateways[1]
			store := name.connectClient(t, client.Config{DisableRetries: true, FailoverTimeout: relocationTimeout})
			release := make(chan struct{})
			releaseOrders := sync.OnceFunc(func() { close(release) })
			defer releaseOrders()
			previous.release.Store(&release)
			waitForResults := startOrders(store, 1)
			waitUntil(t, func() bool { return previous.orderCount.Load() == 1 })
			if !hasPendingOrder {
				releaseOrders()
				waitForResults()
			}

			name.setRecords(1)
			go previous.server.GracefulStop() // Its GOAWAY moves new calls, and the stream stays open.
			waitUntil(t, func() bool {
				_, err := store.GetOutcome(t.Context(), "order")
				return err == nil && upgraded.callCount.Load() > 0
			})
			request := newOrder(1)
			request.HoldTimeoutMs = 60_000
			result := store.PlaceOrder(t.Context(), request)
			require.Equal(t, client.StatusCommitted, result.Status, result.Err)
			require.EqualValues(t, 1, upgraded.orderCount.Load())

			releaseOrders()
			requireAllCommitted(t, waitForResults())
			require.EqualValues(t, 1, previous.orderCount.Load())
		})
	}
}
