package cli

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

func newOrderPlaceCommand() *cobra.Command {
	request := &jorvikv1.PlaceOrderRequest{}
	var items, limits []string
	var holdTimeout time.Duration
	cmd := newClientCommand(&cobra.Command{
		Use:   "place --order-id ID --shopper-id ID --item ID[=QUANTITY]... --amount N",
		Short: "Place an order",
		Long: `Place an order and print its outcome and state. Repeating the command with the same --order-id is safe.
Exit status: 0 held or captured; 1 rejected, aborted, cancelled, expired or refused; 3 unknown.`,
		Example: `  jorvik order place --order-id order-1 --shopper-id alice --item lamp --amount 1999
  jorvik order place --order-id order-2 --shopper-id bob --item lamp=2 --item rug --amount 8997 \
    --coupon-code WELCOME-1 --sale-id midnight --per-shopper-limit lamp=2 --hold-timeout 15m`,
		Args: cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) (err error) {
			if request.HoldTimeoutMs = uint32(holdTimeout.Milliseconds()); time.Duration(request.HoldTimeoutMs)*time.Millisecond != holdTimeout {
				return fmt.Errorf("--hold-timeout is %v, expected whole milliseconds from 0 to %v", holdTimeout, math.MaxUint32*time.Millisecond)
			}
			request.IsFree = request.Amount == 0 // --amount is required.
			request.Lines, err = parseOrderLines(items, limits)
			return err
		},
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		switch result := store.PlaceOrder(cmd.Context(), request); result.Status {
		case client.StatusRefused:
			return fmt.Errorf("order %q was refused, and this command changed nothing: %w", request.OrderId, result.Err)
		case client.StatusUnknown:
			return fmt.Errorf("order %q: %w\nIt may have committed. Repeat this command, or run `jorvik order resolve`", request.OrderId, result.Err)
		default:
			return writeOutcome(cmd, flags, request.OrderId, result.Outcome, result.State)
		}
	})
	flags := cmd.Flags()
	flags.StringVar(&request.OrderId, "order-id", "", "unique `ID` of the order")
	flags.StringVar(&request.ShopperId, "shopper-id", "", "`ID` of the account that pays")
	flags.StringArrayVar(&items, "item", nil, "an order line, `ID[=QUANTITY]`; repeat it for a cart")
	flags.Int64Var(&request.Amount, "amount", 0, "hold `N` minor currency units of the shopper's balance")
	flags.StringVar(&request.CouponCode, "coupon-code", "", "redeem the one-time coupon `CODE`")
	flags.StringVar(&request.SaleId, "sale-id", "", "`ID` of the sale, which is the scope of --per-shopper-limit")
	flags.StringArrayVar(&limits, "per-shopper-limit", nil, "the most units of an item that the shopper may buy in the sale, `ID=N`")
	flags.DurationVar(&holdTimeout, "hold-timeout", 0, "expire the order if it is still held after `DURATION`; 0s means never")
	requireFlags(cmd, "order-id", "shopper-id", "item", "amount")
	return cmd
}

func parseOrderLines(items, limits []string) (lines []*jorvikv1.OrderLine, err error) {
	for _, item := range items {
		line, err := parseOrderLine(item)
		if err != nil {
			return nil, fmt.Errorf("--item %q: %w", item, err)
		}
		lines = append(lines, line)
	}
	hasLimit := map[string]bool{}
	for _, limit := range limits {
		itemID, count, err := parseItemCount(limit)
		if err != nil {
			return nil, fmt.Errorf("--per-shopper-limit %q: %w", limit, err)
		}
		index := slices.IndexFunc(lines, func(line *jorvikv1.OrderLine) bool { return line.ItemId == itemID })
		if index < 0 {
			return nil, fmt.Errorf("--per-shopper-limit %q: no --item has the ID %q", limit, itemID)
		}
		if hasLimit[itemID] {
			return nil, fmt.Errorf("--per-shopper-limit %q: the item %q already has a limit", limit, itemID)
		}
		lines[index].PerShopperLimit, hasLimit[itemID] = count, true
	}
	return lines, nil
}

func parseOrderLine(text string) (line *jorvikv1.OrderLine, err error) {
	line = &jorvikv1.OrderLine{ItemId: text, Quantity: 1}
	if strings.Contains(text, "=") {
		line.ItemId, line.Quantity, err = parseItemCount(text)
	}
	return line, err
}

// parseItemCount splits at the last "=", because an item ID may contain one.
func parseItemCount(text string) (itemID string, count int64, err error) {
	index := strings.LastIndex(text, "=")
	count, err = strconv.ParseInt(text[index+1:], 10, 64)
	if index < 1 || err != nil || count < 1 {
		return "", 0, errors.New("expected ID=N, where N is a positive integer")
	}
	return text[:index], count, nil
}
