package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

func newItemWatchCommand() *cobra.Command {
	var itemIDs []string
	cmd := newClientCommand(&cobra.Command{
		Use:     "watch --item-id ID...",
		Short:   "Show items whenever one of them changes, until interrupted",
		Example: "  jorvik item watch --item-id lamp --item-id rug",
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		writeResponse := newJSONLineWriter[*jorvikv1.WatchItemsResponse](cmd.OutOrStdout())
		if !flags.outputJSON {
			writeResponse = func(response *jorvikv1.WatchItemsResponse) error {
				line := formatTimestamp(response.SnapshotTs)
				for _, item := range response.Items {
					line += fmt.Sprintf(" %q=%d", item.ItemId, item.Stock)
				}
				_, err := fmt.Fprintln(cmd.OutOrStdout(), line)
				return err
			}
		}
		for response, err := range store.WatchItems(cmd.Context(), itemIDs) {
			if err == nil {
				err = writeResponse(response)
			}
			if err != nil && cmd.Context().Err() == nil {
				return err
			}
		}
		return nil
	})
	cmd.Flags().StringArrayVar(&itemIDs, "item-id", nil, "`ID` of an item; repeatable")
	requireFlags(cmd, "item-id")
	return cmd
}
