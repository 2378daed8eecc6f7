package order

import (
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

var (
	pathTransitionConflict = coverage.NewPath("order_transition_conflict")
	pathCaptureTooLate     = coverage.NewPath("capture_too_late")
)

// CaptureOrder implements OrderService.CaptureOrder.
func (s *Service) CaptureOrder(request *jorvikv1.CaptureOrderRequest, done func(*jorvikv1.CaptureOrderResponse, error)) {
	s.captureOrder(request, nil, done)
}

func (s *Service) captureOrder(request *jorvikv1.CaptureOrderRequest, admit admitFunc, done func(*jorvikv1.CaptureOrderResponse, error)) {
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
	t.admit = admit
	s.Coordinator.Inspect(t.key, t.handleLookup)
}

// CancelOrder implements OrderService.CancelOrder.
func (s *Service) CancelOrder(request *jorvikv1.CancelOrderRequest, done func(*jorvikv1.CancelOrderResponse, error)) {
	s.cancelOrder(request, nil, done)
}

func (s *Service) cancelOrder(request *jorvikv1.CancelOrderRequest, admit admitFunc, done func(*jorvikv1.CancelOrderResponse, error)) {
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
	t.admit = admit
	s.Coordinator.Fence(t.key, abortedFence, t.handleLookup)
}

// admitFunc may refuse the change of a held order, before it has any effect.
type admitFunc func(held decision) error

// transition moves a held order to a final state. A held record changes once, so comparing its
// value is enough to let at most one transition commit, and no snapshot is needed.
type transition struct {
	service *Service
	orderID string
	key     []byte
	target  jorvikv1.OrderState
	// done gets no record if the order has not committed.
	done func(decision)
	// admit is nil except in a batch.
	admit        admitFunc
	hasSubmitted bool
	// isLate is set once the record comes from a snapshot at or after its expires_at.
	isLate bool
	// hasSubmittedLate is set once a capture has been tried under the suspension of expiry.
	hasSubmittedLate bool
}

func (s *Service) newTransition(orderID string, target jorvikv1.OrderState, done func(decision)) *transition {
	return &transition{service: s, orderID: orderID, key: appendKey(nil, TableOrder, orderID), target: target, done: done}
}

func (t *transition) handleLookup(result txn.Result) {
	if result.Status == kv.StatusNotFound {
		t.done(decision{})
		return
	}
	held := kv.Row{Key: t.key, Value: result.Value, CommitTS: result.CommitTS}
	switch decided := decodeDecision(t.orderID, result); {
	case decided.record.GetState().IsReleased() && t.target == stateCancelled:
		settleStock(t.service.Coordinator, decided.record.Lines, func(err error) {
			decided.err = err
			t.done(decided)
		})
	case decided.record == nil || decided.record.State == t.target:
		t.done(decided)
	case decided.record.State != stateHeld:
		t.done(decision{err: status.Errorf(codes.FailedPrecondition, "order_id %q is already in state %s", t.orderID, decided.record.State)})
	case t.isLate:
		t.captureLate(decided, held)
	case t.hasSubmitted:
		t.done(decision{err: newCorruptionError("stock, balance or purchase count of order", t.orderID)})
	default:
		if t.admit != nil {
			if err := t.admit(decided); err != nil {
				t.done(decision{err: err})
				return
			}
		}
		t.hasSubmitted = true
		var deadline keyspace.Timestamp
		if t.target == stateCaptured {
			deadline, _ = GetExpiry(held.Key, held.Value, held.CommitTS)
		}
		t.submit(decided, buildTransition(new(arena), decided.record, held, t.target), deadline)
	}
}

// captureLate refuses a capture after expires_at, unless the hold is a restored one whose expiry is suspended.
func (t *transition) captureLate(decided decision, held kv.Row) {
	t.service.GetClusterState(func(state ClusterState, err error) {
		switch {
		case err != nil:
			t.done(decision{err: err})
		case held.CommitTS <= state.BackupTS && !t.hasSubmittedLate:
			t.hasSubmittedLate = true
			t.submit(decided, buildLateCapture(decided.record, held), 0)
		default:
			expiresAt := decided.record.ExpiresAt.AsTime().Format(time.RFC3339Nano)
			t.done(decision{err: status.Errorf(codes.FailedPrecondition, "the hold of order_id %q timed out at %s", t.orderID, expiresAt)})
		}
	})
}

func (t *transition) submit(decided decision, mutations []kv.Mutation, commitDeadline keyspace.Timestamp) {
	awaitStockIncrements(mutations)
	change := txn.Transaction{
		Mutations: mutations, CommitDeadline: commitDeadline,
		Handler: unfencedHandler(func(result txn.Result) { t.handleResult(decided, result) }),
	}
	if t.admit != nil {
		change.Class = txn.ClassBatched
	}
	t.service.Coordinator.Submit([]txn.Transaction{change})
}

func (t *transition) handleResult(decided decision, result txn.Result) {
	switch {
	case errors.Is(result.Err, txn.ErrCommitDeadline):
		// Another capture may have committed in time. Unlike a lookup, a read waits for its lock.
		pathCaptureTooLate.Record()
		t.service.Coordinator.Read(0, [][]byte{t.key}, t.handleLateRead)
	case result.Err != nil:
		t.done(decision{err: ConvertError(result.Err)})
	case result.Status == kv.StatusCommitted:
		decided.record.State, decided.record.StateCommitTs = t.target, uint64(result.CommitTS)
		decided.record.IsCapturedLate = t.hasSubmittedLate
		t.done(decided)
	case t.hasSubmittedLate: // Expiry has resumed, or another transition has committed.
		t.service.Coordinator.Read(0, [][]byte{t.key}, t.handleLateRead)
	default:
		// Only another transition's commit fails a condition: the record's, or a counter's bound.
		pathTransitionConflict.Record()
		t.service.Coordinator.Inspect(t.key, t.handleLookup)
	}
}

func (t *transition) handleLateRead(read txn.ReadResult) {
	if read.Err != nil {
		// The caller did not choose the snapshot, so no error is about it.
		t.done(decision{err: status.Error(codes.Unavailable, read.Err.Error())})
		return
	}
	t.isLate = true
	t.handleLookup(txn.Result{Status: kv.StatusExists, Value: read.Rows[0].Value, CommitTS: read.Rows[0].CommitTS})
}

// buildTransition returns the mutations that move order, which was decoded from held, to a final state.
func buildTransition(a *arena, order *jorvikv1.Order, held kv.Row, target jorvikv1.OrderState) []kv.Mutation {
	mutations := append(make([]kv.Mutation, 0, 3+len(order.Lines)),
		kv.Mutation{Kind: kv.CompareAndPut, Key: held.Key, Expected: held.Value, Value: a.commit(appendFinalRecord(a.buffer, held, target))},
		// The placement's lock on the hold, if it is still there, keeps the two versions in order.
		kv.Mutation{Kind: kv.InsertDependent, Key: a.buildHoldKey(order.ShopperId, order.OrderId), Value: a.commit(appendHold(a.buffer, target, order.Amount))})
	if !target.IsReleased() {
		return mutations
	}
	mutations = append(mutations, newAddition(a.buildKey(TableShopper, order.ShopperId), order.Amount))
	for _, line := range order.Lines {
		mutations = appendLineReturn(mutations, a, order, line, line.Quantity)
	}
	return mutations
}

// buildLateCapture returns the capture of a restored hold. It fails unless expiry is still suspended.
func buildLateCapture(order *jorvikv1.Order, held kv.Row) []kv.Mutation {
	mutations := buildTransition(new(arena), order, held, stateCaptured)
	mutations[0].Value[0] |= flagIsCapturedLate
	return append(mutations, newAddition(suspensionKey, -1))
}

// appendLineReturn appends the mutations that return quantity units of line to stock and to the purchase allowance.
func appendLineReturn(mutations []kv.Mutation, a *arena, order *jorvikv1.Order, line *jorvikv1.OrderLine, quantity int64) []kv.Mutation {
	mutations = append(mutations, newAddition(a.buildKey(TableStock, line.ItemId), quantity))
	if line.PerShopperLimit == 0 {
		return mutations
	}
	// Unlike Add, it waits for the placement's lock if that has yet to create the counter.
	return append(mutations, kv.Mutation{Kind: kv.AddOrCreate, Key: a.buildPurchasedKey(order.ShopperId, order.SaleId, line.ItemId), Delta: -quantity})
}
