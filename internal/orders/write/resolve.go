package write

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// ResolveOrder implements OrderService.ResolveOrder.
func (w *Writer) ResolveOrder(request *jorvikv1.ResolveOrderRequest, done func(*jorvikv1.ResolveOrderResponse, error)) {
	if err := schema.ValidateIdentifier("order_id", request.OrderId); err != nil {
		done(nil, err)
		return
	}
	w.Coordinator.Fence(schema.AppendKey(nil, schema.TableOrder, request.OrderId), schema.AbortedFence, func(result txn.Result) {
		decided := rules.DecodeDecision(request.OrderId, result)
		if decided.Err != nil {
			done(nil, decided.Err)
			return
		}
		done(&jorvikv1.ResolveOrderResponse{Outcome: decided.Outcome.BuildMessage(), State: decided.Outcome.State}, nil)
	})
}

// GetOutcome implements OrderService.GetOutcome.
func (w *Writer) GetOutcome(request *jorvikv1.GetOutcomeRequest, done func(*jorvikv1.GetOutcomeResponse, error)) {
	if err := schema.ValidateIdentifier("order_id", request.OrderId); err != nil {
		done(nil, err)
		return
	}
	w.Coordinator.Inspect(schema.AppendKey(nil, schema.TableOrder, request.OrderId), func(result txn.Result) {
		if result.Status == kv.StatusNotFound {
			done(nil, status.Errorf(codes.NotFound, "order_id %q has no outcome yet; it may still commit", request.OrderId))
			return
		}
		decided := rules.DecodeDecision(request.OrderId, result)
		if decided.Err != nil {
			done(nil, decided.Err)
			return
		}
		done(&jorvikv1.GetOutcomeResponse{Outcome: decided.Outcome.BuildMessage(), State: decided.Outcome.State}, nil)
	})
}
