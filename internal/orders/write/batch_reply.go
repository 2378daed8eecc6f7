package write

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const (
	// MaxGRPCReplySize is what gRPC clients accept by default. They report a larger reply as
	// RESOURCE_EXHAUSTED, which means that nothing changed.
	MaxGRPCReplySize = 4 << 20
	// errorMessageReserve is the part of a reply that only error messages may use.
	errorMessageReserve = 1 << 10
)

var (
	errReplyFull = status.Error(
		codes.ResourceExhausted,
		"the reply has reached 4 MiB; this order was not changed, so send it in another batch",
	)
	// errResultOmitted is for an order that grew, by a concurrent change, after its change had been admitted.
	errResultOmitted = status.Error(codes.Unavailable, "the reply has reached 4 MiB; send this order in another batch")
)

// BatchReply collects the results of a batch within a size. An order changes only once its result has a
// reservation. The results become messages only after the last one, outside the coordinator's loops.
type BatchReply struct {
	orderIDs       []string
	target         jorvikv1.OrderState
	includesOrders bool
	// slots may be used concurrently with distinct indexes.
	slots    []resultSlot
	maxSize  int64
	freeSize atomic.Int64
}

type resultSlot struct {
	result *transitionResult
	// reservedSize excludes an error's message, which is added last if it fits.
	reservedSize int32
	isAdmitted   bool
	// hasSucceeded spares CountCodes the cache miss of reading result.
	hasSucceeded bool
}

// resultBuffer is the memory of one BatchResult at a time.
type resultBuffer struct {
	result  jorvikv1.BatchResult
	outcome jorvikv1.Outcome
	order   schema.OrderBuffer
}

// smallestResultOverhead bounds what an error code or the outcome "aborted" adds to an order ID, with the tags and sizes.
const smallestResultOverhead = 10

// newBatchReply reserves an error code or the outcome "aborted" for each order, which always fits.
func newBatchReply(request BatchRequest, target jorvikv1.OrderState, maxSize int) *BatchReply {
	r := &BatchReply{
		orderIDs: request.GetOrderIds(), target: target, includesOrders: request.GetIncludeOrders(),
		slots: make([]resultSlot, len(request.GetOrderIds())), maxSize: int64(maxSize),
	}
	freeSize := r.maxSize - errorMessageReserve
	for index, orderID := range r.orderIDs {
		r.slots[index].reservedSize = int32(min(len(orderID), jorvikv1.MaxIdentifierSize) + smallestResultOverhead)
		freeSize -= int64(r.slots[index].reservedSize)
	}
	r.freeSize.Store(freeSize)
	return r
}

func getElementSize(result *jorvikv1.BatchResult) int32 {
	return int32(protowire.SizeTag(1) + protowire.SizeBytes(result.SizeVT()))
}

// reserveSize replaces the reservation of slot with one for result, and reports whether that fits.
func (r *BatchReply) reserveSize(slot *resultSlot, result *jorvikv1.BatchResult) bool {
	growth := getElementSize(result) - slot.reservedSize
	for {
		freeSize := r.freeSize.Load()
		if int64(growth) > freeSize {
			return false
		}
		if r.freeSize.CompareAndSwap(freeSize, freeSize-int64(growth)) {
			slot.reservedSize += growth
			return true
		}
	}
}

// fillResult builds the result of an order without an error. order may be nil.
func (r *BatchReply) fillResult(buffer *resultBuffer, index int, outcome *schema.Outcome, order *jorvikv1.Order) {
	message := &buffer.result
	*message = jorvikv1.BatchResult{OrderId: r.orderIDs[index], State: outcome.State}
	if r.includesOrders {
		message.Order = order
	}
	if r.target == schema.StateCancelled {
		message.Outcome = outcome.CopyTo(&buffer.outcome)
	}
}

// buildResult returns the result at index without an error's message.
func (r *BatchReply) buildResult(buffer *resultBuffer, index int) *jorvikv1.BatchResult {
	result := r.slots[index].result
	if result.err != nil {
		buffer.result = jorvikv1.BatchResult{
			OrderId: schema.GetEchoedID(r.orderIDs[index], jorvikv1.MaxIdentifierSize), ErrorCode: int32(status.Code(result.err)),
		}
		return &buffer.result
	}
	var order *jorvikv1.Order
	if r.includesOrders {
		order = result.decodeOrder(&buffer.order, r.orderIDs[index])
	}
	r.fillResult(buffer, index, &result.outcome, order)
	return &buffer.result
}

var resultBuffers = sync.Pool{New: func() any { return new(resultBuffer) }}

// admitChange reserves the result that a held order has after its change.
func (r *BatchReply) admitChange(index int, result *transitionResult, held *jorvikv1.Order) error {
	slot, buffer := &r.slots[index], resultBuffers.Get().(*resultBuffer)
	defer resultBuffers.Put(buffer)
	held.StateCommitTs = math.MaxInt64
	r.fillResult(buffer, index, &result.outcome, held)
	slot.isAdmitted = r.reserveSize(slot, &buffer.result)
	if held.StateCommitTs = 0; !slot.isAdmitted {
		return errReplyFull
	}
	return nil
}

func (r *BatchReply) setResult(index int, result *transitionResult) {
	slot := &r.slots[index]
	if !r.includesOrders {
		result.record = "" // The call has reserved memory only for the records of the orders in progress.
	}
	if slot.result, slot.hasSucceeded = result, result.err == nil; result.changeTS != 0 && !result.isCapturedLate {
		return // admitChange has reserved it.
	}
	buffer := resultBuffers.Get().(*resultBuffer)
	defer resultBuffers.Put(buffer)
	if r.reserveSize(slot, r.buildResult(buffer, index)) {
		return
	}
	if slot.result, slot.hasSucceeded = (&transitionResult{err: errReplyFull}), false; slot.isAdmitted {
		slot.result.err = errResultOmitted
	}
	r.reserveSize(slot, r.buildResult(buffer, index))
}

// visitResults yields each result in the memory that getBuffer returns. It runs once, after every setResult.
func (r *BatchReply) visitResults(getBuffer func() *resultBuffer, visit func(*jorvikv1.BatchResult)) {
	r.freeSize.Add(errorMessageReserve)
	for index := range r.slots {
		if ahead := index + prefetch.GroupSize; ahead < len(r.slots) {
			prefetch.Object(r.slots[ahead].result)
			prefetch.Text(r.slots[index+prefetch.GroupSize/2].result.record)
		}
		slot, message := &r.slots[index], r.buildResult(getBuffer(), index)
		if slot.result.err != nil {
			if message.ErrorMessage = status.Convert(slot.result.err).Message(); !r.reserveSize(slot, message) {
				message.ErrorMessage = ""
			}
		}
		visit(message)
	}
}

// CountCodes calls add with the code of each failed order, and once with the number of the others.
func (r *BatchReply) CountCodes(add func(code codes.Code, orderCount int)) {
	succeededCount := 0
	for _, slot := range r.slots {
		if slot.hasSucceeded {
			succeededCount++
		} else {
			add(status.Code(slot.result.err), 1)
		}
	}
	add(codes.OK, succeededCount)
}

// ListResults returns the results in the order of the request. Either it or EncodeResults may be called, once.
func (r *BatchReply) ListResults() []*jorvikv1.BatchResult {
	results := make([]*jorvikv1.BatchResult, 0, len(r.slots))
	r.visitResults(func() *resultBuffer { return new(resultBuffer) }, func(result *jorvikv1.BatchResult) {
		results = append(results, result)
	})
	return results
}

// EncodeResults returns the protobuf encoding of either batch call's response.
func (r *BatchReply) EncodeResults() []byte {
	encoded, buffer := make([]byte, 0, max(r.maxSize-errorMessageReserve-r.freeSize.Load(), 0)), new(resultBuffer)
	r.visitResults(func() *resultBuffer { return buffer }, func(result *jorvikv1.BatchResult) {
		size := result.SizeVT()
		encoded = protowire.AppendVarint(protowire.AppendTag(encoded, 1, protowire.BytesType), uint64(size))
		encoded = slices.Grow(encoded, size)[:len(encoded)+size]
		_, _ = result.MarshalToSizedBufferVT(encoded) // It fails only for a message without generated methods.
	})
	return encoded
}
