package shard_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// classic is the min_commit_ts in the reply for a classic lock.
const classic = 0

// requireLock sends command as the prewrite of a fast attempt.
func (h *harness) requireLock(expectedMinCommitTS keyspace.Timestamp, command kv.Command) {
	h.t.Helper()
	command.Op = kv.OpPrewriteFast
	id := h.send(command)
	h.requireStatus(kv.StatusOK, id)
	require.Equal(h.t, expectedMinCommitTS, h.replies[id].CommitTS, "min_commit_ts of attempt %d", command.StartTS)
}

func newPushingRead(snapshotTS, pushTS keyspace.Timestamp) kv.Command {
	command := newStockRead(snapshotTS)
	command.Value = kv.AppendPushTS(nil, pushTS)
	return command
}

func newPushingScan(snapshotTS, pushTS keyspace.Timestamp) kv.Command {
	command := newCommand(kv.OpScan, table.Range().Start.Key(), snapshotTS)
	command.Value = kv.AppendPushTS(kv.ScanBounds{End: table.Range().End.Key(), Limit: 10}.Encode(), pushTS)
	return command
}

var pushingCommands = map[string]func(snapshotTS, pushTS keyspace.Timestamp) kv.Command{"read": newPushingRead, "scan": newPushingScan}

func newFastPrimary(startTS keyspace.Timestamp) kv.Command {
	command := newInsert(startTS)
	command.Op, command.Primary, command.BatchID = kv.OpPrewriteFast, nil, startTS
	return command
}

// answerOracle answers the only open call.
func (h *harness) answerOracle(timestamp keyspace.Timestamp, err error) {
	h.t.Helper()
	require.Len(h.t, h.oracleCalls, 1)
	done := h.oracleCalls[0]
	h.oracleCalls = nil
	done(timestamp, err)
	h.RunFor(stepTime)
}

// splitInto continues as the part of a split that holds keys, from a checkpoint of the whole shard.
func (h *harness) splitInto(keys keyspace.Range) {
	h.writeCheckpoint()
	h.machine.Close()
	record, view, err := h.store.Load()
	require.NoError(h.t, err)
	h.keys = keys
	h.machine, err = h.service.OpenMachine(h, record, view)
	require.NoError(h.t, err)
	h.machine.StartLeading()
}

var (
	rangeBelowStock = keyspace.Range{Start: table.Range().Start, End: keyspace.GetPosition(stockKey)}
	rangeFromStock  = keyspace.Range{Start: keyspace.GetPosition(stockKey), End: table.Range().End}
)

func TestReadRaisesTheCommitFloorToItsPushTS(t *testing.T) {
	for name, newRead := range pushingCommands {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 5)
			h.requireStatus(kv.StatusOK, h.send(newRead(20, 25)))
			h.requireStatus(kv.StatusOK, h.send(newRead(15, 16)))
			h.requireLock(25, newDecrement(10, 1))
			h.requireLock(30, newDecrement(30, 1))
		})
	}
}

func TestBlockedReadRaisesTheCommitFloorOnArrival(t *testing.T) {
	h := newHarness(t, 5)
	h.requireLock(10, newDecrement(10, 1))
	read := h.send(newPushingRead(20, 25))
	h.requireLock(25, newDecrement(11, 2))
	h.requireNoReply(read)
	h.send(newCommit(stockKey, 10, 12))
	h.requireStock(4, read)
}

// A gateway of version 1 sends such reads.
func TestReadWithoutPushTSMakesOlderAttemptsClassic(t *testing.T) {
	h := newHarness(t, 5)
	h.requireStock(5, h.send(newStockRead(20)))
	h.requireLock(classic, newDecrement(19, 1))
	h.requireLock(21, newDecrement(21, 1))
}

func TestReadWaitsExactlyForTheFastLocksThatMayCommitInItsSnapshot(t *testing.T) {
	for name, newRead := range pushingCommands {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 5)
			h.send(newRead(20, 25))
			h.requireLock(25, newDecrement(10, 1))
			h.requireStatus(kv.StatusOK, h.send(newRead(24, 30)))
			read := h.send(newRead(25, 30))
			h.RunFor(deferralTime)
			h.requireNoReply(read)
			h.send(newCommit(stockKey, 10, 25))
			h.requireStatus(kv.StatusOK, read)
		})
	}
}

// leadershipChanges each lose the floors and the closed set.
var leadershipChanges = map[string]func(*harness){
	"election": (*harness).changeLeader,
	"split":    func(h *harness) { h.splitInto(rangeFromStock) },
}

func TestLeaderGrantsClassicLocksUntilItsTimestampArrives(t *testing.T) {
	for name, changeLeadership := range leadershipChanges {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 5)
			h.isOracleSilent = true
			changeLeadership(h)
			h.requireLock(classic, newDecrement(30, 1))
			h.answerOracle(0, errors.New("no oracle"))
			h.requireLock(classic, newDecrement(31, 1))
			h.answerOracle(20, nil)
			h.requireLock(32, newDecrement(32, 1))
		})
	}
}

func TestLeaderTimestampCoversTheReadsAndChecksOfEarlierLeaders(t *testing.T) {
	for name, changeLeadership := range leadershipChanges {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 5)
			h.requireLock(9, newDecrement(9, 1))
			h.requireStatus(kv.StatusOK, h.send(newCommand(kv.OpCloseAttempt, stockKey, 10)))
			h.requireStock(5, h.send(newPushingRead(8, 15)))
			h.isOracleSilent = true
			changeLeadership(h)
			h.answerOracle(20, nil)
			h.requireLock(classic, newDecrement(10, 1))
			h.requireLock(classic, newDecrement(7, 1))
			h.requireLock(9, newDecrement(9, 1))
		})
	}
}

func TestLateLeaderTimestampDoesNotLowerTheStartFloor(t *testing.T) {
	h := newHarness(t, 5)
	h.isOracleSilent = true
	h.changeLeader()
	h.requireStatus(kv.StatusOK, h.send(newCommand(kv.OpCloseOldAttempts, stockKey, 30)))
	h.answerOracle(20, nil)
	h.requireLock(classic, newDecrement(30, 1))
	h.requireLock(31, newDecrement(31, 1))
}

func TestParentOfASplitRefusesTheCheckOfAMovedKey(t *testing.T) {
	h := newHarness(t, 5)
	h.requireLock(10, newDecrement(10, 1))
	h.splitInto(rangeBelowStock)
	h.requireStatus(kv.StatusWrongShard, h.send(newCommand(kv.OpCloseAttempt, stockKey, 10)))
}

func TestCheckIsAnsweredOnlyWithAQuorum(t *testing.T) {
	h := newHarness(t, 5)
	h.isQuorumLost = true
	check := h.send(newCommand(kv.OpCloseAttempt, stockKey, 10))
	h.RunFor(time.Second)
	h.requireNoReply(check)
	h.restoreQuorum()
	h.requireStatus(kv.StatusOK, check)
}

func TestRecoveryStartsOnlyOnceThePrimaryLockHasApplied(t *testing.T) {
	h := newHarness(t, 5)
	h.isQuorumLost = true
	h.send(newFastPrimary(10))
	h.send(newCommand(kv.OpRollbackPrimary, couponKey, 10))
	h.RunFor(10 * time.Second)
	require.Empty(t, h.resolutions)
	h.restoreQuorum()
	h.waitForResolution(10)
}

func TestRecoveryResultEndsWithTheLeadershipThatSawTheLock(t *testing.T) {
	h := newHarness(t, 5)
	h.requireLock(10, newFastPrimary(10))
	h.send(newCommand(kv.OpRollbackPrimary, couponKey, 10))
	recovery := h.waitForResolution(10)

	h.changeLeader()
	recovery.done(12, nil)
	h.RunFor(deferralTime)
	status := h.send(newCommand(kv.OpRollbackPrimary, couponKey, 10))
	h.requireNoReply(status)
	h.waitForResolution(10).done(0, nil)
	h.requireStatus(kv.StatusRolledBack, status)
}

func TestRecoveryThatLosesToTheCoordinatorChangesNothing(t *testing.T) {
	flip := newCommit(couponKey, 10, 12)
	flip.Op = kv.OpCommitPrimary
	for name, testCase := range map[string]struct {
		coordinator kv.Command
		recoveredTS keyspace.Timestamp
		expected    kv.Reply
	}{
		"commit":   {flip, 0, kv.Reply{Status: kv.StatusCommitted, CommitTS: 12}},
		"rollback": {newCommand(kv.OpAbort, couponKey, 10), 12, kv.Reply{Status: kv.StatusRolledBack}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 5)
			h.requireLock(10, newFastPrimary(10))
			earlier := h.send(newCommand(kv.OpRollbackPrimary, couponKey, 10))
			recovery := h.waitForResolution(10)
			h.send(testCase.coordinator)
			recovery.done(testCase.recoveredTS, nil)
			h.RunFor(deferralTime)
			for _, id := range []kv.RequestID{earlier, h.send(newCommand(kv.OpRollbackPrimary, couponKey, 10))} {
				h.requireStatus(testCase.expected.Status, id)
				require.Equal(t, testCase.expected.CommitTS, h.replies[id].CommitTS)
			}
		})
	}
}
