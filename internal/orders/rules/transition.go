package rules

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// BuildTransition returns the mutations that move order, which was decoded from held, to a final state.
func BuildTransition(a *schema.Arena, order *jorvikv1.Order, held kv.Row, target jorvikv1.OrderState) []kv.Mutation {
	return AppendTransition(make([]kv.Mutation, 0, 2+len(order.Lines)), a, order, held, target)
}

// AppendTransition appends the result of BuildTransition.
func AppendTransition(
	mutations []kv.Mutation,
	a *schema.Arena,
	order *jorvikv1.Order,
	held kv.Row,
	target jorvikv1.OrderState,
) []kv.Mutation {
	return appendFinalChange(mutations, a, order, held, target, a.Commit(schema.AppendFinalRecord(a.Buffer, held, target)))
}

// appendFinalChange appends the mutations that replace held with record, whose state is target.
func appendFinalChange(
	mutations []kv.Mutation,
	a *schema.Arena,
	order *jorvikv1.Order,
	held kv.Row,
	target jorvikv1.OrderState,
	record []byte,
) []kv.Mutation {
	mutations = append(mutations, kv.Mutation{Kind: kv.CompareAndPut, Key: held.Key, Expected: held.Value, Value: record})
	// The hold's versions may commit in either order. The primary orders their timestamps.
	hold := a.Commit(schema.AppendHold(a.Buffer, order.ShopperId, order.GetUnreleasedAmount(), record))
	if !target.IsReleased() {
		return append(mutations, kv.Mutation{Kind: kv.InsertDependent, Key: a.BuildHoldKey(order.ShopperId, order.OrderId), Value: hold})
	}
	balance := newReturn(a.BuildKey(schema.TableShopper, order.ShopperId), order.GetUnreleasedAmount())
	balance.Value = hold
	mutations = append(mutations, balance)
	for _, line := range order.Lines {
		mutations = appendLineReturn(mutations, a, order, line, order.GetUnreleasedQuantity(line))
	}
	return mutations
}

// BuildLateCapture returns the capture of a restored hold. It fails unless expiry is still suspended.
func BuildLateCapture(order *jorvikv1.Order, held kv.Row) []kv.Mutation {
	record := schema.AppendLateCaptureRecord(nil, held)
	mutations := appendFinalChange(nil, new(schema.Arena), order, held, schema.StateCaptured, record)
	return append(mutations, newAddition(schema.SuspensionKey, -1))
}

// newReturn gives units or funds back. Every counter of a return is optional, because an accepted
// loss may have taken the counter or the order's share of it, and the order must still be able to end.
func newReturn(key []byte, delta int64) kv.Mutation {
	addition := newAddition(key, delta)
	addition.IsOptional = true
	return addition
}

// appendLineReturn appends the mutations that return quantity units of line to stock and to the purchase allowance.
func appendLineReturn(
	mutations []kv.Mutation,
	a *schema.Arena,
	order *jorvikv1.Order,
	line *jorvikv1.OrderLine,
	quantity int64,
) []kv.Mutation {
	if quantity == 0 {
		return mutations
	}
	mutations = append(mutations, newReturn(a.BuildKey(schema.TableStock, line.ItemId), quantity))
	if line.PerShopperLimit == 0 {
		return mutations
	}
	// Unlike Add, it waits for the placement's lock if that has yet to create the counter.
	return append(mutations, kv.Mutation{
		Kind: kv.AddOrCreate, Key: a.BuildPurchasedKey(order.ShopperId, order.SaleId, line.ItemId), Delta: -quantity, IsOptional: true,
	})
}

// IsDue reports whether snapshotTS has reached the order's expires_at. If the order is held at that
// snapshot, no extension and no timely capture can commit any more (S42).
func IsDue(order *jorvikv1.Order, snapshotTS keyspace.Timestamp) bool {
	return order.ExpiresAt != nil && !snapshotTS.Time().Before(order.ExpiresAt.AsTime())
}

// NewTimeoutError refuses a call on a held order that IsDue.
func NewTimeoutError(order *jorvikv1.Order) error {
	expiresAt := order.ExpiresAt.AsTime().Format(time.RFC3339Nano)
	return status.Errorf(codes.FailedPrecondition, "the hold of order_id %q timed out at %s", order.OrderId, expiresAt)
}

// NewFinalStateError refuses a call that needs a held order.
func NewFinalStateError(order *jorvikv1.Order) error {
	return status.Errorf(codes.FailedPrecondition, "order_id %q is already in state %s", order.OrderId, order.State)
}

// NewUncommittedError refuses a call that needs a committed order.
func NewUncommittedError(orderID string) error {
	return status.Errorf(codes.NotFound, "order_id %q has not committed", orderID)
}
