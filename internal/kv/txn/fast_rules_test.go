package txn_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// These are the coordinator's rules of fast commit (S17, S18, S21, S22). test/mutation has
// the weaker form that each test must fail under.

func TestCommitTSIsIssuedAfterItsOrderArrives(t *testing.T) {
	const count = 50
	s := newScript(t, count)
	s.oracleDelay = 5 * time.Millisecond // Orders arrive while earlier batches await their timestamps.
	commandCounts := s.countCommands()
	orders, unissued := make([]*outcome, count), make([]keyspace.Timestamp, count)
	for i := range orders {
		unissued[i], orders[i] = s.timestamp, submitFast(s.gateway, fmt.Sprint(i), takeUnit)
		s.RunFor(time.Millisecond)
	}
	require.Equal(t, map[kv.Status]int{kv.StatusCommitted: count}, s.countStatuses(orders...))
	for i, order := range orders {
		require.GreaterOrEqual(t, order.CommitTS, unissued[i], "order %d", i)
	}
	require.Zero(t, commandCounts[kv.OpCommitPrimary], "an order was not fast")
}

// The reads share one oracle call and one command, and each reports a snapshot of its own.
func TestOrderCommitsAboveEverySnapshotThatLacksIt(t *testing.T) {
	s := newScript(t, 4)
	prewrite := s.holdCommands(counterTable, kv.OpPrewriteFast)
	order := s.submitOrder(takeUnit, redeem)
	var snapshots []keyspace.Timestamp
	for range 5 {
		s.gateway.Read(0, [][]byte{stockKey}, func(result txn.ReadResult) {
			require.EqualValues(t, 4, result.Rows[0].Counter)
			snapshots = append(snapshots, result.SnapshotTS)
		})
	}
	s.waitUntil(func() bool { return len(snapshots) == 5 })
	prewrite.release()
	s.requireCommit(order, takeUnit, redeem)
	require.Greater(t, order.CommitTS, slices.Max(snapshots))
}

func TestOrderIsNotAnsweredBeforeEveryLock(t *testing.T) {
	for _, table := range tables {
		s := newScript(t, 4)
		acknowledgement := s.holdReplies(table, 0)
		order := s.submitOrder(takeUnit, redeem)
		s.RunFor(500 * time.Millisecond)
		require.Zero(t, order.finishCount, "without the lock in table %d", table)
		acknowledgement.release()
		s.requireCommit(order, takeUnit, redeem)
	}
}

func TestOrderWithAClassicLockIsAnsweredByItsPrimary(t *testing.T) {
	for _, table := range tables {
		s := newScript(t, 4)
		s.closeShard(table)
		flip := s.holdCommands(primaryTable, kv.OpCommitPrimary)
		order := s.submitOrder(takeUnit, redeem)
		require.Zero(t, order.finishCount, "with a classic lock in table %d", table)
		flip.release()
		s.requireCommit(order, takeUnit, redeem)
	}
}

func TestSecondariesCommitOnlyAfterThePrimary(t *testing.T) {
	s := newScript(t, 4)
	order := s.answerWithoutFlip(nil)
	require.Equal(t, 3, s.countLocks())
	s.requireCommit(order, takeUnit, redeem)
}

func TestFallbackTakesTheTimestampOfAnEarlierRecovery(t *testing.T) {
	s := newScript(t, 4)
	s.refusesBatches = true
	flip := s.holdCommands(primaryTable, kv.OpCommitPrimary)
	order := s.submitOrder(takeUnit, redeem)
	flip.waitForMessage()
	recovered := s.inspect("order")
	flip.release()
	require.Equal(t, recovered.CommitTS, order.CommitTS)
	s.requireCommit(order, takeUnit, redeem)
}

// silenceShard loses all that table sends to the gateway, which then rolls its attempt back.
func (s *script) silenceShard(table keyspace.Table) *messageHold {
	return s.holdMessages(0, func(message simenv.Message) bool {
		return message.From == s.getLeader(table) && message.To == scriptedAddress
	})
}

// holdRecoveryCommits leaves the secondaries locked after a recovery has committed the primary.
func (s *script) holdRecoveryCommits() *messageHold {
	return s.holdMessages(0, func(message simenv.Message) bool {
		return message.From != scriptedAddress && containsOp(message, kv.OpCommitSecondary)
	})
}

func TestRollbackAfterARecoveryReportsTheCommit(t *testing.T) {
	s := newScript(t, 4)
	s.silenceShard(valueTable)
	recoveryCommits, abort := s.holdRecoveryCommits(), s.holdCommands(primaryTable, kv.OpAbort)
	order := s.submitOrder(takeUnit, redeem)
	recovered := s.inspect("order")
	require.Equal(t, kv.StatusExists, recovered.Status)
	abort.waitForMessage()
	require.Zero(t, order.finishCount)
	require.Equal(t, 2, s.countLocks())
	abort.release()
	recoveryCommits.release()
	s.requireCommit(order, takeUnit, redeem)
	require.Equal(t, recovered.CommitTS, order.CommitTS)
}

func TestLastAcknowledgementAfterTheOwnRollbackIsNoAnswer(t *testing.T) {
	s := newScript(t, 4)
	acknowledgement := s.silenceShard(valueTable)
	order := s.submitOrder(takeUnit, redeem)
	// The primary has rolled the attempt back, and the coordinator does not know yet.
	rollbackReply := s.holdReplies(primaryTable, 1)
	rollbackReply.waitForMessage()
	acknowledgement.release()
	s.RunFor(200 * time.Millisecond) // The router finds the shard again.
	require.Zero(t, order.finishCount)
	rollbackReply.release()
	s.requireCommit(order, takeUnit, redeem)
}

// The reply to the primary's first prewrite is lost, and the router repeats it after the recovery.
func TestRepeatedPrewriteAfterARecoveryReportsTheCommit(t *testing.T) {
	s := newScript(t, 4)
	s.holdReplies(primaryTable, 1)
	order := s.submitOrder(takeUnit, redeem)
	require.Equal(t, kv.StatusExists, s.inspect("order").Status)
	s.requireCommit(order, takeUnit, redeem)
}
