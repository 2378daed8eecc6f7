package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

func TestCursorsOfAnEmptyClusterDifferFromBackupsOfTheSameMillisecond(t *testing.T) {
	const maxCounter uint64 = 1<<keyspace.LogicalBits - 1
	f := startFixture(t)
	resolvedTS := f.getFirstResolvedTS()
	cursors := []uint64{resolvedTS, f.getFreshTS(), callOK(f, f.ListOrders, &jorvikv1.ListOrdersRequest{ChangedAfterTs: resolvedTS}).SnapshotTs}
	require.IsNonDecreasing(t, cursors)
	f.createCatalog(1, 20)
	commitTS := f.placeOrder(newOrder("first")).CommitTs
	require.Less(t, f.readBackup(new(jorvikv1.BackupRequest)).SnapshotTs&maxCounter, maxCounter)
	for _, cursor := range cursors {
		require.True(t, keyspace.Timestamp(cursor).HasTag(uint64(f.gateway.metadata.GetClusterID())), "cursor %d of %v", cursor, cursors)
		f.requireCursorCode(codes.OK, cursor)
		require.Len(t, f.receiveUntil(callOK(f, f.WatchOrders, &jorvikv1.WatchOrdersRequest{AfterTs: cursor}), commitTS), 1)
	}
}

func TestUntaggedCursorOfAnEmptyClusterIsRoundedDown(t *testing.T) {
	const millisecond = 7 << keyspace.LogicalBits
	guard := phaseGuard{orders: &order.Service{Metadata: untaggedMetadata{}}}
	require.EqualValues(t, millisecond-1, guard.roundEmptyCursor(millisecond+5, 0))
	require.EqualValues(t, millisecond+2, guard.roundEmptyCursor(millisecond+5, millisecond+2))
}
