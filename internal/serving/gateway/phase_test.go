package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
)

func TestOnlyARequestWithASnapshotIsOutOfRange(t *testing.T) {
	expired := apierror.ConvertError(txn.ErrSnapshotOutOfRange)
	for request, expected := range map[*jorvikv1.ListOrdersRequest]codes.Code{
		{}: codes.Unavailable, {SnapshotTs: 1 << 62}: codes.OutOfRange, {PageToken: "token"}: codes.OutOfRange, {ChangedAfterTs: 1}: codes.Unavailable,
	} {
		require.Equal(t, expected, status.Code(new(phaseGuard).checkRead(t.Context(), request, nil, expired)), request)
	}
}

func TestRestoredClusterRefusesLaterTimestampsOfItsSource(t *testing.T) {
	source := startFixture(t)
	source.createCatalog(10, 100)
	for _, orderID := range []string{"in the copy", "in the copy's copy"} {
		backup := source.readBackup(&jorvikv1.BackupRequest{})
		f := startGateway(t, startCluster(t, 1), func(*Config) {})
		callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: backup.SnapshotTs, Rows: backup.Rows, Finish: true})
		commitTS := f.placeOrder(newOrder(orderID)).CommitTs
		waitUntil(t, func() bool { return source.getFreshTS() > commitTS })
		sourceTS := source.getFreshTS()
		waitUntil(t, func() bool { return f.getFreshTS() > sourceTS })

		f.cursorClusterID = f.gateway.policy.ClusterID
		f.requireCursorCode(codes.OutOfRange, sourceTS)
		requireCode(f, codes.OutOfRange, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp", SnapshotTs: sourceTS})
		for _, ownTS := range []uint64{backup.SnapshotTs, commitTS - 1, commitTS, f.getFreshTS()} {
			f.requireCursorCode(codes.OK, ownTS)
			callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp", SnapshotTs: ownTS})
		}
		source = f
	}
}

// After `declare-lost --accept-loss`, the metadata group may continue from before the restore. No
// request clears the band, so the test sets another.
func TestRestoredClusterRegainsItsTimestampBand(t *testing.T) {
	source := startFixture(t)
	source.createCatalog(10, 100)
	backup := source.readBackup(&jorvikv1.BackupRequest{})
	f := startGateway(t, startCluster(t, 1), func(*Config) {})
	callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: backup.SnapshotTs, Rows: backup.Rows, Finish: true})
	band := keyspace.Timestamp(f.getFreshTS()).GetBand()

	changed := make(chan error, 1)
	f.gateway.metadata.SetTimestampBand(band%3+1, func(err error) { changed <- err })
	require.NoError(t, <-changed)
	waitUntil(t, func() bool {
		response, err := f.ReadSnapshot(f.ctx, &jorvikv1.ReadSnapshotRequest{ItemIds: []string{"lamp"}})
		return err == nil && keyspace.Timestamp(response.SnapshotTs).GetBand() == band
	})
}
