package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

const backlogSize = 1000

// WatchItems sends backlogSize responses with the gateway's address, and then stays open.
func (g *mockGateway) WatchItems(_ *jorvikv1.WatchItemsRequest, stream jorvikv1.CatalogService_WatchItemsServer) error {
	for range backlogSize {
		if err := stream.Send(&jorvikv1.WatchItemsResponse{Items: []*jorvikv1.Item{{ItemId: g.address}}}); err != nil {
			return err
		}
		g.messageCount.Add(1)
	}
	<-stream.Context().Done()
	return stream.Context().Err()
}

func TestBufferedWatchResponsesDoNotPreventFailover(t *testing.T) {
	t.Parallel()
	gateways := []*mockGateway{startGateway(t, &mockGateway{}), startGateway(t, &mockGateway{})}
	var pausedAddress string
	responseCount := 0
	for response, err := range newClient(t, client.Config{}, gateways...).WatchItems(t.Context(), nil) {
		require.NoError(t, err)
		address := response.Items[0].ItemId
		if responseCount++; responseCount == 1 {
			pausedAddress = address
			for _, gateway := range gateways {
				gateway.isPaused.Store(gateway.address == address)
			}
		}
		if address != pausedAddress {
			break
		}
		require.Less(t, responseCount, backlogSize)
		time.Sleep(20 * time.Millisecond)
	}
}

func TestWatchEndsWithItsContextDespiteBufferedResponses(t *testing.T) {
	gateway := startGateway(t, &mockGateway{})
	store := newClient(t, client.Config{}, gateway)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var errs []error
	for _, err := range store.WatchItems(ctx, nil) {
		require.Eventually(t, func() bool { return gateway.messageCount.Load() == backlogSize }, testTimeout, time.Millisecond)
		require.NoError(t, store.Ping(t.Context()))
		cancel()
		errs = append(errs, err)
	}
	require.Equal(t, []error{nil, context.Canceled}, errs)
}

func TestWatchOfAPausedGatewayEndsAfterTheTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	gateway := startGateway(t, &mockGateway{})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	time.AfterFunc(2*timeout, func() { gateway.isPaused.Store(true) })
	var lastError error
	for _, err := range newClient(t, client.Config{Timeout: timeout}, gateway).WatchItems(ctx, nil) {
		lastError = err
	}
	require.Equal(t, codes.Unavailable, status.Code(lastError), lastError)
	require.True(t, gateway.isPaused.Load(), "an idle watch of a live gateway has ended")
}

func TestCloseWithoutRetriesGivesErrClosed(t *testing.T) {
	const callCount = 100
	var arrivedCount atomic.Int64
	store := newClient(t, client.Config{DisableRetries: true}, startGateway(t, &mockGateway{captureOrder: func(ctx context.Context, _ string, _ bool) error {
		arrivedCount.Add(1)
		<-ctx.Done()
		return ctx.Err()
	}}))
	var callers sync.WaitGroup
	for range callCount {
		callers.Go(func() { assert.ErrorIs(t, getError(store.CaptureOrder(t.Context(), "order")), client.ErrClosed) })
	}
	require.Eventually(t, func() bool { return arrivedCount.Load() == callCount }, testTimeout, time.Millisecond)
	store.Close()
	callers.Wait()
	for range callCount {
		for _, err := range store.WatchItems(t.Context(), nil) {
			require.ErrorIs(t, err, client.ErrClosed)
		}
	}
}
