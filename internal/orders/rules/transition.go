package rules

import (
	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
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
	hold := a.Commit(schema.AppendHold(a.Buffer, order.ShopperId, order.Amount, record))
	if !target.IsReleased() {
		return append(mutations, kv.Mutation{Kind: kv.InsertDependent, Key: a.BuildHoldKey(order.ShopperId, order.OrderId), Value: hold})
	}
	balance := newAddition(a.BuildKey(schema.TableShopper, order.ShopperId), order.Amount)
	balance.Value = hold
	mutations = append(mutations, balance)
	for _, line := range order.Lines {
		mutations = appendLineReturn(mutations, a, order, line, line.Quantity)
	}
	return mutations
}

// BuildLateCapture returns the capture of a restored hold. It fails unless expiry is still suspended.
func BuildLateCapture(order *jorvikv1.Order, held kv.Row) []kv.Mutation {
	record := schema.AppendLateCaptureRecord(nil, held)
	mutations := appendFinalChange(nil, new(schema.Arena), order, held, schema.StateCaptured, record)
	return append(mutations, newAddition(schema.SuspensionKey, -1))
}

// appendLineReturn appends the mutations that return quantity units of line to stock and to the purchase allowance.
func appendLineReturn(
	mutations []kv.Mutation,
	a *schema.Arena,
	order *jorvikv1.Order,
	line *jorvikv1.OrderLine,
	quantity int64,
) []kv.Mutation {
	mutations = append(mutations, newAddition(a.BuildKey(schema.TableStock, line.ItemId), quantity))
	if line.PerShopperLimit == 0 {
		return mutations
	}
	// Unlike Add, it waits for the placement's lock if that has yet to create the counter.
	return append(mutations, kv.Mutation{
		Kind: kv.AddOrCreate, Key: a.BuildPurchasedKey(order.ShopperId, order.SaleId, line.ItemId), Delta: -quantity,
	})
}
