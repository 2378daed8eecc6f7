// Package ordertest builds requests for the tests of the packages in orders.
package ordertest

import (
	"pgregory.net/rapid"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

var identifiers = rapid.StringOfN(rapid.RuneFrom([]rune("ab /é語")), 1, -1, jorvikv1.MaxIdentifierSize)

// DrawRequest returns any valid placement of a few lines.
func DrawRequest(t *rapid.T) *jorvikv1.PlaceOrderRequest {
	optional := rapid.OneOf(rapid.Just(""), identifiers)
	request := &jorvikv1.PlaceOrderRequest{
		OrderId: identifiers.Draw(t, "order"), ShopperId: identifiers.Draw(t, "shopper"),
		CouponCode: optional.Draw(t, "coupon"), SaleId: optional.Draw(t, "sale"), Amount: rapid.Int64Min(0).Draw(t, "amount"),
		HoldTimeoutMs: rapid.OneOf(rapid.Just[uint32](0), rapid.Uint32()).Draw(t, "timeout"),
	}
	request.IsFree = request.Amount == 0
	for _, itemID := range rapid.SliceOfNDistinct(identifiers, 1, 6, rapid.ID).Draw(t, "items") {
		request.Lines = append(request.Lines, &jorvikv1.OrderLine{
			ItemId: itemID, Quantity: rapid.Int64Min(1).Draw(t, "quantity"), PerShopperLimit: rapid.Int64Min(0).Draw(t, "limit"),
		})
	}
	if rapid.Bool().Draw(t, "has line amounts") {
		remainder := request.Amount
		for _, line := range request.Lines[1:] {
			line.Amount = new(rapid.Int64Range(0, remainder).Draw(t, "line amount"))
			remainder -= *line.Amount
		}
		request.Lines[0].Amount = &remainder
	}
	request.Metadata = rapid.MapOfN(optional, optional, 0, 3).Draw(t, "metadata")
	return request
}

// NewRequest returns a placement of one unit.
func NewRequest(orderID string, amount int64) *jorvikv1.PlaceOrderRequest {
	return &jorvikv1.PlaceOrderRequest{
		OrderId:   orderID,
		ShopperId: "shopper",
		Amount:    amount,
		Lines:     []*jorvikv1.OrderLine{{ItemId: "item", Quantity: 1}},
	}
}
