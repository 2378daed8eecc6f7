package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
)

func TestRestoreDoesNotFinishWithoutAllRows(t *testing.T) {
	source := startFixture(t)
	source.createCatalog(20, 1000)
	source.placeOrders(newOrders("o", 10))
	whole := source.readBackup(new(jorvikv1.BackupRequest))
	snapshotTS := whole.SnapshotTs
	// Most of 64 partitions are empty.
	for _, partitionCount := range []uint32{0, 2, 64} {
		var rows [][]byte
		for index := range max(partitionCount, 1) {
			request := &jorvikv1.BackupRequest{SnapshotTs: snapshotTS, PageSize: 3, PartitionIndex: index, PartitionCount: partitionCount}
			for isLastPage := false; !isLastPage; {
				page := callOK(source, source.Backup, request)
				rows, request.PageToken, isLastPage = append(rows, page.Rows...), page.NextPageToken, page.NextPageToken == ""
			}
		}
		for _, missingIndex := range []int{0, len(rows) / 2, len(rows) - 1} {
			f := startGateway(t, startCluster(t, 1), func(*Config) {})
			requireCode(f, codes.FailedPrecondition, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS, Finish: true})
			sentRows := slices.Delete(slices.Clone(rows), missingIndex, missingIndex+1)
			slices.Reverse(sentRows)
			for batch := range slices.Chunk(sentRows, 7) {
				callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS, Rows: batch})
			}
			// Repeated rows do not count for the missing one.
			requireCode(f, codes.FailedPrecondition, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS, Rows: sentRows, Finish: true})
			requireCode(f, codes.ResourceExhausted, f.PlaceOrder, newOrder("early"))

			other := startGateway(t, f.getCluster(), func(*Config) {})
			callOK(other, other.Restore, &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS, Rows: rows[missingIndex:][:1], Finish: true})
			require.Equal(t, whole.Rows, other.readBackup(&jorvikv1.BackupRequest{SnapshotTs: snapshotTS}).Rows)
		}
	}
}

func TestBackupOfAnEmptyClusterRestores(t *testing.T) {
	backup := startFixture(t).readBackup(new(jorvikv1.BackupRequest))
	f := startGateway(t, startCluster(t, 1), func(*Config) {})
	callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: backup.SnapshotTs, Rows: backup.Rows, Finish: true})
	f.createCatalog(1, 1)
}

func TestRestoreOfUnnumberedRowsDoesNotFinishWithoutAll(t *testing.T) {
	source := startFixture(t)
	source.createCatalog(1, 1)
	snapshotTS, rows := source.readUnnumberedRows()
	rowCount := uint64(len(rows))
	f := startGateway(t, startCluster(t, 1), func(*Config) {})
	requireCode(f, codes.InvalidArgument, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS, Rows: rows[1:], Finish: true})
	requireCode(f, codes.InvalidArgument, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS, RowCount: &rowCount})
	// Rows 0 and 1 arrive twice, and the last one is missing.
	for _, sentRows := range [][][]byte{rows[:2], rows[:rowCount-1]} {
		callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS, Rows: sentRows, FirstRowIndex: new(uint64(0))})
	}
	for _, givenCount := range []*uint64{nil, new(uint64(0)), &rowCount} {
		requireCode(f, codes.FailedPrecondition, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS, Finish: true, RowCount: givenCount})
	}
	callOK(f, f.Restore, &jorvikv1.RestoreRequest{
		SnapshotTs: snapshotTS, Rows: rows[rowCount-1:], FirstRowIndex: new(rowCount - 1), Finish: true, RowCount: &rowCount,
	})
	_, restoredRows := f.readUnnumberedRows()
	require.Len(t, restoredRows, len(rows))
}

// readUnnumberedRows returns a backup as a file holds it, without the row that only marks its end.
func (f *fixture) readUnnumberedRows() (snapshotTS uint64, rows [][]byte) {
	backup := f.readBackup(new(jorvikv1.BackupRequest))
	for _, numberedRow := range backup.Rows {
		if row, hasData := restore.RemoveRowNumber(keyspace.Timestamp(backup.SnapshotTs), numberedRow); hasData {
			rows = append(rows, row)
		}
	}
	return backup.SnapshotTs, rows
}
