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
