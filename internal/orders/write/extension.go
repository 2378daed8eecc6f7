package write

import (
	"errors"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

var pathExtensionRetried = coverage.NewPath("extension_retried")

// extension is one ExtendHold call. It needs no request ID, because a repeat finds expires_at late enough.
type extension struct {
	recordChange
	writer  *Writer
	request *jorvikv1.ExtendHoldRequest
	done    func(*jorvikv1.ExtendHoldResponse, error)
}

// ExtendHold implements OrderService.ExtendHold.
func (w *Writer) ExtendHold(request *jorvikv1.ExtendHoldRequest, done func(*jorvikv1.ExtendHoldResponse, error)) {
	if err := rules.ValidateExtension(request); err != nil {
		done(nil, err)
		return
	}
	(&extension{writer: w, request: request, done: done}).readOrder()
}

func (e *extension) readOrder() {
	key := schema.AppendKey(nil, schema.TableOrder, e.request.OrderId)
	e.writer.Coordinator.Read(0, [][]byte{key}, func(read txn.ReadResult) {
		if err := e.handleRead(read); err != nil {
			e.done(nil, err)
		}
	})
}

// handleRead answers or submits, unless it returns an error.
func (e *extension) handleRead(read txn.ReadResult) error {
	if read.Err != nil {
		return e.convertError(read.Err)
	}
	stored := read.Rows[0]
	if stored.Kind != kv.RowValue {
		return rules.NewUncommittedError(e.request.OrderId)
	}
	order, err := schema.DecodeOrder(e.request.OrderId, stored.Value, stored.CommitTS)
	if err != nil {
		return err
	}
	isChanged, err := rules.ExtendOrder(order, e.request, read.SnapshotTS)
	if err != nil {
		return err
	}
	if !isChanged {
		e.done(&jorvikv1.ExtendHoldResponse{Order: order}, nil)
		return nil
	}
	if err := e.checkRetry(e.writer, order.OrderId, stored); err != nil {
		return err
	}
	e.submit(stored, order)
	return nil
}

// submit leaves a missed deadline to the next read, which may find that another extension has committed in time.
func (e *extension) submit(held kv.Row, extended *jorvikv1.Order) {
	mutations, deadline := rules.BuildExtension(held, extended)
	handler := txn.FinishFunc(func(result txn.Result) {
		switch {
		case result.Status == kv.StatusCommitted:
			extended.ExtensionCommitTs = uint64(result.CommitTS)
			e.done(&jorvikv1.ExtendHoldResponse{Order: extended}, nil)
		case result.Err != nil && !errors.Is(result.Err, txn.ErrCommitDeadline):
			e.done(nil, e.convertError(result.Err))
		default:
			pathExtensionRetried.Record()
			e.recordFailure(e.writer, held.CommitTS)
			e.readOrder()
		}
	})
	e.writer.Coordinator.Submit([]txn.Transaction{{Mutations: mutations, CommitDeadline: deadline, Handler: handler}})
}
