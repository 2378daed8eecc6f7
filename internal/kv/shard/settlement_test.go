package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
)

func TestSweepRecoversAFastPrimaryOnceItsValueIsDue(t *testing.T) {
	for valueTimeout, expectedAge := range map[time.Duration]time.Duration{
		time.Millisecond: 500 * time.Millisecond, time.Second: time.Second, time.Hour: 3 * time.Second, 0: 3 * time.Second,
	} {
		h := newHarness(t, 1)
		h.valueTimeout = valueTimeout
		sentAt := h.Now()
		h.send(newFastPrimary(10))
		h.waitForResolution(10)
		require.Equal(t, expectedAge, (h.Now() - sentAt).Truncate(500*time.Millisecond), "timeout %v", valueTimeout)
	}
}

func TestWithdrawalRemovesTheLockAndClosesTheAttempt(t *testing.T) {
	h := newHarness(t, 1)
	h.requireLock(10, newDecrement(10, 1))
	waiter := h.send(newDecrement(20, 1))
	h.requireStatus(kv.StatusRolledBack, h.send(newCommand(kv.OpWithdraw, stockKey, 10)))
	h.requireStatus(kv.StatusOK, waiter)
	h.send(newRollback(stockKey, 20))
	h.requireLock(classic, newDecrement(10, 1))
	h.send(newCommand(kv.OpCloseAttempt, stockKey, 10))
	h.requireStatus(kv.StatusRolledBack, h.send(newCommand(kv.OpWithdraw, stockKey, 10)))
	require.Zero(t, h.countLocks())
}

func TestWithdrawalIsRefusedIfARecoveryMayHaveSeenTheLock(t *testing.T) {
	h := newHarness(t, 1)
	h.requireLock(10, newDecrement(10, 1))
	h.send(newCommand(kv.OpCloseAttempt, stockKey, 10))
	h.isOracleSilent = true
	for _, advance := range []func(){func() {}, h.changeLeader, func() { h.answerOracle(20, nil) }} {
		advance()
		h.requireStatus(kv.StatusConflict, h.send(newCommand(kv.OpWithdraw, stockKey, 10)))
		require.Equal(t, 1, h.countLocks())
	}
}
