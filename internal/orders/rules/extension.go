package rules

import (
	"cmp"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// ValidateExtension returns an INVALID_ARGUMENT error unless request is well formed.
func ValidateExtension(request *jorvikv1.ExtendHoldRequest) error {
	if !request.ExpiresAt.IsValid() || request.ExpiresAt.Seconds <= 0 {
		return apierror.NewInvalidError("expires_at is required, and must be a time from 1970 to the year 9999")
	}
	return schema.ValidateIdentifier("order_id", request.OrderId)
}

// ExtendOrder applies request to order, which is from the snapshot at snapshotTS, and reports whether that changes it.
func ExtendOrder(order *jorvikv1.Order, request *jorvikv1.ExtendHoldRequest, snapshotTS keyspace.Timestamp) (isChanged bool, err error) {
	switch requested, latest := request.ExpiresAt.AsTime(), order.PlacedAt.AsTime().Add(schema.MaxHoldDuration); {
	case order.State != schema.StateHeld:
		return false, NewFinalStateError(order)
	case order.ExpiresAt == nil:
		return false, status.Errorf(codes.FailedPrecondition, "the hold of order_id %q has no timeout", order.OrderId)
	case IsDue(order, snapshotTS):
		return false, NewTimeoutError(order)
	case requested.After(latest):
		return false, apierror.NewInvalidError("expires_at is %s; the maximum for order_id %q is %s",
			requested.Format(time.RFC3339Nano), order.OrderId, latest.Format(time.RFC3339Nano))
	case !requested.After(order.ExpiresAt.AsTime()):
		return false, nil
	}
	order.OriginalExpiresAt, order.ExpiresAt = cmp.Or(order.OriginalExpiresAt, order.ExpiresAt), request.ExpiresAt
	order.ExtensionCommitTs = 0
	return true, nil
}

// BuildExtension returns the mutations that replace held with extended, and the lowest commit_ts that they must not have (S42).
func BuildExtension(held kv.Row, extended *jorvikv1.Order) (mutations []kv.Mutation, deadline keyspace.Timestamp) {
	mutations = []kv.Mutation{buildRecordChange(held, extended)}
	deadline, _ = schema.GetExpiry(mutations[0].Key, held.Value, held.CommitTS)
	return mutations, deadline
}
