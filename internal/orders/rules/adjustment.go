package rules

import (
	"bytes"
	"cmp"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// Adjustment is the contents of an AdjustStock or AdjustBalance request.
type Adjustment struct {
	Kind                  schema.LedgerKind
	RequestID, Identifier string
	Delta                 int64
	AllowsShortfall       bool
	Attribution
}

// Validate returns an INVALID_ARGUMENT error unless the identifiers and the reason are well formed.
func (a *Adjustment) Validate() error {
	return cmp.Or(
		schema.ValidateIdentifier("request_id", a.RequestID),
		schema.ValidateIdentifier(a.Kind.IdentifierField, a.Identifier),
		schema.ValidateReason(a.Reason))
}

// BuildRequestKey returns the key of the adjustment's record or fence.
func (a *Adjustment) BuildRequestKey() []byte {
	return schema.AppendKey(nil, schema.TableAdjustment, a.RequestID)
}

// BuildReadKeys returns the key of the immutable initial value, on which the bound of the adjusted
// counter depends, and the key of that counter, which exists after the first adjustment.
func (a *Adjustment) BuildReadKeys() [][]byte {
	var keys schema.Arena
	return [][]byte{
		keys.BuildTaggedKey(a.Kind.Table, a.Identifier, schema.TagInitial),
		keys.BuildTaggedKey(a.Kind.Table, a.Identifier, schema.TagAdjusted),
	}
}

// BuildMutations takes the rows of BuildReadKeys. It returns either the transaction, or the fence of a refused request.
func (a *Adjustment) BuildMutations(initialRow, adjustedRow kv.Row) (mutations []kv.Mutation, fence []byte, err error) {
	switch {
	case initialRow.Kind != kv.RowValue:
		return nil, a.encodeResult(schema.AdjustmentNotFound), nil
	case a.Delta == math.MinInt64: // Below zero for any counter, and without a magnitude that fits an int64.
		return nil, a.encodeResult(schema.AdjustmentOutOfBounds), nil
	}
	initial, err := schema.DecodeInitial(a.Identifier, initialRow.Value)
	if err != nil {
		return nil, nil, err
	}
	var keys schema.Arena
	adjusted := kv.Mutation{
		Kind: kv.AddOrCreate, Key: keys.BuildTaggedKey(a.Kind.Table, a.Identifier, schema.TagAdjusted),
		Delta: a.Delta, Bound: math.MaxInt64 - initial,
	}
	counter := newAddition(keys.BuildKey(a.Kind.Table, a.Identifier), a.Delta)
	if a.Delta < 0 {
		adjusted.Bound = -initial
		counter.Kind = kv.AddOrCreate // It exists, and its gate does not apply.
		if a.AllowsShortfall {
			counter.Kind = kv.AddUnbounded
		}
	}
	record := kv.Mutation{Kind: kv.Insert, Key: a.BuildRequestKey(), Value: a.encodeResult(schema.AdjustmentApplied)}
	rank := schema.RankLater
	if adjustedRow.Kind == kv.RowAbsent {
		rank = schema.RankFirst
	}
	return a.appendEntries([]kv.Mutation{record, counter, adjusted}, 0, rank, a.buildEntry()), nil, nil
}

func (a *Adjustment) buildEntry() *jorvikv1.LedgerEntry {
	if a.Kind.Table == schema.TableShopper {
		return &jorvikv1.LedgerEntry{Kind: jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_BALANCE_ADJUSTMENT, ShopperId: a.Identifier, Delta: a.Delta}
	}
	return &jorvikv1.LedgerEntry{
		Kind: jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_STOCK_ADJUSTMENT, ItemId: a.Identifier, Delta: a.Delta, AllowShortfall: a.AllowsShortfall,
	}
}

func (a *Adjustment) encodeResult(result schema.AdjustmentResult) []byte {
	return schema.EncodeAdjustment(result, a.Kind.Table, a.Identifier, a.Delta, a.AllowsShortfall)
}

// BuildFence returns the fence for the failure of a mutation, or nil if no business rule has failed.
func (a *Adjustment) BuildFence(_ int, failure kv.Status) []byte {
	if failure != kv.StatusOutOfBounds {
		return nil
	}
	return a.encodeResult(schema.AdjustmentOutOfBounds)
}

// DecodeResult returns the error that the stored record or fence of the request ID gives this request, if any.
func (a *Adjustment) DecodeResult(stored []byte) error {
	switch stored = schema.GetRequestResult(stored); {
	case bytes.Equal(stored, a.encodeResult(schema.AdjustmentApplied)):
		return nil
	case bytes.Equal(stored, a.encodeResult(schema.AdjustmentNotFound)):
		return status.Errorf(codes.NotFound, "request_id %q failed: %s %q did not exist", a.RequestID, a.Kind.IdentifierField, a.Identifier)
	case bytes.Equal(stored, a.encodeResult(schema.AdjustmentOutOfBounds)):
		violation := a.Kind.CounterField + " negative"
		if a.Delta > 0 {
			violation = a.Kind.TotalField + " overflow"
		} else if a.AllowsShortfall {
			violation = a.Kind.TotalField + " negative"
		}
		return status.Errorf(codes.FailedPrecondition, "request_id %q failed: delta %d would have made %s for %s %q",
			a.RequestID, a.Delta, violation, a.Kind.IdentifierField, a.Identifier)
	default:
		return apierror.NewReusedIdentifierError("request_id", a.RequestID)
	}
}
