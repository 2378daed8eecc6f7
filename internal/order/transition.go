package order

import (
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/coverage"
	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/txn"
)

// transitionTimeout is the time after which a write conflict is not retried.
const transitionTimeout = 10 * time.Second

var pathTransitionConflict = coverage.NewPath("order_transition_conflict")

// CaptureOrder implements OrderService.CaptureOrder.
func (s *Service) CaptureOrder(request *jorvikv1.CaptureOrderRequest, done func(*jorvikv1.CaptureOrderResponse, error)) {
	if err := ValidateIdentifier("order_id", request.OrderId); err != nil {
		done(nil, err)
		return
	}
	s.startTransition(request.OrderId, stateCaptured, func(order *jorvikv1.Order, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(&jorvikv1.CaptureOrderResponse{Order: order}, nil)
	})
}

// CancelOrder implements OrderService.CancelOrder.
func (s *Service) CancelOrder(request *jorvikv1.CancelOrderRequest, done func(*jorvikv1.CancelOrderResponse, error)) {
	s.ResolveOrder(&jorvikv1.ResolveOrderRequest{OrderId: request.OrderId}, func(resolved *jorvikv1.ResolveOrderResponse, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case resolved.Outcome.Status != jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED:
			done(&jorvikv1.CancelOrderResponse{Outcome: resolved.Outcome}, nil)
		default:
			s.startTransition(request.OrderId, stateCancelled, func(order *jorvikv1.Order, err error) {
				if err != nil {
					done(nil, err)
					return
				}
				done(&jorvikv1.CancelOrderResponse{Order: order, Outcome: resolved.Outcome}, nil)
			})
		}
	})
}

// transition moves a held order to a final state with read-then-write
// transactions. Both directions write the record, so at most one commits.
type transition struct {
	service  *Service
	orderID  string
	target   jorvikv1.OrderState
	deadline time.Duration
	done     func(*jorvikv1.Order, error)
	// secondaries are the last attempt's mutations besides the record.
	secondaries []kv.Mutation
}

func (s *Service) startTransition(orderID string, target jorvikv1.OrderState, done func(*jorvikv1.Order, error)) {
	t := &transition{service: s, orderID: orderID, target: target, deadline: s.Runtime.Now() + transitionTimeout, done: done}
	t.startAttempt()
}

// startAttempt also reads the keys of a failed attempt. A prewrite yields to an
// older lock, but a read waits for it, and settles it if it is stale.
func (t *transition) startAttempt() {
	keys := [][]byte{appendKey(nil, TableOrder, t.orderID)}
	for i := range t.secondaries {
		keys = append(keys, t.secondaries[i].Key)
	}
	t.service.Coordinator.Read(0, keys, func(result txn.ReadResult) {
		if result.Err != nil {
			t.retryOrFail(result.Err)
			return
		}
		t.evaluateRecord(result.SnapshotTS, result.Rows[0])
	})
}

func (t *transition) evaluateRecord(startTS keyspace.Timestamp, record kv.Row) {
	if record.Kind != kv.RowValue {
		t.done(nil, status.Errorf(codes.NotFound, "order_id %q has not committed", t.orderID))
		return
	}
	order, err := decodeOrder(t.orderID, record.Value, record.CommitTS)
	switch {
	case err != nil:
		t.done(nil, err)
	case order.State == t.target:
		t.done(order, nil)
	case order.State != stateHeld:
		t.done(nil, status.Errorf(codes.FailedPrecondition, "order_id %q is already in state %s", t.orderID, order.State))
	default:
		mutations := buildTransitionMutations(order, record, t.target)
		t.secondaries = mutations[1:]
		t.service.Coordinator.Submit([]txn.Transaction{{
			Mutations: mutations,
			StartTS:   startTS,
			Handler:   unfencedHandler(func(result txn.Result) { t.finishAttempt(order, result) }),
		}})
	}
}

func (t *transition) finishAttempt(order *jorvikv1.Order, result txn.Result) {
	switch {
	case result.Err != nil:
		t.retryOrFail(result.Err)
	case result.Status == kv.StatusCommitted:
		order.State, order.StateCommitTs = t.target, uint64(result.CommitTS)
		t.done(order, nil)
	default:
		// A competing cancellation that has committed can fail a counter's bound
		// before the record reports the conflict. The next read shows it.
		t.retryOrFail(txn.ErrConflict)
	}
}

func (t *transition) retryOrFail(err error) {
	switch {
	case !errors.Is(err, txn.ErrConflict) && !errors.Is(err, txn.ErrSnapshotOutOfRange):
		t.done(nil, ConvertError(err))
	case t.service.Runtime.Now() >= t.deadline:
		t.done(nil, status.Errorf(codes.Unavailable, "order_id %q: no attempt committed within %s: %v", t.orderID, transitionTimeout, err))
	default:
		pathTransitionConflict.Record()
		t.startAttempt()
	}
}

func buildTransitionMutations(order *jorvikv1.Order, record kv.Row, target jorvikv1.OrderState) []kv.Mutation {
	var a arena
	mutations := []kv.Mutation{
		{Kind: kv.Put, Key: a.buildKey(TableOrder, order.OrderId), Value: appendFinalRecord(nil, record, target)},
		{Kind: kv.Put, Key: a.buildHoldKey(order.ShopperId, order.OrderId), Value: appendHold(nil, target, order.Amount)},
	}
	if target != stateCancelled {
		return mutations
	}
	mutations = append(mutations, newAddition(a.buildKey(TableShopper, order.ShopperId), order.Amount))
	for _, line := range order.Lines {
		mutations = append(mutations, newAddition(a.buildKey(TableStock, line.ItemId), line.Quantity))
		if line.PerShopperLimit > 0 {
			mutations = append(mutations, newAddition(a.buildPurchasedKey(order.ShopperId, order.SaleId, line.ItemId), -line.Quantity))
		}
	}
	return mutations
}
