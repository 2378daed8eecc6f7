package reservation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/reservation"
)

func newLine(quantity int64) *jorvikv1.OrderLine {
	return &jorvikv1.OrderLine{ItemId: "lamp", Quantity: quantity}
}

func newPlacement(orderID string, quantity int64, second int) reservation.Call {
	return reservation.Call{
		Request:  &jorvikv1.PlaceOrderRequest{OrderId: orderID, Lines: []*jorvikv1.OrderLine{newLine(quantity)}},
		Response: &jorvikv1.PlaceOrderResponse{}, Start: time.Duration(second) * time.Second, End: time.Duration(second)*time.Second + 1,
	}
}

func newAdjustment(delta int64, second int) reservation.Call {
	call := newPlacement("", 0, second)
	call.Request = &jorvikv1.AdjustStockRequest{ItemId: "lamp", Delta: delta}
	return call
}

func newRead(stock int64, snapshotTS uint64, second int) reservation.Call {
	call := newPlacement("", 0, second)
	call.Request = &jorvikv1.ReadSnapshotRequest{SnapshotTs: snapshotTS}
	call.Response = &jorvikv1.ReadSnapshotResponse{Items: []*jorvikv1.Item{{ItemId: "lamp", Stock: stock}}}
	return call
}

// The rejected order wants 2 of initially 3 units, from second 20 to second 21.
func TestRejectionNeedsOtherTransactionsThatLeaveTooFewUnits(t *testing.T) {
	type calls = []reservation.Call
	unanswered := newPlacement("b", 2, 1)
	unanswered.Response = nil
	rejection := reservation.Rejection{OrderID: "a", Line: newLine(2), FirstSend: 20 * time.Second, AnsweredAt: 21 * time.Second}
	for name, test := range map[string]struct {
		calls    calls
		expected bool
	}{
		"concurrent order":              {calls{newPlacement("b", 2, 20)}, true},
		"concurrent removal":            {calls{newAdjustment(-2, 20)}, true},
		"restock of a sold-out item":    {calls{newRead(0, 0, 10), newAdjustment(2, 20)}, true},
		"order without a result":        {calls{unanswered, newRead(3, 0, 10)}, true},
		"order just before the read":    {calls{newPlacement("b", 2, 9), newRead(3, 0, 10)}, true},
		"read of an old snapshot":       {calls{newPlacement("b", 2, 1), newRead(3, 7, 10)}, true},
		"no other call":                 {nil, false},
		"sold out, without other calls": {calls{newRead(0, 0, 10)}, false},
		"enough units for both":         {calls{newPlacement("b", 1, 20)}, false},
		"own retry":                     {calls{newPlacement("a", 2, 20), newPlacement("a", 2, 20)}, false},
		"later order":                   {calls{newPlacement("b", 2, 22)}, false},
		"order that a read has settled": {calls{newPlacement("b", 2, 1), newRead(3, 0, 10)}, false},
		"restock that a read has seen":  {calls{newAdjustment(6, 1), newRead(9, 0, 10), newPlacement("b", 2, 20)}, false},
	} {
		assert.Equal(t, test.expected, reservation.CollectEvidence(test.calls).IsPossible(rejection, 3), name)
	}
}
