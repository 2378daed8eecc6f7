package order

import (
	"github.com/cespare/xxhash/v2"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// Outcome is jorvikv1.Outcome as a plain value, with the state that responses give beside it.
type Outcome struct {
	Status       jorvikv1.OutcomeStatus
	RejectReason jorvikv1.RejectReason
	CommitTS     keyspace.Timestamp
	ItemID       string
	// State is that of a committed order when its primary answered. Unlike the other fields, it can change.
	State jorvikv1.OrderState
}

// CopyTo sets every field of message, and returns it.
func (o Outcome) CopyTo(message *jorvikv1.Outcome) *jorvikv1.Outcome {
	message.Status, message.RejectReason = o.Status, o.RejectReason
	message.CommitTs, message.ItemId = uint64(o.CommitTS), o.ItemID
	return message
}

func (o Outcome) buildMessage() *jorvikv1.Outcome { return o.CopyTo(new(jorvikv1.Outcome)) }

// BuildPlacementResponse returns the answer to PlaceOrder.
func (o Outcome) BuildPlacementResponse() *jorvikv1.PlaceOrderResponse {
	return &jorvikv1.PlaceOrderResponse{Outcome: o.buildMessage(), State: o.State}
}

func newCommittedOutcome(commitTS keyspace.Timestamp, state jorvikv1.OrderState) Outcome {
	return Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, CommitTS: commitTS, State: state}
}

// abortedFence has no fingerprint: it closes an order ID for any contents. A
// rejection fence is the reason, the request's fingerprint and the item ID.
var abortedFence = []byte{byte(jorvikv1.RejectReason_REJECT_REASON_UNSPECIFIED)}

func encodeRejectionFence(reason jorvikv1.RejectReason, request *jorvikv1.PlaceOrderRequest, itemID string) []byte {
	fence := append(make([]byte, 0, 1+8+len(itemID)), byte(reason))
	return append(wire.AppendUint64(fence, computeFingerprint(request)), itemID...)
}

// computeFingerprint hashes what hasSameContents compares. The lines' hashes are
// added, so their order is not significant. A collision can only report a
// rejection for an order that was not placed.
func computeFingerprint(request *jorvikv1.PlaceOrderRequest) uint64 {
	var buffer [4 * jorvikv1.MaxIdentifierSize]byte
	fingerprint := xxhash.Sum64(appendOrderHeader(buffer[:0], request))
	for _, line := range request.Lines {
		fingerprint += xxhash.Sum64(appendLine(buffer[:0], line))
	}
	if request.HoldTimeoutMs != 0 {
		fingerprint += xxhash.Sum64(wire.AppendUvarint(buffer[:0], uint64(request.HoldTimeoutMs)))
	}
	return fingerprint
}

// decodeFence returns a fence's outcome and, for a rejection, its fingerprint.
func decodeFence(orderID string, fence []byte) (outcome Outcome, fingerprint uint64, err error) {
	reader := wire.NewReader(fence)
	outcome = Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED, RejectReason: jorvikv1.RejectReason(reader.Byte())}
	if outcome.RejectReason != jorvikv1.RejectReason_REJECT_REASON_UNSPECIFIED {
		outcome.Status = jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED
		fingerprint = reader.Uint64()
		outcome.ItemID = string(reader.Rest())
	}
	if reader.Err() != nil {
		return Outcome{}, 0, newCorruptionError("outcome of order", orderID)
	}
	return outcome, fingerprint, nil
}

// decision is the decoded result of a transaction, a Fence or an Inspect.
type decision struct {
	outcome Outcome
	err     error
	// The contents that the outcome belongs to: an earlier commit's record, or a rejection's fingerprint.
	record      *jorvikv1.Order
	fingerprint uint64
}

func decodeDecision(orderID string, result txn.Result) (d decision) {
	switch result.Status {
	case kv.StatusCommitted:
		// The commit took place during this call, and an order is held when it commits.
		d.outcome = newCommittedOutcome(result.CommitTS, stateHeld)
	case kv.StatusExists:
		if d.record, d.err = decodeOrder(orderID, result.Value, result.CommitTS); d.err == nil {
			d.outcome = newCommittedOutcome(keyspace.Timestamp(d.record.CommitTs), d.record.State)
		}
	case kv.StatusFenced:
		d.outcome, d.fingerprint, d.err = decodeFence(orderID, result.Value)
	default:
		d.err = convertFailure(result)
	}
	return d
}

// getAnswer gives the outcome only to a request with the same contents (S8).
func (d *decision) getAnswer(request *jorvikv1.PlaceOrderRequest) (Outcome, error) {
	if d.record != nil && !hasSameContents(d.record, request) ||
		d.outcome.Status == jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED && d.fingerprint != computeFingerprint(request) {
		return Outcome{}, newReusedIdentifierError("order_id", request.OrderId)
	}
	return d.outcome, d.err
}
