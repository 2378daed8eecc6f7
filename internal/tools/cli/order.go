package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

var errNotCommitted = errors.New("the order did not commit")

func newOrderCommand() *cobra.Command {
	return newGroupCommand("order", "Place, resolve, read, capture and cancel orders",
		newOrderPlaceCommand(),
		newOrderListCommand(),
		newOrderResolveCommand(),
		newOrderIDCommand("get", "Show an order, or its rejected or aborted outcome", getOrder),
		newOrderIDCommand("capture", "Consume the payment hold of a committed order", captureOrder),
		newOrderIDCommand("cancel", "Return an order's stock and funds; abort the order if it has no outcome", cancelOrder),
		newOrderExtendHoldCommand(),
		newOrderReleaseCommand(),
		newOrderRefundCommand(),
		newOrderBatchCommand("capture", (*client.Client).BatchCaptureOrders),
		newOrderBatchCommand("cancel", (*client.Client).BatchCancelOrders),
	)
}

// newOrderIDCommand returns a subcommand whose only parameter is --order-id.
func newOrderIDCommand(name, summary string, run func(*cobra.Command, *client.Client, *clientFlags, string) error) *cobra.Command {
	var orderID string
	cmd := newClientCommand(&cobra.Command{
		Use:     name + " --order-id ID",
		Short:   summary,
		Example: "  jorvik order " + name + " --order-id order-1",
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		return run(cmd, store, flags, orderID)
	})
	cmd.Flags().StringVar(&orderID, "order-id", "", "the order's `ID`")
	requireFlags(cmd, "order-id")
	return cmd
}

// newOrderResolveCommand returns a command that exits with exitFailure only for an ID that holds nothing.
func newOrderResolveCommand() *cobra.Command {
	var isAnswered bool
	cmd := newOrderIDCommand("resolve", "Return an order's final outcome; abort the order if it has none",
		func(cmd *cobra.Command, store *client.Client, flags *clientFlags, orderID string) error {
			outcome, state, err := store.ResolveOrderWithState(cmd.Context(), orderID)
			if isAnswered = err == nil || status.Code(err) == codes.InvalidArgument; err != nil {
				return err
			}
			return writeOutcome(cmd, flags, orderID, outcome, state)
		})
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := run(cmd, args)
		if isAnswered || getExitStatus(err) != exitFailure {
			return err
		}
		return fmt.Errorf("%w: %w", client.ErrUnknown, err)
	}
	return cmd
}

func newOrderExtendHoldCommand() *cobra.Command {
	var expiresAt *timestamppb.Timestamp
	cmd := newOrderIDCommand("extend-hold", "Move a held order's deadline to a later time",
		func(cmd *cobra.Command, store *client.Client, flags *clientFlags, orderID string) error {
			order, err := store.ExtendHold(cmd.Context(), orderID, expiresAt.AsTime())
			if err != nil {
				return err
			}
			return flags.writeEffect(cmd, &jorvikv1.ExtendHoldResponse{Order: order}, formatOrder(order))
		})
	cmd.Use += " --expires-at TIME"
	cmd.Example += " --expires-at 2030-11-11T00:30:00Z"
	addTimeFlag(cmd, &expiresAt, "expires-at", "keep the hold until `TIME`, in RFC 3339 form")
	requireFlags(cmd, "expires-at")
	return cmd
}

func getOrder(cmd *cobra.Command, store *client.Client, flags *clientFlags, orderID string) error {
	outcome, err := store.GetOutcome(cmd.Context(), orderID)
	if status.Code(err) == codes.NotFound {
		return fmt.Errorf("order %q has no outcome; if it was sent, it may still commit until `jorvik order resolve` decides it", orderID)
	}
	if err != nil {
		return err
	}
	if client.GetOutcomeStatus(outcome) != client.StatusCommitted {
		return writeOutcome(cmd, flags, orderID, outcome, jorvikv1.OrderState_ORDER_STATE_UNSPECIFIED)
	}
	snapshot, err := store.ReadSnapshot(cmd.Context(), &jorvikv1.ReadSnapshotRequest{OrderIds: []string{orderID}})
	if err != nil {
		return err
	}
	if len(snapshot.Orders) == 0 {
		return fmt.Errorf("order %q committed at %d, but is absent from snapshot %d", orderID, outcome.CommitTs, snapshot.SnapshotTs)
	}
	// CancelOrderResponse is the message that holds both an order and its outcome.
	result := &jorvikv1.CancelOrderResponse{Order: snapshot.Orders[0], Outcome: outcome}
	return flags.writeResult(cmd, result, formatOrder(result.Order))
}

func captureOrder(cmd *cobra.Command, store *client.Client, flags *clientFlags, orderID string) error {
	order, err := store.CaptureOrder(cmd.Context(), orderID)
	if err != nil {
		return err
	}
	return flags.writeEffect(cmd, &jorvikv1.CaptureOrderResponse{Order: order}, formatOrder(order))
}

func cancelOrder(cmd *cobra.Command, store *client.Client, flags *clientFlags, orderID string) error {
	response, err := store.CancelOrder(cmd.Context(), orderID)
	if err != nil {
		return err
	}
	if response.Order == nil {
		return flags.writeEffect(cmd, response, formatOutcome(orderID, response.Outcome))
	}
	return flags.writeEffect(cmd, response, formatOrder(response.Order))
}

// writeOutcome writes outcome and state, and returns an error unless the order is held or captured.
func writeOutcome(cmd *cobra.Command, flags *clientFlags, orderID string, outcome *jorvikv1.Outcome, state jorvikv1.OrderState) error {
	text, failure := formatOutcome(orderID, outcome), errNotCommitted
	if client.GetOutcomeStatus(outcome) == client.StatusCommitted {
		text, failure = text+"\nstate\t"+formatOrderState(state), nil
		if state != jorvikv1.OrderState_ORDER_STATE_HELD && state != jorvikv1.OrderState_ORDER_STATE_CAPTURED {
			failure = fmt.Errorf("the order committed, and is now %s", formatOrderState(state))
		}
	}
	response := &jorvikv1.PlaceOrderResponse{Outcome: outcome, State: state}
	if failure == nil {
		return flags.writeEffect(cmd, response, text)
	}
	return errors.Join(failure, flags.writeResult(cmd, response, text))
}

func formatOutcome(orderID string, outcome *jorvikv1.Outcome) string {
	outcomeStatus := client.GetOutcomeStatus(outcome)
	text := fmt.Sprintf("order_id\t%s\noutcome\t%v", orderID, outcomeStatus)
	switch outcomeStatus {
	case client.StatusCommitted:
		text += fmt.Sprintf("\ncommit_ts\t%d\nplaced_at\t%s", outcome.CommitTs, formatTimestamp(outcome.CommitTs))
	case client.StatusRejected:
		text += "\nreason\t" + strings.ToLower(strings.TrimPrefix(outcome.RejectReason.String(), "REJECT_REASON_"))
	}
	return text + formatOptionalField("item_id", outcome.GetItemId())
}

func formatOrder(order *jorvikv1.Order) string {
	return formatOutcome(order.OrderId, &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, CommitTs: order.CommitTs}) +
		fmt.Sprintf("\nstate\t%s\nshopper_id\t%s\nitems\t%s\namount\t%d",
			formatOrderState(order.State), order.ShopperId, formatOrderLines(order.Lines), order.Amount) +
		formatOptionalField("coupon_code", order.CouponCode) + formatOptionalField("sale_id", order.SaleId) +
		formatOptionalField("expires_at", formatExpiry(order)) + formatOptionalField("line_amounts", formatLineAmounts(order.Lines)) +
		formatOptionalField("metadata", formatMetadata(order.Metadata)) + formatReturns(order)
}

func formatLineAmounts(lines []*jorvikv1.OrderLine) string {
	var texts []string
	for _, line := range lines {
		if line.Amount != nil {
			texts = append(texts, fmt.Sprintf("%s=%d", line.ItemId, *line.Amount))
		}
	}
	return strings.Join(texts, " ")
}

// formatMetadata returns a JSON object on one line, or nothing if metadata is empty.
func formatMetadata(metadata map[string]string) string {
	if len(metadata) == 0 {
		return ""
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(metadata) // Strings always encode.
	return strings.TrimSuffix(text.String(), "\n")
}

// formatExpiry returns nothing for a hold without a timeout.
func formatExpiry(order *jorvikv1.Order) string { return formatOptionalTime(order.ExpiresAt) }

func formatOptionalField(name, value string) string {
	if value == "" {
		return ""
	}
	return "\n" + name + "\t" + value
}

type orderLine interface {
	GetItemId() string
	GetQuantity() int64
}

func formatOrderLines[Line orderLine](lines []Line) string {
	texts := make([]string, len(lines))
	for index, line := range lines {
		texts[index] = fmt.Sprintf("%s=%d", line.GetItemId(), line.GetQuantity())
	}
	return strings.Join(texts, " ")
}

const orderStatePrefix = "ORDER_STATE_"

func formatOrderState(state jorvikv1.OrderState) string {
	return strings.ToLower(strings.TrimPrefix(state.String(), orderStatePrefix))
}
