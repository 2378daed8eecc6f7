package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/testkit/referencestore"
	"github.com/jorvik-market/jorvik/internal/testkit/testruntime"
)

// The second gateway reads no order and answers no call once its first stream of orders has begun.
// An earlier pause could block calls first, which would keep every order away from it.
func TestOrdersAndCallsLeaveAPausedGateway(t *testing.T) {
	// The first gateway must keep up, because the second counts as paused only by comparison with it.
	orderRate, seconds := int64(2000), int64(2)
	if testruntime.HasRaceDetector {
		orderRate, seconds = 400, 5
	}
	var isPaused atomic.Bool
	var pausedCallCount atomic.Int64
	store, config := referencestore.New(), newTestConfig(t, fmt.Sprintf("stock_read_rate: %d\norder_read_rate: 0", orderRate/2), nil)
	config.Spec = config.Spec.Scale(float64(orderRate), time.Duration(seconds)*time.Second)
	config.Connection.Addresses[0], _ = store.Serve(t)
	resumed, resume := context.WithCancel(t.Context())
	pause := sync.OnceFunc(func() {
		isPaused.Store(true)
		time.AfterFunc(time.Duration(seconds+1)*time.Second, func() {
			isPaused.Store(false)
			resume()
		})
	})
	config.Connection.Addresses[1], _ = store.Serve(t,
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if isPaused.Load() {
				pausedCallCount.Add(1)
				<-resumed.Done()
			}
			return handle(ctx, request)
		}),
		grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return nil }), // For the health check.
		grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if info.FullMethod == jorvikv1.OrderService_PlaceOrders_FullMethodName {
				pause()
			}
			if isPaused.Load() {
				<-resumed.Done()
			}
			if err := stream.Context().Err(); err != nil {
				return err
			}
			return handle(server, stream)
		}))
	report := runWorkload(t, config)
	require.Empty(t, report.Violations)
	counts := report.Summary.Counts
	require.EqualValues(t, seconds*orderRate, counts.Committed)
	require.Positive(t, counts.RetriedUnknown, "the paused gateway's orders are sent again")
	require.Less(t, counts.RetriedUnknown, counts.Scheduled/10)
	require.Less(t, pausedCallCount.Load(), seconds*orderRate/2/10)
}
