package rules

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func newLines(count int) (lines []*jorvikv1.OrderLine) {
	for index := range count {
		lines = append(lines, &jorvikv1.OrderLine{ItemId: fmt.Sprintf("catalog-item-%04d", index), Quantity: 1})
	}
	return lines
}

func TestRepeatedItemIsFoundInCartsOfEverySize(t *testing.T) {
	for count := 1; count < jorvikv1.MaxLineCount; count++ {
		lines := newLines(count)
		require.NoError(t, validateLines(lines))
		for index, repeated := range lines {
			require.ErrorContains(t, validateLines(append(lines, repeated)), fmt.Sprintf("repeats lines[%d]", index))
		}
	}
}

func BenchmarkValidateLargestCart(b *testing.B) {
	lines := newLines(jorvikv1.MaxLineCount)
	for b.Loop() {
		if err := validateLines(lines); err != nil {
			b.Fatal(err)
		}
	}
}

func TestValidationNamesTheField(t *testing.T) {
	type request = jorvikv1.PlaceOrderRequest
	for expected, change := range map[string]func(*request){
		"order_id is required":               func(r *request) { r.OrderId = "" },
		"order_id has 129 bytes":             func(r *request) { r.OrderId = strings.Repeat("語", 43) },
		`shopper_id "a\x03b" contains a`:     func(r *request) { r.ShopperId = "a\x03b" },
		`coupon_code "\u0085" contains a`:    func(r *request) { r.CouponCode = "\u0085" },
		`sale_id "\xff" is not valid UTF-8`:  func(r *request) { r.SaleId = "\xff" },
		"amount is -1":                       func(r *request) { r.Amount = -1 },
		"lines must have 1 to 100":           func(r *request) { r.Lines = nil },
		"lines must have 1 to 100 elements":  func(r *request) { r.Lines = slices.Repeat(r.Lines, 101) },
		"lines[0].item_id is required":       func(r *request) { r.Lines[0] = nil },
		"lines[0].quantity is 0":             func(r *request) { r.Lines[0].Quantity = 0 },
		"lines[0].per_shopper_limit is -1":   func(r *request) { r.Lines[0].PerShopperLimit = -1 },
		"lines[0].amount is -1":              func(r *request) { r.Lines[0].Amount = new(int64(-1)) },
		"add up to 0, but amount is 1":       func(r *request) { r.Lines[0].Amount = new(int64(0)) },
		"add up to more than amount":         func(r *request) { r.Lines[0].Amount = new(int64(2)) },
		"only one of lines[0] and lines[1]":  func(r *request) { r.Lines = newLines(2); r.Lines[1].Amount = new(int64(1)) },
		"exceed the maximum of 1024 bytes":   func(r *request) { r.Metadata = map[string]string{"k": strings.Repeat("v", 1024)} },
		"metadata is not valid UTF-8":        func(r *request) { r.Metadata = map[string]string{"k": "\xff"} },
		`lines[1].item_id "i" repeats lines`: func(r *request) { r.Lines = slices.Repeat(r.Lines, 2) },
	} {
		invalid := &request{OrderId: "o", ShopperId: "s", Amount: 1, Lines: []*jorvikv1.OrderLine{{ItemId: "i", Quantity: 1}}}
		change(invalid)
		err := ValidatePlacement(invalid)
		require.Equal(t, codes.InvalidArgument, status.Code(err), expected)
		require.ErrorContains(t, err, expected)
	}
}
