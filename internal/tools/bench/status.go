package bench

import jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"

// orderStatus is all that is stored for an order: a result in the low four bits, and flags.
type orderStatus uint8

const (
	statusUnsent orderStatus = iota
	statusUnknown
	statusRefused
	statusCommitted
	statusAborted
	statusRejected // Plus the RejectReason.

	resultMask orderStatus = 0x0f

	flagRefused   orderStatus = 0x10 // The first send was refused.
	flagUnknown   orderStatus = 0x20 // The first send had an unknown result.
	flagCancelled orderStatus = 0x40
	flagCaptured  orderStatus = 0x80
)

func (s orderStatus) getResult() orderStatus { return s & resultMask }

func (s *orderStatus) setResult(result orderStatus) { *s = *s&^resultMask | result }

// getRejectReason returns REJECT_REASON_UNSPECIFIED unless the order was rejected.
func (s orderStatus) getRejectReason() jorvikv1.RejectReason {
	return jorvikv1.RejectReason(max(s.getResult(), statusRejected) - statusRejected)
}

func (s orderStatus) getOrderState() jorvikv1.OrderState {
	switch {
	case s&flagCancelled != 0:
		return jorvikv1.OrderState_ORDER_STATE_CANCELLED
	case s&flagCaptured != 0:
		return jorvikv1.OrderState_ORDER_STATE_CAPTURED
	default:
		return jorvikv1.OrderState_ORDER_STATE_HELD
	}
}

func toResult(outcome *jorvikv1.Outcome) orderStatus {
	switch outcome.GetStatus() {
	case jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED:
		return statusCommitted
	case jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED:
		return statusRejected + orderStatus(min(uint32(outcome.RejectReason), uint32(resultMask-statusRejected)))
	default:
		return statusAborted
	}
}
