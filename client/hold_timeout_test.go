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
