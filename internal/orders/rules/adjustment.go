package rules

import (
	"bytes"
	"cmp"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// Adjustment is the contents of an AdjustStock or AdjustBalance request.
type Adjustment struct {
	Kind                  schema.LedgerKind
	RequestID, Identifier string
	Delta                 int64
}

// Validate returns an INVALID_ARGUMENT error unless the identifiers are well formed.
func (a *Adjustment) Validate() error {
	return cmp.Or(schema.ValidateIdentifier("request_id", a.RequestID), schema.ValidateIdentifier(a.Kind.IdentifierField, a.Identifier))
}

// BuildRequestKey returns the key of the adjustment's record or fence.
func (a *Adjustment) BuildRequestKey() []byte {
	return schema.AppendKey(nil, schema.TableAdjustment, a.RequestID)
}

// BuildInitialKey returns the key of the immutable initial value, on which the bound of the adjusted counter depends.
func (a *Adjustment) BuildInitialKey() []byte {
	return new(schema.Arena).BuildTaggedKey(a.Kind.Table, a.Identifier, schema.TagInitial)
}

// BuildMutations takes the row of BuildInitialKey. It returns either the transaction, or the fence of a refused request.
func (a *Adjustment) BuildMutations(initialRow kv.Row) (mutations []kv.Mutation, fence []byte, err error) {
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
		counter.Kind = kv.AddOrCreate // It exists, and an item's availability does not apply.
	}
	record := kv.Mutation{Kind: kv.Insert, Key: a.BuildRequestKey(), Value: a.encodeResult(schema.AdjustmentApplied)}
	return []kv.Mutation{record, counter, adjusted}, nil, nil
}

func (a *Adjustment) encodeResult(result schema.AdjustmentResult) []byte {
	return schema.EncodeAdjustment(result, a.Kind.Table, a.Identifier, a.Delta)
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
	switch {
	case bytes.Equal(stored, a.encodeResult(schema.AdjustmentApplied)):
		return nil
	case bytes.Equal(stored, a.encodeResult(schema.AdjustmentNotFound)):
		return status.Errorf(codes.NotFound, "request_id %q failed: %s %q did not exist", a.RequestID, a.Kind.IdentifierField, a.Identifier)
	case bytes.Equal(stored, a.encodeResult(schema.AdjustmentOutOfBounds)):
		violation := a.Kind.CounterField + " negative"
		if a.Delta > 0 {
			violation = a.Kind.TotalField + " overflow"
		}
		return status.Errorf(codes.FailedPrecondition, "request_id %q failed: delta %d would have made %s for %s %q",
			a.RequestID, a.Delta, violation, a.Kind.IdentifierField, a.Identifier)
	default:
		return apierror.NewReusedIdentifierError("request_id", a.RequestID)
	}
}
