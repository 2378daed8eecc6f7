package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

const (
	lampPrice, rugPrice, wrongVasePrice = 1999, 4500, 45
	paymentTimeout                      = 15 * time.Minute
)

// sale is one week. It has its own lamp, coupons and bot, and shares the rug and the shoppers with the other weeks.
// Every request ID follows from what the request is for, so repeating a call is safe.
type sale struct {
	*shop
	id string
}

func (s *sale) getLampID() string { return s.id + "-lamp" }
func (s *sale) getBotID() string  { return s.id + "-bot" }
func (s *sale) getRugID() string  { return s.prefix + "rug" }

func (s *sale) runSteps(ctx context.Context) error {
	for _, step := range []func(context.Context) (report string, err error){
		s.openSale, s.stopLeakedCoupons, s.blockBot, s.correctStock, s.removeMispricedLine, s.settlePayments, s.closeSale,
	} {
		report, err := step(ctx)
		if err != nil {
			return err
		}
		fmt.Fprintln(s.output, " ", report)
	}
	return nil
}

func (s *sale) openSale(ctx context.Context) (string, error) {
	accounts := []*jorvikv1.Account{{ShopperId: s.prefix + "alice"}, {ShopperId: s.prefix + "bob"}, {ShopperId: s.getBotID()}}
	_, itemErr := s.store.CreateItems(ctx, []*jorvikv1.Item{{ItemId: s.getLampID()}, {ItemId: s.getRugID()}})
	_, accountErr := s.store.CreateAccounts(ctx, accounts)
	_, couponErr := s.store.CreateCoupons(ctx, []string{s.id + "-WELCOME", s.id + "-LEAK-1", s.id + "-LEAK-2"})
	err := errors.Join(itemErr, accountErr, couponErr)
	for _, account := range accounts {
		_, topUpErr := s.store.AdjustBalance(ctx, &jorvikv1.AdjustBalanceRequest{
			RequestId: s.id + "-top-up-" + account.ShopperId, ShopperId: account.ShopperId, Delta: 50_000, Reason: "card payment",
		})
		err = errors.Join(err, topUpErr)
	}
	for _, itemID := range []string{s.getLampID(), s.getRugID()} {
		_, deliveryErr := s.store.AdjustStock(ctx, &jorvikv1.AdjustStockRequest{
			RequestId: s.id + "-delivery-" + itemID, ItemId: itemID, Delta: 10, Reason: "delivery note",
		})
		err = errors.Join(err, deliveryErr)
	}
	return "10 lamps and 10 rugs are on sale.", cmp.Or(err, s.setPaused(ctx, "opening", false))
}

func (s *sale) stopLeakedCoupons(ctx context.Context) (string, error) {
	if err := s.placeOrder(ctx, s.newOrder("leak-1", s.getBotID(), s.id+"-LEAK-1", newLine(s.getRugID(), rugPrice)), 0); err != nil {
		return "", err
	}
	response, err := s.store.RevokeCoupons(ctx, []string{s.id + "-LEAK-1", s.id + "-LEAK-2"})
	if err != nil {
		return "", err
	}
	late := s.newOrder("leak-2", s.getBotID(), s.id+"-LEAK-2", newLine(s.getRugID(), rugPrice))
	return fmt.Sprintf("2 coupons leaked. %d was already redeemed, and the other is revoked.", len(response.AlreadyRedeemed)),
		s.placeOrder(ctx, late, jorvikv1.RejectReason_REJECT_REASON_COUPON_REVOKED)
}

func (s *sale) blockBot(ctx context.Context) (string, error) {
	_, err := s.store.SetAccountsBlocked(ctx, &jorvikv1.SetAccountsBlockedRequest{
		RequestId: s.id + "-block", ShopperIds: []string{s.getBotID()}, Blocked: true, Reason: "used a leaked coupon",
	})
	if err != nil {
		return "", err
	}
	held, err := s.listHeldOrders(ctx, client.OrderFilter{ShopperID: s.getBotID()})
	late := s.newOrder("bot", s.getBotID(), "", newLine(s.getLampID(), lampPrice))
	return fmt.Sprintf("The bot is blocked, and its %d held order is cancelled.", len(held)),
		errors.Join(err, s.cancelOrders(ctx, held), s.placeOrder(ctx, late, jorvikv1.RejectReason_REJECT_REASON_ACCOUNT_BLOCKED))
}

// correctStock learns that only 3 of the 10 lamps exist, when 8 are held. The earliest orders keep theirs.
func (s *sale) correctStock(ctx context.Context) (string, error) {
	newLampOrder := func(index int) *jorvikv1.PlaceOrderRequest {
		return s.newOrder(fmt.Sprint("lamp-", index), s.prefix+"alice", "", newLine(s.getLampID(), lampPrice))
	}
	for index := range 8 {
		if err := s.placeOrder(ctx, newLampOrder(index), 0); err != nil {
			return "", err
		}
	}
	_, err := s.store.AdjustStock(ctx, &jorvikv1.AdjustStockRequest{
		RequestId: s.id + "-count", ItemId: s.getLampID(), Delta: -7, AllowShortfall: true, Reason: "the warehouse has 3",
	})
	item, readErr := s.store.GetItem(ctx, &jorvikv1.GetItemRequest{ItemId: s.getLampID()})
	held, listErr := s.listHeldOrders(ctx, client.OrderFilter{ItemID: s.getLampID()})
	if err := errors.Join(err, readErr, listErr); err != nil {
		return "", err
	}
	// The cancelled units cover the shortfall, so none is sold again.
	return fmt.Sprintf("Only 3 lamps exist, and %d are held. The last %d orders are cancelled.", len(held), item.Shortfall),
		errors.Join(s.cancelOrders(ctx, held[len(held)-int(item.Shortfall):]),
			s.placeOrder(ctx, newLampOrder(8), jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT))
}

func (s *sale) removeMispricedLine(ctx context.Context) (string, error) {
	vaseID := s.id + "-vase"
	_, createErr := s.store.CreateItems(ctx, []*jorvikv1.Item{{ItemId: vaseID}})
	_, deliveryErr := s.store.AdjustStock(ctx, &jorvikv1.AdjustStockRequest{RequestId: s.id + "-delivery-" + vaseID, ItemId: vaseID, Delta: 1})
	cart := s.newOrder("cart", s.prefix+"bob", s.id+"-WELCOME", newLine(s.getRugID(), rugPrice), newLine(vaseID, wrongVasePrice))
	if err := errors.Join(createErr, deliveryErr, s.placeOrder(ctx, cart, 0)); err != nil {
		return "", err
	}
	_, err := s.store.ReleaseOrder(ctx, &jorvikv1.ReleaseOrderRequest{
		RequestId: s.id + "-mispriced", OrderId: cart.OrderId, Reason: "wrong price",
		Amount: wrongVasePrice, ReturnedLines: []*jorvikv1.ReturnedLine{{ItemId: vaseID, Quantity: 1}},
	})
	return "A mispriced vase is removed from a cart, which keeps its rug and its coupon.", err
}

// settlePayments gives a slow payment more time, captures every held order, and refunds a broken lamp.
func (s *sale) settlePayments(ctx context.Context) (string, error) {
	_, extendErr := s.store.ExtendHold(ctx, s.id+"-cart", time.Now().Add(2*paymentTimeout))
	held, err := s.listHeldOrders(ctx, client.OrderFilter{SaleID: s.id})
	for _, order := range held {
		_, captureErr := s.store.CaptureOrder(ctx, order.OrderId)
		err = errors.Join(err, captureErr)
	}
	_, refundErr := s.store.RefundOrder(ctx, &jorvikv1.RefundOrderRequest{
		RequestId: s.id + "-broken", OrderId: s.id + "-lamp-0", Amount: lampPrice, Reason: "broken in transit",
	})
	return fmt.Sprintf("%d orders are paid, one after an extension, and one is refunded.", len(held)), errors.Join(extendErr, err, refundErr)
}

// closeSale leaves one order unpaid, so the books also have a held amount.
func (s *sale) closeSale(ctx context.Context) (string, error) {
	err := s.placeOrder(ctx, s.newOrder("unpaid", s.prefix+"bob", "", newLine(s.getRugID(), rugPrice)), 0)
	return "The sale is closed, with one order still held.", cmp.Or(err, s.setPaused(ctx, "closing", true))
}

func (s *sale) setPaused(ctx context.Context, reason string, isPaused bool) error {
	_, err := s.store.SetAvailability(ctx, &jorvikv1.SetAvailabilityRequest{
		RequestId: s.id + "-" + reason, ItemIds: []string{s.getLampID(), s.getRugID()}, Paused: &isPaused, Reason: reason,
	})
	return err
}

func newLine(itemID string, price int64) *jorvikv1.OrderLine {
	return &jorvikv1.OrderLine{ItemId: itemID, Quantity: 1, Amount: &price}
}

func (s *sale) newOrder(name, shopperID, couponCode string, lines ...*jorvikv1.OrderLine) *jorvikv1.PlaceOrderRequest {
	request := &jorvikv1.PlaceOrderRequest{
		OrderId: s.id + "-" + name, SaleId: s.id, ShopperId: shopperID, CouponCode: couponCode, Lines: lines,
		HoldTimeoutMs: uint32(paymentTimeout.Milliseconds()),
	}
	for _, line := range lines {
		request.Amount += line.GetAmount()
	}
	return request
}

// placeOrder fails unless the order is rejected for expectedReason, or commits if that is 0.
func (s *sale) placeOrder(ctx context.Context, request *jorvikv1.PlaceOrderRequest, expectedReason jorvikv1.RejectReason) error {
	result := s.store.PlaceOrder(ctx, request)
	if result.Err != nil {
		return fmt.Errorf("order %q: %w", request.OrderId, result.Err)
	}
	if result.Outcome.GetRejectReason() != expectedReason {
		return fmt.Errorf("order %q has the reject reason %v, expected %v", request.OrderId, result.Outcome.GetRejectReason(), expectedReason)
	}
	return nil
}

// listHeldOrders returns the oldest first.
func (s *sale) listHeldOrders(ctx context.Context, filter client.OrderFilter) (orders []*jorvikv1.Order, err error) {
	filter.State = jorvikv1.OrderState_ORDER_STATE_HELD
	for order, err := range s.store.ListOrders(ctx, 0, filter) {
		if err != nil {
			return nil, err
		}
		orders = append(orders, order)
	}
	slices.SortFunc(orders, func(a, b *jorvikv1.Order) int { return cmp.Compare(a.CommitTs, b.CommitTs) })
	return orders, nil
}

func (s *sale) cancelOrders(ctx context.Context, orders []*jorvikv1.Order) error {
	for _, order := range orders {
		if _, err := s.store.CancelOrder(ctx, order.OrderId); err != nil {
			return err
		}
	}
	return nil
}
