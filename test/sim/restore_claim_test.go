package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// Both backups have one snapshot, so only their sources differ.
func TestRestoreDoesNotContinueThatOfAnotherSource(t *testing.T) {
	t.Parallel()
	sale := runWithBackup(t, time.Second, func(*scenario) {}, func(f *injector, _ *backedUpSale) { f.RunFor(time.Second) })
	restoreFile := func(w *workload) error {
		request := &jorvikv1.RestoreRequest{SnapshotTs: sale.sourceRows.SnapshotTs, Rows: sale.sourceRows.Rows[:1]}
		_, err := waitForResult(w.simulation, func(done func(*jorvikv1.RestoreResponse, error)) {
			w.cluster.gateways[0].service.Restore(request, done)
		})
		return err
	}
	restoreURL := func(w *workload) error {
		_, err := w.cluster.restoreBackup(time.Time{}, func(progress *jorvikv1.RestoreContinuousBackupResponse) bool { return progress.SnapshotTs == 0 })
		return err
	}
	for _, restores := range [][2]func(*workload) error{{restoreFile, restoreURL}, {restoreURL, restoreFile}} {
		w := startRestoreTarget(t, 1, sale.destination, sale.backup.RecoverableUntil.AsTime())
		require.NoError(t, restores[0](w))
		err := restores[1](w)
		require.Equal(t, codes.FailedPrecondition, status.Code(err), err)
		require.ErrorContains(t, err, "so use a new cluster")
	}
}
