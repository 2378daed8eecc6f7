package shard_test

import (
	"testing"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func replaceOp(op kv.Op, command kv.Command) kv.Command {
	command.Op = op
	return command
}

func TestIncrementWaitsOnePeriodBehindAStaleLock(t *testing.T) {
	h := newHarness(t, 1)
	increment := h.send(newDecrement(10, 1), newDecrement(20, 1), newIncrement(30))
	h.RunFor(1280 * time.Millisecond)
	h.waitForResolution(10)
	h.requireNoReply(increment)
	h.RunFor(20 * time.Millisecond)
	h.requireStatus(kv.StatusOK, increment)
}

func TestOrphanedLockAdmitsNoIncrementBeforeTheRejections(t *testing.T) {
	h := newHarness(t, 1)
	waiter, increment := h.send(newDecrement(10, 1), newDecrement(20, 1)), h.send(newIncrement(30))
	orphan := h.waitForResolution(10)
	h.RunFor(50 * time.Millisecond)
	orphan.done(40, nil)
	h.requireStatus(kv.StatusOutOfBounds, waiter)
	h.requireStatus(kv.StatusOK, increment)
}

func TestIncrementsOfOnePeriodAreGrantedTogetherAtItsEnd(t *testing.T) {
	const period keyspace.Timestamp = 1300 << keyspace.LogicalBits
	h := newHarness(t, 1)
	h.send(newDecrement(period-2, 1), newDecrement(period-1, 1))
	oldest, youngest := h.send(newIncrement(period+1)), h.send(newIncrement(2*period-1))
	h.RunFor(deferralTime)
	h.requireNoReply(oldest, youngest)
	next := h.send(newIncrement(2*period + 1))
	h.requireStatus(kv.StatusOK, oldest)
	h.requireStatus(kv.StatusOK, youngest)
	h.requireStatus(kv.StatusOK, h.send(newIncrement(2*period-2)))
	h.send(newDecrement(3*period-1, 1))
	h.RunFor(deferralTime)
	h.requireNoReply(next)
}

func TestOneOfTwoEqualPrioritiesYields(t *testing.T) {
	h, younger := newHarness(t, 1), replaceOp(kv.OpPrewrite, newDecrement(20, 1))
	younger.Priority = 10
	h.send(newDecrement(10, 1))
	h.requireStatus(kv.StatusBlocked, h.send(younger))
}

func TestRollbackRemovesAWaiterBeforeItsBatchFreesAUnit(t *testing.T) {
	h := newHarness(t, 1)
	removed, next := h.send(newDecrement(10, 1), newDecrement(20, 1)), h.send(newDecrement(30, 1))
	h.send(newRollback(stockKey, 20), newRollback(stockKey, 10))
	h.requireStatus(kv.StatusRolledBack, removed)
	h.requireStatus(kv.StatusOK, next)
}

func TestDeferredIncrementKeepsNoOtherLock(t *testing.T) {
	h := newHarness(t, 1)
	h.send(newDecrement(20, 1), newDecrement(30, 1))
	h.requireStatus(kv.StatusBlocked, h.send(replaceOp(kv.OpPrewrite, newIncrement(10))))
}

func TestDecrementYieldsOnlyIfOlderLocksLeaveItNoUnit(t *testing.T) {
	h := newHarness(t, 2)
	h.send(newDecrement(10, 1), newDecrement(40, 1))
	waiter := h.send(replaceOp(kv.OpPrewrite, newDecrement(20, 1)))
	h.requireStatus(kv.StatusBlocked, h.send(replaceOp(kv.OpPrewrite, newDecrement(30, 2))))
	h.requireStatus(kv.StatusBlocked, h.send(replaceOp(kv.OpPrewrite, newDecrement(50, 1))))
	h.requireNoReply(waiter)
	h.send(newRollback(stockKey, 40))
	h.requireStatus(kv.StatusOK, waiter)
}

func TestClosedGateFailsChecksAndWaiters(t *testing.T) {
	for name, gate := range map[string]kv.Gate{"paused": {IsPaused: true}, "early": {OpensAt: midnight.Add(time.Hour)}, "late": {ClosesAt: midnight}} {
		t.Run(name, func(t *testing.T) {
			for _, command := range []kv.Command{
				replaceOp(kv.OpCheck, newDecrement(0, 1)), replaceOp(kv.OpCheck, newDecrement(0, 2)), newDecrement(getTimestampAt(-time.Millisecond), 2),
			} {
				h := newHarness(t, 1)
				h.setGate(10, gate)
				h.requireStatus(kv.StatusOK, h.send(newIncrement(20)))
				h.isOracleSilent = true
				id := h.send(command)
				if !gate.IsPaused {
					h.requireNoReply(id)
					h.answerOracle(getTimestampAt(0), nil)
				}
				h.requireStatus(kv.StatusClosed, id)
			}
		})
	}
}

func TestCheckPassesAGateThatMayHaveOpened(t *testing.T) {
	h, check := newHarness(t, 1), replaceOp(kv.OpCheck, newDecrement(0, 1))
	h.setGate(10, kv.Gate{IsPaused: true})
	h.requireStatus(kv.StatusOK, h.send(newGateChange(20, kv.Gate{OpensAt: midnight})))
	h.requireStatus(kv.StatusBlocked, h.send(check))
	h.send(newCommit(stockKey, 20, 21))
	h.isOracleSilent = true
	id := h.send(check)
	h.answerOracle(getTimestampAt(0), nil)
	h.requireStatus(kv.StatusOK, id)
}
