package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// cutOffPrimary holds every message to the shard of the primaries.
func (s *script) cutOffPrimary() *messageHold {
	return s.holdMessages(0, func(message simenv.Message) bool { return message.To == s.getLeader(primaryTable) })
}

// canReadSecondaries reports whether a fresh read of the stock and the coupon succeeds within 500 ms.
func (s *script) canReadSecondaries() (isRead bool) {
	s.coordinator.Read(0, [][]byte{stockKey, couponKey}, func(result txn.ReadResult) { isRead = result.Err == nil })
	s.RunFor(500 * time.Millisecond)
	return isRead
}

func TestSilentPrimaryLeavesNoOtherKeyLocked(t *testing.T) {
	for name, submit := range map[string]func(*txn.Coordinator, string, ...kv.Mutation) *outcome{"fast": submitFast, "classic": submitTransaction} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 4)
			outage := s.cutOffPrimary()
			order := submit(s.gateway, "order", takeUnit, redeem)
			s.RunFor(stepTime)
			require.True(t, s.canReadSecondaries())
			outage.release()
			s.requireCommit(order, takeUnit, redeem)
		})
	}
}

func TestUnansweredFenceLeavesNoOtherKeyLocked(t *testing.T) {
	s := newScript(t, 0)
	outage := s.cutOffPrimary()
	order := s.submitOrder(takeUnit, redeem)
	require.True(t, s.canReadSecondaries())
	require.Zero(t, order.finishCount)
	outage.release()
	require.Equal(t, map[kv.Status]int{kv.StatusFenced: 1}, s.countStatuses(order))
	s.requireNoEffects(0)
}

func TestWithdrawalAfterARecoveryKeepsTheCommit(t *testing.T) {
	s := newScript(t, 4)
	silence, withdrawal := s.silenceShard(primaryTable), s.holdCommands(counterTable, kv.OpWithdraw)
	recoveryCommits := s.holdRecoveryCommits()
	order := s.submitOrder(takeUnit, redeem)
	require.Equal(t, kv.StatusExists, s.inspect("order").Status)
	withdrawal.waitForMessage()
	withdrawal.release()
	s.RunFor(100 * time.Millisecond)
	require.Equal(t, 2, s.countLocks())
	recoveryCommits.release()
	silence.release()
	s.requireCommit(order, takeUnit, redeem)
}

func TestAttemptWhoseCommitWasSentIsNotWithdrawn(t *testing.T) {
	s := newScript(t, 4)
	commit := s.holdCommands(primaryTable, kv.OpCommitPrimary)
	s.refusesBatches = true // The fast attempt then needs its primary's commit.
	order := submitFast(s.gateway, "order", takeUnit, redeem)
	commit.waitForMessage()
	outage := s.cutOffPrimary()
	s.RunFor(5 * time.Second)
	require.False(t, s.canReadSecondaries())
	outage.release()
	commit.release()
	s.requireCommit(order, takeUnit, redeem)
}

func TestLocksPrimaryFirstSendsNoOtherPrewriteUntilThen(t *testing.T) {
	s := newScript(t, 4)
	outage, prewrite, change := s.cutOffPrimary(), s.holdCommands(counterTable, kv.OpPrewrite), &outcome{}
	s.gateway.Submit([]txn.Transaction{{Mutations: []kv.Mutation{{Kind: kv.Insert, Key: orderKey}, takeUnit}, LocksPrimaryFirst: true, Handler: change}})
	s.RunFor(time.Second)
	require.Empty(t, prewrite.messages)
	prewrite.release()
	outage.release()
	s.requireCommit(change, takeUnit)
}

// This test passes while the bug exists: only the primary can settle an attempt whose commit was sent to it.
func TestKnownBugUnansweredCommitKeepsOtherKeysLocked(t *testing.T) {
	s := newScript(t, 4)
	s.holdCommands(primaryTable, kv.OpCommitAnswered)
	order := s.submitOrder(takeUnit, redeem)
	outage := s.cutOffPrimary()
	s.RunFor(time.Minute)
	require.False(t, s.canReadSecondaries(), "the bug is gone; update docs/known-issues.md and docs/guarantees.md")
	outage.release()
	s.requireCommit(order, takeUnit, redeem)
}
