package rules

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// An item's availability is the gate of its stock counter, so an order needs no further key for it.

// gateFields is a set of the fields of a kv.Gate.
type gateFields byte

const (
	fieldOpensAt gateFields = 1 << iota
	fieldClosesAt
	fieldPaused
)

// AvailabilityPatch is a valid SetAvailability request, except that it may set no field.
type AvailabilityPatch struct {
	attribution Attribution
	requestID   string
	// itemIDs is sorted, and has no duplicate.
	itemIDs []string
	// values is zero outside fields.
	values kv.Gate
	fields gateFields
}

// ParseAvailability validates request, which tokenName has sent, and returns its patch.
func ParseAvailability(request *jorvikv1.SetAvailabilityRequest, tokenName string) (*AvailabilityPatch, error) {
	opensAt, opensErr := parseTime("opens_at", request.OpensAt)
	closesAt, closesErr := parseTime("closes_at", request.ClosesAt)
	values := kv.Gate{OpensAt: opensAt, ClosesAt: closesAt, IsPaused: request.GetPaused()}
	switch err := cmp.Or(
		schema.ValidateIdentifier("request_id", request.RequestId),
		schema.ValidateIdentifiers("item_ids", request.ItemIds),
		schema.ValidateReason(request.Reason), opensErr, closesErr,
	); {
	case err != nil:
		return nil, err
	case len(request.ItemIds) == 0:
		return nil, apierror.NewInvalidError("item_ids is empty")
	case request.OpensAt != nil && request.ClearOpensAt:
		return nil, apierror.NewInvalidError("opens_at and clear_opens_at exclude each other")
	case request.ClosesAt != nil && request.ClearClosesAt:
		return nil, apierror.NewInvalidError("closes_at and clear_closes_at exclude each other")
	case values.HasClosed(opensAt):
		return nil, apierror.NewInvalidError(
			"closes_at %s is not after opens_at %s",
			closesAt.Format(time.RFC3339Nano),
			opensAt.Format(time.RFC3339Nano),
		)
	}
	patch := &AvailabilityPatch{
		attribution: Attribution{tokenName, request.Reason},
		requestID:   request.RequestId,
		itemIDs:     slices.Compact(slices.Sorted(slices.Values(request.ItemIds))),
		values:      values,
	}
	if request.OpensAt != nil || request.ClearOpensAt {
		patch.fields |= fieldOpensAt
	}
	if request.ClosesAt != nil || request.ClearClosesAt {
		patch.fields |= fieldClosesAt
	}
	if request.Paused != nil {
		patch.fields |= fieldPaused
	}
	return patch, nil
}

// IsEmpty reports whether the request sets no field.
func (p *AvailabilityPatch) IsEmpty() bool { return p.fields == 0 }

func (p *AvailabilityPatch) applyTo(gate kv.Gate) kv.Gate {
	if p.fields&fieldOpensAt != 0 {
		gate.OpensAt = p.values.OpensAt
	}
	if p.fields&fieldClosesAt != 0 {
		gate.ClosesAt = p.values.ClosesAt
	}
	if p.fields&fieldPaused != 0 {
		gate.IsPaused = p.values.IsPaused
	}
	return gate
}

// BuildRequestKey returns the key of the request's record or fence.
func (p *AvailabilityPatch) BuildRequestKey() []byte {
	return schema.AppendKey(nil, schema.TableAdjustment, p.requestID)
}

// BuildStockKeys returns the keys whose gates the patch changes.
func (p *AvailabilityPatch) BuildStockKeys() [][]byte {
	a, keys := schema.NewArena(p.itemIDs, 1), make([][]byte, len(p.itemIDs))
	for index, itemID := range p.itemIDs {
		keys[index] = a.BuildKey(schema.TableStock, itemID)
	}
	return keys
}

// BuildMutations takes the rows of BuildStockKeys. It returns either the transaction, which fails with
// kv.StatusMismatch if a gate has changed since, or the fence of a request that those rows refuse.
func (p *AvailabilityPatch) BuildMutations(counters []kv.Row) (mutations []kv.Mutation, fence []byte, err error) {
	mutations = append(make([]kv.Mutation, 0, 1+len(counters)),
		kv.Mutation{Kind: kv.Insert, Key: p.BuildRequestKey(), Value: p.encodeResult(schema.AdjustmentApplied, "")})
	entries := make([]*jorvikv1.LedgerEntry, len(counters))
	for index, counter := range counters {
		itemID := p.itemIDs[index]
		if counter.Kind == kv.RowAbsent {
			return nil, p.encodeResult(schema.AdjustmentNotFound, itemID), nil
		}
		current, err := schema.DecodeAvailability(itemID, counter.Value)
		if err != nil {
			return nil, nil, err
		}
		patched := p.applyTo(current)
		if patched.HasClosed(patched.OpensAt) {
			return nil, p.encodeResult(schema.AdjustmentOutOfBounds, itemID), nil
		}
		mutations = append(mutations, kv.Mutation{
			Kind: kv.SetGate, Key: schema.AppendKey(nil, schema.TableStock, itemID), Expected: current.Encode(), Value: patched.Encode(),
		})
		entries[index] = &jorvikv1.LedgerEntry{
			Kind: jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_AVAILABILITY, ItemId: itemID,
			OpensAt: schema.FormatTime(patched.OpensAt), ClosesAt: schema.FormatTime(patched.ClosesAt), Paused: patched.IsPaused,
		}
	}
	return p.attribution.appendEntries(mutations, 0, schema.RankLater, entries...), nil, nil
}

// encodeResult returns the record or the fence of the request. It begins like an adjustment's: the result, and a
// zero instead of the table. A hash of the contents follows, and in a fence the ID of the item that refused it.
func (p *AvailabilityPatch) encodeResult(result schema.AdjustmentResult, itemID string) []byte {
	return slices.Concat([]byte{byte(result)}, p.identifyContents(byte(p.fields)), []byte(itemID))
}

// identifyContents returns the zero and the hash. Releases up to 09c3f79 set all three fields, and hashed no fieldSet.
func (p *AvailabilityPatch) identifyContents(fieldSet ...byte) []byte {
	return identifyGateChange(append(p.values.Encode(), fieldSet...), p.itemIDs)
}

func identifyGateChange(patch []byte, fields []string) []byte {
	contents := wire.AppendBytes(nil, patch)
	for _, field := range fields {
		contents = wire.AppendBytes(contents, field)
	}
	hash := sha256.Sum256(contents)
	return append([]byte{0}, hash[:]...)
}

// DecodeResult returns the error that the stored record or fence of the request ID gives this request, if any.
func (p *AvailabilityPatch) DecodeResult(stored []byte) error {
	reader := wire.NewReader(schema.GetRequestResult(stored))
	result, rest := schema.AdjustmentResult(reader.Byte()), reader.Rest()
	itemID, isMatch := bytes.CutPrefix(rest, p.identifyContents(byte(p.fields)))
	if !isMatch {
		itemID, isMatch = bytes.CutPrefix(rest, p.identifyContents())
	}
	switch {
	case !isMatch:
		return apierror.NewReusedIdentifierError("request_id", p.requestID)
	case result == schema.AdjustmentApplied:
		return nil
	case result == schema.AdjustmentNotFound:
		return status.Errorf(codes.NotFound, "request_id %q failed, and changed no item: item_id %q did not exist", p.requestID, itemID)
	default:
		return status.Errorf(codes.FailedPrecondition, "request_id %q failed, and changed no item: closes_at of item_id %q "+
			"would not have been after its opens_at; set or clear both, under a new request_id", p.requestID, itemID)
	}
}

// parseTime returns the zero time for nil. It refuses the zero value of Go or protobuf, which is a caller's mistake.
func parseTime(field string, timestamp *timestamppb.Timestamp) (time.Time, error) {
	switch {
	case timestamp == nil:
		return time.Time{}, nil
	case !timestamp.IsValid() || timestamp.Seconds <= 0:
		return time.Time{}, apierror.NewInvalidError(
			"%s is %d seconds and %d nanoseconds after 1970; expected a time from then to the year 9999, or no field",
			field,
			timestamp.Seconds,
			timestamp.Nanos,
		)
	}
	return timestamp.AsTime(), nil
}
