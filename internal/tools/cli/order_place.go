package cli

import (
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
	var items, limits, lineAmounts, metadata []string
	var holdTimeout time.Duration
	cmd := newClientCommand(&cobra.Command{
		Use:   "place --order-id ID --shopper-id ID --item ID[=QUANTITY]... --amount N",
		Short: "Place an order",
		Long: `Place an order and print its outcome and state. Repeating the command with the same --order-id is safe.
Exit status: 0 held or captured; 1 rejected, aborted, cancelled, expired or refused; 3 unknown.`,
		Example: `  jorvik order place --order-id order-1 --shopper-id alice --item lamp --amount 1999
  jorvik order place --order-id order-2 --shopper-id bob --item lamp=2 --item rug --amount 8997 \
    --coupon-code WELCOME-1 --sale-id midnight --per-shopper-limit lamp=2 --hold-timeout 15m \
    --line-amount lamp=3998 --line-amount rug=4999 --metadata channel=app`,
		Args: cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) (err error) {
			if request.HoldTimeoutMs = uint32(holdTimeout.Milliseconds()); time.Duration(request.HoldTimeoutMs)*time.Millisecond != holdTimeout {
				return fmt.Errorf("--hold-timeout is %v, expected whole milliseconds from 0 to %v", holdTimeout, math.MaxUint32*time.Millisecond)
			}
			request.IsFree = request.Amount == 0 // --amount is required.
			if request.Lines, err = parseOrderLines(items, limits); err != nil {
				return err
			}
			if request.Metadata, err = parseMetadata(metadata); err != nil {
				return err
			}
			return setLineFields(request.Lines, "--line-amount", lineAmounts, 0, func(line *jorvikv1.OrderLine, amount int64) {
				line.Amount = &amount
			})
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
	flags.StringArrayVar(&lineAmounts, "line-amount", nil, "the part of --amount for all units of an item, `ID=N`; for every item or none")
	flags.StringArrayVar(&metadata, "metadata", nil, "store `KEY=VALUE` with the order; repeatable")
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
	return lines, setLineFields(lines, "--per-shopper-limit", limits, 1, func(line *jorvikv1.OrderLine, limit int64) {
		line.PerShopperLimit = limit
	})
}

// setLineFields calls set with the line and the number of each of the arguments of flag, which have the form ID=N.
func setLineFields(lines []*jorvikv1.OrderLine, flag string, arguments []string, minNumber int64, set func(*jorvikv1.OrderLine, int64)) error {
	isSet := map[string]bool{}
	for _, argument := range arguments {
		itemID, number, err := parseItemCount(argument, minNumber)
		if err != nil {
			return fmt.Errorf("%s %q: %w", flag, argument, err)
		}
		index := slices.IndexFunc(lines, func(line *jorvikv1.OrderLine) bool { return line.ItemId == itemID })
		if index < 0 {
			return fmt.Errorf("%s %q: no --item has the ID %q", flag, argument, itemID)
		}
		if isSet[itemID] {
			return fmt.Errorf("%s %q: the flag repeats the item %q", flag, argument, itemID)
		}
		set(lines[index], number)
		isSet[itemID] = true
	}
	return nil
}

func parseMetadata(arguments []string) (map[string]string, error) {
	metadata := map[string]string{}
	for _, argument := range arguments {
		key, value, hasValue := strings.Cut(argument, "=")
		if _, isRepeated := metadata[key]; isRepeated || !hasValue {
			return nil, fmt.Errorf("--metadata %q: expected KEY=VALUE, with each key once", argument)
		}
		metadata[key] = value
	}
	return metadata, nil
}

func parseOrderLine(text string) (line *jorvikv1.OrderLine, err error) {
	line = &jorvikv1.OrderLine{ItemId: text, Quantity: 1}
	if strings.Contains(text, "=") {
		line.ItemId, line.Quantity, err = parseItemCount(text, 1)
	}
	return line, err
}

// parseItemCount splits at the last "=", because an item ID may contain one.
func parseItemCount(text string, minCount int64) (itemID string, count int64, err error) {
	index := strings.LastIndex(text, "=")
	count, err = strconv.ParseInt(text[index+1:], 10, 64)
	if index < 1 || err != nil || count < minCount {
		return "", 0, fmt.Errorf("expected ID=N, where N is an integer of at least %d", minCount)
	}
	return text[:index], count, nil
}
