package write

import (
	"math"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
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
	target         jorvikv1.OrderState
	includesOrders bool
	slots          []resultSlot

	mutex    sync.Mutex
	freeSize int
}

type resultSlot struct {
	echoedID     string
	reservedSize int
	isAdmitted   bool
	// result lacks errorMessage, which is added last if it fits.
	result       *jorvikv1.BatchResult
	errorMessage string
}

// newBatchReply reserves an error code or the outcome "aborted" for each order, which always fits.
func newBatchReply(request BatchRequest, target jorvikv1.OrderState, maxSize int) *batchReply {
	r := &batchReply{
		target: target, includesOrders: request.GetIncludeOrders(),
		slots: make([]resultSlot, len(request.GetOrderIds())), freeSize: maxSize - errorMessageReserve,
	}
	smallest := jorvikv1.BatchResult{Outcome: &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED}}
	for index, orderID := range request.GetOrderIds() {
		smallest.OrderId = schema.GetEchoedID(orderID, jorvikv1.MaxIdentifierSize)
		r.slots[index].echoedID = smallest.OrderId
		r.reserveSize(&r.slots[index], &smallest)
	}
	return r
}

func getElementSize(result *jorvikv1.BatchResult) int {
	return protowire.SizeTag(1) + protowire.SizeBytes(result.SizeVT())
}

// reserveSize replaces the reservation of slot with one for result, and reports whether that fits.
func (r *batchReply) reserveSize(slot *resultSlot, result *jorvikv1.BatchResult) bool {
	growth := getElementSize(result) - slot.reservedSize
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if growth > r.freeSize {
		return false
	}
	r.freeSize, slot.reservedSize = r.freeSize-growth, slot.reservedSize+growth
	return true
}

func (r *batchReply) buildResult(slot *resultSlot, order *jorvikv1.Order, outcome *jorvikv1.Outcome) *jorvikv1.BatchResult {
	result := &jorvikv1.BatchResult{OrderId: slot.echoedID, State: order.GetState(), Outcome: outcome}
	if r.includesOrders {
		result.Order = order
	}
	return result
}

// admitChange reserves the result that a held order has after its change.
func (r *batchReply) admitChange(index int, held rules.Decision) error {
	slot := &r.slots[index]
	var outcome *jorvikv1.Outcome
	if r.target == schema.StateCancelled {
		outcome = held.Outcome.BuildMessage()
	}
	held.Record.StateCommitTs = math.MaxInt64
	slot.isAdmitted = r.reserveSize(slot, r.buildResult(slot, held.Record, outcome))
	held.Record.StateCommitTs = 0
	if !slot.isAdmitted {
		return errReplyFull
	}
	return nil
}

func (r *batchReply) setResult(index int, order *jorvikv1.Order, outcome *jorvikv1.Outcome, err error) {
	slot := &r.slots[index]
	if err == nil {
		if slot.result = r.buildResult(slot, order, outcome); r.reserveSize(slot, slot.result) {
			return
		}
		if err = errReplyFull; slot.isAdmitted {
			err = errResultOmitted
		}
	}
	failure := status.Convert(err)
	slot.result, slot.errorMessage = &jorvikv1.BatchResult{OrderId: slot.echoedID, ErrorCode: int32(failure.Code())}, failure.Message()
	r.reserveSize(slot, slot.result)
}

// listResults runs once, after every setResult.
func (r *batchReply) listResults() []*jorvikv1.BatchResult {
	r.freeSize += errorMessageReserve
	results := make([]*jorvikv1.BatchResult, len(r.slots))
	for index := range r.slots {
		slot := &r.slots[index]
		if slot.result.ErrorMessage = slot.errorMessage; slot.errorMessage != "" && !r.reserveSize(slot, slot.result) {
			slot.result.ErrorMessage = ""
		}
		results[index] = slot.result
	}
	return results
}
