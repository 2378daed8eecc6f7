package cli

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
)

type restoreURLFlags struct{ until, identityPath string }

func addRestoreURLFlags(cmd *cobra.Command) *restoreURLFlags {
	f := new(restoreURLFlags)
	cmd.Flags().StringVar(&f.until, "until", "", "with a URL, the `TIME` to restore, in RFC 3339 form (default the latest; repeat it to resume)")
	cmd.Flags().StringVar(&f.identityPath, "identity", "", "with a URL, the age identity `FILE` that decrypts it")
	return f
}

func (f *restoreURLFlags) getOptions(cmd *cobra.Command) (options client.RestoreOptions, err error) {
	if cmd.Flags().Changed("until") {
		if options.Until, err = parseBackupTime("until", f.until); err != nil {
			return options, err
		}
	}
	if !cmd.Flags().Changed("identity") {
		return options, nil
	}
	text, err := os.ReadFile(f.identityPath)
	if options.Identity = string(text); err == nil {
		_, err = archive.ParseIdentities(options.Identity)
	}
	if err != nil {
		return options, newUsageError("--identity: %w", err)
	}
	return options, nil
}

func restoreURL(cmd *cobra.Command, flags *clientFlags, urlFlags *restoreURLFlags, url string, isDryRun bool) error {
	if err := validateBackupURL(cmd, []string{url}); err != nil {
		return err
	}
	options, err := urlFlags.getOptions(cmd)
	if err != nil {
		return err
	}
	if isDryRun {
		return verifyURL(cmd, flags, url, options)
	}
	store, err := flags.connect(cmd)
	if err != nil {
		return err
	}
	defer store.Close()
	bar := newProgressBar(cmd, "restoring ranges", -1)
	options.OnProgress = func(progress *jorvikv1.RestoreContinuousBackupResponse) {
		if progress.RangeCount > 0 {
			bar.ChangeMax(int(progress.RangeCount))
			_ = bar.Set(int(progress.RestoredRangeCount)) // It fails only if the terminal is gone.
		}
	}
	result, err := store.RestoreContinuousBackup(cmd.Context(), url, options)
	_ = bar.Finish()
	if err != nil {
		return err
	}
	defer writeSuspensionNotice(cmd, result.SuspendedHoldCount)
	if result.SkippedUntil != nil {
		defer writeSkippedChangesNotice(cmd, result.SkippedUntil.AsTime())
	}
	return flags.writeResult(cmd, result, fmt.Sprintf("restored %d rows of snapshot %d, at %s",
		result.RowCount, result.SnapshotTs, formatBackupTime(result.SnapshotTime.AsTime())))
}

func writeSkippedChangesNotice(cmd *cobra.Command, skippedUntil time.Time) {
	fmt.Fprintf(cmd.ErrOrStderr(), "The backup has later changes, until %s. They were skipped, because they follow a gap, "+
		"and the base after that gap is incomplete.\n", formatBackupTime(skippedUntil))
}

// verifyURL reads every object that the restore would, in this process.
func verifyURL(cmd *cobra.Command, flags *clientFlags, url string, options client.RestoreOptions) error {
	store, err := objectstore.Open(url)
	if err != nil {
		return err
	}
	plan, err := archive.VerifySnapshot(cmd.Context(), store, options.Until, 0, options.Identity)
	if err != nil {
		return fmt.Errorf("%s: %w", url, err)
	}
	result := struct {
		SnapshotTS   uint64    `json:"snapshot_ts,string"`
		SnapshotTime time.Time `json:"snapshot_time"`
		ObjectCount  int       `json:"object_count"`
	}{uint64(plan.SnapshotTS), plan.SnapshotTS.Time().UTC(), len(plan.Sorted) + len(plan.Unsorted)}
	bar := newProgressBar(cmd, "verifying objects", int64(result.ObjectCount))
	err = plan.VerifyObjects(cmd.Context(), store, options.Identity, func(count int) { _ = bar.Add(count) })
	if _ = bar.Finish(); err != nil {
		return fmt.Errorf("%s: %w", url, err)
	}
	if plan.SkippedUntilTS != 0 {
		defer writeSkippedChangesNotice(cmd, plan.SkippedUntilTS.Time())
	}
	return flags.writeResult(cmd, result, fmt.Sprintf("verified %d objects of snapshot %d, at %s",
		result.ObjectCount, result.SnapshotTS, formatBackupTime(result.SnapshotTime)))
}
