package order

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/txn"
)

var pathTransitionConflict = coverage.NewPath("order_transition_conflict")

// CaptureOrder implements OrderService.CaptureOrder.
func (s *Service) CaptureOrder(request *jorvikv1.CaptureOrderRequest, done func(*jorvikv1.CaptureOrderResponse, error)) {
	if err := ValidateIdentifier("order_id", request.OrderId); err != nil {
		done(nil, err)
		return
	}
	t := s.newTransition(request.OrderId, stateCaptured, func(decided decision) {
		switch {
		case decided.err != nil:
			done(nil, decided.err)
		case decided.record == nil:
			done(nil, status.Errorf(codes.NotFound, "order_id %q has not committed", request.OrderId))
		default:
			done(&jorvikv1.CaptureOrderResponse{Order: decided.record}, nil)
		}
	})
	s.Coordinator.Inspect(t.key, t.handleLookup)
}

// CancelOrder implements OrderService.CancelOrder.
func (s *Service) CancelOrder(request *jorvikv1.CancelOrderRequest, done func(*jorvikv1.CancelOrderResponse, error)) {
	if err := ValidateIdentifier("order_id", request.OrderId); err != nil {
		done(nil, err)
		return
	}
	t := s.newTransition(request.OrderId, stateCancelled, func(decided decision) {
		if decided.err != nil {
			done(nil, decided.err)
			return
		}
		done(&jorvikv1.CancelOrderResponse{Order: decided.record, Outcome: decided.outcome.buildMessage()}, nil)
	})
	s.Coordinator.Fence(t.key, abortedFence, t.handleLookup)
}

// transition moves a held order to a final state. A held record changes once, so comparing its
// value is enough to let at most one transition commit, and no snapshot is needed.
type transition struct {
	service *Service
	orderID string
	key     []byte
	target  jorvikv1.OrderState
	// done gets no record if the order has not committed.
	done         func(decision)
	hasSubmitted bool
}

func (s *Service) newTransition(orderID string, target jorvikv1.OrderState, done func(decision)) *transition {
	return &transition{service: s, orderID: orderID, key: appendKey(nil, TableOrder, orderID), target: target, done: done}
}

func (t *transition) handleLookup(result txn.Result) {
	if result.Status == kv.StatusNotFound {
		t.done(decision{})
		return
	}
	switch decided := decodeDecision(t.orderID, result); {
	case decided.record == nil || decided.record.State == t.target:
		t.done(decided)
	case decided.record.State != stateHeld:
		t.done(decision{err: status.Errorf(codes.FailedPrecondition, "order_id %q is already in state %s", t.orderID, decided.record.State)})
	case t.hasSubmitted:
		t.done(decision{err: newCorruptionError("stock, balance or purchase count of order", t.orderID)})
	default:
		t.hasSubmitted = true
		t.service.Coordinator.Submit([]txn.Transaction{{
			Mutations: t.buildMutations(decided.record, kv.Row{Value: result.Value, CommitTS: result.CommitTS}),
			Handler:   unfencedHandler(func(result txn.Result) { t.handleResult(decided, result) }),
		}})
	}
}

func (t *transition) handleResult(decided decision, result txn.Result) {
	switch {
	case result.Err != nil:
		t.done(decision{err: ConvertError(result.Err)})
	case result.Status == kv.StatusCommitted:
		decided.record.State, decided.record.StateCommitTs = t.target, uint64(result.CommitTS)
		t.done(decided)
	default:
		// Only another transition's commit fails a condition: the record's, or a counter's bound.
		pathTransitionConflict.Record()
		t.service.Coordinator.Inspect(t.key, t.handleLookup)
	}
}

func (t *transition) buildMutations(order *jorvikv1.Order, held kv.Row) []kv.Mutation {
	var a arena
	mutations := []kv.Mutation{
		{Kind: kv.CompareAndPut, Key: t.key, Expected: held.Value, Value: appendFinalRecord(nil, held, t.target)},
		// The placement's lock on the hold, if it is still there, keeps the two versions in order.
		{Kind: kv.InsertDependent, Key: a.buildHoldKey(order.ShopperId, order.OrderId), Value: appendHold(nil, t.target, order.Amount)},
	}
	if t.target != stateCancelled {
		return mutations
	}
	mutations = append(mutations, newAddition(a.buildKey(TableShopper, order.ShopperId), order.Amount))
	for _, line := range order.Lines {
		mutations = append(mutations, newAddition(a.buildKey(TableStock, line.ItemId), line.Quantity))
		if line.PerShopperLimit > 0 {
			// Unlike Add, it waits for the placement's lock if that has yet to create the counter.
			key := a.buildPurchasedKey(order.ShopperId, order.SaleId, line.ItemId)
			mutations = append(mutations, kv.Mutation{Kind: kv.AddOrCreate, Key: key, Delta: -line.Quantity})
		}
	}
	return mutations
}
