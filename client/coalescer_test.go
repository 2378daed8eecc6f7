package client_test

import (
	"context"
	"fmt"
	"slices"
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

func (g *mockGateway) CaptureOrder(ctx context.Context, request *jorvikv1.CaptureOrderRequest) (*jorvikv1.CaptureOrderResponse, error) {
	return &jorvikv1.CaptureOrderResponse{Order: &jorvikv1.Order{OrderId: request.OrderId}}, g.captureOrder(ctx, request.OrderId, false)
}

func (g *mockGateway) BatchCaptureOrders(ctx context.Context, request *jorvikv1.BatchCaptureOrdersRequest) (*jorvikv1.BatchCaptureOrdersResponse, error) {
	response := &jorvikv1.BatchCaptureOrdersResponse{}
	for _, orderID := range request.OrderIds {
		code := status.Code(g.captureOrder(ctx, orderID, true))
		if code == codes.Unimplemented || code == codes.Aborted {
			return nil, status.Error(code, "")
		}
		response.Results = append(response.Results, &jorvikv1.BatchResult{OrderId: orderID, ErrorCode: int32(code), Order: &jorvikv1.Order{OrderId: orderID}})
	}
	return response, nil
}

// startSharingClient returns a client with so many calls pending that all further captures share messages.
func startSharingClient(t *testing.T, capture func(ctx context.Context, orderID string, isBatched bool) error) *client.Client {
	const pendingCount = 15
	var arrivedCount atomic.Int64
	store := newClient(t, client.Config{}, startGateway(t, &mockGateway{captureOrder: func(ctx context.Context, orderID string, isBatched bool) error {
		if orderID != "pending" {
			return capture(ctx, orderID, isBatched)
		}
		arrivedCount.Add(1)
		<-ctx.Done()
		return ctx.Err()
	}}))
	var pending sync.WaitGroup
	t.Cleanup(pending.Wait)
	for range pendingCount {
		pending.Go(func() { _, _ = store.CaptureOrder(t.Context(), "pending") })
	}
	require.Eventually(t, func() bool { return arrivedCount.Load() >= pendingCount }, testTimeout, time.Millisecond)
	return store
}

func TestConcurrentCapturesShareMessagesAndKeepTheirAnswers(t *testing.T) {
	var batchedCount atomic.Int64
	store := startSharingClient(t, func(_ context.Context, orderID string, isBatched bool) error {
		if isBatched {
			batchedCount.Add(1)
		}
		if orderID == "0" {
			return status.Error(codes.FailedPrecondition, "")
		}
		return nil
	})
	var callers sync.WaitGroup
	for number := range 1000 {
		callers.Go(func() {
			order, err := store.CaptureOrder(t.Context(), fmt.Sprint(number))
			if number == 0 {
				assert.Equal(t, codes.FailedPrecondition, status.Code(err))
			} else if assert.NoError(t, err) {
				assert.Equal(t, fmt.Sprint(number), order.OrderId)
			}
		})
	}
	callers.Wait()
	require.Positive(t, batchedCount.Load())
}

func TestCaptureThatASharedMessageDoesNotSettleIsSentAlone(t *testing.T) {
	stall := status.Error(codes.DeadlineExceeded, "")
	for _, testCase := range []struct {
		shared, alone error
		isUnknown     bool
	}{
		{shared: status.Error(codes.Unimplemented, "")},
		{shared: status.Error(codes.ResourceExhausted, "")},
		{shared: stall},
		{shared: status.Error(codes.Unavailable, ""), alone: status.Error(codes.NotFound, ""), isUnknown: true},
		{shared: status.Error(codes.Unavailable, ""), alone: status.Error(codes.FailedPrecondition, "")},
		{shared: status.Error(codes.ResourceExhausted, ""), alone: status.Error(codes.NotFound, "")},
		{shared: status.Error(codes.Unavailable, ""), alone: status.Error(codes.Unauthenticated, ""), isUnknown: true},
	} {
		t.Run(fmt.Sprint(status.Code(testCase.shared), status.Code(testCase.alone)), func(t *testing.T) {
			store := startSharingClient(t, func(ctx context.Context, _ string, isBatched bool) error {
				if !isBatched {
					return testCase.alone
				}
				if status.Code(testCase.shared) == codes.DeadlineExceeded {
					<-ctx.Done()
				}
				return testCase.shared
			})
			_, err := store.CaptureOrder(t.Context(), "order")
			require.Equal(t, status.Code(testCase.alone), status.Code(err))
			if testCase.isUnknown {
				require.ErrorIs(t, err, client.ErrUnknown)
			} else {
				require.NotErrorIs(t, err, client.ErrUnknown)
			}
		})
	}
}

func TestBatchRepeatsOnlyItsOpenOrders(t *testing.T) {
	var mutex sync.Mutex
	var received []string
	store := newClient(t, client.Config{}, startGateway(t, &mockGateway{captureOrder: func(_ context.Context, orderID string, _ bool) error {
		mutex.Lock()
		defer mutex.Unlock()
		isRepeat := slices.Contains(received, orderID)
		switch received = append(received, orderID); {
		case orderID == "absent":
			return status.Error(codes.NotFound, "")
		case orderID == "refused" && !isRepeat:
			return status.Error(codes.ResourceExhausted, "")
		}
		return nil
	}}))
	results, err := store.BatchCaptureOrders(t.Context(), []string{"held", "refused", "absent"})
	require.NoError(t, err)
	require.Equal(t, []string{"held", "refused", "absent", "refused"}, received)
	for index, expected := range []codes.Code{codes.OK, codes.OK, codes.NotFound} {
		require.Equal(t, received[index], results[index].OrderId)
		require.EqualValues(t, expected, results[index].ErrorCode)
	}
}
