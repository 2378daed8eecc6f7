package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

// Each test passes only while its bug exists. README.md lists them under "Known issues".

func TestKnownBugUntaggedCursorOfAnotherClusterIsAccepted(t *testing.T) {
	other := startFixture(t)
	f := startGateway(t, startCluster(t, 1), func(*Config) {})
	f.createCatalog(1, 1)
	other.createCatalog(1, 100)
	cursor := other.placeOrder(newOrder("o")).CommitTs
	require.NotZero(t, cursor)
	waitUntil(t, func() bool { return f.getFreshTS() > cursor })
	f.requireCursorCode(codes.OK, cursor)
}

func TestKnownBugRestoreCallFinishesWithoutAllUnnumberedRows(t *testing.T) {
	source := startFixture(t)
	source.createCatalog(1, 1)
	snapshotTS, rows := source.readUnnumberedRows()
	f := startGateway(t, startCluster(t, 1), func(*Config) {})
	callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS, Rows: rows[1:], Finish: true})
	_, restoredRows := f.readUnnumberedRows()
	require.Len(t, restoredRows, len(rows)-1)
}

// readUnnumberedRows returns a backup as an earlier release gives it, without the row that only marks its end.
func (f *fixture) readUnnumberedRows() (snapshotTS uint64, rows [][]byte) {
	backup := f.readBackup(new(jorvikv1.BackupRequest))
	for _, numberedRow := range backup.Rows {
		if row, hasData := order.RemoveRowNumber(keyspace.Timestamp(backup.SnapshotTs), numberedRow); hasData {
			rows = append(rows, row)
		}
	}
	return backup.SnapshotTs, rows
}
