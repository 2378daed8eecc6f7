package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

// captureAsync captures the orders 0 to count-1 at once, and returns their errors.
func captureAsync(t *testing.T, store *client.Client, count int) []error {
	errs := make([]error, count)
	var pending sync.WaitGroup
	pending.Add(count)
	for number := range count {
		store.CaptureOrderAsync(fmt.Sprint(number), func(order *jorvikv1.Order, err error) {
			if errs[number] = err; err == nil {
				assert.Equal(t, fmt.Sprint(number), order.OrderId)
			}
			pending.Done()
		})
	}
	pending.Wait()
	return errs
}

func TestAsyncCapturesKeepTheirAnswersAndTheirLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &mockGateway{captureOrder: func(_ context.Context, orderID string, isBatched bool) error {
			time.Sleep(time.Microsecond)
			switch {
			case orderID == "100":
				return status.Error(codes.FailedPrecondition, "")
			case orderID == "101" && isBatched:
				return status.Error(codes.Unavailable, "")
			case orderID == "101":
				return status.Error(codes.NotFound, "")
			}
			return nil
		}}
		errs := captureAsync(t, newInMemoryClient(t, client.Config{MaxPendingOrders: 1000}, gateway), 1001)
		expectedCodes := map[int]codes.Code{100: codes.FailedPrecondition, 101: codes.NotFound, 1000: codes.ResourceExhausted}
		for number, err := range errs {
			require.Equal(t, expectedCodes[number], status.Code(err), number)
		}
		require.ErrorIs(t, errs[101], client.ErrUnknown)
		require.NotErrorIs(t, errs[1000], client.ErrUnknown)
	})
}

func TestManyCapturesKeepSharingMessagesThatAreSlowOrRefused(t *testing.T) {
	const count = 40_000
	for name, getFirstResult := range map[string]func() error{
		"slow":    func() error { time.Sleep(10 * time.Millisecond); return nil },
		"refused": func() error { return status.Error(codes.ResourceExhausted, "") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var soloCount atomic.Int64
				var seen sync.Map
				gateway := &mockGateway{captureOrder: func(_ context.Context, orderID string, isBatched bool) error {
					if !isBatched {
						soloCount.Add(1)
					}
					if _, isRepeat := seen.LoadOrStore(orderID, true); !isRepeat {
						return getFirstResult()
					}
					time.Sleep(time.Millisecond)
					return nil
				}}
				for _, err := range captureAsync(t, newInMemoryClient(t, client.Config{}, gateway), count) {
					require.NoError(t, err)
				}
				require.Less(t, soloCount.Load(), int64(100))
			})
		})
	}
}

func TestAsyncCapturesEndAsUnknownAtTheTimeoutOrAtClose(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := newInMemoryClient(t, client.Config{Timeout: 5 * time.Second}, &mockGateway{
				captureOrder: func(ctx context.Context, _ string, _ bool) error {
					<-ctx.Done()
					return status.Error(codes.Unavailable, "")
				},
			})
			startTime, limit := time.Now(), 5*time.Second
			if isClosed {
				limit = 100 * time.Millisecond
				time.AfterFunc(limit, store.Close)
			}
			for _, err := range captureAsync(t, store, 100) {
				require.ErrorIs(t, err, client.ErrUnknown)
			}
			require.Equal(t, limit, time.Since(startTime))
		})
	}
}
