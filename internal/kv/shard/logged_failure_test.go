package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// requireFailure sends a fast decrement of 2 units, which must fail.
func (h *harness) requireFailure(startTS keyspace.Timestamp, expectsLog bool) {
	h.t.Helper()
	command := newDecrement(startTS, 2)
	command.Op = kv.OpPrewriteFast
	id := h.send(command)
	h.requireStatus(kv.StatusOutOfBounds, id)
	require.Equal(h.t, expectsLog, h.replies[id].Slot != 0, "whether the failure of attempt %d is logged", startTS)
}

func TestLoggedFailureOutlastsARestockAndItsLeader(t *testing.T) {
	for name, change := range map[string]func(*harness){
		"nothing": func(*harness) {}, "election": (*harness).changeLeader, "split": func(h *harness) { h.splitInto(rangeFromStock) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			h.requireFailure(10, true)
			h.requireStatus(kv.StatusOK, h.send(newIncrement(20)))
			h.send(newCommit(stockKey, 20, 21))
			h.RunFor(deferralTime)
			change(h)
			h.requireFailure(10, true)
			h.requireStatus(kv.StatusOutOfBounds, h.send(newCommand(kv.OpCloseAttempt, stockKey, 10)))
		})
	}
}

func TestLoggedFailureBlocksNothingAndEndsAsALockDoes(t *testing.T) {
	h := newHarness(t, 1)
	h.requireFailure(10, true)
	h.requireStock(1, h.send(newPushingRead(20, 21)))
	h.requireStatus(kv.StatusOK, h.send(newPushingScan(20, 21)))
	h.setGate(30, kv.Gate{})
	h.requireStatus(kv.StatusOK, h.send(newDecrement(40, 1)))
	h.send(newCommit(stockKey, 40, 41))
	require.Equal(t, 1, h.countLocks())

	h.waitForResolution(10).done(0, nil)
	h.RunFor(deferralTime)
	require.Zero(t, h.countLocks())
	h.requireStock(0, h.send(newStockRead(50)))
}

func TestFailureIsNotLoggedIfARecoveryMayHaveFoundNothing(t *testing.T) {
	h := newHarness(t, 1)
	h.send(newCommand(kv.OpCloseAttempt, stockKey, 10))
	h.isOracleSilent = true
	for _, advance := range []func(){func() {}, h.changeLeader, func() { h.answerOracle(20, nil) }} {
		advance()
		h.requireFailure(10, false)
	}
	h.requireFailure(30, true)
}

// The coordinator has seen the rollback, and may since have refused its order as one without any effect.
func TestRejectionWithoutItsLockWritesNoFence(t *testing.T) {
	h := newHarness(t, 1)
	h.requireLock(10, newFastPrimary(10))
	h.requireStatus(kv.StatusRolledBack, h.send(newCommand(kv.OpAbort, couponKey, 10)))
	rejection := newCommand(kv.OpReject, couponKey, 10)
	rejection.Value = []byte("sold out")
	h.send(rejection)
	h.requireStatus(kv.StatusNotFound, h.send(newCommand(kv.OpInspect, couponKey, 0)))
}

func TestFenceOfACommittedAttemptReportsTheCommit(t *testing.T) {
	h := newHarness(t, 1)
	h.requireLock(10, newFastPrimary(10))
	commit := newCommand(kv.OpCommitPrimary, couponKey, 10)
	commit.CommitTS = 11
	h.requireStatus(kv.StatusCommitted, h.send(commit))
	h.requireStatus(kv.StatusCommitted, h.send(newCommand(kv.OpFence, couponKey, 10)))
}
