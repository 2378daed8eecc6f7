package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/tools/backupfile"
)

func newBackupCommand() *cobra.Command {
	var canOverwrite bool
	cmd := newScanCommand(&cobra.Command{
		Use:   "backup FILE",
		Short: "Write one snapshot to a file, or back up continuously",
		Long: `Write one snapshot of the cluster to FILE, including the outcomes of rejected and aborted
orders. It is safe during a sale. FILE appears only when the backup is complete.

A FILE of "-" is standard output, and the summary then goes to standard error.
The subcommands control a continuous backup, which can restore any time. For a FILE with
the name of one, write ./NAME.`,
		Example: `  jorvik backup sale.backup
  jorvik backup - | zstd > sale.backup.zst
  jorvik backup start s3://bucket/prefix`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, args []string) error {
			if objectstore.IsURL(args[0]) {
				return newUsageError("FILE is a URL; a continuous backup begins with `jorvik backup start URL`")
			}
			return nil
		}),
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		var summary backupfile.Summary
		save := func(destination io.Writer) (err error) {
			bar := newProgressBar(cmd, "backing up", -1, progressbar.OptionShowBytes(true))
			defer bar.Finish()
			summary, err = backupfile.Save(cmd.Context(), store, io.MultiWriter(destination, bar))
			return err
		}
		var err error
		if path := cmd.Flags().Arg(0); path == "-" {
			err = saveToStandardOutput(cmd, save)
		} else {
			defer cancelOnHangup(cmd)()
			err = saveToFile(path, canOverwrite, save)
		}
		if err != nil {
			return err
		}
		return writeBackupSummary(cmd, flags, "wrote", summary)
	})
	cmd.Flags().BoolVar(&canOverwrite, "overwrite", false, "replace FILE if it exists")
	cmd.AddCommand(newBackupStartCommand(), newBackupStatusCommand(), newBackupStopCommand(), newBackupPruneCommand())
	return cmd
}

// saveToStandardOutput also redirects the command's later output to standard error.
func saveToStandardOutput(cmd *cobra.Command, save func(io.Writer) error) error {
	output := cmd.OutOrStdout()
	if isTerminal(output) {
		return newUsageError(`FILE is "-", but standard output is a terminal; redirect it, or name a file`)
	}
	cmd.SetOut(cmd.ErrOrStderr())
	if err := save(output); err != nil {
		return fmt.Errorf("the output is not a complete backup; discard it: %w", err)
	}
	return nil
}

func saveToFile(path string, canOverwrite bool, save func(io.Writer) error) error {
	rename := renameWithoutReplacing
	if canOverwrite {
		rename = os.Rename
	} else if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists; pass --overwrite to replace it", path)
	}
	err := publishFile(path, save, rename)
	if errors.Is(err, fs.ErrExist) {
		err = fmt.Errorf("%s appeared during the backup; pass --overwrite to replace it", path)
	}
	if err != nil {
		return fmt.Errorf("no backup was written: %w", err)
	}
	return nil
}

func writeBackupSummary(cmd *cobra.Command, flags *clientFlags, action string, summary backupfile.Summary) error {
	return flags.writeResult(cmd, summary, fmt.Sprintf("%s %d rows of snapshot %d", action, summary.RowCount, summary.SnapshotTS))
}
