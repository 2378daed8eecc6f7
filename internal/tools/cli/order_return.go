package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

func newOrderRefundCommand() *cobra.Command {
	return newOrderReturnCommand("refund", "captured", func(ctx context.Context, store *client.Client, flags *returnFlags) (returnResponse, error) {
		return store.RefundOrder(ctx, &jorvikv1.RefundOrderRequest{
			RequestId: flags.requestID, OrderId: flags.orderID, Amount: flags.amount, ReturnedLines: flags.lines, Reason: flags.reason,
		})
	})
}

func newOrderReleaseCommand() *cobra.Command {
	return newOrderReturnCommand("release", "held", func(ctx context.Context, store *client.Client, flags *returnFlags) (returnResponse, error) {
		return store.ReleaseOrder(ctx, &jorvikv1.ReleaseOrderRequest{
			RequestId: flags.requestID, OrderId: flags.orderID, Amount: flags.amount, ReturnedLines: flags.lines, Reason: flags.reason,
		})
	})
}

// returnFlags has the fields of a refund or a release.
type returnFlags struct {
	requestID, orderID, reason string
	amount                     int64
	lines                      []*jorvikv1.ReturnedLine
}

type returnResponse interface {
	proto.Message
	GetOrder() *jorvikv1.Order
}

func newOrderReturnCommand(name, state string, send func(context.Context, *client.Client, *returnFlags) (returnResponse, error)) *cobra.Command {
	var request returnFlags
	var items []string
	cmd := newClientCommand(&cobra.Command{
		Use:     name + " --request-id ID --order-id ID",
		Short:   "Return funds and units of a " + state + " order, once per request ID",
		Example: "  jorvik order " + name + " --request-id return-1 --order-id order-1 --amount 1999 --item lamp=1",
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			lines, err := parseOrderLines(items, nil)
			for _, line := range lines {
				request.lines = append(request.lines, &jorvikv1.ReturnedLine{ItemId: line.ItemId, Quantity: line.Quantity})
			}
			return err
		},
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		response, err := send(cmd.Context(), store, &request)
		if err != nil {
			return fmt.Errorf("request %q: %w", request.requestID, err)
		}
		return flags.writeEffect(cmd, response, formatOrder(response.GetOrder()))
	})
	cmd.Flags().StringVar(&request.requestID, "request-id", "", "unique `ID` of the "+name+", which makes repeating it safe")
	cmd.Flags().StringVar(&request.orderID, "order-id", "", "the order's `ID`")
	cmd.Flags().Int64Var(&request.amount, "amount", 0, "return `N` minor currency units to the balance")
	cmd.Flags().StringArrayVar(&items, "item", nil, "`ID[=QUANTITY]` that returns to stock; repeatable")
	addReasonFlag(cmd, &request.reason)
	requireFlags(cmd, "request-id", "order-id")
	return cmd
}

func formatReturns(order *jorvikv1.Order) (text string) {
	if order.ReleaseCommitTs != 0 {
		text += "\nreleased_amount\t" + formatInteger(order.ReleasedAmount) + formatOptionalField("released_items", formatOrderLines(order.ReleasedLines))
	}
	if order.RefundCommitTs != 0 {
		text += "\nrefunded_amount\t" + formatInteger(order.RefundedAmount) + formatOptionalField("returned_items", formatOrderLines(order.ReturnedLines))
	}
	return text
}
