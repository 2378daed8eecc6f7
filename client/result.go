package client

import (
	"fmt"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// Status is what the caller knows about an order.
type Status uint8

const (
	// StatusUnknown means that the order may have committed, or may still commit. Place it again
	// under the same ID, or call ResolveOrder. Never place it under a new ID.
	StatusUnknown Status = iota
	// StatusCommitted means that all effects of the order are durable and visible. It is final, even if
	// the order was cancelled afterwards, which Result.State shows.
	StatusCommitted
	// StatusRejected means that a business rule failed and the order has no effect. It is final.
	StatusRejected
	// StatusAborted means that ResolveOrder or CancelOrder closed the ID before the order committed,
	// and the order has no effect. It is final.
	StatusAborted
	// StatusRefused means that this call had no effect: the request was invalid or unauthorized, its
	// ID belongs to a different order, or no gateway accepted it. It says nothing about earlier calls.
	StatusRefused
)

func (s Status) String() string {
	switch s {
	case StatusUnknown:
		return "unknown"
	case StatusCommitted:
		return "committed"
	case StatusRejected:
		return "rejected"
	case StatusAborted:
		return "aborted"
	case StatusRefused:
		return "refused"
	}
	return fmt.Sprintf("Status(%d)", uint8(s))
}

// Result is the result of placing an order.
type Result struct {
	Status Status
	// Outcome is set if Status is committed, rejected or aborted. It holds the commit timestamp or the
	// reason for the rejection.
	Outcome *jorvikv1.Outcome
	// State is that of a committed order at some moment during the call. Confirm an order only if it is
	// held or captured.
	State jorvikv1.OrderState
	// Err is set if Status is refused or unknown.
	Err error
	// SendCount is the number of times that the order was sent to a gateway.
	SendCount int
	// IsHoldTimeoutIgnored is always false.
	//
	// Deprecated: Every gateway applies HoldTimeoutMs.
	IsHoldTimeoutIgnored bool
}

// GetOutcomeStatus converts the status of an outcome. It returns StatusUnknown for nil.
func GetOutcomeStatus(outcome *jorvikv1.Outcome) Status {
	switch outcome.GetStatus() {
	case jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED:
		return StatusCommitted
	case jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED:
		return StatusRejected
	case jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED:
		return StatusAborted
	default:
		return StatusUnknown
	}
}
