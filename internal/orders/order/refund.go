package order

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

var pathRefundConflict = coverage.NewPath("refund_conflict")

// refundResult is the first byte of a refund's record or fence. A hash of the request's contents follows.
type refundResult byte

const (
	refundApplied refundResult = iota
	refundOrderNotFound
	refundOrderNotCaptured
	refundExceedsOrder
)

// refund is one RefundOrder call. The order's record is the primary, so a lookup of the order sees
// every refund that has been answered. Each refund adds to the record, which never repeats a value.
type refund struct {
	service             *Service
	request             *jorvikv1.RefundOrderRequest
	orderKey, refundKey []byte
	contentsHash        [sha256.Size]byte
	// submittedOnTS is the version of the record that the last transaction expected.
	submittedOnTS keyspace.Timestamp
	// conflictDeadline ends the retries after other refunds of the order, as for any contended key.
	conflictDeadline time.Duration
	done             func(*jorvikv1.RefundOrderResponse, error)
}

// RefundOrder implements OrderService.RefundOrder.
func (s *Service) RefundOrder(request *jorvikv1.RefundOrderRequest, done func(*jorvikv1.RefundOrderResponse, error)) {
	if err := validateRefund(request); err != nil {
		done(nil, err)
		return
	}
	var keys arena
	r := &refund{
		service: s, request: request, contentsHash: hashRefundContents(request), done: done,
		orderKey: keys.buildKey(TableOrder, request.OrderId), refundKey: keys.buildTaggedKey(TableAdjustment, request.RequestId, tagRefund),
		conflictDeadline: s.Runtime.Now() + flow.GetKeyWaitTimeout(flow.TransactionTimeout),
	}
	r.readRows()
}

func validateRefund(request *jorvikv1.RefundOrderRequest) error {
	switch err := cmp.Or(ValidateIdentifier("request_id", request.RequestId), ValidateIdentifier("order_id", request.OrderId)); {
	case err != nil:
		return err
	case request.Amount < 0:
		return newInvalidError("amount is %d; the minimum is 0", request.Amount)
	case len(request.ReturnedLines) > jorvikv1.MaxLineCount:
		return newInvalidError("returned_lines has %d elements; the maximum is %d", len(request.ReturnedLines), jorvikv1.MaxLineCount)
	case request.Amount == 0 && len(request.ReturnedLines) == 0:
		return newInvalidError("amount is 0 and returned_lines is empty; a refund needs one of them")
	}
	for index, line := range request.ReturnedLines {
		if err := validateElement("returned_lines[%d].item_id", index, line.GetItemId()); err != nil {
			return err
		}
		if line.Quantity < 1 {
			return newInvalidError("returned_lines[%d].quantity is %d; the minimum is 1", index, line.Quantity)
		}
		if jorvikv1.GetReturnedQuantity(request.ReturnedLines[:index], line.ItemId) > 0 {
			return newInvalidError("returned_lines[%d].item_id %q repeats an earlier line's", index, line.ItemId)
		}
	}
	return nil
}

// hashRefundContents ignores the order of the lines.
func hashRefundContents(request *jorvikv1.RefundOrderRequest) [sha256.Size]byte {
	contents := wire.AppendUvarint(wire.AppendBytes(nil, request.OrderId), uint64(request.Amount))
	for _, line := range slices.SortedFunc(slices.Values(request.ReturnedLines), func(a, b *jorvikv1.ReturnedLine) int { return cmp.Compare(a.ItemId, b.ItemId) }) {
		contents = wire.AppendUvarint(wire.AppendBytes(contents, line.ItemId), uint64(line.Quantity))
	}
	return sha256.Sum256(contents)
}

func (r *refund) encodeResult(result refundResult) []byte {
	return append([]byte{byte(result)}, r.contentsHash[:]...)
}

func (r *refund) readRows() {
	r.service.Coordinator.Read(0, [][]byte{r.orderKey, r.refundKey}, func(read txn.ReadResult) {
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
	r.done(nil, ConvertError(err))
}

func (r *refund) handleRows(orderRow, refundRow kv.Row) {
	isApplied := refundRow.Kind == kv.RowValue
	if isApplied && !bytes.Equal(refundRow.Value, r.encodeResult(refundApplied)) {
		r.done(nil, newReusedIdentifierError("request_id", r.request.RequestId))
		return
	}
	if orderRow.Kind != kv.RowValue && !isApplied {
		r.recordFailure(refundOrderNotFound)
		return
	}
	switch order, err := decodeOrder(r.request.OrderId, orderRow.Value, orderRow.CommitTS); {
	case err != nil:
		r.done(nil, err)
	case isApplied:
		settleStock(r.service.Coordinator, r.request.ReturnedLines, func(err error) {
			if err != nil {
				r.done(nil, err)
				return
			}
			r.done(&jorvikv1.RefundOrderResponse{Order: order, CommitTs: uint64(refundRow.CommitTS)}, nil)
		})
	case order.State != stateCaptured:
		r.recordFailure(refundOrderNotCaptured)
	case !addRefund(order, r.request):
		r.recordFailure(refundExceedsOrder)
	case orderRow.CommitTS == r.submittedOnTS:
		r.done(nil, newCorruptionError("stock, balance or purchase count of order", order.OrderId))
	case r.submittedOnTS != 0 && r.service.Runtime.Now() > r.conflictDeadline:
		r.done(nil, ErrOverloaded) // The read has shown that no transaction of this call committed.
	default:
		r.submit(orderRow, order)
	}
}

// addRefund adds request to the refunds of order, and reports whether they stay within the order.
func addRefund(order *jorvikv1.Order, request *jorvikv1.RefundOrderRequest) bool {
	earlierLines, matchedCount := order.ReturnedLines, 0
	order.ReturnedLines = nil
	for _, line := range order.Lines {
		earlier, added := jorvikv1.GetReturnedQuantity(earlierLines, line.ItemId), jorvikv1.GetReturnedQuantity(request.ReturnedLines, line.ItemId)
		if added > line.Quantity-earlier {
			return false
		}
		if added > 0 {
			matchedCount++
		}
		if earlier+added > 0 {
			order.ReturnedLines = append(order.ReturnedLines, &jorvikv1.ReturnedLine{ItemId: line.ItemId, Quantity: earlier + added})
		}
	}
	if matchedCount < len(request.ReturnedLines) || request.Amount > order.Amount-order.RefundedAmount {
		return false
	}
	order.RefundedAmount += request.Amount
	return true
}

// submit replaces stored with refunded, which includes this refund.
func (r *refund) submit(stored kv.Row, refunded *jorvikv1.Order) {
	var a arena
	mutations := []kv.Mutation{
		{Kind: kv.CompareAndPut, Key: r.orderKey, Expected: stored.Value, Value: encodeRefundedRecord(stored.Value, refunded)},
		{Kind: kv.Insert, Key: r.refundKey, Value: r.encodeResult(refundApplied)},
		newAddition(a.buildKey(TableShopper, refunded.ShopperId), r.request.Amount),
	}
	for _, line := range refunded.Lines {
		if quantity := jorvikv1.GetReturnedQuantity(r.request.ReturnedLines, line.ItemId); quantity > 0 {
			mutations = appendLineReturn(mutations, &a, refunded, line, quantity)
		}
	}
	awaitStockIncrements(mutations)
	r.service.Coordinator.Submit([]txn.Transaction{{Mutations: mutations, Handler: unfencedHandler(func(result txn.Result) {
		if result.Err != nil {
			r.fail(result.Err)
			return
		}
		switch r.submittedOnTS = stored.CommitTS; result.Status {
		case kv.StatusCommitted:
			refunded.RefundCommitTs = uint64(result.CommitTS)
			r.done(&jorvikv1.RefundOrderResponse{Order: refunded, CommitTs: refunded.RefundCommitTs}, nil)
		case kv.StatusFenced:
			r.service.Coordinator.Inspect(r.refundKey, r.handleFence)
		default:
			pathRefundConflict.Record()
			r.readRows()
		}
	})}})
}

func (r *refund) recordFailure(result refundResult) {
	r.service.Coordinator.Fence(r.refundKey, r.encodeResult(result), r.handleFence)
}

func (r *refund) handleFence(result txn.Result) {
	requestID, orderID := r.request.RequestId, r.request.OrderId
	switch {
	case result.Err != nil:
		r.fail(result.Err)
	case result.Status == kv.StatusExists:
		r.readRows()
	case bytes.Equal(result.Value, r.encodeResult(refundOrderNotFound)):
		r.done(nil, status.Errorf(codes.NotFound, "request_id %q failed: order_id %q had not committed", requestID, orderID))
	case bytes.Equal(result.Value, r.encodeResult(refundOrderNotCaptured)):
		r.done(nil, status.Errorf(codes.FailedPrecondition, "request_id %q failed: order_id %q was not captured", requestID, orderID))
	case bytes.Equal(result.Value, r.encodeResult(refundExceedsOrder)):
		r.done(nil, status.Errorf(codes.FailedPrecondition, "request_id %q failed: with the earlier refunds, amount or returned_lines would have exceeded order_id %q", requestID, orderID))
	default:
		r.done(nil, newReusedIdentifierError("request_id", requestID))
	}
}
