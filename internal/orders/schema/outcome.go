package schema

import (
	"github.com/cespare/xxhash/v2"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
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

// BuildMessage returns the outcome as a new message.
func (o Outcome) BuildMessage() *jorvikv1.Outcome { return o.CopyTo(new(jorvikv1.Outcome)) }

// BuildPlacementResponse returns the answer to PlaceOrder.
func (o Outcome) BuildPlacementResponse() *jorvikv1.PlaceOrderResponse {
	return &jorvikv1.PlaceOrderResponse{Outcome: o.BuildMessage(), State: o.State}
}

// AbortedFence has no fingerprint: it closes an order ID for any contents. A
// rejection fence is the reason, the request's fingerprint and the item ID.
var AbortedFence = []byte{byte(jorvikv1.RejectReason_REJECT_REASON_UNSPECIFIED)}

// EncodeRejectionFence returns the fence that rejects request. itemID may be empty.
func EncodeRejectionFence(reason jorvikv1.RejectReason, request *jorvikv1.PlaceOrderRequest, itemID string) []byte {
	fence := append(make([]byte, 0, 1+8+len(itemID)), byte(reason))
	return append(wire.AppendUint64(fence, ComputeFingerprint(request)), itemID...)
}

// ComputeFingerprint hashes what HasSameContents compares. The hashes of lines and metadata entries are
// added, so their order is not significant. A collision can only report a
// rejection for an order that was not placed.
func ComputeFingerprint(request *jorvikv1.PlaceOrderRequest) uint64 {
	var buffer [4 * jorvikv1.MaxIdentifierSize]byte
	fingerprint := xxhash.Sum64(appendOrderHeader(buffer[:0], request))
	for _, line := range request.Lines {
		fingerprint += xxhash.Sum64(appendLine(buffer[:0], line))
	}
	if request.HoldTimeoutMs != 0 {
		fingerprint += xxhash.Sum64(wire.AppendUvarint(buffer[:0], uint64(request.HoldTimeoutMs)))
	}
	for key, value := range request.Metadata {
		// Neither a header nor a line starts with 0, which would be an empty identifier.
		fingerprint += xxhash.Sum64(appendMetadataEntry(append(buffer[:0], 0), key, value))
	}
	return fingerprint
}

// DecodeFence returns a fence's outcome and, for a rejection, its fingerprint.
func DecodeFence(orderID string, fence []byte) (outcome Outcome, fingerprint uint64, err error) {
	reader := wire.NewReader(fence)
	outcome = Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED, RejectReason: jorvikv1.RejectReason(reader.Byte())}
	if outcome.RejectReason != jorvikv1.RejectReason_REJECT_REASON_UNSPECIFIED {
		outcome.Status = jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED
		fingerprint = reader.Uint64()
		outcome.ItemID = string(reader.Rest())
	}
	if reader.Err() != nil {
		return Outcome{}, 0, apierror.NewCorruptionError("outcome of order", orderID)
	}
	return outcome, fingerprint, nil
}
