package write

import (
	"math"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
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
	// errResultOmitted is for an order that grew, by a concurrent refund, after its change had been admitted.
	errResultOmitted = status.Error(codes.Unavailable, "the reply has reached 4 MiB; send this order in another batch")
)

// batchReply collects the results of a batch within a size. An order changes only once its
// result has a reservation. It is safe for concurrent use with distinct indexes.
type batchReply struct {
	target   jorvikv1.OrderState
	slots    []resultSlot
	freeSize atomic.Int64
}

type resultSlot struct {
	// result lacks errorMessage, which is added last if it fits.
	result       jorvikv1.BatchResult
	errorMessage string
	reservedSize int32
	isAdmitted   bool
}

// newBatchReply reserves an error code or the outcome "aborted" for each order, which always fits.
func newBatchReply(request BatchRequest, target jorvikv1.OrderState, maxSize int) *batchReply {
	r := &batchReply{target: target, slots: make([]resultSlot, len(request.GetOrderIds()))}
	freeSize := maxSize - errorMessageReserve
	smallest := jorvikv1.BatchResult{Outcome: &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED}}
	for index, orderID := range request.GetOrderIds() {
		slot := &r.slots[index]
		smallest.OrderId = schema.GetEchoedID(orderID, jorvikv1.MaxIdentifierSize)
		slot.result.OrderId, slot.reservedSize = smallest.OrderId, getElementSize(&smallest)
		freeSize -= int(slot.reservedSize)
	}
	r.freeSize.Store(int64(freeSize))
	return r
}

func getElementSize(result *jorvikv1.BatchResult) int32 {
	return int32(protowire.SizeTag(1) + protowire.SizeBytes(result.SizeVT()))
}

// reserveSize replaces the reservation of slot with one for its result, and reports whether that fits.
func (r *batchReply) reserveSize(slot *resultSlot) bool {
	growth := getElementSize(&slot.result) - slot.reservedSize
	for growth != 0 {
		freeSize := r.freeSize.Load()
		if int64(growth) > freeSize {
			return false
		}
		if r.freeSize.CompareAndSwap(freeSize, freeSize-int64(growth)) {
			break
		}
	}
	slot.reservedSize += growth
	return true
}

// fillSlot sets the result of an order that has no error, and reports whether it fits.
func (r *batchReply) fillSlot(slot *resultSlot, result transitionResult) bool {
	slot.result.State, slot.result.Order = result.outcome.State, result.order
	if r.target == schema.StateCancelled {
		if slot.result.Outcome == nil {
			slot.result.Outcome = new(jorvikv1.Outcome)
		}
		result.outcome.CopyTo(slot.result.Outcome)
	}
	return r.reserveSize(slot)
}

// admitChange reserves the result that a held order has after its change.
func (r *batchReply) admitChange(index int, held transitionResult) error {
	slot := &r.slots[index]
	if held.order != nil {
		held.order.StateCommitTs = math.MaxInt64
		defer func() { held.order.StateCommitTs = 0 }()
	}
	if slot.isAdmitted = r.fillSlot(slot, held); !slot.isAdmitted {
		return errReplyFull
	}
	return nil
}

func (r *batchReply) setResult(index int, result transitionResult) {
	slot, err := &r.slots[index], result.err
	if err == nil {
		if r.fillSlot(slot, result) {
			return
		}
		if err = errReplyFull; slot.isAdmitted {
			err = errResultOmitted
		}
	}
	failure := status.Convert(err)
	slot.result = jorvikv1.BatchResult{OrderId: slot.result.OrderId, ErrorCode: int32(failure.Code())}
	slot.errorMessage = failure.Message()
	r.reserveSize(slot)
}

// listResults runs once, after every setResult.
func (r *batchReply) listResults() []*jorvikv1.BatchResult {
	r.freeSize.Add(errorMessageReserve)
	results := make([]*jorvikv1.BatchResult, len(r.slots))
	for index := range r.slots {
		slot := &r.slots[index]
		if slot.result.ErrorMessage = slot.errorMessage; slot.errorMessage != "" && !r.reserveSize(slot) {
			slot.result.ErrorMessage = ""
		}
		results[index] = &slot.result
	}
	return results
}
