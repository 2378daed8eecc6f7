package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

func newOrderRefundCommand() *cobra.Command {
	var request jorvikv1.RefundOrderRequest
	var items []string
	cmd := newClientCommand(&cobra.Command{
		Use:     "refund --request-id ID --order-id ID",
		Short:   "Return funds and units of a captured order, once per request ID",
		Example: "  jorvik order refund --request-id return-1 --order-id order-1 --amount 1999 --item lamp=1",
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			lines, err := parseOrderLines(items, nil)
			for _, line := range lines {
				request.ReturnedLines = append(request.ReturnedLines, &jorvikv1.ReturnedLine{ItemId: line.ItemId, Quantity: line.Quantity})
			}
			return err
		},
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		response, err := store.RefundOrder(cmd.Context(), &request)
		if err != nil {
			return fmt.Errorf("request %q: %w", request.RequestId, err)
		}
		return flags.writeEffect(cmd, response, formatOrder(response.Order))
	})
	cmd.Flags().StringVar(&request.RequestId, "request-id", "", "unique `ID` of the refund, which makes repeating it safe")
	cmd.Flags().StringVar(&request.OrderId, "order-id", "", "the order's `ID`")
	cmd.Flags().Int64Var(&request.Amount, "amount", 0, "return `N` minor currency units to the balance")
	cmd.Flags().StringArrayVar(&items, "item", nil, "`ID[=QUANTITY]` that returns to stock; repeatable")
	addReasonFlag(cmd, &request.Reason)
	requireFlags(cmd, "request-id", "order-id")
	return cmd
}

func formatRefunds(order *jorvikv1.Order) string {
	if order.RefundCommitTs == 0 {
		return ""
	}
	return "\nrefunded_amount\t" + formatInteger(order.RefundedAmount) + formatOptionalField("returned_items", formatOrderLines(order.ReturnedLines))
}
