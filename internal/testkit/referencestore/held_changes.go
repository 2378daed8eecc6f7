package referencestore

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/tools/salesums"
)

// releaseResult is the final result of a request ID.
type releaseResult struct {
	commitTS uint64
	err      error
}

// copyHeldOrder returns a copy that a call may change.
func (s *Store) copyHeldOrder(orderID string) (*jorvikv1.Order, error) {
	switch order := s.orders.get(orderID, s.clock); {
	case order == nil:
		return nil, status.Errorf(codes.NotFound, "order %q has not committed", orderID)
	case order.State != jorvikv1.OrderState_ORDER_STATE_HELD:
		return nil, status.Errorf(codes.FailedPrecondition, "order %q is %s", orderID, order.State)
	default:
		return proto.CloneOf(order), nil
	}
}

// ReleaseOrder implements OrderService for the first release of an order, which must be within it and in the order of its lines.
func (s *Store) ReleaseOrder(_ context.Context, request *jorvikv1.ReleaseOrderRequest) (*jorvikv1.ReleaseOrderResponse, error) {
	defer s.lock()()
	result, isDecided := s.releases[request.RequestId]
	if !isDecided {
		var order *jorvikv1.Order
		if order, result.err = s.copyHeldOrder(request.OrderId); result.err == nil {
			s.moveUnits(order, -1)
			order.ReleasedAmount, order.ReleasedLines, order.ReleaseCommitTs = request.Amount, request.ReturnedLines, s.clock
			s.moveUnits(order, 1)
			s.orders.put(order.OrderId, s.clock, order)
			s.addEntry(request, jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_RELEASE, &jorvikv1.LedgerEntry{
				OrderId: order.OrderId, ShopperId: order.ShopperId, SaleId: order.SaleId, Amount: request.Amount, ReturnedLines: request.ReturnedLines,
			})
			result.commitTS = s.clock
		}
		s.releases[request.RequestId] = result
	}
	return &jorvikv1.ReleaseOrderResponse{Order: s.orders.get(request.OrderId, s.clock), CommitTs: result.commitTS}, result.err
}

// ExtendHold implements OrderService.
func (s *Store) ExtendHold(_ context.Context, request *jorvikv1.ExtendHoldRequest) (*jorvikv1.ExtendHoldResponse, error) {
	defer s.lock()()
	order, err := s.copyHeldOrder(request.OrderId)
	switch {
	case err != nil:
		return nil, err
	case !keyspace.Timestamp(s.clock).Time().Before(order.ExpiresAt.AsTime()):
		return nil, status.Errorf(codes.FailedPrecondition, "order %q has no deadline ahead", request.OrderId)
	case request.ExpiresAt.AsTime().After(order.ExpiresAt.AsTime()):
		if order.OriginalExpiresAt == nil {
			order.OriginalExpiresAt = order.ExpiresAt
		}
		order.ExpiresAt, order.ExtensionCommitTs = request.ExpiresAt, s.clock
		s.orders.put(order.OrderId, s.clock, order)
	}
	return &jorvikv1.ExtendHoldResponse{Order: order}, nil
}

// GetSaleSummary implements OrderService for a fresh snapshot.
func (s *Store) GetSaleSummary(_ context.Context, request *jorvikv1.GetSaleSummaryRequest) (*jorvikv1.GetSaleSummaryResponse, error) {
	defer s.lock()()
	var orders []*jorvikv1.Order
	for orderID := range s.orders {
		if order := s.orders.get(orderID, s.clock); order.SaleId == request.SaleId {
			orders = append(orders, order)
		}
	}
	return salesums.ComputeSummary(s.clock, orders), nil
}
