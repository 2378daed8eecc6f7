package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

func newExpiryCommand() *cobra.Command {
	return newGroupCommand("expiry", "Control the expiry of restored holds", newClientCommand(&cobra.Command{
		Use:   "resume",
		Short: "Let the holds of a restored backup expire",
		Long: `A restored hold may have been paid after the backup, so it does not expire, and can be captured late.
Capture the orders that were paid, then run this command. Overdue holds then expire, and their units
can be sold again. It cannot be undone, and is safe to repeat.`,
		Example: "  jorvik expiry resume",
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		commitTS, err := store.ResumeExpiry(cmd.Context())
		if err != nil {
			return err
		}
		text := fmt.Sprintf("expiry resumed at commit_ts %d", commitTS)
		if commitTS == 0 {
			text = "the restore suspended no hold"
		}
		return flags.writeEffect(cmd, &jorvikv1.ResumeExpiryResponse{CommitTs: commitTS}, text)
	}))
}
