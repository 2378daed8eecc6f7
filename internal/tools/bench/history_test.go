package bench

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/testkit/referencestore"
)

func TestHistoryLoadRepeatsACallBeyondItsTimeout(t *testing.T) {
	t.Parallel()
	var hasLoggedRetry, isOpen atomic.Bool
	intercept := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		restoreRequest, isRestore := request.(*jorvikv1.RestoreRequest)
		switch {
		case !isRestore:
			return handler(ctx, request)
		case !hasLoggedRetry.Load():
			return nil, status.Error(codes.DeadlineExceeded, "injected")
		case restoreRequest.Finish:
			isOpen.Store(true)
		}
		return &jorvikv1.RestoreResponse{}, nil
	}
	address, _ := referencestore.New().Serve(t, grpc.ChainUnaryInterceptor(intercept))
	config := newTestConfig(t, "", nil)
	config.Connection.Addresses, config.Connection.Timeout, config.HistoryOrderCount = []string{address}, 500*time.Millisecond, 10
	config.Logf = func(format string, _ ...any) {
		hasLoggedRetry.CompareAndSwap(false, strings.HasPrefix(format, "repeating"))
	}
	require.NoError(t, Load(t.Context(), config))
	require.True(t, isOpen.Load())
}
