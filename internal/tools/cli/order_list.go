package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

func newOrderListCommand() *cobra.Command {
	filter := &client.OrderFilter{}
	var limit uint
	cmd := newClientCommand(&cobra.Command{
		Use:   "list",
		Short: "List committed orders",
		Long:  "List committed orders of one snapshot, in no particular order without --newest-first. For all of them, use `jorvik export orders`.",
		Example: `  jorvik order list --shopper-id alice --newest-first
  jorvik order list --item-id lamp --state held --limit 20`,
		Args: cobra.NoArgs,
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		snapshotTS, err := store.GetSnapshotTimestamp(cmd.Context())
		if err != nil {
			return err
		}
		result := &jorvikv1.ListOrdersResponse{SnapshotTs: snapshotTS}
		var text strings.Builder
		text.WriteString("ORDER\tSHOPPER\tSTATE\tITEMS\tAMOUNT\tCOUPON\tSALE\tPLACED_AT")
		for order, err := range store.ListOrders(cmd.Context(), snapshotTS, *filter) {
			if err != nil {
				return err
			}
			if uint(len(result.Orders)) == limit {
				fmt.Fprintf(cmd.ErrOrStderr(), "more than %d orders match; raise --limit, or use `jorvik export orders`\n", limit)
				break
			}
			result.Orders = append(result.Orders, order)
			fmt.Fprintf(&text, "\n%s\t%s\t%s\t%s\t%d\t%s\t%s\t%s", order.OrderId, order.ShopperId, formatOrderState(order.State),
				formatOrderLines(order.Lines), order.Amount, cmp.Or(order.CouponCode, "-"), cmp.Or(order.SaleId, "-"), formatTimestamp(order.CommitTs))
		}
		return flags.writeResult(cmd, result, text.String())
	})
	addOrderFilterFlags(cmd, filter)
	cmd.Flags().BoolVar(&filter.NewestFirst, "newest-first", false, "sort by the time of placement; needs --shopper-id")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if filter.NewestFirst && filter.ShopperID == "" {
			return newUsageError("--newest-first needs --shopper-id")
		}
		return nil
	}
	cmd.Flags().UintVar(&limit, "limit", 1000, "list at most `N` orders")
	return cmd
}

func addOrderFilterFlags(cmd *cobra.Command, filter *client.OrderFilter) {
	addFilterFlag(cmd, &filter.ShopperID, "shopper-id", "only orders of the shopper `ID`")
	addFilterFlag(cmd, &filter.ItemID, "item-id", "only orders that contain the item `ID`")
	addFilterFlag(cmd, &filter.SaleID, "sale-id", "only orders of the sale `ID`")
	cmd.Flags().Func("state", "only orders in `STATE`: held, captured, cancelled or expired", func(name string) error {
		filter.State = jorvikv1.OrderState(jorvikv1.OrderState_value[orderStatePrefix+strings.ToUpper(name)])
		if filter.State == jorvikv1.OrderState_ORDER_STATE_UNSPECIFIED {
			return errors.New("expected held, captured, cancelled or expired")
		}
		return nil
	})
}
