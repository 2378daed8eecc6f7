package txn_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

var takeScarceUnit = kv.Mutation{Kind: kv.Add, Key: stockKey, Delta: -1, MayExhaust: true}

// lockCoupon locks the coupon with an older attempt that cannot be settled.
func (s *script) lockCoupon() {
	s.holdMessages(0, func(message simenv.Message) (isHolder bool) {
		visitCommands(message, func(command *kv.Command) {
			isHolder = isHolder || !command.Op.HasMutation() && string(command.Key) == string(makeKey(primaryTable, "holder"))
		})
		return isHolder
	})
	submitTransaction(s.newCoordinator(s.AddHost("holder").Start(), 0), "holder", redeem)
	s.RunFor(stepTime)
}

func (s *script) adjustStock(name string, delta int64) {
	s.t.Helper()
	mutation := kv.Mutation{Kind: kv.Add, Key: stockKey, Delta: delta}
	if delta > 0 {
		mutation.Bound = math.MaxInt64
	}
	require.Equal(s.t, map[kv.Status]int{kv.StatusCommitted: 1}, s.countStatuses(submitTransaction(s.coordinator, name, mutation)))
	s.RunFor(stepTime)
}

func TestFailureOfALaterTransactionRejectsTheWaitersWithItsCondition(t *testing.T) {
	s := newScript(t, 2)
	s.lockCoupon()
	takeTwoUnits := takeScarceUnit
	takeTwoUnits.Delta = -2
	large, small := submitTransaction(s.gateway, "large", redeem, takeTwoUnits), submitTransaction(s.gateway, "small", redeem, takeScarceUnit)
	s.RunFor(stepTime)
	s.holdCommands(counterTable, kv.OpCheck).waitForMessage()
	s.adjustStock("sale", -1)
	require.Equal(t, map[kv.Status]int{kv.StatusFenced: 1}, s.countStatuses(submitTransaction(s.gateway, "later", takeTwoUnits)))
	s.adjustStock("restock", 1)
	s.RunFor(200 * time.Millisecond)
	require.Equal(t, kv.StatusFenced, large.Status)
	require.Zero(t, small.finishCount, "one unit has been in stock throughout")
}

func TestLateReplyRejectsNoTransactionThatFollowsARestock(t *testing.T) {
	for name, isChecked := range map[string]bool{"prewrite": false, "check": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 0)
			s.lockCoupon()
			if isChecked {
				s.countStatuses(submitTransaction(s.gateway, "first", takeScarceUnit))
			}
			reply := s.holdReplies(counterTable, 1)
			earlier := submitTransaction(s.gateway, "earlier", takeScarceUnit)
			reply.waitForMessage()
			s.adjustStock("restock", 1)
			waiter := submitTransaction(s.gateway, "waiter", redeem, takeScarceUnit)
			s.RunFor(stepTime)
			reply.release()
			require.Equal(t, kv.StatusFenced, earlier.Status)
			s.RunFor(time.Second)
			require.Zero(t, waiter.finishCount)
		})
	}
}

func TestResentPrewriteThatCrossesItsRejectionLeavesNoLock(t *testing.T) {
	s := newScript(t, 0)
	rejection := s.holdReplies(counterTable, 1)
	order := submitTransaction(s.gateway, "order", takeScarceUnit)
	rejection.waitForMessage()
	resend := s.holdMessages(0, func(message simenv.Message) bool {
		return message.From == scriptedAddress && (containsOp(message, kv.OpPrewrite) || containsOp(message, kv.OpRollbackSecondary))
	})
	resend.waitForMessage()
	rejection.release()
	require.Equal(t, kv.StatusFenced, order.Status)
	s.adjustStock("restock", 1)
	resend.release()
	counts := s.countCommands()
	s.adjustStock("sale", -1)
	require.Zero(t, counts[kv.OpRollbackPrimary], "status requests for an orphaned lock")
}
