package write

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

var (
	pathTransitionConflict = coverage.NewPath("order_transition_conflict")
	pathTransitionRetried  = coverage.NewPath("order_transition_retried")
	pathCaptureTooLate     = coverage.NewPath("capture_too_late")
)

// CaptureOrder implements OrderService.CaptureOrder.
func (w *Writer) CaptureOrder(request *jorvikv1.CaptureOrderRequest, done func(*jorvikv1.CaptureOrderResponse, error)) {
	w.startTransition(request.OrderId, schema.StateCaptured, func(_ int, result *transitionResult) {
		if result.err != nil {
			done(nil, result.err)
			return
		}
		done(&jorvikv1.CaptureOrderResponse{Order: result.decodeOrder(new(schema.OrderBuffer), request.OrderId)}, nil)
	})
}

// CancelOrder implements OrderService.CancelOrder.
func (w *Writer) CancelOrder(request *jorvikv1.CancelOrderRequest, done func(*jorvikv1.CancelOrderResponse, error)) {
	w.startTransition(request.OrderId, schema.StateCancelled, func(_ int, result *transitionResult) {
		if result.err != nil {
			done(nil, result.err)
			return
		}
		order := result.decodeOrder(new(schema.OrderBuffer), request.OrderId)
		done(&jorvikv1.CancelOrderResponse{Order: order, Outcome: result.outcome.BuildMessage()}, nil)
	})
}

func (w *Writer) startTransition(orderID string, target jorvikv1.OrderState, finish func(int, *transitionResult)) {
	(&transitionCall{writer: w, orderIDs: []string{orderID}, target: target, finish: finish}).start([]int{0})
}

// transitionResult is the answer for one order.
type transitionResult struct {
	// outcome has the order's state after the call.
	outcome schema.Outcome
	// record is the well-formed version that the call found at versionTS. It is empty if the order has not committed.
	record    string
	versionTS keyspace.Timestamp
	// changeTS, unless zero, is the commit_ts with which the call has replaced that version.
	changeTS       keyspace.Timestamp
	isCapturedLate bool
	err            error
}

// decodeOrder returns the order after the call, or nil if it has not committed.
func (r *transitionResult) decodeOrder(buffer *schema.OrderBuffer, orderID string) *jorvikv1.Order {
	if r.record == "" {
		return nil
	}
	order, _ := buffer.DecodeText(orderID, r.record, r.versionTS)
	if r.changeTS != 0 {
		order.State, order.StateCommitTs, order.IsCapturedLate = r.outcome.State, uint64(r.changeTS), r.isCapturedLate
	}
	return order
}

// transitionCall moves the held orders among orderIDs to the final state target.
type transitionCall struct {
	writer   *Writer
	orderIDs []string
	target   jorvikv1.OrderState
	class    txn.Class
	// admit, unless nil, may refuse the change of a held order before it has any effect. held is valid during the call.
	admit func(index int, result *transitionResult, held *jorvikv1.Order) error
	// finish is called once for each started index, concurrently and in any order. It may keep result.
	finish func(index int, result *transitionResult)
}

// start looks up the orders at indexes. A cancellation's lookup also closes an order ID that has no outcome.
func (c *transitionCall) start(indexes []int) {
	const typicalKeySize = 24
	transitions, lookups := make([]transition, len(indexes)), make([]*txn.Lookup, 0, len(indexes))
	keys := schema.Arena{Buffer: make([]byte, 0, typicalKeySize*len(indexes))}
	for position, index := range indexes {
		t := &transitions[position]
		t.call, t.index, t.orderID = c, index, c.orderIDs[index]
		if err := schema.ValidateIdentifier("order_id", t.orderID); err != nil {
			t.fail(err)
			continue
		}
		t.Key, t.Handler = keys.BuildKey(schema.TableOrder, t.orderID), t
		if c.target == schema.StateCancelled {
			t.Fence = schema.AbortedFence
		}
		t.NeedsStartTS = c.target == schema.StateCaptured
		lookups = append(lookups, &t.Lookup)
	}
	if len(lookups) > 0 {
		c.writer.Coordinator.LookUp(lookups)
	}
}

// transition is the txn.Handler of one order of a transitionCall. It compares the record, so at most one
// transition commits, and no snapshot is needed. It tries again if an extension or a release came first (S42).
type transition struct {
	txn.Lookup
	recordChange
	call    *transitionCall
	index   int
	orderID string
	result  transitionResult
	// snapshotTS is that of the last record that came from a read, or zero.
	snapshotTS keyspace.Timestamp
	// hasSubmittedLate is set once a capture has been tried under the suspension of expiry.
	hasSubmittedLate bool
}

func (t *transition) finish() { t.call.finish(t.index, &t.result) }

func (t *transition) fail(err error) {
	t.result = transitionResult{err: err}
	t.finish()
}

// HandleLookup implements txn.LookupHandler.
func (t *transition) HandleLookup(result txn.Result, next txn.Submitter) {
	scratch, call := takeScratch(), t.call
	defer scratches.Put(scratch)
	var decided rules.Decision
	if result.Status != kv.StatusNotFound {
		decided = rules.DecodeDecisionInto(&scratch.order, t.orderID, result)
	}
	if t.result = (transitionResult{outcome: decided.Outcome, err: decided.Err}); decided.Record != nil {
		t.result.record, t.result.versionTS = scratch.order.Record, result.CommitTS
	}
	held := kv.Row{Key: t.Key, Value: result.Value, CommitTS: result.CommitTS}
	switch record := decided.Record; {
	case record.GetState().IsReleased() && call.target == schema.StateCancelled:
		settleStock(call.writer.Coordinator, record.Lines, func(err error) {
			t.result.err = err
			t.finish()
		})
	case record == nil && decided.Err == nil && call.target == schema.StateCaptured:
		t.fail(rules.NewUncommittedError(t.orderID))
	case record == nil || record.State == call.target:
		t.finish()
	case record.State != schema.StateHeld:
		t.fail(rules.NewFinalStateError(record))
	case t.snapshotTS != 0 && rules.IsDue(record, t.snapshotTS):
		t.captureLate(t.result.decodeOrder(new(schema.OrderBuffer), t.orderID), held)
	default:
		if err := t.admitChange(record, held); err != nil {
			t.fail(err)
			return
		}
		scratch.keys.Buffer = scratch.keys.Buffer[:0]
		scratch.mutations = rules.AppendTransition(scratch.mutations[:0], &scratch.keys, record, held, call.target)
		scratch.transaction[0] = t.buildTransaction(scratch.mutations)
		next.Submit(scratch.transaction[:])
	}
}

// admitChange returns the reason, if any, for which held, the row of order, may not be replaced now.
func (t *transition) admitChange(order *jorvikv1.Order, held kv.Row) error {
	if t.submittedOnTS != 0 {
		pathTransitionRetried.Record()
	}
	if err := t.checkRetry(t.call.writer, t.orderID, held); err != nil || t.call.admit == nil {
		return err
	}
	return t.call.admit(t.index, &t.result, order)
}

// captureLate refuses a capture after expires_at, unless the hold is a restored one whose expiry is suspended.
func (t *transition) captureLate(order *jorvikv1.Order, held kv.Row) {
	t.call.writer.Restores.GetBackupTS(func(backupTS keyspace.Timestamp, err error) {
		switch {
		case err != nil:
			t.fail(err)
		case keyspace.Timestamp(order.CommitTs) > backupTS || t.hasSubmittedLate && held.CommitTS == t.submittedOnTS:
			t.fail(rules.NewTimeoutError(order))
		case t.hasSubmittedLate && t.call.writer.Runtime.Now() > t.conflictDeadline:
			t.fail(apierror.ErrOverloaded)
		default:
			t.hasSubmittedLate = true
			t.call.writer.Coordinator.Submit([]txn.Transaction{t.buildTransaction(rules.BuildLateCapture(order, held))})
		}
	})
}

func (t *transition) buildTransaction(mutations []kv.Mutation) txn.Transaction {
	awaitStockIncrements(mutations)
	return txn.Transaction{
		Mutations: mutations, CommitDeadline: schema.GetCaptureDeadline(mutations[0].Value),
		// A cancellation returns units, and a late capture must be ordered with the resumption of expiry (S16).
		MayCommitFast: t.call.target == schema.StateCaptured && !t.hasSubmittedLate,
		Class:         t.call.class, Handler: t,
	}
}

// BuildFence implements txn.Handler. It records nothing.
func (*transition) BuildFence(int, kv.Status) []byte { return nil }

// Prefetch implements txn.Prefetcher.
func (t *transition) Prefetch(depth int) {
	if depth == 0 {
		prefetch.Object(t)
	}
}

// Finish implements txn.Handler.
func (t *transition) Finish(result txn.Result) {
	if result.Status == kv.StatusCommitted {
		t.result.outcome.State, t.result.changeTS, t.result.isCapturedLate = t.call.target, result.CommitTS, t.hasSubmittedLate
		t.finish()
		return
	}
	coordinator := t.call.writer.Coordinator
	switch t.recordFailure(t.call.writer, t.result.versionTS); {
	case errors.Is(result.Err, txn.ErrCommitDeadline):
		// Another capture or an extension may have committed in time. A read waits for its lock, and makes any later lock too late (S18).
		pathCaptureTooLate.Record()
		coordinator.Read(0, [][]byte{t.Key}, t.handleLateRead)
	case result.Err != nil:
		t.fail(apierror.ConvertError(result.Err))
	case t.hasSubmittedLate: // Expiry has resumed, or another change has committed.
		coordinator.Read(0, [][]byte{t.Key}, t.handleLateRead)
	default:
		// Only another change's commit fails a condition: the record's, or a counter's bound.
		pathTransitionConflict.Record()
		coordinator.Inspect(t.Key, func(result txn.Result) { t.HandleLookup(result, coordinator) })
	}
}

func (t *transition) handleLateRead(read txn.ReadResult) {
	if read.Err != nil {
		// The caller did not choose the snapshot, so no error is about it.
		t.fail(status.Error(codes.Unavailable, read.Err.Error()))
		return
	}
	t.snapshotTS = read.SnapshotTS
	row := &read.Rows[0]
	t.HandleLookup(txn.Result{Status: kv.StatusExists, Value: row.Value, CommitTS: row.CommitTS}, t.call.writer.Coordinator)
}
