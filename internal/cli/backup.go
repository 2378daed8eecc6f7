package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/backup"
)

func newBackupCommand() *cobra.Command {
	var canOverwrite bool
	cmd := newScanCommand(&cobra.Command{
		Use:   "backup FILE",
		Short: "Write one snapshot of the cluster to a file",
		Long: `Write one snapshot of the cluster to FILE, including the outcomes of rejected and aborted
orders. It is safe during a sale. FILE appears only when the backup is complete.`,
		Example: `  jorvik backup sale.backup`,
		Args:    cobra.ExactArgs(1),
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		path := cmd.Flags().Arg(0)
		if _, err := os.Lstat(path); err == nil && !canOverwrite {
			return fmt.Errorf("%s exists; pass --overwrite to replace it", path)
		}
		snapshotTS, err := store.GetSnapshotTimestamp(cmd.Context())
		if err != nil {
			return err
		}
		var summary backup.Summary
		err = writeFileAtomically(path, func(file io.Writer) (err error) {
			bar := newProgressBar(cmd, "backing up", -1, progressbar.OptionShowBytes(true))
			defer bar.Finish()
			summary, err = backup.Write(io.MultiWriter(file, bar), snapshotTS, store.Backup(cmd.Context(), snapshotTS))
			return err
		})
		if err != nil {
			return fmt.Errorf("no backup was written: %w", err)
		}
		return writeBackupSummary(cmd, flags, "wrote", summary)
	})
	cmd.Flags().BoolVar(&canOverwrite, "overwrite", false, "replace FILE if it exists")
	return cmd
}

func writeBackupSummary(cmd *cobra.Command, flags *clientFlags, action string, summary backup.Summary) error {
	return flags.writeResult(cmd, summary, fmt.Sprintf("%s %d rows of snapshot %d", action, summary.RowCount, summary.SnapshotTS))
}
