package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

func newLimitedOrder(orderID string) *jorvikv1.PlaceOrderRequest {
	lines := []*jorvikv1.OrderLine{{ItemId: formatID("item", 0), Quantity: 1, PerShopperLimit: 1}}
	return &jorvikv1.PlaceOrderRequest{OrderId: orderID, ShopperId: formatID("shopper", 0), SaleId: "sale", Amount: 1, Lines: lines}
}

// commitPart leaves what an accepted loss may leave of request: the mutations that keep returns.
func (o *overload) commitPart(request *jorvikv1.PlaceOrderRequest, keep func([]kv.Mutation) []kv.Mutation) {
	mutations := keep(rules.AppendPlacementMutations(nil, new(schema.Arena), request))
	result, _ := waitForResult(o.simulation, func(done func(txn.Result, error)) {
		handler := txn.FinishFunc(func(result txn.Result) { done(result, nil) })
		o.gateways[0].coordinator.Submit([]txn.Transaction{{Mutations: mutations, Handler: handler}})
	})
	require.Equal(o.t, kv.StatusCommitted, result.Status)
}

// runPartialOrderTrace runs trace, whose orders are in no stream. It then lists all orders, which must succeed.
func runPartialOrderTrace(t *testing.T, trace func(*overload)) {
	runOverloadWithSeed(t, 1, 3, 1, time.Microsecond, func(o *overload) {
		trace(o)
		listed := callService(o, concatenatePages((*order.Service).ListOrders), &jorvikv1.ListOrdersRequest{})
		o.addStream(0).committedCount = len(listed.Orders)
	})
}

func (o *overload) requireCancellation(orderID string) {
	cancelled := callService(o, (*order.Service).CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: orderID})
	require.Equal(o.t, schema.StateCancelled, cancelled.Order.State)
}

func keepRecord(mutations []kv.Mutation) []kv.Mutation { return mutations[:1] }

func TestOrdersEndAfterAPurchaseCountWasLost(t *testing.T) {
	runPartialOrderTrace(t, func(o *overload) {
		o.commitPart(newLimitedOrder("partial"), keepRecord)
		requireStatus := func(orderID string, expected jorvikv1.OutcomeStatus) {
			require.Equal(t, expected, callService(o, (*order.Service).PlaceOrder, newLimitedOrder(orderID)).Outcome.Status, orderID)
		}
		requireStatus("whole", jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED)
		o.requireCancellation("partial")
		o.requireCancellation("whole")
		requireStatus("next", jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED)
		requireStatus("beyond the limit", jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED)
	})
}

func TestOrderEndsAfterItsItemAndAccountWereLost(t *testing.T) {
	runPartialOrderTrace(t, func(o *overload) {
		request := newLimitedOrder("partial")
		request.ShopperId, request.Lines[0].ItemId, request.Amount = "lost", "lost", 2
		o.commitPart(request, keepRecord)
		callService(o, (*order.Service).ReleaseOrder, &jorvikv1.ReleaseOrderRequest{RequestId: "release", OrderId: "partial", Amount: 1})
		o.requireCancellation("partial")
	})
}

func TestShopperListingOmitsAHoldWhoseOrderWasLost(t *testing.T) {
	runPartialOrderTrace(t, func(o *overload) {
		lost := newLimitedOrder("lost")
		for index := range 50 { // The hold of a large order has no copy of its record.
			lost.Lines = append(lost.Lines, &jorvikv1.OrderLine{ItemId: fmt.Sprint("further item ", index), Quantity: 1})
		}
		o.commitPart(lost, func(mutations []kv.Mutation) []kv.Mutation {
			hold := schema.AppendHold(nil, lost.ShopperId, lost.Amount, mutations[0].Value)
			return []kv.Mutation{{Kind: kv.Insert, Key: new(schema.Arena).BuildHoldKey(lost.ShopperId, lost.OrderId), Value: hold}}
		})
		callService(o, (*order.Service).PlaceOrder, newLimitedOrder("whole"))
		for _, isNewestFirst := range []bool{false, true} {
			request := &jorvikv1.ListOrdersRequest{ShopperId: lost.ShopperId, NewestFirst: isNewestFirst}
			listed := callService(o, (*order.Service).ListOrders, request).Orders
			require.Len(t, listed, 1)
			require.Equal(t, "whole", listed[0].OrderId)
		}
	})
}

// The order's record does not say which of its deductions an accepted loss has undone.
func TestKnownBugPartialOrderReturnsUnitsThatWereNotDeducted(t *testing.T) {
	runPartialOrderTrace(t, func(o *overload) {
		getStock := func() int64 {
			return callService(o, (*order.Service).GetItem, &jorvikv1.GetItemRequest{ItemId: formatID("item", 0)}).Stock
		}
		suppliedStock := getStock()
		o.commitPart(newLimitedOrder("partial"), keepRecord)
		o.requireCancellation("partial")
		require.Equal(t, suppliedStock+1, getStock())
	})
}
