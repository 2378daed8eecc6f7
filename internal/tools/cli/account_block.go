package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

func newBlockCommand() *cobra.Command {
	return newSetBlockedCommand(true, &cobra.Command{
		Use:     "block --request-id ID --shopper-id ID...",
		Short:   "Reject all new orders of shoppers, once per request ID",
		Example: `  jorvik account block --request-id bots-1 --shopper-id bot-7 --shopper-id bot-8 --reason "scripted orders"`,
	})
}

func newUnblockCommand() *cobra.Command {
	return newSetBlockedCommand(false, &cobra.Command{
		Use:     "unblock --request-id ID --shopper-id ID...",
		Short:   "Let blocked shoppers order again, once per request ID",
		Example: "  jorvik account unblock --request-id appeal-1 --shopper-id alice",
	})
}

func newSetBlockedCommand(isBlocked bool, cmd *cobra.Command) *cobra.Command {
	request := &jorvikv1.SetAccountsBlockedRequest{Blocked: isBlocked}
	cmd.Args = cobra.NoArgs
	cmd = newClientCommand(cmd, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		commitTS, err := store.SetAccountsBlocked(cmd.Context(), request)
		if err != nil {
			return fmt.Errorf("request %q: %w", request.RequestId, err)
		}
		return flags.writeEffect(cmd, &jorvikv1.SetAccountsBlockedResponse{CommitTs: commitTS}, formatCommittedRequest(request.RequestId, commitTS))
	})
	cmd.Flags().StringVar(&request.RequestId, "request-id", "", "unique `ID` of the change, which makes repeating it safe")
	cmd.Flags().StringArrayVar(&request.ShopperIds, "shopper-id", nil, "`ID` of a shopper; repeatable")
	addReasonFlag(cmd, &request.Reason)
	requireFlags(cmd, "request-id", "shopper-id")
	return cmd
}
