package rules

import (
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// ValidatePlacement returns an INVALID_ARGUMENT error unless request is well formed.
func ValidatePlacement(request *jorvikv1.PlaceOrderRequest) error {
	if err := schema.ValidateIdentifier("order_id", request.OrderId); err != nil {
		return err
	}
	if err := schema.ValidateIdentifier("shopper_id", request.ShopperId); err != nil {
		return err
	}
	if err := schema.ValidateOptionalIdentifier("coupon_code", request.CouponCode); err != nil {
		return err
	}
	if err := schema.ValidateOptionalIdentifier("sale_id", request.SaleId); err != nil {
		return err
	}
	switch {
	case request.Amount < 0:
		return apierror.NewInvalidError("amount is %d; the minimum is 0", request.Amount)
	case request.Amount == 0 && !request.IsFree:
		return apierror.NewInvalidError("amount is 0 or absent; set it, or set is_free for an order without a charge")
	case request.Amount > 0 && request.IsFree:
		return apierror.NewInvalidError("amount is %d, but is_free is set", request.Amount)
	}
	if err := validateLines(request.Lines); err != nil {
		return err
	}
	if err := validateLineAmounts(request); err != nil || len(request.Metadata) == 0 {
		return err
	}
	return validateMetadata(request.Metadata)
}

func validateLineAmounts(request *jorvikv1.PlaceOrderRequest) error {
	hasAmounts, remainder := request.Lines[0].Amount != nil, request.Amount
	for index, line := range request.Lines {
		switch amount := line.GetAmount(); {
		case hasAmounts != (line.Amount != nil):
			return apierror.NewInvalidError("only one of lines[0] and lines[%d] has an amount; set it in all lines or in none", index)
		case amount < 0:
			return apierror.NewInvalidError("lines[%d].amount is %d; the minimum is 0", index, amount)
		case amount > remainder:
			return apierror.NewInvalidError("the amounts of the lines add up to more than amount, which is %d", request.Amount)
		default:
			remainder -= amount
		}
	}
	if hasAmounts && remainder > 0 {
		return apierror.NewInvalidError("the amounts of the lines add up to %d, but amount is %d", request.Amount-remainder, request.Amount)
	}
	return nil
}

func validateMetadata(metadata map[string]string) error {
	size, isText := 0, true
	for key, value := range metadata {
		size, isText = size+len(key)+len(value), isText && utf8.ValidString(key) && utf8.ValidString(value)
	}
	switch {
	case size > jorvikv1.MaxMetadataSize:
		return apierror.NewInvalidError("the keys and values of metadata exceed the maximum of %d bytes", jorvikv1.MaxMetadataSize)
	case !isText:
		return apierror.NewInvalidError("a key or value of metadata is not valid UTF-8")
	}
	return nil
}

func validateLines(lines []*jorvikv1.OrderLine) error {
	const smallCartLineCount = 4
	if len(lines) == 0 || len(lines) > jorvikv1.MaxLineCount {
		return apierror.NewInvalidError("lines must have 1 to %d elements", jorvikv1.MaxLineCount)
	}
	// seenHashes spares most lines of a large cart the comparison with all earlier ones.
	var seenHashes [16]uint64
	for index, line := range lines {
		if err := schema.ValidateElement("lines[%d].item_id", index, line.GetItemId()); err != nil {
			return err
		}
		if line.Quantity < 1 {
			return apierror.NewInvalidError("lines[%d].quantity is %d; the minimum is 1", index, line.Quantity)
		}
		if line.PerShopperLimit < 0 {
			return apierror.NewInvalidError("lines[%d].per_shopper_limit is %d; the minimum is 0", index, line.PerShopperLimit)
		}
		if len(lines) > smallCartLineCount {
			hash := xxhash.Sum64String(line.ItemId)
			if word, bit := &seenHashes[hash/64%uint64(len(seenHashes))], uint64(1)<<(hash%64); *word&bit == 0 {
				*word |= bit
				continue
			}
		}
		for earlierIndex, earlier := range lines[:index] {
			if earlier.ItemId == line.ItemId {
				return apierror.NewInvalidError("lines[%d].item_id %q repeats lines[%d].item_id", index, line.ItemId, earlierIndex)
			}
		}
	}
	return nil
}
