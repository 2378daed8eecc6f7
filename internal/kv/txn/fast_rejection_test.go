package txn_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// These are the rules of S35. The coupon votes before the stock, unless the stock is known to be exhausted.

var redeemWrongCoupon = kv.Mutation{Kind: kv.CompareAndPut, Key: couponKey, Expected: []byte("other"), Value: []byte("redeemed")}

func requireFence(t *testing.T, expected kv.Status, actual txn.Result) {
	t.Helper()
	actual.IsOwnFence = false // It is set only in the result of the transaction itself.
	require.Equal(t, txn.Result{Status: kv.StatusFenced, Value: []byte{byte(expected)}}, actual)
}

// holdDecisions holds each of the gateway's requests that would end its attempt at the primary.
func (s *script) holdDecisions() {
	for _, op := range []kv.Op{kv.OpReject, kv.OpFence, kv.OpAbort} {
		s.holdCommands(primaryTable, op)
	}
}

func (s *script) restockUnit() {
	restock := submitTransaction(s.coordinator, "restock", kv.Mutation{Kind: kv.Add, Key: stockKey, Delta: 1, Bound: 1})
	require.Equal(s.t, map[kv.Status]int{kv.StatusCommitted: 1}, s.countStatuses(restock))
	s.readKey(stockKey)
}

func TestEveryRequestRecoversAnAnsweredRejection(t *testing.T) {
	for name, meetLock := range map[string]func(*script) txn.Result{
		"fence":  (*script).resolveOrder,
		"lookup": func(s *script) txn.Result { return s.inspect("order") },
		"another attempt": func(s *script) txn.Result {
			repeat := submitFast(s.coordinator, "order", takeUnit, redeem)
			s.countStatuses(repeat)
			return repeat.Result
		},
		"sweep": func(s *script) txn.Result {
			s.RunFor(4 * time.Second)
			require.Zero(s.t, s.countLocks())
			return s.inspect("order")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 0)
			s.holdDecisions()
			prewrite := s.holdCommands(counterTable, kv.OpPrewriteFast)
			order := s.submitOrder(takeUnit, redeem)
			prewrite.deliver()
			requireFence(t, kv.StatusOutOfBounds, order.Result)
			require.True(t, order.IsOwnFence)
			s.host.Kill()
			s.restockUnit()
			prewrite.release() // Its duplicate would complete the locks.

			found := meetLock(s)
			requireFence(t, kv.StatusOutOfBounds, found)
			require.False(t, found.IsOwnFence)
			s.requireNoEffects(1)
		})
	}
}

func TestRejectionWaitsForThePrimaryAndTheEarlierKeys(t *testing.T) {
	for _, table := range []keyspace.Table{primaryTable, valueTable} {
		s := newScript(t, 0)
		s.holdDecisions()
		prewrite := s.holdCommands(table, kv.OpPrewriteFast)
		order := s.submitOrder(takeUnit, redeem)
		require.Zero(t, order.finishCount)
		prewrite.release()
		requireFence(t, kv.StatusOutOfBounds, order.Result)
	}
}

func TestRejectionNeedsNoLaterKeyAndNoBatch(t *testing.T) {
	s := newScript(t, 4)
	s.refusesBatches = true
	s.holdDecisions()
	s.silenceShard(counterTable)
	requireFence(t, kv.StatusMismatch, s.submitOrder(takeUnit, redeemWrongCoupon).Result)
	s.RunFor(stepTime)
	require.Equal(t, 2, s.countLocks(), "the primary's lock and the failure, without the unit")
}

func TestFirstKeyWithoutAFastLockDecidesARecovery(t *testing.T) {
	for name, stock := range map[string]int64{"later none": 4, "later failure": 0} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, stock)
			s.holdDecisions()
			if stock == 0 {
				s.holdCommands(counterTable, kv.OpRollbackSecondary)
			}
			order := s.submitOrder(takeUnit, redeemWrongCoupon)
			requireFence(t, kv.StatusMismatch, order.Result)
			s.RunFor(stepTime)
			s.host.Kill()

			// The coupon's vote arrives after that of the stock, when the router repeats its command.
			s.holdMessages(1, func(message simenv.Message) bool {
				return message.To == s.getLeader(valueTable) && containsOp(message, kv.OpCloseAttempt)
			})
			requireFence(t, kv.StatusMismatch, s.resolveOrder())
		})
	}
}

func TestRejectionBesideAClassicLockIsAnsweredByItsPrimary(t *testing.T) {
	for _, table := range tables {
		s := newScript(t, 0)
		s.closeShard(table)
		s.holdCommands(primaryTable, kv.OpReject)
		fence := s.holdCommands(primaryTable, kv.OpFence)
		order := s.submitOrder(takeUnit, redeem)
		require.Zero(t, order.finishCount)
		fence.release()
		requireFence(t, kv.StatusOutOfBounds, order.Result)
	}
}

func TestAnsweredRejectionIsNotWithdrawn(t *testing.T) {
	s := newScript(t, 0)
	rejection := s.holdCommands(primaryTable, kv.OpReject)
	order := s.submitOrder(takeUnit, redeem)
	rejection.waitForMessage()
	s.holdMessages(0, func(message simenv.Message) bool {
		return message.From == scriptedAddress && message.To == s.getLeader(primaryTable)
	})
	s.RunFor(2 * time.Second)
	requireFence(t, kv.StatusOutOfBounds, order.Result)
	requireFence(t, kv.StatusOutOfBounds, s.resolveOrder())
}

// The coupon's shard is silent, so the coordinator sends a fence. Without its failure, the attempt could still get every lock.
func TestFailureStaysUntilThePrimaryHasAnswered(t *testing.T) {
	s := newScript(t, 0)
	s.silenceShard(valueTable)
	fence := s.holdCommands(primaryTable, kv.OpFence)
	s.submitOrder(takeUnit, redeem)
	fence.waitForMessage()
	requireFence(t, kv.StatusOutOfBounds, s.inspect("order"))
}

// Another attempt could end in a refusal, which says that the order has had no effect.
func TestAbortReportsTheFenceOfARecovery(t *testing.T) {
	s := newScript(t, 0)
	s.silenceShard(counterTable)
	abort := s.holdCommands(primaryTable, kv.OpAbort)
	order := s.submitOrder(takeUnit, redeem)
	abort.waitForMessage()
	requireFence(t, kv.StatusOutOfBounds, s.inspect("order"))
	s.holdCommands(primaryTable, kv.OpPrewrite)
	abort.release()
	s.RunFor(200 * time.Millisecond)
	requireFence(t, kv.StatusOutOfBounds, order.Result)
}

func TestExhaustedKeyVotesFirstAndAlone(t *testing.T) {
	s := newScript(t, 0)
	require.Equal(t, map[kv.Status]int{kv.StatusFenced: 1}, s.countStatuses(submitFast(s.gateway, "first", takeUnit, redeem)))
	s.RunFor(4 * stepTime)
	rejection, coupon := s.holdCommands(primaryTable, kv.OpReject), s.holdCommands(valueTable, kv.OpPrewriteFast)
	requireFence(t, kv.StatusOutOfBounds, s.submitOrder(takeUnit, redeem).Result)
	require.Empty(t, coupon.messages)
	requireFence(t, kv.StatusOutOfBounds, s.resolveOrder())
	rejection.release()
	coupon.release()

	s.restockUnit()
	s.holdCommands(primaryTable, kv.OpCommitPrimary)
	winner := submitFast(s.gateway, "winner", takeUnit, redeem)
	s.RunFor(2 * stepTime)
	require.Equal(t, kv.StatusCommitted, winner.Status)
}

func TestFloodOfRejectionsChecksItsKeyInsteadOfLoggingFailures(t *testing.T) {
	const floodSize, maxLeadingCount = 1000, 200
	s := newScript(t, 0)
	s.countStatuses(submitFast(s.gateway, "first", takeUnit, redeem))
	s.RunFor(4 * stepTime)
	counts := s.countCommands()
	var flood []*outcome
	for i := range floodSize {
		flood = append(flood, submitFast(s.gateway, fmt.Sprint(i), takeUnit, redeem))
	}
	require.Equal(t, map[kv.Status]int{kv.StatusFenced: floodSize}, s.countStatuses(flood...))
	require.LessOrEqual(t, counts[kv.OpPrewriteFast], 2*maxLeadingCount)

	s.RunFor(4 * stepTime)
	clear(counts)
	s.countStatuses(submitFast(s.gateway, "last", takeUnit, redeem))
	require.Equal(t, 2, counts[kv.OpPrewriteFast])
}
