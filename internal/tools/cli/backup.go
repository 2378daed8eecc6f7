package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/tools/backupfile"
)

func newBackupCommand() *cobra.Command {
	var canOverwrite bool
	cmd := newScanCommand(&cobra.Command{
		Use:   "backup FILE",
		Short: "Write one snapshot of the cluster to a file",
		Long: `Write one snapshot of the cluster to FILE, including the outcomes of rejected and aborted
orders. It is safe during a sale. FILE appears only when the backup is complete.`,
		Example: `  jorvik backup sale.backup`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, args []string) error {
			if args[0] == "-" {
				return newUsageError(`FILE is "-", but a backup cannot go to standard output; name a file, or use ./- for a file of that name`)
			}
			return nil
		}),
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		path := cmd.Flags().Arg(0)
		if _, err := os.Lstat(path); err == nil && !canOverwrite {
			return fmt.Errorf("%s exists; pass --overwrite to replace it", path)
		}
		snapshotTS, err := store.GetSnapshotTimestamp(cmd.Context())
		if err != nil {
			return err
		}
		var summary backupfile.Summary
		rename := renameWithoutReplacing
		if canOverwrite {
			rename = os.Rename
		}
		err = publishFile(path, func(file *os.File) (err error) {
			summary, err = writeBackup(cmd, store, file, snapshotTS)
			return err
		}, rename)
		if errors.Is(err, fs.ErrExist) {
			err = fmt.Errorf("%s appeared during the backup; pass --overwrite to replace it", path)
		}
		if err != nil {
			return fmt.Errorf("no backup was written: %w", err)
		}
		return writeBackupSummary(cmd, flags, "wrote", summary)
	})
	cmd.Flags().BoolVar(&canOverwrite, "overwrite", false, "replace FILE if it exists")
	return cmd
}

// writeBackup writes the snapshot to file, marked with the version that its rows need.
func writeBackup(cmd *cobra.Command, store *client.Client, file *os.File, snapshotTS uint64) (backupfile.Summary, error) {
	bar := newProgressBar(cmd, "backing up", -1, progressbar.OptionShowBytes(true))
	defer bar.Finish()
	version := keyspace.ClusterVersion1
	summary, err := backupfile.Write(io.MultiWriter(file, bar), snapshotTS, func(yield func([]byte, error) bool) {
		for row, err := range store.Backup(cmd.Context(), snapshotTS) {
			// The file's digest shows that it is complete, and earlier releases refuse row numbers.
			row, hasData := order.RemoveRowNumber(keyspace.Timestamp(snapshotTS), row)
			if !hasData {
				continue
			}
			rowVersion, rowError := order.GetBackupRowVersion(keyspace.Timestamp(snapshotTS), row)
			if version = max(version, rowVersion); !yield(row, cmp.Or(err, rowError)) {
				return
			}
		}
	})
	if err != nil {
		return summary, err
	}
	return summary, backupfile.SetVersion(file, snapshotTS, uint32(version))
}

func writeBackupSummary(cmd *cobra.Command, flags *clientFlags, action string, summary backupfile.Summary) error {
	return flags.writeResult(cmd, summary, fmt.Sprintf("%s %d rows of snapshot %d", action, summary.RowCount, summary.SnapshotTS))
}
