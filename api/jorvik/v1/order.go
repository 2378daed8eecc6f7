package jorvikv1

import "cmp"

// IsReleased reports whether an order in this state has returned its stock, funds and purchase allowance.
func (x OrderState) IsReleased() bool {
	return x == OrderState_ORDER_STATE_CANCELLED || x == OrderState_ORDER_STATE_EXPIRED
}

// ComputeHoldTimeoutMs returns the hold_timeout_ms with which the order was placed.
func (x *Order) ComputeHoldTimeoutMs() uint32 {
	if x.GetExpiresAt() == nil {
		return 0
	}
	return uint32(cmp.Or(x.OriginalExpiresAt, x.ExpiresAt).AsTime().Sub(x.PlacedAt.AsTime()).Milliseconds())
}

// GetChangeTS returns the timestamp of the order's placement or latest change.
func (x *Order) GetChangeTS() uint64 {
	return max(x.GetCommitTs(), x.GetStateCommitTs(), x.GetRefundCommitTs(), x.GetReleaseCommitTs(), x.GetExtensionCommitTs())
}

// GetUnreleasedAmount returns the amount of the order's hold, which a capture, cancellation or expiry covers.
func (x *Order) GetUnreleasedAmount() int64 { return x.Amount - x.ReleasedAmount }

// GetUnreleasedQuantity is GetUnreleasedAmount for the units of one of the order's lines.
func (x *Order) GetUnreleasedQuantity(line *OrderLine) int64 {
	return line.Quantity - GetReturnedQuantity(x.ReleasedLines, line.ItemId)
}

// ReturnRequest is a RefundOrderRequest or a ReleaseOrderRequest. Both return a part of an order.
type ReturnRequest interface {
	GetRequestId() string
	GetOrderId() string
	GetAmount() int64
	GetReturnedLines() []*ReturnedLine
	GetReason() string
}

// GetReturnedQuantity returns the quantity of itemID in lines, or 0.
func GetReturnedQuantity(lines []*ReturnedLine, itemID string) int64 {
	for _, line := range lines {
		if line.ItemId == itemID {
			return line.Quantity
		}
	}
	return 0
}

// BuildRequest returns the placement that has the order's contents. It shares the order's lines and metadata.
func (x *Order) BuildRequest() *PlaceOrderRequest {
	return &PlaceOrderRequest{
		OrderId: x.OrderId, ShopperId: x.ShopperId, Lines: x.Lines, CouponCode: x.CouponCode, SaleId: x.SaleId,
		Amount: x.Amount, IsFree: x.Amount == 0, HoldTimeoutMs: x.ComputeHoldTimeoutMs(), Metadata: x.Metadata,
	}
}

// IsEqual reports whether other has the same fields. An absent amount differs from 0.
func (x *OrderLine) IsEqual(other *OrderLine) bool {
	return x.ItemId == other.ItemId && x.Quantity == other.Quantity && x.PerShopperLimit == other.PerShopperLimit &&
		(x.Amount == nil) == (other.Amount == nil) && x.GetAmount() == other.GetAmount()
}
