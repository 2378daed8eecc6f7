package order

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// ValidateIdentifier returns an INVALID_ARGUMENT error that names field, unless
// identifier is well formed.
func ValidateIdentifier(field, identifier string) error {
	if defect := findIdentifierDefect(identifier); defect != "" {
		return newInvalidError("%s %s", field, defect)
	}
	return nil
}

// GetEchoedID returns identifier as a result may repeat it: empty if it exceeds maxSize or is not
// UTF-8, which would make the client's decoder reject the other results too.
func GetEchoedID(identifier string, maxSize int) string {
	if len(identifier) > maxSize || !utf8.ValidString(identifier) {
		return ""
	}
	return identifier
}

func validateOptionalIdentifier(field, identifier string) error {
	if identifier == "" {
		return nil
	}
	return ValidateIdentifier(field, identifier)
}

// validateElement validates an identifier in a repeated field. The format has
// one verb, for index.
func validateElement(fieldFormat string, index int, identifier string) error {
	if defect := findIdentifierDefect(identifier); defect != "" {
		return newInvalidError(fieldFormat+" %s", index, defect)
	}
	return nil
}

func findIdentifierDefect(identifier string) string {
	switch {
	case identifier == "":
		return "is required"
	case len(identifier) > jorvikv1.MaxIdentifierSize:
		return fmt.Sprintf("has %d bytes; the maximum is %d", len(identifier), jorvikv1.MaxIdentifierSize)
	case isPrintableASCII(identifier):
		return ""
	case !utf8.ValidString(identifier):
		return fmt.Sprintf("%q is not valid UTF-8", identifier)
	case strings.ContainsFunc(identifier, unicode.IsControl):
		return fmt.Sprintf("%q contains a control character", identifier)
	}
	return ""
}

func isPrintableASCII(text string) bool {
	for index := range len(text) {
		if text[index] < ' ' || text[index] > '~' {
			return false
		}
	}
	return true
}

func validatePlacement(request *jorvikv1.PlaceOrderRequest) error {
	if err := ValidateIdentifier("order_id", request.OrderId); err != nil {
		return err
	}
	if err := ValidateIdentifier("shopper_id", request.ShopperId); err != nil {
		return err
	}
	if err := validateOptionalIdentifier("coupon_code", request.CouponCode); err != nil {
		return err
	}
	if err := validateOptionalIdentifier("sale_id", request.SaleId); err != nil {
		return err
	}
	switch {
	case request.Amount < 0:
		return newInvalidError("amount is %d; the minimum is 0", request.Amount)
	case request.Amount == 0 && !request.IsFree:
		return newInvalidError("amount is 0 or absent; set it, or set is_free for an order without a charge")
	case request.Amount > 0 && request.IsFree:
		return newInvalidError("amount is %d, but is_free is set", request.Amount)
	}
	return validateLines(request.Lines)
}

func validateLines(lines []*jorvikv1.OrderLine) error {
	const smallCartLineCount = 4
	if len(lines) == 0 || len(lines) > jorvikv1.MaxLineCount {
		return newInvalidError("lines must have 1 to %d elements", jorvikv1.MaxLineCount)
	}
	// seenHashes spares most lines of a large cart the comparison with all earlier ones.
	var seenHashes [16]uint64
	for index, line := range lines {
		if err := validateElement("lines[%d].item_id", index, line.GetItemId()); err != nil {
			return err
		}
		if line.Quantity < 1 {
			return newInvalidError("lines[%d].quantity is %d; the minimum is 1", index, line.Quantity)
		}
		if line.PerShopperLimit < 0 {
			return newInvalidError("lines[%d].per_shopper_limit is %d; the minimum is 0", index, line.PerShopperLimit)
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
				return newInvalidError("lines[%d].item_id %q repeats lines[%d].item_id", index, line.ItemId, earlierIndex)
			}
		}
	}
	return nil
}

func validateBatchSize(field string, count int) error {
	if count > jorvikv1.MaxBatchSize {
		return newInvalidError("the request has %d %s; the maximum is %d", count, field, jorvikv1.MaxBatchSize)
	}
	return nil
}

func newInvalidError(format string, args ...any) error {
	return status.Errorf(codes.InvalidArgument, format, args...)
}

func validateIdentifiers(field string, identifiers []string) error {
	if err := validateBatchSize(field, len(identifiers)); err != nil {
		return err
	}
	for index, identifier := range identifiers {
		if defect := findIdentifierDefect(identifier); defect != "" {
			return newInvalidError("%s[%d] %s", field, index, defect)
		}
	}
	return nil
}
