package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/tools/backupfile"
)

const maxRestoreBatchBytes = 1 << 20

func newRestoreCommand() *cobra.Command {
	var isDryRun bool
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Load a backup into an empty cluster",
		Long: `Verify the backup in FILE, then load it into an empty cluster of any size. Create that cluster with
'jorvik init --for-restore', so that no write can arrive first. The cluster refuses other calls
until the command has succeeded. An interrupted restore is resumed by repeating it.`,
		Example: `  jorvik restore sale.backup --dry-run
  jorvik restore sale.backup --address 127.0.0.1:7500`,
		Args: cobra.ExactArgs(1),
	}
	flags := addClientFlags(cmd)
	cmd.Flags().BoolVar(&isDryRun, "dry-run", false, "only verify FILE; needs no cluster")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		summary, version, err := verifyBackup(cmd, file)
		if err != nil {
			return fmt.Errorf("%s: nothing was restored: %w", args[0], err)
		}
		if isDryRun {
			return writeBackupSummary(cmd, flags, "verified", summary)
		}
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return err
		}
		store, err := flags.connect(cmd)
		if err != nil {
			return err
		}
		defer store.Close()
		target, err := getRestoreTarget(cmd.Context(), store)
		if err != nil {
			return fmt.Errorf("nothing was restored: %w", err)
		}
		if target.gatewayVersion < version {
			return fmt.Errorf("nothing was restored: the backup's rows have format version %d, but the cluster reads version %d; upgrade its servers and gateways",
				version, target.gatewayVersion)
		}
		// A call without rows checks that the cluster is empty.
		if err := store.Restore(cmd.Context(), summary.SnapshotTS, nil); err != nil {
			return fmt.Errorf("nothing was restored: %w", err)
		}
		if err := restoreRows(cmd, store, file, summary, target); err != nil {
			return fmt.Errorf("the restore is incomplete; repeat the command to resume it: %w", err)
		}
		return writeBackupSummary(cmd, flags, "restored", summary)
	}
	return cmd
}

// restoreTarget is the cluster that receives a backup.
type restoreTarget struct {
	clusterID      string
	gatewayVersion keyspace.ClusterVersion
}

func getRestoreTarget(ctx context.Context, store *client.Client) (restoreTarget, error) {
	status, err := store.GetStatus(ctx, &jorvikv1.GetStatusRequest{})
	return restoreTarget{status.GetClusterId(), max(keyspace.ClusterVersion(status.GetGatewayVersion()), keyspace.ClusterVersion1)}, err
}

// readDataRows is backupfile.Read without the row numbers, which the backup command of an earlier release keeps.
func readDataRows(source io.Reader, visit func(snapshotTS uint64, row []byte) error) (backupfile.Summary, error) {
	return backupfile.Read(source, func(snapshotTS uint64, row []byte) error {
		if row, hasData := order.RemoveRowNumber(keyspace.Timestamp(snapshotTS), row); hasData {
			return visit(snapshotTS, row)
		}
		return nil
	})
}

// verifyBackup applies the gateway's own validation, so that a restore does not fail halfway. It also
// returns the version that the rows need.
func verifyBackup(cmd *cobra.Command, file *os.File) (backupfile.Summary, keyspace.ClusterVersion, error) {
	reader, bar := newProgressReader(cmd, "verifying", file)
	defer bar.Finish()
	version := keyspace.ClusterVersion1
	summary, err := readDataRows(reader, func(snapshotTS uint64, row []byte) error {
		rowVersion, err := order.GetBackupRowVersion(keyspace.Timestamp(snapshotTS), row)
		version = max(version, rowVersion)
		return cmp.Or(cmd.Context().Err(), err, order.ValidateBackupRow(keyspace.Timestamp(snapshotTS), row))
	})
	if err != nil {
		return summary, version, err
	}
	return summary, version, order.ValidateBackupSnapshot(keyspace.Timestamp(summary.SnapshotTS), time.Now())
}

func restoreRows(cmd *cobra.Command, store *client.Client, file io.Reader, summary backupfile.Summary, target restoreTarget) error {
	bar := newProgressBar(cmd, "restoring", summary.RowCount, progressbar.OptionShowIts())
	defer bar.Finish()
	group, ctx := errgroup.WithContext(cmd.Context())
	group.SetLimit(bulkConcurrency)
	var batch [][]byte
	batchBytes, hasRows := 0, false
	sendBatch := func() {
		rows := batch
		batch, batchBytes = nil, 0
		group.Go(func() error {
			defer bar.Add(len(rows))
			return store.Restore(ctx, summary.SnapshotTS, rows)
		})
	}
	sent, readError := readDataRows(file, func(snapshotTS uint64, row []byte) error {
		order.AdaptBackupRow(keyspace.Timestamp(snapshotTS), row, target.gatewayVersion)
		batch, hasRows = append(batch, row), true
		if batchBytes += len(row); len(batch) == bulkBatchSize || batchBytes >= maxRestoreBatchBytes {
			sendBatch()
		}
		return ctx.Err()
	})
	if !hasRows && target.gatewayVersion >= keyspace.ClusterVersion3 {
		batch = order.BuildEmptyBackup(keyspace.Timestamp(summary.SnapshotTS))
	}
	if readError == nil && len(batch) > 0 {
		sendBatch()
	}
	if err := cmp.Or(group.Wait(), readError); err != nil {
		return err
	}
	if sent != summary {
		return fmt.Errorf("the file has changed: it now has %d rows of snapshot %d, expected %d of %d", sent.RowCount, sent.SnapshotTS, summary.RowCount, summary.SnapshotTS)
	}
	// A gateway below version 3 does not refuse the calls that are meant for another cluster.
	current, err := getRestoreTarget(cmd.Context(), store)
	if err != nil {
		return err
	}
	if current.clusterID != target.clusterID {
		return fmt.Errorf("cluster %s has replaced cluster %s", current.clusterID, target.clusterID)
	}
	return store.FinishRestore(cmd.Context(), summary.SnapshotTS)
}
