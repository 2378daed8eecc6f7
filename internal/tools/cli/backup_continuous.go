package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
)

// maxPruneLead allows for a --before from another machine's clock.
const maxPruneLead = time.Minute

func validateBackupURL(_ *cobra.Command, args []string) error {
	if _, err := objectstore.ParseURL(args[0]); err != nil {
		return newUsageError("%w", err)
	}
	return nil
}

// parseBackupTime parses the value of the flag with the given name.
func parseBackupTime(name, text string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil || parsed.Unix() <= 0 {
		return parsed, newUsageError("--%s is %q, expected a time with its zone, such as 2027-01-10T09:30:00Z", name, text)
	}
	return parsed, nil
}

func formatBackupTime(value time.Time) string { return value.UTC().Format(time.RFC3339Nano) }

func newBackupStartCommand() *cobra.Command {
	var recipient string
	cmd := newClientCommand(&cobra.Command{
		Use:   "start URL",
		Short: "Make the servers write a base, and then every change",
		Long: `Start a continuous backup to an empty destination, or to this cluster's earlier one. URL is file:///PATH,
which every server must have mounted, or s3://BUCKET/PREFIX. The servers take the credentials, the region
and the endpoint from their own AWS_* variables and files. The command does not wait for the base, and is
safe to repeat. It also resumes a backup that has halted, as after an accepted loss, with a new base.`,
		Example: `  jorvik backup start file:///mnt/backups/shop
  jorvik backup start s3://backups/shop --recipient "$(age-keygen -y key.txt)"`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), validateBackupURL, func(cmd *cobra.Command, _ []string) error {
			// An empty value is usually a failed substitution, and must not start a backup in plaintext.
			if _, err := archive.ParseRecipient(recipient); cmd.Flags().Changed("recipient") && err != nil {
				return newUsageError("--recipient: %w", err)
			}
			return nil
		}),
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		backup, err := store.StartContinuousBackup(cmd.Context(), cmd.Flags().Arg(0), recipient)
		if err != nil {
			return err
		}
		return flags.writeEffect(cmd, backup, formatContinuousBackup(backup))
	})
	cmd.Flags().StringVar(&recipient, "recipient", "", "encrypt the data for this `AGE_PUBLIC_KEY`")
	return cmd
}

func newBackupStatusCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:     "status",
		Short:   "Show which times the continuous backup can restore",
		Example: "  jorvik backup status --json",
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		backup, err := store.GetContinuousBackup(cmd.Context())
		if err != nil {
			return err
		}
		return flags.writeResult(cmd, backup, formatContinuousBackup(backup))
	})
}

func newBackupStopCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "stop",
		Short: "End the continuous backup",
		Long: `Wait up to 6 s (20 s on a slow destination) for the changes until now, end the backup, and show which times
it can restore. It exits with 1 if it has ended without the latest changes, and so does each repeat.
It deletes nothing.`,
		Example: "  jorvik backup stop",
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		backup, err := store.StopContinuousBackup(cmd.Context())
		if err != nil {
			return err
		}
		if err := flags.writeEffect(cmd, backup, formatContinuousBackup(backup)); err != nil || backup.Error == "" {
			return err
		}
		return fmt.Errorf("the backup has stopped without the latest changes: %s", backup.Error)
	})
}

func formatContinuousBackup(backup *jorvikv1.ContinuousBackup) string {
	if backup.Url == "" {
		return "no continuous backup has been started"
	}
	state := "stopped"
	if backup.IsWritingBase {
		state = "running, and writing a base"
	} else if backup.IsRunning {
		state = "running"
	}
	lines := []string{"url:\t" + backup.Url, "state:\t" + state, "encrypted for:\t" + cmp.Or(backup.Recipient, "not encrypted")}
	if backup.RecoverableUntil == nil {
		lines = append(lines, "recoverable:\tnothing, because the destination has no complete base for the latest changes")
	} else {
		lines = append(lines, "recoverable from:\t"+formatBackupTime(backup.RecoverableFrom.AsTime()),
			"recoverable until:\t"+formatBackupTime(backup.RecoverableUntil.AsTime()))
	}
	if backup.IsRunning {
		lines = append(lines, fmt.Sprintf("lag:\t%v", time.Duration(backup.LagMs)*time.Millisecond))
	}
	if backup.Error != "" {
		lines = append(lines, "error:\t"+backup.Error)
	}
	return strings.Join(lines, "\n")
}

func newBackupPruneCommand() *cobra.Command {
	var beforeText string
	flags := new(clientFlags)
	cmd := &cobra.Command{
		Use:   "prune URL",
		Short: "Delete what no time from --before on needs",
		Long: `Delete everything older than the last base that precedes --before. Every time from then on stays
recoverable. It first reads all of that base, and deletes nothing if it is damaged. The command accesses URL
itself, and needs no cluster and no identity. It is safe beside a running backup, and to repeat.`,
		Example: `  jorvik backup prune s3://backups/shop --before "$(date -u -d '7 days ago' +%FT%TZ)"`,
		Args:    cobra.MatchAll(cobra.ExactArgs(1), validateBackupURL),
		RunE: func(cmd *cobra.Command, args []string) error {
			before, err := parseBackupTime("before", beforeText)
			if err != nil {
				return err
			}
			if time.Until(before) > maxPruneLead {
				return newUsageError("--before is %s, which is in the future; it names the oldest time to keep", beforeText)
			}
			store, err := objectstore.Open(args[0])
			if err != nil {
				return err
			}
			result, err := archive.Prune(cmd.Context(), store, before)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			return flags.writeEffect(cmd, result, fmt.Sprintf("deleted %d objects, %.1f MB; the backup starts at %s",
				result.DeletedObjectCount, float64(result.DeletedBytes)/1e6, formatBackupTime(result.RecoverableFrom)))
		},
	}
	cmd.Flags().StringVar(&beforeText, "before", "", "the oldest `TIME` to keep, in RFC 3339 form")
	cmd.Flags().BoolVar(&flags.outputJSON, "json", false, "print the result as JSON")
	requireFlags(cmd, "before")
	return cmd
}
