package rules

import (
	"bytes"
	"cmp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// ReturnKind has what differs between a refund and a release.
type ReturnKind struct {
	// Tag ends the key of a request's record.
	Tag schema.KeyTag
	// State is the one that the order must have.
	State           jorvikv1.OrderState
	entryKind       jorvikv1.LedgerEntryKind
	name, stateName string
	getSums         func(*jorvikv1.Order) returnSums
}

// returnSums points to an order's fields for one ReturnKind.
type returnSums struct {
	amount   *int64
	lines    *[]*jorvikv1.ReturnedLine
	commitTS *uint64
}

// The two kinds.
var (
	Refund = &ReturnKind{
		Tag: schema.TagRefund, State: schema.StateCaptured, entryKind: jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_REFUND,
		name: "refund", stateName: "captured",
		getSums: func(o *jorvikv1.Order) returnSums {
			return returnSums{&o.RefundedAmount, &o.ReturnedLines, &o.RefundCommitTs}
		},
	}
	Release = &ReturnKind{
		Tag: schema.TagRelease, State: schema.StateHeld, entryKind: jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_RELEASE,
		name: "release", stateName: "held",
		getSums: func(o *jorvikv1.Order) returnSums {
			return returnSums{&o.ReleasedAmount, &o.ReleasedLines, &o.ReleaseCommitTs}
		},
	}
)

// Return is a request to refund or to release a part of an order.
type Return struct {
	jorvikv1.ReturnRequest
	Kind *ReturnKind
	// TokenName is the caller's, for the ledger.
	TokenName string
}

// Validate returns an INVALID_ARGUMENT error unless the request is well formed.
func (r Return) Validate() error {
	lines := r.GetReturnedLines()
	switch err := cmp.Or(schema.ValidateIdentifier("request_id", r.GetRequestId()), schema.ValidateIdentifier("order_id", r.GetOrderId()),
		schema.ValidateReason(r.GetReason())); {
	case err != nil:
		return err
	case r.GetAmount() < 0:
		return apierror.NewInvalidError("amount is %d; the minimum is 0", r.GetAmount())
	case len(lines) > jorvikv1.MaxLineCount:
		return apierror.NewInvalidError(
			"returned_lines has %d elements; the maximum is %d",
			len(lines),
			jorvikv1.MaxLineCount,
		)
	case r.GetAmount() == 0 && len(lines) == 0:
		return apierror.NewInvalidError("amount is 0 and returned_lines is empty; a %s needs one of them", r.Kind.name)
	}
	for index, line := range lines {
		if err := schema.ValidateElement("returned_lines[%d].item_id", index, line.GetItemId()); err != nil {
			return err
		}
		if line.Quantity < 1 {
			return apierror.NewInvalidError("returned_lines[%d].quantity is %d; the minimum is 1", index, line.Quantity)
		}
		if jorvikv1.GetReturnedQuantity(lines[:index], line.ItemId) > 0 {
			return apierror.NewInvalidError("returned_lines[%d].item_id %q repeats an earlier line's", index, line.ItemId)
		}
	}
	return nil
}

// AddTo adds the request to the sums of order, and reports whether its releases and refunds stay within it.
func (r Return) AddTo(order *jorvikv1.Order) bool {
	sums, matchedCount := r.Kind.getSums(order), 0
	var lines []*jorvikv1.ReturnedLine
	for _, line := range order.Lines {
		added := jorvikv1.GetReturnedQuantity(r.GetReturnedLines(), line.ItemId)
		if added > order.GetUnreleasedQuantity(line)-jorvikv1.GetReturnedQuantity(order.ReturnedLines, line.ItemId) {
			return false
		}
		if added > 0 {
			matchedCount++
		}
		if quantity := jorvikv1.GetReturnedQuantity(*sums.lines, line.ItemId) + added; quantity > 0 {
			lines = append(lines, &jorvikv1.ReturnedLine{ItemId: line.ItemId, Quantity: quantity})
		}
	}
	if matchedCount < len(r.GetReturnedLines()) || r.GetAmount() > order.GetUnreleasedAmount()-order.RefundedAmount {
		return false
	}
	*sums.amount, *sums.lines, *sums.commitTS = *sums.amount+r.GetAmount(), lines, 0
	return true
}

// SetCommitTS completes changed, the result of AddTo, once it has committed.
func (r Return) SetCommitTS(changed *jorvikv1.Order, commitTS keyspace.Timestamp) {
	*r.Kind.getSums(changed).commitTS = uint64(commitTS)
}

// BuildRequestKey returns the key of the request's record or fence.
func (r Return) BuildRequestKey() []byte {
	return new(schema.Arena).BuildTaggedKey(schema.TableAdjustment, r.GetRequestId(), r.Kind.Tag)
}

// EncodeResult returns the request's record or fence.
func (r Return) EncodeResult(result schema.ReturnResult) []byte {
	return schema.EncodeReturn(result, schema.HashReturnContents(r.GetOrderId(), r.GetAmount(), r.GetReturnedLines()))
}

// BuildMutations returns the mutations that replace stored with changed, the result of AddTo.
func (r Return) BuildMutations(stored kv.Row, changed *jorvikv1.Order) []kv.Mutation {
	var a schema.Arena
	replacement := buildRecordChange(stored, changed)
	balance := newReturn(a.BuildKey(schema.TableShopper, changed.ShopperId), r.GetAmount())
	balance.Value = schema.AppendHold(nil, changed.ShopperId, changed.GetUnreleasedAmount(), replacement.Value)
	mutations := []kv.Mutation{
		replacement,
		{Kind: kv.Insert, Key: r.BuildRequestKey(), Value: r.EncodeResult(schema.ReturnApplied)},
		balance,
	}
	for _, line := range changed.Lines {
		mutations = appendLineReturn(mutations, &a, changed, line, jorvikv1.GetReturnedQuantity(r.GetReturnedLines(), line.ItemId))
	}
	attribution := Attribution{TokenName: r.TokenName, Reason: r.GetReason()}
	return attribution.AppendReturnEntry(mutations, 1, r.Kind.entryKind, changed, r.GetAmount(), r.GetReturnedLines())
}

// buildRecordChange returns the primary mutation of an extension, a release or a refund.
func buildRecordChange(stored kv.Row, changed *jorvikv1.Order) kv.Mutation {
	return kv.Mutation{
		Kind: kv.CompareAndPut, Key: schema.AppendKey(nil, schema.TableOrder, changed.OrderId),
		Expected: stored.Value, Value: schema.EncodeChangedRecord(stored.Value, changed),
	}
}

// DecodeFence returns the error that the fence of its request ID gives the request.
func (r Return) DecodeFence(fence []byte) error {
	requestID, orderID := r.GetRequestId(), r.GetOrderId()
	switch {
	case bytes.Equal(fence, r.EncodeResult(schema.ReturnOrderNotFound)):
		return status.Errorf(codes.NotFound, "request_id %q failed: order_id %q had not committed", requestID, orderID)
	case bytes.Equal(fence, r.EncodeResult(schema.ReturnWrongState)):
		return status.Errorf(codes.FailedPrecondition, "request_id %q failed: order_id %q was not %s", requestID, orderID, r.Kind.stateName)
	case bytes.Equal(fence, r.EncodeResult(schema.ReturnExceedsOrder)):
		return status.Errorf(codes.FailedPrecondition, "request_id %q failed: with the earlier releases and refunds, amount or "+
			"returned_lines would have exceeded order_id %q", requestID, orderID)
	default:
		return apierror.NewReusedIdentifierError("request_id", requestID)
	}
}
