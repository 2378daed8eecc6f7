package cli_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/testkit/referencestore"
)

func TestExportOfItemsNeedsNoReadSnapshot(t *testing.T) {
	address, _ := referencestore.New().Serve(t, grpc.UnaryInterceptor(
		func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if info.FullMethod == jorvikv1.OrderService_ReadSnapshot_FullMethodName {
				return nil, status.Error(codes.PermissionDenied, "the call needs role read")
			}
			return handler(ctx, request)
		}))
	require.Zero(t, runCommand(t, "item_id,stock\nlamp,5\n", "import", "items", "-", "--address", address).exitStatus)
	result := runCommand(t, "", "export", "items", "--address", address)
	require.Zero(t, result.exitStatus, result.stderr)
	require.Contains(t, result.stdout, "lamp,5")
	require.Regexp(t, `of snapshot [1-9]`, result.stderr)
}
