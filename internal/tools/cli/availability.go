package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

func newSetAvailabilityCommand() *cobra.Command {
	var request jorvikv1.SetAvailabilityRequest
	cmd := newAvailabilityCommand(&request, &cobra.Command{
		Use:   "set-availability --request-id ID --item-id ID...",
		Short: "Open, pause or close the sale of items, once per request ID",
		Long:  "Changes the given fields of every listed item. A flag that is left out keeps its field.",
		Example: "  jorvik item set-availability --request-id midnight --item-id lamp --item-id rug --opens-at 2030-11-11T00:00:00Z\n" +
			"  jorvik item set-availability --request-id no-end --item-id lamp --clear-closes-at",
	})
	addTimeFlag(cmd, &request.OpensAt, "opens-at", "reject orders before `TIME`, in RFC 3339 form")
	addTimeFlag(cmd, &request.ClosesAt, "closes-at", "reject orders from `TIME` on, in RFC 3339 form")
	cmd.Flags().BoolVar(&request.ClearOpensAt, "clear-opens-at", false, "remove the opening time")
	cmd.Flags().BoolVar(&request.ClearClosesAt, "clear-closes-at", false, "remove the closing time")
	isPaused := cmd.Flags().Bool("paused", false, "reject all orders; --paused=false ends that")
	cmd.MarkFlagsMutuallyExclusive("opens-at", "clear-opens-at")
	cmd.MarkFlagsMutuallyExclusive("closes-at", "clear-closes-at")
	cmd.PreRun = func(cmd *cobra.Command, _ []string) {
		if cmd.Flags().Changed("paused") {
			request.Paused = isPaused
		}
	}
	return cmd
}

func newPauseCommand() *cobra.Command {
	return newAvailabilityCommand(&jorvikv1.SetAvailabilityRequest{Paused: new(true)}, &cobra.Command{
		Use:     "pause --request-id ID --item-id ID...",
		Short:   "Reject all orders of items, and keep their sale windows",
		Example: "  jorvik item pause --request-id pause-1 --item-id lamp --item-id rug",
	})
}

func newResumeCommand() *cobra.Command {
	return newAvailabilityCommand(&jorvikv1.SetAvailabilityRequest{Paused: new(false)}, &cobra.Command{
		Use:     "resume --request-id ID --item-id ID...",
		Short:   "End the pause of items, and keep their sale windows",
		Example: "  jorvik item resume --request-id resume-1 --item-id lamp --item-id rug",
	})
}

// newAvailabilityCommand makes cmd send request, with the request ID and the items of its flags.
func newAvailabilityCommand(request *jorvikv1.SetAvailabilityRequest, cmd *cobra.Command) *cobra.Command {
	cmd.Args = cobra.NoArgs
	cmd = newClientCommand(cmd, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		commitTS, err := store.SetAvailability(cmd.Context(), request)
		if err != nil {
			return fmt.Errorf("request %q: %w", request.RequestId, err)
		}
		return flags.writeEffect(cmd, &jorvikv1.SetAvailabilityResponse{CommitTs: commitTS}, formatCommittedRequest(request.RequestId, commitTS))
	})
	cmd.Flags().StringVar(&request.RequestId, "request-id", "", "unique `ID` of the change, which makes repeating it safe")
	cmd.Flags().StringArrayVar(&request.ItemIds, "item-id", nil, "`ID` of an item; repeatable")
	addReasonFlag(cmd, &request.Reason)
	requireFlags(cmd, "request-id", "item-id")
	return cmd
}

// formatAvailability returns a line for each limit that the item has.
func formatAvailability(item *jorvikv1.Item) (text string) {
	if item.OpensAt != nil {
		text += "\nopens_at\t" + formatTime(item.OpensAt.AsTime())
	}
	if item.ClosesAt != nil {
		text += "\ncloses_at\t" + formatTime(item.ClosesAt.AsTime())
	}
	if item.Paused {
		text += "\npaused\ttrue"
	}
	return text
}
