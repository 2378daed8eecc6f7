package shard_test

import (
	"testing"
	"time"

	"github.com/jorvik-market/jorvik/internal/kv"
)

func replaceOp(op kv.Op, command kv.Command) kv.Command {
	command.Op = op
	return command
}

func TestIncrementWaitsOneSecondBehindAStaleLock(t *testing.T) {
	h := newHarness(t, 1)
	increment := h.send(newDecrement(10, 1), newDecrement(20, 1), newIncrement(30))
	h.RunFor(980 * time.Millisecond)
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

func TestOverdueIncrementIsGrantedTogetherWithTheYoungerOnes(t *testing.T) {
	h := newHarness(t, 1)
	h.send(newDecrement(getTimestampAt(-2*time.Millisecond), 1), newDecrement(getTimestampAt(-time.Millisecond), 1))
	oldest, younger := h.send(newIncrement(getTimestampAt(0))), h.send(newIncrement(getTimestampAt(900*time.Millisecond)))
	h.RunFor(deferralTime)
	h.requireNoReply(oldest, younger)
	h.send(newDecrement(getTimestampAt(time.Second), 1))
	h.requireStatus(kv.StatusOK, oldest)
	h.requireStatus(kv.StatusOK, younger)
	next := h.send(newIncrement(getTimestampAt(1001 * time.Millisecond)))
	h.RunFor(deferralTime)
	h.requireNoReply(next)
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
