package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/tools/backupfile"
)

func newRestoreCommand() *cobra.Command {
	var isDryRun bool
	cmd := &cobra.Command{
		Use:   "restore {FILE | URL}",
		Short: "Load a backup into an empty cluster",
		Long: `Verify the backup in FILE, then load it into an empty cluster of any size. Create that cluster with
'jorvik init --for-restore', so that no write can arrive first. The cluster refuses other calls
until the command has succeeded. An interrupted restore is resumed by repeating it.
Restored holds do not expire until 'jorvik expiry resume'.

A FILE of "-" is standard input. A pipe is verified while it is loaded.

A URL names a continuous backup, which the servers read themselves. They verify each object, and open the
cluster only if all are intact.`,
		Example: `  jorvik restore sale.backup --dry-run
  jorvik restore sale.backup --address 127.0.0.1:7500
  zstd -dc sale.backup.zst | jorvik restore - --address 127.0.0.1:7500
  jorvik restore s3://bucket/prefix --until 2027-01-10T09:30:00Z --identity key.txt`,
		Args: cobra.ExactArgs(1),
	}
	flags := addClientFlags(cmd)
	cmd.Flags().BoolVar(&isDryRun, "dry-run", false, "only verify the backup; needs no cluster")
	urlFlags := addRestoreURLFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if objectstore.IsURL(args[0]) {
			return restoreURL(cmd, flags, urlFlags, args[0], isDryRun)
		}
		if *urlFlags != (restoreURLFlags{}) {
			return newUsageError("--until and --identity need the URL of a continuous backup; a file holds one snapshot")
		}
		input, name := cmd.InOrStdin(), "standard input"
		if args[0] != "-" {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			input, name = file, args[0]
		}
		if rewind := getRewindFunc(input); isDryRun || rewind != nil {
			summary, err := verifyBackup(cmd, input)
			if err != nil {
				return fmt.Errorf("%s: nothing was restored: %w", name, err)
			}
			if isDryRun {
				return writeBackupSummary(cmd, flags, "verified", summary)
			}
			if err := rewind(); err != nil {
				return err
			}
		}
		return restoreBackup(cmd, flags, input)
	}
	return cmd
}

// getRewindFunc returns a function that moves input back to its current offset, or nil if input cannot seek.
func getRewindFunc(input io.Reader) func() error {
	seeker, isSeeker := input.(io.Seeker)
	if !isSeeker {
		return nil
	}
	offset, err := seeker.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil
	}
	return func() error {
		_, err := seeker.Seek(offset, io.SeekStart)
		return err
	}
}

func verifyBackup(cmd *cobra.Command, input io.Reader) (backupfile.Summary, error) {
	reader, bar := newProgressReader(cmd, "verifying", input)
	defer bar.Finish()
	return backupfile.Verify(cmd.Context(), reader)
}

func restoreBackup(cmd *cobra.Command, flags *clientFlags, input io.Reader) error {
	store, err := flags.connect(cmd)
	if err != nil {
		return err
	}
	defer store.Close()
	reader, bar := newProgressReader(cmd, "restoring", input)
	summary, err := backupfile.Restore(cmd.Context(), reader, store)
	_ = bar.Finish() // It fails only if the terminal is gone.
	if err != nil {
		return err
	}
	defer writeSuspensionNotice(cmd, summary.SuspendedHoldCount)
	return writeBackupSummary(cmd, flags, "restored", summary)
}

func writeSuspensionNotice(cmd *cobra.Command, holdCount int64) {
	if holdCount > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "%d restored holds do not expire, and can be captured after their expires_at. "+
			"Capture those that were paid after the backup, then run `jorvik expiry resume`.\n", holdCount)
	}
}
