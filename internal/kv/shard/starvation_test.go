package shard_test

import (
	"testing"
	"time"

	"github.com/jorvik-market/jorvik/internal/kv"
)

// newStarvedHarness returns a debit that waits for the credit at start_ts 30, which followed it.
func newStarvedHarness(t *testing.T) (h *harness, debit kv.RequestID) {
	h = newHarness(t, 0)
	h.send(newIncrement(10))
	debit = h.send(newDecrement(20, 1))
	h.requireStatus(kv.StatusOK, h.send(newIncrement(30)))
	h.send(newRollback(stockKey, 10))
	return h, debit
}

func TestOverlappingCreditsDoNotStarveADebit(t *testing.T) {
	h, debit := newStarvedHarness(t)
	holderOfOtherLocks := newIncrement(35)
	holderOfOtherLocks.Op = kv.OpPrewrite
	h.requireStatus(kv.StatusBlocked, h.send(holderOfOtherLocks))
	credit := h.send(newIncrement(40))
	laterDebit := h.send(newDecrement(50, 1))
	h.requireNoReply(credit)
	h.send(newRollback(stockKey, 30))
	h.requireStatus(kv.StatusOutOfBounds, debit)
	h.requireStatus(kv.StatusOutOfBounds, laterDebit)
	h.requireStatus(kv.StatusOK, credit)
}

func TestCreditsResumeOnceAStarvedDebitHasExpired(t *testing.T) {
	h, _ := newStarvedHarness(t)
	h.RunFor(time.Minute)
	h.requireStatus(kv.StatusOK, h.send(newIncrement(40)))
}

func TestCreditsWaitUntilTheDebitsBehindAGrantedOneHaveAnAnswer(t *testing.T) {
	h, first := newStarvedHarness(t)
	second := h.send(newDecrement(35, 1))
	credit := h.send(newIncrement(40))
	h.send(newCommit(stockKey, 30, 41))
	h.requireStatus(kv.StatusOK, first)
	h.requireNoReply(credit)
	h.send(newCommit(stockKey, 20, 42))
	h.requireStatus(kv.StatusOutOfBounds, second)
	h.requireStatus(kv.StatusOK, credit)
}
