package rules

import (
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
	return validateLines(request.Lines)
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
