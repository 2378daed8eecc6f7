package write

import (
	"cmp"
	"math/rand/v2"
	"sync/atomic"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const (
	// MaxBatchConcurrency bounds the orders of one batch that are in progress, and so its memory.
	MaxBatchConcurrency = 1024
	// batchStartTimeout refuses the rest of a batch whose orders wait for an unavailable shard.
	batchStartTimeout = 5 * time.Second
)

// Batches runs the batch calls of a caller that accepts replies of up to MaxReplySize, which is at least MaxGRPCReplySize.
type Batches struct {
	Writer       *Writer
	MaxReplySize int
}

// CaptureOrders implements OrderService.BatchCaptureOrders.
func (b Batches) CaptureOrders(request *jorvikv1.BatchCaptureOrdersRequest, done func(*jorvikv1.BatchCaptureOrdersResponse, error)) {
	w := b.Writer
	w.runBatch(request, b.MaxReplySize, schema.StateCaptured, func(orderID string, admit admitFunc, finish finishFunc) {
		w.captureOrder(&jorvikv1.CaptureOrderRequest{OrderId: orderID}, admit, func(response *jorvikv1.CaptureOrderResponse, err error) {
			finish(response.GetOrder(), nil, err)
		})
	}, func(results []*jorvikv1.BatchResult, err error) {
		done(&jorvikv1.BatchCaptureOrdersResponse{Results: results}, err)
	})
}

// CancelOrders implements OrderService.BatchCancelOrders.
func (b Batches) CancelOrders(request *jorvikv1.BatchCancelOrdersRequest, done func(*jorvikv1.BatchCancelOrdersResponse, error)) {
	w := b.Writer
	w.runBatch(request, b.MaxReplySize, schema.StateCancelled, func(orderID string, admit admitFunc, finish finishFunc) {
		w.cancelOrder(&jorvikv1.CancelOrderRequest{OrderId: orderID}, admit, func(response *jorvikv1.CancelOrderResponse, err error) {
			finish(response.GetOrder(), response.GetOutcome(), err)
		})
	}, func(results []*jorvikv1.BatchResult, err error) {
		done(&jorvikv1.BatchCancelOrdersResponse{Results: results}, err)
	})
}

// BatchRequest is the request of either batch call.
type BatchRequest interface {
	GetOrderIds() []string
	GetIncludeOrders() bool
}

type finishFunc func(*jorvikv1.Order, *jorvikv1.Outcome, error)

func (w *Writer) runBatch(
	request BatchRequest,
	maxReplySize int,
	target jorvikv1.OrderState,
	start func(orderID string, admit admitFunc, finish finishFunc),
	done func([]*jorvikv1.BatchResult, error),
) {
	orderIDs := request.GetOrderIds()
	if err := schema.ValidateBatchSize("order_ids", len(orderIDs)); err != nil || len(orderIDs) == 0 {
		done(nil, err)
		return
	}
	reply, deadline := newBatchReply(request, target, maxReplySize), w.Runtime.Now()+batchStartTimeout
	var startedCount, finishedCount atomic.Int64
	// Orders that wait for an unavailable shard must not precede the same others in every repetition of the call.
	indexes := rand.New(w.Runtime).Perm(len(orderIDs))
	var startNext func()
	startNext = func() {
		position := int(startedCount.Add(1)) - 1
		if position >= len(orderIDs) {
			return
		}
		index := indexes[position]
		finish := func(order *jorvikv1.Order, outcome *jorvikv1.Outcome, err error) {
			reply.setResult(index, order, outcome, err)
			if int(finishedCount.Add(1)) == len(orderIDs) {
				done(reply.listResults(), nil)
			}
			startNext()
		}
		if w.Runtime.Now() > deadline || w.Coordinator.IsOverloaded() {
			finish(nil, nil, cmp.Or(schema.ValidateIdentifier("order_id", orderIDs[index]), apierror.ErrOverloaded))
		} else {
			start(orderIDs[index], func(held rules.Decision) error { return reply.admitChange(index, held) }, finish)
		}
	}
	for range min(len(orderIDs), MaxBatchConcurrency) {
		startNext()
	}
}
