package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
)

// classic is the min_commit_ts in the reply for a classic lock.
const classic = 0

// requireLock sends command as a fast attempt's prewrite of a secondary, to a leader that has its timestamp.
func (h *harness) requireLock(expectedMinCommitTS ts, command kv.Command) {
	h.evaluator.Floors.CoverEarlierLeaders(1)
	command.Op, command.Primary = kv.OpPrewriteFast, makeKey("primary")
	require.Equal(h.t, kv.Reply{Status: ok, CommitTS: expectedMinCommitTS}, h.evaluate(command), "attempt %d", command.StartTS)
}

func (h *harness) checkAttempt(key []byte, startTS ts) (minCommitTS ts) {
	reply := h.evaluate(newCommand(kv.OpCloseAttempt, key, startTS))
	require.Equal(h.t, ok, reply.Status)
	return reply.CommitTS
}

func TestLockKindFollowsTheLastCommit(t *testing.T) {
	const lastCommitTS = 20
	redeem := func(startTS ts) kv.Command { return newValuePrewrite(kv.CompareAndPut, startTS, "", "order") }
	purchase := func(startTS ts) kv.Command { return newCounterPrewrite(kv.AddOrCreate, startTS, 1, 9) }
	for name, testCase := range map[string]struct {
		creation, prewrite kv.Command
		pushTS, expected   ts
	}{
		"value, unchanged":             {insert(5, ""), redeem(21), 0, 21},
		"value, unchanged and read":    {insert(5, ""), redeem(21), 30, 30},
		"value, changed":               {insert(5, ""), redeem(10), 0, classic},
		"increment, unchanged":         {createCounter(5, 3), purchase(21), 0, 21},
		"increment, changed":           {createCounter(5, 3), purchase(10), 0, classic},
		"decrement, changed":           {createCounter(5, 3), decrement(10, 1), 0, lastCommitTS},
		"decrement, changed and read":  {createCounter(5, 3), decrement(10, 1), 30, 30},
		"decrement, read and changed":  {createCounter(5, 3), decrement(10, 1), 15, lastCommitTS},
		"decrement to another bound":   {createCounter(5, 3), newCounterPrewrite(kv.Add, 10, -1, 1), 0, classic},
		"decrement of a limit counter": {createCounter(5, 3), newCounterPrewrite(kv.AddOrCreate, 10, -1, 0), 0, classic},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.evaluate(testCase.creation)
			h.evaluate(commit(5, lastCommitTS))
			h.checkpoint()
			if testCase.pushTS != 0 {
				h.evaluator.Floors.ObserveRead(testCase.pushTS-1, testCase.pushTS)
			}
			h.requireLock(testCase.expected, testCase.prewrite)
		})
	}
}

func TestLockKeepsItsKindAndMinCommitTS(t *testing.T) {
	runBetweenSteps(t, func(t *testing.T, between func(*harness)) {
		h := newHarness(t)
		h.evaluate(createCounter(2, 5))
		h.evaluate(commit(2, 3))
		h.evaluator.Floors.ObserveRead(10, 0)
		h.evaluator.Floors.ObserveRead(19, 20)
		h.requireLock(classic, decrement(9, 1))
		h.requireLock(20, decrement(11, 1))
		between(h)
		h.evaluator.Floors.ObserveRead(29, 30)
		h.requireLock(classic, decrement(9, 1))
		h.requireLock(20, decrement(11, 1))
		require.EqualValues(t, classic, h.checkAttempt(ruleKey, 9))
		require.EqualValues(t, 20, h.checkAttempt(ruleKey, 11))
	})
}

func TestAttemptStaysClosedAfterItsEviction(t *testing.T) {
	h := newHarness(t)
	const evictedTS = 10
	h.checkAttempt(ruleKey, evictedTS)
	for startTS := range ts(maxClosedCount) {
		h.checkAttempt(ruleKey, 100+startTS)
	}
	require.Len(t, h.evaluator.Floors.closed, maxClosedCount)
	for startTS, expected := range map[ts]ts{evictedTS: classic, evictedTS + 1: evictedTS + 1, 100: classic} {
		h.requireLock(expected, insert(startTS, ""))
		h.evaluate(rollback(startTS))
	}
}

func TestCheckAnswersForItsOwnKeyAndClosesTheShard(t *testing.T) {
	h := newHarness(t)
	other := insert(10, "")
	other.Key = makeKey("other")
	h.requireLock(10, insert(10, ""))
	require.EqualValues(t, classic, h.checkAttempt(other.Key, 10))
	h.requireLock(classic, other)
	require.EqualValues(t, 10, h.checkAttempt(ruleKey, 10))
}

// A repeated prewrite may follow the commit of the lock that the check has found, and may not see that commit.
func TestCheckThatFindsItsLockClosesTheAttempt(t *testing.T) {
	h := newHarness(t)
	other := insert(10, "")
	other.Key = makeKey("other")
	h.requireLock(10, insert(10, ""))
	require.EqualValues(t, 10, h.checkAttempt(ruleKey, 10))
	h.requireLock(classic, other)
}
