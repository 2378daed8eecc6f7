package order

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// ResolveOrder implements OrderService.ResolveOrder.
func (s *Service) ResolveOrder(request *jorvikv1.ResolveOrderRequest, done func(*jorvikv1.ResolveOrderResponse, error)) {
	if err := ValidateIdentifier("order_id", request.OrderId); err != nil {
		done(nil, err)
		return
	}
	s.Coordinator.Fence(appendKey(nil, TableOrder, request.OrderId), abortedFence, func(result txn.Result) {
		decided := decodeDecision(request.OrderId, result)
		if decided.err != nil {
			done(nil, decided.err)
			return
		}
		done(&jorvikv1.ResolveOrderResponse{Outcome: decided.outcome.buildMessage(), State: decided.outcome.State}, nil)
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
		decided := decodeDecision(request.OrderId, result)
		if decided.err != nil {
			done(nil, decided.err)
			return
		}
		done(&jorvikv1.GetOutcomeResponse{Outcome: decided.outcome.buildMessage(), State: decided.outcome.State}, nil)
	})
}
