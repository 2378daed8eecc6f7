package order

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/txn"
)

// ResolveOrder implements OrderService.ResolveOrder.
func (s *Service) ResolveOrder(request *jorvikv1.ResolveOrderRequest, done func(*jorvikv1.ResolveOrderResponse, error)) {
	if err := ValidateIdentifier("order_id", request.OrderId); err != nil {
		done(nil, err)
		return
	}
	s.Coordinator.Fence(appendKey(nil, TableOrder, request.OrderId), abortedFence, func(result txn.Result) {
		outcome, err := decodeOutcome(request.OrderId, result)
		if err != nil {
			done(nil, err)
			return
		}
		done(&jorvikv1.ResolveOrderResponse{Outcome: outcome.buildMessage(), State: outcome.State}, nil)
	})
}

// GetOutcome implements OrderService.GetOutcome.
func (s *Service) GetOutcome(request *jorvikv1.GetOutcomeRequest, done func(*jorvikv1.GetOutcomeResponse, error)) {
	if err := ValidateIdentifier("order_id", request.OrderId); err != nil {
		done(nil, err)
		return
	}
	s.Coordinator.Inspect(appendKey(nil, TableOrder, request.OrderId), func(result txn.Result) {
		if result.Status == kv.StatusNotFound {
			done(nil, status.Errorf(codes.NotFound, "order_id %q has no outcome yet; it may still commit", request.OrderId))
			return
		}
		outcome, err := decodeOutcome(request.OrderId, result)
		if err != nil {
			done(nil, err)
			return
		}
		done(&jorvikv1.GetOutcomeResponse{Outcome: outcome.buildMessage(), State: outcome.State}, nil)
	})
}
