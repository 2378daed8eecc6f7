package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/referencestore"
)

// newFailingClient returns a client of an empty store whose first calls of method fail with failures.
func newFailingClient(t *testing.T, method string, failures ...codes.Code) *client.Client {
	getCode := newScript(append(failures, codes.OK)...)
	address, _ := referencestore.New().Serve(t, grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if info.FullMethod == method {
			if err := status.Error(getCode(), "injected"); err != nil {
				return nil, err
			}
		}
		return handler(ctx, request)
	}))
	return newClient(t, client.Config{Addresses: []string{address}})
}

func getError[Value any](_ Value, err error) error { return err }

func TestEveryWriteIsUnknownAfterALostSendAndARefusal(t *testing.T) {
	ctx := t.Context()
	for method, write := range map[string]func(*client.Client) error{
		jorvikv1.OrderService_ResolveOrder_FullMethodName:       func(c *client.Client) error { return getError(c.ResolveOrder(ctx, "o")) },
		jorvikv1.OrderService_CaptureOrder_FullMethodName:       func(c *client.Client) error { return getError(c.CaptureOrder(ctx, "o")) },
		jorvikv1.OrderService_CancelOrder_FullMethodName:        func(c *client.Client) error { return getError(c.CancelOrder(ctx, "o")) },
		jorvikv1.OrderService_RefundOrder_FullMethodName:        func(c *client.Client) error { return getError(c.RefundOrder(ctx, new(jorvikv1.RefundOrderRequest))) },
		jorvikv1.OrderService_ReleaseOrder_FullMethodName:       func(c *client.Client) error { return getError(c.ReleaseOrder(ctx, new(jorvikv1.ReleaseOrderRequest))) },
		jorvikv1.OrderService_ExtendHold_FullMethodName:         func(c *client.Client) error { return getError(c.ExtendHold(ctx, "o", time.Now())) },
		jorvikv1.OrderService_BatchCaptureOrders_FullMethodName: func(c *client.Client) error { return getError(c.BatchCaptureOrders(ctx, []string{"o"})) },
		jorvikv1.OrderService_BatchCancelOrders_FullMethodName:  func(c *client.Client) error { return getError(c.BatchCancelOrders(ctx, []string{"o"})) },
		jorvikv1.CatalogService_CreateItems_FullMethodName:      func(c *client.Client) error { return getError(c.CreateItems(ctx, nil)) },
		jorvikv1.CatalogService_CreateAccounts_FullMethodName:   func(c *client.Client) error { return getError(c.CreateAccounts(ctx, nil)) },
		jorvikv1.CatalogService_CreateCoupons_FullMethodName:    func(c *client.Client) error { return getError(c.CreateCoupons(ctx, nil)) },
		jorvikv1.CatalogService_AdjustStock_FullMethodName:      func(c *client.Client) error { return getError(c.AdjustStock(ctx, new(jorvikv1.AdjustStockRequest))) },
		jorvikv1.CatalogService_AdjustBalance_FullMethodName: func(c *client.Client) error {
			return getError(c.AdjustBalance(ctx, new(jorvikv1.AdjustBalanceRequest)))
		},
		jorvikv1.CatalogService_SetAvailability_FullMethodName: func(c *client.Client) error {
			return getError(c.SetAvailability(ctx, new(jorvikv1.SetAvailabilityRequest)))
		},
	} {
		for _, refusal := range []codes.Code{codes.PermissionDenied, codes.Unimplemented, codes.InvalidArgument} {
			assert.ErrorIs(t, write(newFailingClient(t, method, codes.Unavailable, refusal)), client.ErrUnknown, "%s: %v", method, refusal)
			err := write(newFailingClient(t, method, codes.ResourceExhausted, refusal))
			assert.Equal(t, refusal, status.Code(err), method)
			assert.NotErrorIs(t, err, client.ErrUnknown, "%s: %v", method, refusal)
		}
	}
}

func TestCaptureThatIsNotFoundAfterALostSendIsUnknown(t *testing.T) {
	for first, isUnknown := range map[codes.Code]bool{codes.Unavailable: true, codes.ResourceExhausted: false, codes.NotFound: false} {
		_, err := newFailingClient(t, jorvikv1.OrderService_CaptureOrder_FullMethodName, first).CaptureOrder(t.Context(), "absent")
		assert.Equal(t, codes.NotFound, status.Code(err), first)
		assert.Equal(t, isUnknown, errors.Is(err, client.ErrUnknown), first)
	}
}

func TestBatchResultIsUnknownWhileAnEarlierSendMayTakeEffect(t *testing.T) {
	for _, test := range []struct {
		answers  []codes.Code
		expected codes.Code
	}{
		{[]codes.Code{codes.Unavailable, codes.NotFound}, codes.Unavailable},
		{[]codes.Code{codes.Unavailable, codes.ResourceExhausted, codes.NotFound}, codes.Unavailable},
		{[]codes.Code{codes.Aborted, codes.NotFound}, codes.Unavailable}, // The mock fails the whole call.
		{[]codes.Code{codes.Internal}, codes.Unavailable},
		{[]codes.Code{codes.Unavailable, codes.FailedPrecondition}, codes.FailedPrecondition},
		{[]codes.Code{codes.ResourceExhausted, codes.NotFound}, codes.NotFound},
	} {
		getCode := newScript(test.answers...)
		store := newClient(t, client.Config{}, startGateway(t, &mockGateway{captureOrder: func(context.Context, string, bool) error { return status.Error(getCode(), "injected") }}))
		results, err := store.BatchCaptureOrders(t.Context(), []string{"order"})
		require.NoError(t, err)
		assert.Equal(t, test.expected, codes.Code(results[0].ErrorCode), test.answers)
	}
}

func TestSharedSendCountsTowardTheTimeout(t *testing.T) {
	const callCount = 200
	var batchedIDs sync.Map
	store := newClient(t, client.Config{Timeout: 300 * time.Millisecond}, startGateway(t, &mockGateway{captureOrder: func(ctx context.Context, orderID string, isBatched bool) error {
		if wasBatched, _ := batchedIDs.Swap(orderID, isBatched); wasBatched == true {
			return nil // Only a call that has outlived its timeout is sent again.
		}
		<-ctx.Done()
		return ctx.Err()
	}}))
	var callers sync.WaitGroup
	for index := range callCount {
		callers.Go(func() {
			assert.ErrorIs(t, getError(store.CaptureOrder(t.Context(), fmt.Sprint(index))), context.DeadlineExceeded)
		})
	}
	callers.Wait()
}
