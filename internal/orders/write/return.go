package write

import (
	"bytes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

var pathRefundConflict = coverage.NewPath("refund_conflict")

// RefundOrder implements OrderService.RefundOrder.
func (a Author) RefundOrder(request *jorvikv1.RefundOrderRequest, done func(*jorvikv1.RefundOrderResponse, error)) {
	a.writer.startReturn(rules.Return{ReturnRequest: request, Kind: rules.Refund, TokenName: a.tokenName}, func(err error) { done(nil, err) },
		func(order *jorvikv1.Order, commitTS keyspace.Timestamp) {
			done(&jorvikv1.RefundOrderResponse{Order: order, CommitTs: uint64(commitTS)}, nil)
		})
}

// ReleaseOrder implements OrderService.ReleaseOrder.
func (a Author) ReleaseOrder(request *jorvikv1.ReleaseOrderRequest, done func(*jorvikv1.ReleaseOrderResponse, error)) {
	a.writer.startReturn(rules.Return{ReturnRequest: request, Kind: rules.Release, TokenName: a.tokenName}, func(err error) { done(nil, err) },
		func(order *jorvikv1.Order, commitTS keyspace.Timestamp) {
			done(&jorvikv1.ReleaseOrderResponse{Order: order, CommitTs: uint64(commitTS)}, nil)
		})
}

// returnCall is one refund or release. It ends with fail or with succeed.
type returnCall struct {
	recordChange
	writer               *Writer
	request              rules.Return
	orderKey, requestKey []byte
	fail                 func(error)
	succeed              func(order *jorvikv1.Order, commitTS keyspace.Timestamp)
}

func (w *Writer) startReturn(request rules.Return, fail func(error), succeed func(*jorvikv1.Order, keyspace.Timestamp)) {
	if err := request.Validate(); err != nil {
		fail(err)
		return
	}
	r := &returnCall{
		writer: w, request: request, fail: fail, succeed: succeed,
		orderKey: schema.AppendKey(nil, schema.TableOrder, request.GetOrderId()), requestKey: request.BuildRequestKey(),
	}
	r.readRows()
}

func (r *returnCall) readRows() {
	r.writer.Coordinator.Read(0, [][]byte{r.orderKey, r.requestKey}, func(read txn.ReadResult) {
		if read.Err != nil {
			r.fail(r.convertError(read.Err))
			return
		}
		r.handleRows(read.Rows[0], read.Rows[1])
	})
}

func (r *returnCall) handleRows(orderRow, requestRow kv.Row) {
	isApplied := requestRow.Kind == kv.RowValue
	if isApplied && !bytes.Equal(schema.GetRequestResult(requestRow.Value), r.request.EncodeResult(schema.ReturnApplied)) {
		r.fail(apierror.NewReusedIdentifierError("request_id", r.request.GetRequestId()))
		return
	}
	if orderRow.Kind != kv.RowValue && !isApplied {
		r.writeFence(schema.ReturnOrderNotFound)
		return
	}
	switch order, err := schema.DecodeOrder(r.request.GetOrderId(), orderRow.Value, orderRow.CommitTS); {
	case err != nil:
		r.fail(err)
	case isApplied:
		settleStock(r.writer.Coordinator, r.request.GetReturnedLines(), func(err error) {
			if err != nil {
				r.fail(err)
				return
			}
			r.succeed(order, requestRow.CommitTS)
		})
	case order.State != r.request.Kind.State:
		r.writeFence(schema.ReturnWrongState)
	case !r.request.AddTo(order):
		r.writeFence(schema.ReturnExceedsOrder)
	default:
		r.submit(orderRow, order)
	}
}

// submit replaces stored with changed, which includes this request.
func (r *returnCall) submit(stored kv.Row, changed *jorvikv1.Order) {
	if err := r.checkRetry(r.writer, changed.OrderId, stored); err != nil {
		r.fail(err)
		return
	}
	mutations := r.request.BuildMutations(stored, changed)
	awaitStockIncrements(mutations)
	r.writer.Coordinator.Submit([]txn.Transaction{{Mutations: mutations, Handler: txn.FinishFunc(func(result txn.Result) {
		switch {
		case result.Err != nil:
			r.fail(r.convertError(result.Err))
		case result.Status == kv.StatusCommitted:
			r.request.SetCommitTS(changed, result.CommitTS)
			r.succeed(changed, result.CommitTS)
		case result.Status == kv.StatusFenced:
			r.recordFailure(r.writer, stored.CommitTS)
			r.writer.Coordinator.Inspect(r.requestKey, r.handleFence)
		default:
			pathRefundConflict.Record()
			r.recordFailure(r.writer, stored.CommitTS)
			r.readRows()
		}
	})}})
}

func (r *returnCall) writeFence(result schema.ReturnResult) {
	r.writer.Coordinator.Fence(r.requestKey, r.request.EncodeResult(result), r.handleFence)
}

func (r *returnCall) handleFence(result txn.Result) {
	switch {
	case result.Err != nil:
		r.fail(r.convertError(result.Err))
	case result.Status == kv.StatusExists:
		r.readRows()
	default:
		r.fail(r.request.DecodeFence(result.Value))
	}
}
