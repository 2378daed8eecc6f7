package format

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// computeTables returns the rows that follow from the successful calls, if no hold has expired since its last call.
// The calls of one order, and those that set one item's availability, must be in the order of their commits.
func computeTables(calls []*recordedCall) *tables {
	expected := newTables()
	for _, call := range calls {
		if call.code == codes.OK {
			expected.applyCall(call)
		}
	}
	for _, order := range expected.orders {
		expected.chargeOrder(order)
	}
	return expected
}

func (e *tables) applyCall(call *recordedCall) {
	switch request := call.request.(type) {
	case *jorvikv1.CreateItemsRequest:
		for _, item := range request.Items {
			e.items[item.ItemId] = &jorvikv1.Item{ItemId: item.ItemId, Stock: item.Stock, TotalSupplied: item.Stock}
		}
	case *jorvikv1.CreateAccountsRequest:
		for _, account := range request.Accounts {
			id, balance := account.ShopperId, account.Balance
			e.accounts[id] = &jorvikv1.Account{ShopperId: id, Balance: balance, TotalFunded: balance}
		}
	case *jorvikv1.CreateCouponsRequest:
		for _, code := range request.CouponCodes {
			e.coupons[code] = &jorvikv1.Coupon{CouponCode: code}
		}
	case *jorvikv1.RevokeCouponsRequest:
		for _, code := range request.CouponCodes {
			e.coupons[code].Revoked = true
		}
	case *jorvikv1.SetAccountsBlockedRequest:
		for _, id := range request.ShopperIds {
			e.accounts[id].Blocked = request.Blocked
		}
	case *jorvikv1.AdjustStockRequest:
		e.items[request.ItemId].Stock += request.Delta
		e.items[request.ItemId].TotalSupplied += request.Delta
	case *jorvikv1.AdjustBalanceRequest:
		e.accounts[request.ShopperId].Balance += request.Delta
		e.accounts[request.ShopperId].TotalFunded += request.Delta
	case *jorvikv1.SetAvailabilityRequest:
		for _, id := range request.ItemIds {
			item := e.items[id]
			item.OpensAt, item.ClosesAt, item.Paused = request.OpensAt, request.ClosesAt, request.GetPaused()
		}
	case *jorvikv1.PlaceOrderRequest:
		if outcome := call.getOutcome(); outcome.Status == jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED {
			e.orders[request.OrderId] = newHeldOrder(request, outcome.CommitTs)
		}
	}
	if response, ok := call.response.(interface{ GetOrder() *jorvikv1.Order }); ok && response.GetOrder() != nil {
		e.orders[call.getOrderID()] = proto.CloneOf(response.GetOrder())
	}
}

func newHeldOrder(request *jorvikv1.PlaceOrderRequest, commitTS uint64) *jorvikv1.Order {
	order := &jorvikv1.Order{
		OrderId: request.OrderId, ShopperId: request.ShopperId, Lines: request.Lines, CouponCode: request.CouponCode,
		Amount: request.Amount, SaleId: request.SaleId, State: jorvikv1.OrderState_ORDER_STATE_HELD,
		CommitTs: commitTS, PlacedAt: timestamppb.New(getTime(commitTS)), Metadata: request.Metadata,
	}
	if request.HoldTimeoutMs != 0 {
		order.ExpiresAt = timestamppb.New(getTime(commitTS).Add(time.Duration(request.HoldTimeoutMs) * time.Millisecond))
	}
	return order
}

// chargeOrder applies the effect of order to its coupon, account and items.
func (e *tables) chargeOrder(order *jorvikv1.Order) {
	if order.CouponCode != "" {
		e.coupons[order.CouponCode].RedeemedByOrderId = order.OrderId
	}
	if isHeldOrCaptured(order) {
		e.accounts[order.ShopperId].Balance -= order.Amount - order.RefundedAmount - order.ReleasedAmount
	}
	for _, line := range order.Lines {
		e.items[line.ItemId].Stock -= countKeptUnits(order, line)
	}
}

func isHeldOrCaptured(order *jorvikv1.Order) bool {
	return order.State == jorvikv1.OrderState_ORDER_STATE_HELD || order.State == jorvikv1.OrderState_ORDER_STATE_CAPTURED
}

// countKeptUnits returns the units of line that no cancellation, expiry, release or refund has returned.
func countKeptUnits(order *jorvikv1.Order, line *jorvikv1.OrderLine) int64 {
	if !isHeldOrCaptured(order) {
		return 0
	}
	return line.Quantity - countReturnedUnits(order, line)
}

// countReturnedUnits returns the units of line that refunds and releases have returned.
func countReturnedUnits(order *jorvikv1.Order, line *jorvikv1.OrderLine) (count int64) {
	for _, returned := range slices.Concat(order.ReturnedLines, order.ReleasedLines) {
		if returned.ItemId == line.ItemId {
			count += returned.Quantity
		}
	}
	return count
}
