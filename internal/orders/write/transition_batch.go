package write

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const (
	// MaxBatchConcurrency bounds the orders of one batch that are in progress, and so its memory.
	MaxBatchConcurrency = 1024
	// batchRefillSize further orders start together whenever as many have finished.
	batchRefillSize = MaxBatchConcurrency / 16
	// batchStartTimeout refuses the rest of a batch whose orders wait for an unavailable shard.
	batchStartTimeout = 5 * time.Second
)

// Batches runs the batch calls of a caller that accepts replies of up to MaxReplySize, which is at least MaxGRPCReplySize.
type Batches struct {
	Writer       *Writer
	MaxReplySize int
}

// CaptureOrders runs OrderService.BatchCaptureOrders.
func (b Batches) CaptureOrders(request *jorvikv1.BatchCaptureOrdersRequest, done func(*BatchReply, error)) {
	b.run(request, schema.StateCaptured, done)
}

// CancelOrders runs OrderService.BatchCancelOrders.
func (b Batches) CancelOrders(request *jorvikv1.BatchCancelOrdersRequest, done func(*BatchReply, error)) {
	b.run(request, schema.StateCancelled, done)
}

// BatchRequest is the request of either batch call.
type BatchRequest interface {
	GetOrderIds() []string
	GetIncludeOrders() bool
}

// transitionBatch is one batch call in progress.
type transitionBatch struct {
	transitionCall
	reply *BatchReply
	large largeCancellations
	// indexes is the order in which the orders start.
	indexes       []int
	deadline      time.Duration
	finishedCount atomic.Int64
	done          func(*BatchReply, error)
}

func (b Batches) run(request BatchRequest, target jorvikv1.OrderState, done func(*BatchReply, error)) {
	w, orderIDs := b.Writer, request.GetOrderIds()
	if err := schema.ValidateBatchSize("order_ids", len(orderIDs)); err != nil {
		done(nil, err)
		return
	}
	if len(orderIDs) == 0 {
		done(new(BatchReply), nil)
		return
	}
	batch := &transitionBatch{
		reply: newBatchReply(request, target, b.MaxReplySize), deadline: w.Runtime.Now() + batchStartTimeout, done: done,
		// Orders that wait for an unavailable shard must not precede the same others in every repetition of the call.
		indexes: rand.New(w.Runtime).Perm(len(orderIDs)),
	}
	batch.transitionCall = transitionCall{
		writer: w, orderIDs: orderIDs, target: target, class: txn.ClassBatched,
		admit: batch.admitOrder, finish: batch.finishOrder,
	}
	batch.large.freeCost = usualCancellationCost * int64(min(len(orderIDs), MaxBatchConcurrency))
	batch.startOrders(batch.indexes[:min(len(orderIDs), MaxBatchConcurrency)])
}

func (b *transitionBatch) startOrders(indexes []int) {
	if b.writer.Runtime.Now() <= b.deadline && !b.writer.Coordinator.IsOverloaded(nil) {
		b.start(indexes)
		return
	}
	for _, index := range indexes {
		err := cmp.Or(schema.ValidateIdentifier("order_id", b.orderIDs[index]), apierror.ErrOverloaded)
		b.finishOrder(index, &transitionResult{err: err})
	}
}

func (b *transitionBatch) admitOrder(index int, result *transitionResult, held *jorvikv1.Order) error {
	if b.target == schema.StateCancelled && len(held.Lines) > 1 {
		if err := b.large.admit(index, rules.EstimateTransitionCost([]byte(result.record))); err != nil {
			return err
		}
	}
	return b.reply.admitChange(index, result, held)
}

func (b *transitionBatch) finishOrder(index int, result *transitionResult) {
	if errors.Is(result.err, errPostponed) {
		return
	}
	if b.reply.setResult(index, result); b.target == schema.StateCancelled {
		if resumedIndexes := b.large.release(index); len(resumedIndexes) > 0 {
			b.startOrders(resumedIndexes)
		}
	}
	finishedCount := int(b.finishedCount.Add(1))
	switch end := MaxBatchConcurrency + finishedCount; {
	case finishedCount == len(b.indexes):
		b.done(b.reply, nil)
	case finishedCount%batchRefillSize == 0 && end-batchRefillSize < len(b.indexes):
		b.startOrders(b.indexes[end-batchRefillSize : min(end, len(b.indexes))])
	}
}
