package rules

import (
	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// Decision is the decoded result of a transaction, a Fence or an Inspect.
type Decision struct {
	Outcome schema.Outcome
	Err     error
	// The contents that the outcome belongs to: an earlier commit's record, or a rejection's fingerprint.
	Record      *jorvikv1.Order
	fingerprint uint64
}

// DecodeDecision decodes what the primary of orderID has returned.
func DecodeDecision(orderID string, result txn.Result) Decision {
	return DecodeDecisionInto(nil, orderID, result)
}

// DecodeDecisionInto is DecodeDecision with the Record in buffer, or in new memory if buffer is nil.
func DecodeDecisionInto(buffer *schema.OrderBuffer, orderID string, result txn.Result) (d Decision) {
	switch result.Status {
	case kv.StatusCommitted:
		// The commit took place during this call, and an order is held when it commits.
		d.Outcome = newCommittedOutcome(result.CommitTS, schema.StateHeld)
	case kv.StatusExists:
		if buffer == nil {
			buffer = new(schema.OrderBuffer)
		}
		if d.Record, d.Err = buffer.Decode(orderID, result.Value, result.CommitTS); d.Err == nil {
			d.Outcome = newCommittedOutcome(keyspace.Timestamp(d.Record.CommitTs), d.Record.State)
		}
	case kv.StatusFenced:
		d.Outcome, d.fingerprint, d.Err = schema.DecodeFence(orderID, result.Value)
	default:
		d.Err = apierror.ConvertFailure(result)
	}
	return d
}

// HasContents reports whether the result of GetAnswer depends on the request.
func (d *Decision) HasContents() bool {
	return d.Record != nil || d.Outcome.Status == jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED
}

// GetAnswer gives the outcome only to a request with the same contents (S8).
func (d *Decision) GetAnswer(request *jorvikv1.PlaceOrderRequest) (schema.Outcome, error) {
	if d.Record != nil && !schema.HasSameContents(d.Record, request) ||
		d.Outcome.Status == jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED && d.fingerprint != schema.ComputeFingerprint(request) {
		return schema.Outcome{}, apierror.NewReusedIdentifierError("order_id", request.OrderId)
	}
	return d.Outcome, d.Err
}

func newCommittedOutcome(commitTS keyspace.Timestamp, state jorvikv1.OrderState) schema.Outcome {
	return schema.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, CommitTS: commitTS, State: state}
}
