package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

// WatchOrders advances the cursor by one and then fails. It refuses the cursor 5.
func (g *mockGateway) WatchOrders(request *jorvikv1.WatchOrdersRequest, stream jorvikv1.OrderService_WatchOrdersServer) error {
	if g.isPaused.Load() {
		<-stream.Context().Done()
	}
	if request.AfterTs == 5 {
		return status.Error(codes.OutOfRange, "restored")
	}
	if request.AfterTs == 4 && request.ResumeToken != "xx" {
		return status.Errorf(codes.InvalidArgument, "resume_token is %q, expected that of the last response", request.ResumeToken)
	}
	if err := stream.Send(&jorvikv1.WatchOrdersResponse{ResolvedTs: request.AfterTs + 1, ResumeToken: request.ResumeToken + "x"}); err != nil {
		return err
	}
	return status.Error(codes.Unavailable, "draining")
}

func TestWatchResumesFromItsCursorUntilAFinalError(t *testing.T) {
	paused := startGateway(t, &mockGateway{})
	paused.isPaused.Store(true)
	store, err := client.New(client.Config{Addresses: []string{paused.address, startGateway(t, &mockGateway{}).address}})
	require.NoError(t, err)
	defer store.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()

	request := &jorvikv1.WatchOrdersRequest{AfterTs: 2}
	var cursors []uint64
	var lastErr error
	for response, err := range store.WatchOrders(ctx, request) {
		cursors, lastErr = append(cursors, response.GetResolvedTs()), err
	}
	require.Equal(t, []uint64{3, 4, 5, 0}, cursors)
	require.Equal(t, codes.OutOfRange, status.Code(lastErr))

	for _, lastErr = range store.WatchOrders(ctx, request) {
		store.Close()
	}
	require.ErrorIs(t, lastErr, client.ErrClosed)
}
