package shard_test

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func TestNoReplyLeavesWithoutAQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		command  kv.Command
		expected kv.Status
	}{
		"granted lock":     {newDecrement(10, 1), kv.StatusOK},
		"failed condition": {newDecrement(10, 2), kv.StatusOutOfBounds},
		"repeated commit":  {newCommit(stockKey, 1, 2), kv.StatusOK},
		"read":             {newStockRead(10), kv.StatusOK},
		"outcome lookup":   {newCommand(kv.OpInspect, couponKey, 0), kv.StatusNotFound},
		"key out of range": {newCommand(kv.OpRead, primaryKey, 10), kv.StatusWrongShard},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			h.isQuorumLost, h.headers = true, nil
			id := h.send(test.command)
			h.send()
			h.RunFor(time.Second)
			require.Empty(t, h.headers)
			h.restoreQuorum()
			h.requireStatus(test.expected, id)
		})
	}
}

func TestSecondaryCommitSharesTheNextRound(t *testing.T) {
	h := newHarness(t, 2)
	h.send(newDecrement(10, 1))
	h.headers = nil
	commit := h.send(newCommit(stockKey, 10, 11))
	h.requireNoReply(commit)
	prewrite := h.send(newDecrement(20, 1))
	require.Len(t, h.headers, 1)
	h.requireStatus(kv.StatusOK, commit)
	h.requireStatus(kv.StatusOK, prewrite)
}

func TestWaitsForOtherLocksDoNotRaiseTheLockTimeout(t *testing.T) {
	const lifetime = 400 * time.Millisecond
	for _, hasWaited := range []bool{false, true} {
		h := newHarness(t, 2)
		h.send(newDecrement(10, 1))
		h.RunFor(lifetime)
		commit := newCommit(stockKey, 10, 11)
		commit.HasWaited = hasWaited
		waiter := h.send(commit, newDecrement(20, 1), newDecrement(30, 1))
		h.RunFor(lifetime / 4)
		require.Equal(t, hasWaited, len(h.resolutions) > 0)
		h.waitForResolution(20).done(0, nil)
		h.requireStatus(kv.StatusOK, waiter)
		require.True(t, h.replies[waiter].HasWaited)
	}
}

func TestLostLeadershipDiscardsUncommittedEffectsAndReplies(t *testing.T) {
	h := newHarness(t, 1)
	h.isQuorumLost, h.headers = true, nil
	soldOut := h.send(newDecrement(10, 1), newCommit(stockKey, 10, 11), newDecrement(20, 1))
	h.changeLeader()
	h.RunFor(time.Second)
	require.Equal(t, []kv.ReplyHeader{{Session: 1, Shard: shardID, LeaderHint: "leader"}}, h.headers)
	h.requireNoReply(soldOut)
	h.requireStatus(kv.StatusOK, h.send(newDecrement(20, 1)))
}

func TestNextLeaderKeepsLocksAndRefusesARepeatedDelta(t *testing.T) {
	h := newHarness(t, 3)
	h.send(newDecrement(10, 1), newCommit(stockKey, 10, 11), newDecrement(20, 1))
	h.changeLeader()
	h.requireStatus(kv.StatusConflict, h.send(newDecrement(10, 1)))
	h.requireNoReply(h.send(newDecrement(30, 2)))
	h.send(newCommit(stockKey, 20, 21))
	h.requireStock(1, h.send(newStockRead(25)))
}

func TestOneBatchCannotTakeTheLastUnitTwice(t *testing.T) {
	h := newHarness(t, 1)
	second := h.send(newDecrement(10, 1), newDecrement(11, 1))
	h.requireStatus(kv.StatusOK, second-1)
	h.requireNoReply(second)
	h.send(newCommit(stockKey, 10, 12))
	h.requireStatus(kv.StatusOutOfBounds, second)
}

func TestWaitersAreServedOldestFirst(t *testing.T) {
	h := newHarness(t, 0)
	h.send(newInsert(10))
	youngest, oldest, middle := h.send(newInsert(40)), h.send(newInsert(20)), h.send(newInsert(30))
	// An arrival in the batch that frees the key does not pass the queue.
	latest := h.send(newRollback(couponKey, 10), newInsert(50))
	h.requireStatus(kv.StatusOK, oldest)
	h.requireNoReply(middle, youngest, latest)
	h.send(newRollback(couponKey, 20))
	h.requireStatus(kv.StatusOK, middle)
	h.send(newCommit(couponKey, 30, 60))
	h.requireStatus(kv.StatusExists, youngest)
	h.requireStatus(kv.StatusExists, latest)
}

func TestWaiterThatFitsPassesOneThatDoesNot(t *testing.T) {
	h := newHarness(t, 2)
	h.send(newDecrement(10, 1), newDecrement(11, 1))
	large, small := h.send(newDecrement(20, 2)), h.send(newDecrement(30, 1))
	h.requireNoReply(large, small)
	h.send(newRollback(stockKey, 10))
	h.requireStatus(kv.StatusOK, small)
	h.requireNoReply(large)
}

func TestRollbackRemovesAQueuedPrewrite(t *testing.T) {
	h := newHarness(t, 0)
	queued := h.send(newInsert(10), newInsert(20))
	h.send(newRollback(couponKey, 20), newRollback(couponKey, 10))
	h.requireStatus(kv.StatusRolledBack, queued)
	require.Zero(t, h.countLocks())
}

func TestRollbackDoesNotOvertakeAPrewriteThatWaitsForTheDisk(t *testing.T) {
	h := newHarness(t, 0)
	h.send(newInsert(10), newRollback(couponKey, 10))
	require.Zero(t, h.countLocks())
}

func TestRollbackDoesNotOvertakeAPrewriteWhoseRowAnEarlierBatchHasLoaded(t *testing.T) {
	for delay := time.Duration(0); delay < 100*time.Microsecond; delay += time.Microsecond {
		h := newHarness(t, 0)
		h.deliverBatch(replaceOp(kv.OpCheck, newInsert(0)))
		h.deliverBatch(newInsert(10))
		h.RunFor(delay)
		h.send(newRollback(couponKey, 10))
		require.Zero(t, h.countLocks(), "locks after a rollback with a delay of %v", delay)
	}
}

func TestWaiterOfASilentRouterIsDropped(t *testing.T) {
	h := newHarness(t, 0)
	abandoned := h.send(newInsert(10), newInsert(20))
	h.RunFor(10 * time.Second)
	h.send(newRollback(couponKey, 10))
	h.requireNoReply(abandoned)
	require.Zero(t, h.countLocks())
}

func TestReadWaitsOnlyForEarlierLocksAtOrBelowItsSnapshot(t *testing.T) {
	h := newHarness(t, 10)
	h.send(newDecrement(10, 1), newDecrement(30, 2))
	unblocked := h.send(newStockRead(9))
	h.requireStock(10, unblocked)
	require.False(t, h.replies[unblocked].HasWaited)
	blocked := h.send(newStockRead(20))
	h.send(newDecrement(11, 4))
	h.requireNoReply(blocked)
	h.send(newCommit(stockKey, 10, 15))
	h.requireStock(9, blocked)
	require.True(t, h.replies[blocked].HasWaited, "the router would take the wait for the duration of a round")
}

func TestFreshReadOfAHotKeyDoesNotVisitItsHistory(t *testing.T) {
	const commitCount = 100
	h := newHarness(t, commitCount)
	for i := range keyspace.Timestamp(commitCount) {
		startTS := 10 * (i + 1)
		h.send(newDecrement(startTS, 1), newRollback(stockKey, startTS), newDecrement(startTS+1, 1), newCommit(stockKey, startTS+1, startTS+2))
		h.writeCheckpoint()
	}
	h.requireStock(0, h.send(newStockRead(10*commitCount+5)))
	require.Equal(t, 1, h.visitedCellCount)
	h.requireStock(commitCount, h.send(newStockRead(5)))
	require.Greater(t, h.visitedCellCount, commitCount)
}

func TestStaleLockIsSettledOnceForAllWaiters(t *testing.T) {
	for name, test := range map[string]struct {
		commitTS       keyspace.Timestamp
		expectedStock  int64
		expectedStatus kv.Status
	}{
		"roll forward": {15, 0, kv.StatusOutOfBounds},
		"roll back":    {0, 1, kv.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			h.send(newDecrement(10, 1))
			read, prewrite := h.send(newStockRead(20)), h.send(newDecrement(30, 1))
			require.Empty(t, h.resolutions, "a young lock is left to its coordinator")

			// A primary that cannot be reached has decided nothing.
			h.waitForResolution(10).done(0, errors.New("timeout"))
			repeated := h.waitForResolution(10)
			h.RunFor(time.Second)
			require.Empty(t, h.resolutions)
			h.requireNoReply(read, prewrite)

			repeated.done(test.commitTS, nil)
			h.RunFor(stepTime)
			h.requireStock(test.expectedStock, read)
			h.requireStatus(test.expectedStatus, prewrite)
		})
	}
}

func TestSettlementThatLosesToTheCoordinatorAppliesNothing(t *testing.T) {
	h := newHarness(t, 5)
	h.send(newDecrement(10, 1))
	swept := h.waitForResolution(10)
	// The second lock takes the slot of the first.
	h.send(newCommit(stockKey, 10, 11), newDecrement(20, 2))
	swept.done(11, nil)
	h.RunFor(stepTime)
	require.Equal(t, 1, h.countLocks())
	h.requireStock(4, h.send(newStockRead(19)))
}

func TestSafePointIsAcknowledgedOnlyAfterOlderLocksSettle(t *testing.T) {
	h := newHarness(t, 5)
	h.send(newDecrement(10, 1), newDecrement(30, 1))
	safePoint := h.send(newCommand(kv.OpSetSafePoint, couponKey, 20))
	h.requireStatus(kv.StatusConflict, h.send(newInsert(19)))
	settlement := h.waitForResolution(10)
	h.requireNoReply(safePoint)
	settlement.done(15, nil)
	h.RunFor(stepTime)
	require.Equal(t, kv.Reply{Status: kv.StatusOK, HasWaited: true, Value: table.Range().End.Key()}, h.replies[safePoint])
	h.requireStatus(kv.StatusBelowSafePoint, h.send(newStockRead(19)))
	h.requireStock(4, h.send(newStockRead(20)))
}

func TestFollowerRedirects(t *testing.T) {
	h := newHarness(t, 1)
	h.machine.StopLeading()
	h.headers = nil
	h.requireNoReply(h.send(newStockRead(10)))
	h.machine.Close()
	h.requireNoReply(h.send(newStockRead(10)))
	require.Equal(t, []kv.ReplyHeader{{Session: 1, Shard: shardID, LeaderHint: "leader"}, {Session: 1, Shard: shardID}}, h.headers)
}

func TestLargeLoadGivesEachRowItsOwnHistory(t *testing.T) {
	const keyCount = 1500
	h := newHarness(t, 1)
	var creations, commits, inserts []kv.Command
	for index := range keyCount {
		key := keyspace.AppendPrefix(nil, table, strconv.Itoa(index))
		if index%7 == 0 {
			creations, commits = append(creations, newPrewrite(10, kv.Mutation{Kind: kv.Insert, Key: key})), append(commits, newCommit(key, 10, 11))
		}
		inserts = append(inserts, newPrewrite(20, kv.Mutation{Kind: kv.Insert, Key: key}))
	}
	h.send(creations...)
	h.send(commits...)
	h.RunFor(deferralTime)
	firstID := h.send(inserts...) - keyCount + 1
	for index := range kv.RequestID(keyCount) {
		expected := kv.StatusOK
		if index%7 == 0 {
			expected = kv.StatusExists
		}
		h.requireStatus(expected, firstID+index)
	}
}
