package referencestore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// PlaceOrder implements OrderService.
func (s *Store) PlaceOrder(_ context.Context, request *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResponse, error) {
	defer s.lock()()
	return s.placeOrder(request)
}

func (s *Store) placeOrder(request *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResponse, error) {
	if request.IsFree != (request.Amount == 0) {
		return nil, status.Errorf(codes.InvalidArgument, "amount is %d, but is_free is %t", request.Amount, request.IsFree)
	}
	decided, exists := s.decisions[request.OrderId]
	if !exists {
		decided = decision{request, s.applyOrder(request)}
		s.decisions[request.OrderId] = decided
	} else if decided.request != nil && !proto.Equal(sortLines(decided.request), sortLines(request)) {
		return nil, status.Errorf(codes.AlreadyExists, "order %q has other contents", request.OrderId)
	}
	return &jorvikv1.PlaceOrderResponse{Outcome: decided.outcome, State: s.getState(request.OrderId)}, nil
}

func (s *Store) getState(orderID string) jorvikv1.OrderState {
	return s.orders.get(orderID, math.MaxUint64).GetState()
}

// sortLines returns a copy of request for comparisons, in which the order of lines does not count.
func sortLines(request *jorvikv1.PlaceOrderRequest) *jorvikv1.PlaceOrderRequest {
	sorted := proto.CloneOf(request)
	slices.SortFunc(sorted.Lines, func(a, b *jorvikv1.OrderLine) int { return cmp.Compare(a.ItemId, b.ItemId) })
	return sorted
}

// PlaceOrders implements OrderService.
func (s *Store) PlaceOrders(stream jorvikv1.OrderService_PlaceOrdersServer) error {
	var sequence uint64
	for {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		results := &jorvikv1.PlaceOrdersResponse{}
		// If each order queued for the mutex, a backlog of other calls would delay the orders many times as long as those.
		s.mutex.Lock()
		for _, request := range batch.Orders {
			s.advanceClock()
			response, err := s.placeOrder(request)
			results.Results = append(results.Results, &jorvikv1.PlaceOrderResult{
				OrderId: request.OrderId, Sequence: sequence, Outcome: response.GetOutcome(), State: response.GetState(),
				ErrorCode: int32(status.Code(err)),
			})
			sequence++
		}
		s.mutex.Unlock()
		if err := stream.Send(results); err != nil {
			return err
		}
	}
}

func (s *Store) applyOrder(request *jorvikv1.PlaceOrderRequest) *jorvikv1.Outcome {
	if reason, itemID := s.findRejection(request); reason != jorvikv1.RejectReason_REJECT_REASON_UNSPECIFIED {
		return &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED, RejectReason: reason, ItemId: itemID}
	}
	order := &jorvikv1.Order{
		OrderId: request.OrderId, ShopperId: request.ShopperId, Lines: request.Lines, CouponCode: request.CouponCode,
		Amount: request.Amount, SaleId: request.SaleId, CommitTs: s.clock, State: jorvikv1.OrderState_ORDER_STATE_HELD,
		Metadata: request.Metadata,
	}
	placedAt := keyspace.Timestamp(s.clock).Time()
	if order.PlacedAt = timestamppb.New(placedAt); request.HoldTimeoutMs != 0 {
		order.ExpiresAt = timestamppb.New(placedAt.Add(time.Duration(request.HoldTimeoutMs) * time.Millisecond))
		s.scheduleExpiry(order)
	}
	s.orders.put(order.OrderId, s.clock, order)
	s.moveUnits(order, 1)
	if order.CouponCode != "" {
		s.coupons.put(order.CouponCode, s.clock, &jorvikv1.Coupon{CouponCode: order.CouponCode, RedeemedByOrderId: order.OrderId})
	}
	return &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, CommitTs: s.clock}
}

// moveUnits takes an order's unreleased stock, funds and allowance if sign is 1, and returns them if it is -1.
func (s *Store) moveUnits(order *jorvikv1.Order, sign int64) {
	s.addBalance(order.ShopperId, -sign*order.GetUnreleasedAmount(), 0)
	for _, line := range order.Lines {
		s.addStock(line.ItemId, -sign*order.GetUnreleasedQuantity(line), 0)
		if line.PerShopperLimit > 0 {
			s.purchased[purchaseKey{order.ShopperId, order.SaleId, line.ItemId}] += sign * order.GetUnreleasedQuantity(line)
		}
	}
}

func (s *Store) findRejection(request *jorvikv1.PlaceOrderRequest) (reason jorvikv1.RejectReason, itemID string) {
	for _, line := range request.Lines {
		switch item := s.items.get(line.ItemId, s.clock); {
		case item == nil:
			return jorvikv1.RejectReason_REJECT_REASON_ITEM_NOT_FOUND, line.ItemId
		case item.Stock < line.Quantity:
			return jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT, line.ItemId
		case line.PerShopperLimit > 0 && s.purchased[purchaseKey{request.ShopperId, request.SaleId, line.ItemId}]+line.Quantity > line.PerShopperLimit:
			return jorvikv1.RejectReason_REJECT_REASON_LIMIT_EXCEEDED, line.ItemId
		}
	}
	switch account, coupon := s.accounts.get(request.ShopperId, s.clock), s.coupons.get(request.CouponCode, s.clock); {
	case account == nil:
		reason = jorvikv1.RejectReason_REJECT_REASON_ACCOUNT_NOT_FOUND
	case account.Blocked:
		reason = jorvikv1.RejectReason_REJECT_REASON_ACCOUNT_BLOCKED
	case coupon.GetRevoked():
		reason = jorvikv1.RejectReason_REJECT_REASON_COUPON_REVOKED
	case account.Balance < request.Amount:
		reason = jorvikv1.RejectReason_REJECT_REASON_INSUFFICIENT_FUNDS
	case request.CouponCode != "" && coupon == nil:
		reason = jorvikv1.RejectReason_REJECT_REASON_COUPON_NOT_FOUND
	case coupon.GetRedeemedByOrderId() != "":
		reason = jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED
	}
	return reason, ""
}

func (s *Store) resolveOrder(orderID string) *jorvikv1.Outcome {
	if _, exists := s.decisions[orderID]; !exists {
		s.decisions[orderID] = decision{outcome: &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED}}
	}
	return s.decisions[orderID].outcome
}

// ResolveOrder implements OrderService.
func (s *Store) ResolveOrder(_ context.Context, request *jorvikv1.ResolveOrderRequest) (*jorvikv1.ResolveOrderResponse, error) {
	defer s.lock()()
	return &jorvikv1.ResolveOrderResponse{Outcome: s.resolveOrder(request.OrderId), State: s.getState(request.OrderId)}, nil
}

// GetOutcome implements OrderService.
func (s *Store) GetOutcome(_ context.Context, request *jorvikv1.GetOutcomeRequest) (*jorvikv1.GetOutcomeResponse, error) {
	defer s.lock()()
	decided, exists := s.decisions[request.OrderId]
	if !exists {
		return nil, status.Errorf(codes.NotFound, "order %q has no outcome", request.OrderId)
	}
	return &jorvikv1.GetOutcomeResponse{Outcome: decided.outcome, State: s.getState(request.OrderId)}, nil
}

// CaptureOrder implements OrderService.
func (s *Store) CaptureOrder(_ context.Context, request *jorvikv1.CaptureOrderRequest) (*jorvikv1.CaptureOrderResponse, error) {
	defer s.lock()()
	order, err := s.changeState(request.OrderId, jorvikv1.OrderState_ORDER_STATE_CAPTURED)
	return &jorvikv1.CaptureOrderResponse{Order: order}, err
}

// CancelOrder implements OrderService.
func (s *Store) CancelOrder(_ context.Context, request *jorvikv1.CancelOrderRequest) (response *jorvikv1.CancelOrderResponse, err error) {
	defer s.lock()()
	response = &jorvikv1.CancelOrderResponse{Outcome: s.resolveOrder(request.OrderId)}
	if response.Outcome.Status == jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED {
		response.Order, err = s.changeState(request.OrderId, jorvikv1.OrderState_ORDER_STATE_CANCELLED)
	}
	return response, err
}

func (s *Store) scheduleExpiry(order *jorvikv1.Order) {
	index, _ := slices.BinarySearchFunc(s.timedOrders, order.ExpiresAt.AsTime(), func(other *jorvikv1.Order, expiresAt time.Time) int {
		return other.ExpiresAt.AsTime().Compare(expiresAt)
	})
	s.timedOrders = slices.Insert(s.timedOrders, index, order)
}

// expireHolds runs before each call, with a timestamp of its own.
func (s *Store) expireHolds() {
	isDue := func(order *jorvikv1.Order) bool {
		return !keyspace.Timestamp(s.clock).Time().Before(order.ExpiresAt.AsTime())
	}
	for len(s.timedOrders) > 0 && isDue(s.timedOrders[0]) {
		latest := s.orders.get(s.timedOrders[0].OrderId, s.clock)
		if s.timedOrders = s.timedOrders[1:]; isDue(latest) {
			_, _ = s.changeState(latest.OrderId, jorvikv1.OrderState_ORDER_STATE_EXPIRED) // A captured order stays.
		} else {
			s.scheduleExpiry(latest) // It was extended.
		}
	}
	s.clock++
}

func (s *Store) changeState(orderID string, state jorvikv1.OrderState) (*jorvikv1.Order, error) {
	order := s.orders.get(orderID, s.clock)
	switch {
	case order == nil:
		return nil, status.Errorf(codes.NotFound, "order %q has not committed", orderID)
	case order.State == state, order.State.IsReleased() && state.IsReleased():
		return order, nil
	case order.State != jorvikv1.OrderState_ORDER_STATE_HELD:
		return nil, status.Errorf(codes.FailedPrecondition, "order %q is %s", orderID, order.State)
	}
	order = proto.CloneOf(order)
	order.State, order.StateCommitTs = state, s.clock
	s.orders.put(orderID, s.clock, order)
	if state.IsReleased() {
		s.moveUnits(order, -1)
	}
	return order, nil
}
