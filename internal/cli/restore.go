package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/backup"
	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/order"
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
		summary, err := verifyBackup(cmd, file)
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
		// A call without rows checks that the cluster is empty.
		if err := store.Restore(cmd.Context(), summary.SnapshotTS, nil); err != nil {
			return fmt.Errorf("nothing was restored: %w", err)
		}
		if err := restoreRows(cmd, store, file, summary); err != nil {
			return fmt.Errorf("the restore is incomplete; repeat the command to resume it: %w", err)
		}
		return writeBackupSummary(cmd, flags, "restored", summary)
	}
	return cmd
}

// verifyBackup applies the gateway's own validation, so that a restore does not fail halfway.
func verifyBackup(cmd *cobra.Command, file *os.File) (backup.Summary, error) {
	reader, bar := newProgressReader(cmd, "verifying", file)
	defer bar.Finish()
	summary, err := backup.Read(reader, func(snapshotTS uint64, row []byte) error {
		return cmp.Or(cmd.Context().Err(), order.ValidateBackupRow(keyspace.Timestamp(snapshotTS), row))
	})
	if err != nil {
		return summary, err
	}
	return summary, order.ValidateBackupSnapshot(keyspace.Timestamp(summary.SnapshotTS), time.Now())
}

func restoreRows(cmd *cobra.Command, store *client.Client, file io.Reader, summary backup.Summary) error {
	bar := newProgressBar(cmd, "restoring", summary.RowCount, progressbar.OptionShowIts())
	defer bar.Finish()
	group, ctx := errgroup.WithContext(cmd.Context())
	group.SetLimit(bulkConcurrency)
	var batch [][]byte
	batchBytes := 0
	sendBatch := func() {
		rows := batch
		batch, batchBytes = nil, 0
		group.Go(func() error {
			defer bar.Add(len(rows))
			return store.Restore(ctx, summary.SnapshotTS, rows)
		})
	}
	_, readError := backup.Read(file, func(_ uint64, row []byte) error {
		batch = append(batch, row)
		if batchBytes += len(row); len(batch) == bulkBatchSize || batchBytes >= maxRestoreBatchBytes {
			sendBatch()
		}
		return ctx.Err()
	})
	if readError == nil && len(batch) > 0 {
		sendBatch()
	}
	if err := cmp.Or(group.Wait(), readError); err != nil {
		return err
	}
	return store.FinishRestore(cmd.Context(), summary.SnapshotTS)
}
