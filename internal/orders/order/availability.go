package order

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
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// An item's availability is the gate of its stock counter, so an order needs no further key for it.

// availabilityChange is the txn.Handler of a SetAvailability call.
type availabilityChange struct {
	requestID string
	itemIDs   []string
	// record is stored like an adjustment's: the result, a zero in place of the table, and a hash
	// of the contents. A fence has another result, and ends with the ID of the absent item.
	record []byte
	done   func(*jorvikv1.SetAvailabilityResponse, error)
}

// SetAvailability implements CatalogService.SetAvailability.
func (s *Service) SetAvailability(request *jorvikv1.SetAvailabilityRequest, done func(*jorvikv1.SetAvailabilityResponse, error)) {
	gate, err := parseAvailability(request)
	if err != nil {
		done(nil, err)
		return
	}
	change := &availabilityChange{requestID: request.RequestId, itemIDs: slices.Compact(slices.Sorted(slices.Values(request.ItemIds))), done: done}
	var keys arena
	encodedGate := gate.Encode()
	contents := wire.AppendBytes(nil, encodedGate)
	mutations := make([]kv.Mutation, 1, 1+len(change.itemIDs))
	for _, itemID := range change.itemIDs {
		contents = wire.AppendBytes(contents, itemID)
		mutations = append(mutations, kv.Mutation{Kind: kv.SetGate, Key: keys.buildKey(TableStock, itemID), Value: encodedGate})
	}
	hash := sha256.Sum256(contents)
	change.record = append([]byte{byte(adjustmentApplied), 0}, hash[:]...)
	mutations[0] = kv.Mutation{Kind: kv.Insert, Key: keys.buildKey(TableAdjustment, request.RequestId), Value: change.record}
	s.Coordinator.Submit([]txn.Transaction{{Mutations: mutations, LocksPrimaryFirst: true, Handler: change}})
}

func parseAvailability(request *jorvikv1.SetAvailabilityRequest) (kv.Gate, error) {
	opensAt, opensErr := parseTime("opens_at", request.OpensAt)
	closesAt, closesErr := parseTime("closes_at", request.ClosesAt)
	gate := kv.Gate{OpensAt: opensAt, ClosesAt: closesAt, IsPaused: request.GetPaused()}
	switch err := cmp.Or(ValidateIdentifier("request_id", request.RequestId), validateBatchSize("item_ids", len(request.ItemIds)),
		validateIdentifiers("item_ids", request.ItemIds), opensErr, closesErr); {
	case err != nil:
		return gate, err
	case len(request.ItemIds) == 0:
		return gate, newInvalidError("item_ids is empty")
	case gate.HasClosed(opensAt):
		return gate, newInvalidError("closes_at %s is not after opens_at %s", closesAt.Format(time.RFC3339Nano), opensAt.Format(time.RFC3339Nano))
	}
	return gate, nil
}

// parseTime returns the zero time for nil. It refuses the zero value of Go or protobuf, which is a caller's mistake.
func parseTime(field string, timestamp *timestamppb.Timestamp) (time.Time, error) {
	switch {
	case timestamp == nil:
		return time.Time{}, nil
	case !timestamp.IsValid() || timestamp.Seconds <= 0:
		return time.Time{}, newInvalidError("%s is %d seconds and %d nanoseconds after 1970; expected a time from then to the year 9999, or no field", field, timestamp.Seconds, timestamp.Nanos)
	}
	return timestamp.AsTime(), nil
}

func (c *availabilityChange) encodeFence(itemID string) []byte {
	return slices.Concat([]byte{byte(adjustmentNotFound)}, c.record[1:], []byte(itemID))
}

func (c *availabilityChange) BuildFence(index int, failure kv.Status) []byte {
	if index == 0 || failure != kv.StatusNotFound {
		return nil
	}
	return c.encodeFence(c.itemIDs[index-1])
}

func (c *availabilityChange) Finish(result txn.Result) {
	switch absentID, isFence := bytes.CutPrefix(result.Value, c.encodeFence("")); {
	case result.Status == kv.StatusCommitted, result.Status == kv.StatusExists && bytes.Equal(result.Value, c.record):
		c.done(&jorvikv1.SetAvailabilityResponse{CommitTs: uint64(result.CommitTS)}, nil)
	case result.Status != kv.StatusExists && result.Status != kv.StatusFenced:
		c.done(nil, convertFailure(result))
	case isFence:
		c.done(nil, status.Errorf(codes.NotFound, "request_id %q failed, and changed no item: item_id %q did not exist", c.requestID, absentID))
	default:
		c.done(nil, newReusedIdentifierError("request_id", c.requestID))
	}
}

// formatTime is the inverse of parseTime.
func formatTime(limit time.Time) *timestamppb.Timestamp {
	if limit.IsZero() {
		return nil
	}
	return timestamppb.New(limit)
}
