package write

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
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

var (
	pathTransitionConflict = coverage.NewPath("order_transition_conflict")
	pathCaptureTooLate     = coverage.NewPath("capture_too_late")
)

// CaptureOrder implements OrderService.CaptureOrder.
func (w *Writer) CaptureOrder(request *jorvikv1.CaptureOrderRequest, done func(*jorvikv1.CaptureOrderResponse, error)) {
	w.captureOrder(request, nil, done)
}

func (w *Writer) captureOrder(request *jorvikv1.CaptureOrderRequest, admit admitFunc, done func(*jorvikv1.CaptureOrderResponse, error)) {
	if err := schema.ValidateIdentifier("order_id", request.OrderId); err != nil {
		done(nil, err)
		return
	}
	t := w.newTransition(request.OrderId, schema.StateCaptured, func(decided rules.Decision) {
		switch {
		case decided.Err != nil:
			done(nil, decided.Err)
		case decided.Record == nil:
			done(nil, status.Errorf(codes.NotFound, "order_id %q has not committed", request.OrderId))
		default:
			done(&jorvikv1.CaptureOrderResponse{Order: decided.Record}, nil)
		}
	})
	t.admit = admit
	w.Coordinator.Inspect(t.key, t.handleLookup)
}

// CancelOrder implements OrderService.CancelOrder.
func (w *Writer) CancelOrder(request *jorvikv1.CancelOrderRequest, done func(*jorvikv1.CancelOrderResponse, error)) {
	w.cancelOrder(request, nil, done)
}

func (w *Writer) cancelOrder(request *jorvikv1.CancelOrderRequest, admit admitFunc, done func(*jorvikv1.CancelOrderResponse, error)) {
	if err := schema.ValidateIdentifier("order_id", request.OrderId); err != nil {
		done(nil, err)
		return
	}
	t := w.newTransition(request.OrderId, schema.StateCancelled, func(decided rules.Decision) {
		if decided.Err != nil {
			done(nil, decided.Err)
			return
		}
		done(&jorvikv1.CancelOrderResponse{Order: decided.Record, Outcome: decided.Outcome.BuildMessage()}, nil)
	})
	t.admit = admit
	w.Coordinator.Fence(t.key, schema.AbortedFence, t.handleLookup)
}

// admitFunc may refuse the change of a held order, before it has any effect.
type admitFunc func(held rules.Decision) error

// transition moves a held order to a final state. A held record changes once, so comparing its
// value is enough to let at most one transition commit, and no snapshot is needed.
type transition struct {
	writer  *Writer
	orderID string
	key     []byte
	target  jorvikv1.OrderState
	// done gets no record if the order has not committed.
	done func(rules.Decision)
	// admit is nil except in a batch.
	admit        admitFunc
	hasSubmitted bool
	// isLate is set once the record comes from a snapshot at or after its expires_at.
	isLate bool
	// hasSubmittedLate is set once a capture has been tried under the suspension of expiry.
	hasSubmittedLate bool
}

func (w *Writer) newTransition(orderID string, target jorvikv1.OrderState, done func(rules.Decision)) *transition {
	return &transition{writer: w, orderID: orderID, key: schema.AppendKey(nil, schema.TableOrder, orderID), target: target, done: done}
}

func (t *transition) handleLookup(result txn.Result) {
	if result.Status == kv.StatusNotFound {
		t.done(rules.Decision{})
		return
	}
	held := kv.Row{Key: t.key, Value: result.Value, CommitTS: result.CommitTS}
	switch decided := rules.DecodeDecision(t.orderID, result); {
	case decided.Record.GetState().IsReleased() && t.target == schema.StateCancelled:
		settleStock(t.writer.Coordinator, decided.Record.Lines, func(err error) {
			decided.Err = err
			t.done(decided)
		})
	case decided.Record == nil || decided.Record.State == t.target:
		t.done(decided)
	case decided.Record.State != schema.StateHeld:
		t.done(
			rules.Decision{
				Err: status.Errorf(codes.FailedPrecondition, "order_id %q is already in state %s", t.orderID, decided.Record.State),
			},
		)
	case t.isLate:
		t.captureLate(decided, held)
	case t.hasSubmitted:
		t.done(rules.Decision{Err: apierror.NewCorruptionError("stock, balance or purchase count of order", t.orderID)})
	default:
		if t.admit != nil {
			if err := t.admit(decided); err != nil {
				t.done(rules.Decision{Err: err})
				return
			}
		}
		t.hasSubmitted = true
		t.submit(decided, rules.BuildTransition(new(schema.Arena), decided.Record, held, t.target))
	}
}

// captureLate refuses a capture after expires_at, unless the hold is a restored one whose expiry is suspended.
func (t *transition) captureLate(decided rules.Decision, held kv.Row) {
	t.writer.Restores.GetBackupTS(func(backupTS keyspace.Timestamp, err error) {
		switch {
		case err != nil:
			t.done(rules.Decision{Err: err})
		case held.CommitTS <= backupTS && !t.hasSubmittedLate:
			t.hasSubmittedLate = true
			t.submit(decided, rules.BuildLateCapture(decided.Record, held))
		default:
			expiresAt := decided.Record.ExpiresAt.AsTime().Format(time.RFC3339Nano)
			t.done(
				rules.Decision{
					Err: status.Errorf(codes.FailedPrecondition, "the hold of order_id %q timed out at %s", t.orderID, expiresAt),
				},
			)
		}
	})
}

func (t *transition) submit(decided rules.Decision, mutations []kv.Mutation) {
	awaitStockIncrements(mutations)
	change := txn.Transaction{
		Mutations: mutations, CommitDeadline: schema.GetCaptureDeadline(mutations[0].Value),
		// A cancellation returns units, and a late capture must be ordered with the resumption of expiry (S16).
		MayCommitFast: t.target == schema.StateCaptured && !t.hasSubmittedLate,
		Handler:       txn.FinishFunc(func(result txn.Result) { t.handleResult(decided, result) }),
	}
	if t.admit != nil {
		change.Class = txn.ClassBatched
	}
	t.writer.Coordinator.Submit([]txn.Transaction{change})
}

func (t *transition) handleResult(decided rules.Decision, result txn.Result) {
	switch {
	case errors.Is(result.Err, txn.ErrCommitDeadline):
		// Another capture may have committed in time. A read waits for its lock, and makes any later lock too late (S18).
		pathCaptureTooLate.Record()
		t.writer.Coordinator.Read(0, [][]byte{t.key}, t.handleLateRead)
	case result.Err != nil:
		t.done(rules.Decision{Err: apierror.ConvertError(result.Err)})
	case result.Status == kv.StatusCommitted:
		decided.Record.State, decided.Record.StateCommitTs = t.target, uint64(result.CommitTS)
		decided.Record.IsCapturedLate = t.hasSubmittedLate
		t.done(decided)
	case t.hasSubmittedLate: // Expiry has resumed, or another transition has committed.
		t.writer.Coordinator.Read(0, [][]byte{t.key}, t.handleLateRead)
	default:
		// Only another transition's commit fails a condition: the record's, or a counter's bound.
		pathTransitionConflict.Record()
		t.writer.Coordinator.Inspect(t.key, t.handleLookup)
	}
}

func (t *transition) handleLateRead(read txn.ReadResult) {
	if read.Err != nil {
		// The caller did not choose the snapshot, so no error is about it.
		t.done(rules.Decision{Err: status.Error(codes.Unavailable, read.Err.Error())})
		return
	}
	t.isLate = true
	t.handleLookup(txn.Result{Status: kv.StatusExists, Value: read.Rows[0].Value, CommitTS: read.Rows[0].CommitTS})
}
