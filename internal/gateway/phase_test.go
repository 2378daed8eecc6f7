package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/order"
	"github.com/jorvik-market/jorvik/internal/txn"
)

func TestOnlyARequestWithATimestampIsOutOfRange(t *testing.T) {
	expired := order.ConvertError(txn.ErrSnapshotOutOfRange)
	for request, expected := range map[*jorvikv1.ListOrdersRequest]codes.Code{
		{}: codes.Unavailable, {SnapshotTs: 1 << 62}: codes.OutOfRange, {PageToken: "token"}: codes.OutOfRange, {ChangedAfterTs: 1}: codes.OutOfRange,
	} {
		require.Equal(t, expected, status.Code(new(phaseGuard).checkRead(t.Context(), request, nil, expired)), request)
	}
}
