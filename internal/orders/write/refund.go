package write

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

var pathRefundConflict = coverage.NewPath("refund_conflict")

// refund is one RefundOrder call. The order's record is the primary, so a lookup of the order sees
// every refund that has been answered. Each refund adds to the record, which never repeats a value.
type refund struct {
	writer              *Writer
	request             *jorvikv1.RefundOrderRequest
	attribution         rules.Attribution
	orderKey, refundKey []byte
	contentsHash        [sha256.Size]byte
	// submittedOnTS is the version of the record that the last transaction expected.
	submittedOnTS keyspace.Timestamp
	// conflictDeadline ends the retries after other refunds of the order, as for any contended key.
	conflictDeadline time.Duration
	done             func(*jorvikv1.RefundOrderResponse, error)
}

// RefundOrder implements OrderService.RefundOrder.
func (a Author) RefundOrder(request *jorvikv1.RefundOrderRequest, done func(*jorvikv1.RefundOrderResponse, error)) {
	if err := rules.ValidateRefund(request); err != nil {
		done(nil, err)
		return
	}
	var keys schema.Arena
	w := a.writer
	r := &refund{
		writer:       w,
		request:      request,
		attribution:  rules.Attribution{TokenName: a.tokenName, Reason: request.Reason},
		contentsHash: schema.HashRefundContents(request),
		done:         done,
		orderKey: keys.BuildKey(
			schema.TableOrder,
			request.OrderId,
		),
		refundKey:        keys.BuildTaggedKey(schema.TableAdjustment, request.RequestId, schema.TagRefund),
		conflictDeadline: w.Runtime.Now() + flow.GetKeyWaitTimeout(flow.TransactionTimeout),
	}
	r.readRows()
}

func (r *refund) encodeResult(result schema.RefundResult) []byte {
	return schema.EncodeRefund(result, r.contentsHash)
}

func (r *refund) readRows() {
	r.writer.Coordinator.Read(0, [][]byte{r.orderKey, r.refundKey}, func(read txn.ReadResult) {
		if read.Err != nil {
			r.fail(read.Err)
			return
		}
		r.handleRows(read.Rows[0], read.Rows[1])
	})
}

// fail reports a refusal only before the first transaction, which may have committed.
func (r *refund) fail(err error) {
	if errors.Is(err, txn.ErrSnapshotOutOfRange) || errors.Is(err, txn.ErrOverloaded) && r.submittedOnTS != 0 {
		r.done(nil, status.Error(codes.Unavailable, err.Error()))
		return
	}
	r.done(nil, apierror.ConvertError(err))
}

func (r *refund) handleRows(orderRow, refundRow kv.Row) {
	isApplied := refundRow.Kind == kv.RowValue
	if isApplied && !bytes.Equal(schema.GetRequestResult(refundRow.Value), r.encodeResult(schema.RefundApplied)) {
		r.done(nil, apierror.NewReusedIdentifierError("request_id", r.request.RequestId))
		return
	}
	if orderRow.Kind != kv.RowValue && !isApplied {
		r.recordFailure(schema.RefundOrderNotFound)
		return
	}
	switch order, err := schema.DecodeOrder(r.request.OrderId, orderRow.Value, orderRow.CommitTS); {
	case err != nil:
		r.done(nil, err)
	case isApplied:
		settleStock(r.writer.Coordinator, r.request.ReturnedLines, func(err error) {
			if err != nil {
				r.done(nil, err)
				return
			}
			r.done(&jorvikv1.RefundOrderResponse{Order: order, CommitTs: uint64(refundRow.CommitTS)}, nil)
		})
	case order.State != schema.StateCaptured:
		r.recordFailure(schema.RefundOrderNotCaptured)
	case !rules.AddRefund(order, r.request):
		r.recordFailure(schema.RefundExceedsOrder)
	case orderRow.CommitTS == r.submittedOnTS:
		r.done(nil, apierror.NewCorruptionError("stock, balance or purchase count of order", order.OrderId))
	case r.submittedOnTS != 0 && r.writer.Runtime.Now() > r.conflictDeadline:
		r.done(nil, apierror.ErrOverloaded) // The read has shown that no transaction of this call committed.
	default:
		r.submit(orderRow, order)
	}
}

// submit replaces stored with refunded, which includes this refund.
func (r *refund) submit(stored kv.Row, refunded *jorvikv1.Order) {
	mutations := rules.BuildRefund(r.request, r.attribution, stored, refunded, r.refundKey, r.encodeResult(schema.RefundApplied))
	awaitStockIncrements(mutations)
	r.writer.Coordinator.Submit([]txn.Transaction{{Mutations: mutations, Handler: txn.FinishFunc(func(result txn.Result) {
		if result.Err != nil {
			r.fail(result.Err)
			return
		}
		switch r.submittedOnTS = stored.CommitTS; result.Status {
		case kv.StatusCommitted:
			refunded.RefundCommitTs = uint64(result.CommitTS)
			r.done(&jorvikv1.RefundOrderResponse{Order: refunded, CommitTs: refunded.RefundCommitTs}, nil)
		case kv.StatusFenced:
			r.writer.Coordinator.Inspect(r.refundKey, r.handleFence)
		default:
			pathRefundConflict.Record()
			r.readRows()
		}
	})}})
}

func (r *refund) recordFailure(result schema.RefundResult) {
	r.writer.Coordinator.Fence(r.refundKey, r.encodeResult(result), r.handleFence)
}

func (r *refund) handleFence(result txn.Result) {
	switch {
	case result.Err != nil:
		r.fail(result.Err)
	case result.Status == kv.StatusExists:
		r.readRows()
	default:
		r.done(nil, rules.DecodeRefundFence(r.request, result.Value))
	}
}
