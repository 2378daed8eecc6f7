package gatewaypool

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

func TestTimeoutBoundsACallWithItsRetries(t *testing.T) {
	pool, err := Dial(client.Config{Addresses: []string{freeporttest.ReserveAddress(t)}, Timeout: 100 * time.Millisecond}, 0)
	require.NoError(t, err)
	defer pool.Close()
	ctx, cancel := context.WithTimeout(t.Context(), CallTimeout/2)
	defer cancel()
	err = pool.Retry(ctx, func(ctx context.Context, _ *Gateway) error {
		<-ctx.Done()
		return status.FromContextError(ctx.Err()).Err()
	})
	require.Equal(t, codes.DeadlineExceeded, status.Code(err))
	require.NoError(t, ctx.Err())
}
