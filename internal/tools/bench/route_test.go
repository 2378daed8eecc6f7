package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/jorvik-market/jorvik/internal/testkit/referencestore"
	"github.com/jorvik-market/jorvik/internal/testkit/testruntime"
)

// The second gateway reads no order and answers no call once the measurement has begun.
func TestOrdersAndCallsLeaveAPausedGateway(t *testing.T) {
	// The first gateway must keep up, because the second counts as paused only by comparison with it.
	orderRate := int64(2000)
	if testruntime.HasRaceDetector {
		orderRate = 400
	}
	var isPaused atomic.Bool
	var pausedCallCount atomic.Int64
	store, config := referencestore.New(), newTestConfig(t, fmt.Sprintf("stock_read_rate: %d\norder_read_rate: 0", orderRate/2), nil)
	config.Spec = config.Spec.Scale(float64(orderRate), 2*time.Second)
	config.Connection.Addresses[0], _ = store.Serve(t)
	resumed, resume := context.WithCancel(t.Context())
	config.Connection.Addresses[1], _ = store.Serve(t,
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if isPaused.Load() {
				pausedCallCount.Add(1)
				<-resumed.Done()
			}
			return handle(ctx, request)
		}),
		grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return nil }), // For the health check.
		grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if isPaused.Load() {
				<-resumed.Done()
			}
			if err := stream.Context().Err(); err != nil {
				return err
			}
			return handle(server, stream)
		}))
	report, err := Run(t.Context(), config, func(string) {
		isPaused.Store(true)
		time.AfterFunc(3*time.Second, func() {
			isPaused.Store(false)
			resume()
		})
	})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	counts := report.Summary.Counts
	require.EqualValues(t, 2*orderRate, counts.Committed)
	require.Positive(t, counts.RetriedUnknown, "the paused gateway's orders are sent again")
	require.Less(t, counts.RetriedUnknown, counts.Scheduled/10)
	require.Less(t, pausedCallCount.Load(), orderRate/10, "a tenth of the calls")
}
