package gateway

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func (f *fixture) getClusterID() uint64 { return uint64(f.gateway.metadata.GetClusterID()) }

func TestCursorsOfAnotherClusterAreRefusedWithoutTheClusterID(t *testing.T) {
	other := startFixture(t)
	other.createCatalog(1, 1)
	var f *fixture
	// One pair of clusters in about 1,400 has the same tag.
	for f == nil || !keyspace.Timestamp(0).WithTag(other.getClusterID()).HasForeignTag(f.getClusterID()) {
		f = startGateway(t, startCluster(t, 1), func(*Config) {})
		f.createCatalog(1, 1)
	}
	for _, getCursor := range []func() uint64{
		other.getFreshTS,
		func() uint64 { return callOK(other, other.ListOrders, new(jorvikv1.ListOrdersRequest)).SnapshotTs },
		func() uint64 { return callOK(other, other.ListItems, new(jorvikv1.ListItemsRequest)).SnapshotTs },
		other.getFirstResolvedTS,
	} {
		var cursor uint64
		// Timestamps are ahead of the clocks for 250 ms after an election.
		waitUntil(t, func() bool {
			cursor = getCursor()
			return uint64(keyspace.Timestamp(cursor).WithTag(other.getClusterID())) == cursor
		})
		waitUntil(t, func() bool { return f.getFreshTS() > cursor })
		f.requireCursorCode(codes.OutOfRange, cursor)
		other.requireCursorCode(codes.OK, cursor)
		other.requireCursorCode(codes.OK, cursor-1)
	}
}

func TestConsumerCatchesUpAlthoughItsStreamsEndEarly(t *testing.T) {
	const orderCount = 30_000
	f := startFixture(t)
	f.createCatalog(orderCount, math.MaxInt32)
	for orders := range slices.Chunk(newOrders("o", orderCount), jorvikv1.MaxBatchSize) {
		require.Equal(t, len(orders), countCommitted(f.placeOrders(orders)))
	}
	request, orderIDs, streamCount := new(jorvikv1.WatchOrdersRequest), map[string]bool{}, 0
	for ; request.AfterTs == 0; streamCount++ {
		require.Less(t, streamCount, 100)
		ctx, cancel := context.WithCancel(f.ctx)
		stream, err := f.WatchOrders(ctx, request)
		require.NoError(t, err)
		// The stream ends at its first progress.
		for token := request.ResumeToken; request.AfterTs == 0 && request.ResumeToken == token; {
			response, err := stream.Recv()
			require.NoError(t, err)
			for _, order := range response.Orders {
				orderIDs[order.OrderId] = true
			}
			request = &jorvikv1.WatchOrdersRequest{AfterTs: response.ResolvedTs, ResumeToken: response.ResumeToken}
		}
		cancel()
		if token := request.ResumeToken; token != "" {
			for _, invalid := range []*jorvikv1.WatchOrdersRequest{{AfterTs: 1, ResumeToken: token}, {PartitionCount: 2, ResumeToken: token}, {ResumeToken: token[:len(token)-4]}} {
				_, err := callOK(f, f.WatchOrders, invalid).Recv()
				require.Equal(t, codes.OutOfRange, status.Code(err))
			}
		}
	}
	require.Greater(t, streamCount, 2)
	require.Len(t, orderIDs, orderCount)
	require.Empty(t, request.ResumeToken)
}
