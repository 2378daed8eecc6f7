package txn_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
)

// newSellingScript returns a script whose stock is selling and has one unit.
func newSellingScript(t *testing.T) *script {
	const soldCount = 8
	s := newScript(t, soldCount+1)
	for index := range soldCount {
		require.Equal(t, map[kv.Status]int{kv.StatusCommitted: 1}, s.countStatuses(submitFast(s.coordinator, fmt.Sprint("sold ", index), takeScarceUnit)))
	}
	s.RunFor(time.Second)
	return s
}

// reserveAndFail returns an order that has locked the last unit after a deferral, and whose coupon then fails.
func (s *script) reserveAndFail() *outcome {
	// The gateway then knows the item as exhausted, so the stock votes before the coupon is prewritten.
	s.countStatuses(submitFast(s.gateway, "too large", kv.Mutation{Kind: kv.Add, Key: stockKey, Delta: -2, MayExhaust: true}))
	s.RunFor(stepTime)
	return s.submitOrder(takeScarceUnit, redeemWrongCoupon)
}

func (s *script) requireLastUnitIsSold() {
	s.t.Helper()
	require.Equal(s.t, map[kv.Status]int{kv.StatusCommitted: 1}, s.countStatuses(submitFast(s.coordinator, "last", takeScarceUnit)))
}

func TestRejectionWaitsForTheEndOfItsReservation(t *testing.T) {
	s := newSellingScript(t)
	end := s.holdCommands(counterTable, kv.OpEndReservation)
	order := s.reserveAndFail()
	end.waitForMessage()
	requireFence(t, kv.StatusMismatch, s.inspect("order"))
	require.Zero(t, order.finishCount)
	end.release()
	requireFence(t, kv.StatusMismatch, order.Result)
	s.requireLastUnitIsSold()
}

func TestRepeatEndsTheReservationOfADeadCoordinator(t *testing.T) {
	s := newSellingScript(t)
	end := s.holdCommands(counterTable, kv.OpEndReservation)
	s.reserveAndFail()
	end.waitForMessage()
	s.host.Kill()
	require.Equal(t, map[kv.Status]int{kv.StatusFenced: 1}, s.countStatuses(submitFast(s.coordinator, "order", takeScarceUnit, redeemWrongCoupon)))
	s.requireLastUnitIsSold()
}

// A lookup has only the fence, which names no key.
func TestKnownBugLockOfADeadGatewayReservesAfterALookupOfItsRejection(t *testing.T) {
	s := newSellingScript(t)
	end := s.holdCommands(counterTable, kv.OpEndReservation)
	s.reserveAndFail()
	end.waitForMessage()
	s.host.Kill()
	requireFence(t, kv.StatusMismatch, s.inspect("order"))
	last := submitFast(s.coordinator, "last", takeScarceUnit)
	s.countStatuses(last)
	requireFence(t, kv.StatusReserved, last.Result)
}
