package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var midnight = time.Date(2030, time.November, 11, 0, 0, 0, 0, time.UTC)

func getTimestampAt(sinceMidnight time.Duration) keyspace.Timestamp {
	return keyspace.NewTimestamp(midnight.Add(sinceMidnight))
}

func newGateChange(startTS keyspace.Timestamp, gate kv.Gate) kv.Command {
	return newPrewrite(startTS, kv.Mutation{Kind: kv.SetGate, Key: stockKey, Value: gate.Encode()})
}

func (h *harness) setGate(startTS keyspace.Timestamp, gate kv.Gate) {
	h.requireStatus(kv.StatusOK, h.send(newGateChange(startTS, gate)))
	h.requireStatus(kv.StatusOK, h.send(newCommit(stockKey, startTS, startTS+1)))
}

func TestGateJudgesAnOldStartTimestampByANewOne(t *testing.T) {
	h := newHarness(t, 100)
	h.setGate(getTimestampAt(-time.Hour), kv.Gate{OpensAt: midnight, ClosesAt: midnight.Add(time.Minute)})
	h.isOracleSilent = true
	early := h.send(newDecrement(getTimestampAt(-90*time.Millisecond), 1))
	// It arrives after the oracle's call, so that call says nothing about it.
	first := newDecrement(getTimestampAt(-80*time.Millisecond), 1)
	first.Op = kv.OpPrewriteFast
	firstID := h.send(first)
	h.answerOracle(getTimestampAt(-time.Millisecond), nil)
	h.requireStatus(kv.StatusClosed, early)
	h.requireNoReply(firstID)
	h.answerOracle(getTimestampAt(0), nil)
	h.requireStatus(kv.StatusOK, firstID)
	require.Equal(t, getTimestampAt(0), h.replies[firstID].CommitTS, "min_commit_ts")

	h.requireStatus(kv.StatusOK, h.send(newDecrement(getTimestampAt(57*time.Second), 1)))
	last := h.send(newDecrement(getTimestampAt(time.Minute-95*time.Millisecond), 1))
	h.answerOracle(getTimestampAt(time.Minute-time.Millisecond), nil)
	h.requireStatus(kv.StatusOK, last)
	late := h.send(newDecrement(getTimestampAt(time.Minute-90*time.Millisecond), 1))
	h.answerOracle(getTimestampAt(time.Minute), nil)
	h.requireStatus(kv.StatusClosed, late)
	h.requireStatus(kv.StatusClosed, h.send(newDecrement(getTimestampAt(time.Minute-80*time.Millisecond), 1)))
	require.Empty(t, h.oracleCalls)
}

func TestWaitingGateChangeHoldsBackYoungerPrewrites(t *testing.T) {
	h := newHarness(t, 100)
	h.requireStatus(kv.StatusOK, h.send(newDecrement(10, 1)))
	pause := h.send(newGateChange(20, kv.Gate{IsPaused: true}))
	younger, yielding := h.send(newDecrement(30, 1)), newDecrement(40, 1)
	yielding.Op = kv.OpPrewrite
	h.requireStatus(kv.StatusBlocked, h.send(yielding))
	h.requireStatus(kv.StatusOK, h.send(newDecrement(15, 1)))
	h.send(newCommit(stockKey, 10, 50))
	h.requireNoReply(pause, younger)
	h.send(newCommit(stockKey, 15, 51))
	h.requireStatus(kv.StatusOK, pause)
	h.requireNoReply(younger)
	h.send(newCommit(stockKey, 20, 52))
	h.requireStatus(kv.StatusClosed, younger)
}

func TestRolledBackGateChangeReleasesThePrewritesBehindIt(t *testing.T) {
	h := newHarness(t, 100)
	h.requireStatus(kv.StatusOK, h.send(newDecrement(10, 1)))
	h.send(newGateChange(20, kv.Gate{IsPaused: true}))
	younger := h.send(newDecrement(30, 1))
	h.send(newRollback(stockKey, 20))
	h.requireStatus(kv.StatusOK, younger)
}

func TestRepeatedGateChangeDoesNotUndoALaterOne(t *testing.T) {
	h := newHarness(t, 100)
	h.setGate(10, kv.Gate{})
	h.setGate(20, kv.Gate{IsPaused: true})
	for range 2 {
		h.requireStatus(kv.StatusConflict, h.send(newGateChange(10, kv.Gate{})))
		h.requireStatus(kv.StatusClosed, h.send(newDecrement(30, 1)))
		h.writeCheckpoint()
		h.changeLeader()
	}
}

func TestGateWaitsWhileTimestampsTrailTheClockAcrossALimit(t *testing.T) {
	for _, lag := range []time.Duration{0, 10 * time.Millisecond, time.Second} {
		for _, expected := range []kv.Status{kv.StatusOK, kv.StatusClosed} {
			h := newHarness(t, 100)
			limit := h.GetTrueTime().Add(time.Minute).Truncate(time.Second).Add(100 * time.Microsecond)
			gate := kv.Gate{OpensAt: limit}
			if expected == kv.StatusClosed {
				gate = kv.Gate{ClosesAt: limit}
			}
			h.setGate(10, gate)
			h.isOracleSilent, h.maxOracleLag = true, lag+2*time.Millisecond
			h.RunFor(limit.Sub(h.GetTrueTime()))
			id := h.send(newDecrement(keyspace.NewTimestamp(limit.Add(-lag-199*time.Millisecond)), 1))
			h.requireNoReply(id)
			h.answerOracle(keyspace.NewTimestamp(limit.Add(-lag)), nil)
			h.requireNoReply(id)
			h.answerOracle(keyspace.NewTimestamp(limit.Add(time.Millisecond)), nil)
			h.requireStatus(expected, id)
		}
	}
}

func TestGateIgnoresAClockThatIsFarAhead(t *testing.T) {
	h := newHarness(t, 100)
	now := h.GetTrueTime().Add(-time.Minute).Truncate(time.Second)
	h.setGate(10, kv.Gate{OpensAt: now.Add(time.Second), ClosesAt: now.Add(2 * time.Second)})
	h.isOracleSilent = true
	for _, expected := range []kv.Status{kv.StatusClosed, kv.StatusOK} {
		id := h.send(newDecrement(keyspace.NewTimestamp(now), 1))
		h.answerOracle(keyspace.NewTimestamp(now)+1, nil)
		h.requireStatus(expected, id)
		now = now.Add(time.Second)
	}
}

func TestGateIgnoresAClockThatLeadsByMoreThanTheOracleCanLag(t *testing.T) {
	for _, lead := range []time.Duration{50 * time.Millisecond, 1800 * time.Millisecond} {
		h := newHarness(t, 100)
		h.RunFor(time.Second)
		now := h.GetTrueTime().Add(-lead)
		h.setGate(10, kv.Gate{ClosesAt: now.Add(lead / 2)})
		h.isOracleSilent, h.maxOracleLag = true, 10*time.Millisecond
		id := h.send(newDecrement(keyspace.NewTimestamp(now), 1))
		h.answerOracle(keyspace.NewTimestamp(now)+1, nil)
		h.requireStatus(kv.StatusOK, id)
	}
}

func TestRollbackRemovesAPrewriteThatWaitsForTheOracle(t *testing.T) {
	h := newHarness(t, 100)
	h.setGate(10, kv.Gate{OpensAt: midnight})
	h.isOracleSilent = true
	first, second, kept := h.send(newDecrement(20, 1)), h.send(newDecrement(30, 1)), h.send(newDecrement(40, 1))
	h.send(newRollback(stockKey, 20), newRollback(stockKey, 30))
	h.answerOracle(getTimestampAt(0), nil)
	h.answerOracle(getTimestampAt(0)+1, nil)
	h.requireStatus(kv.StatusRolledBack, first)
	h.requireStatus(kv.StatusRolledBack, second)
	h.requireStatus(kv.StatusOK, kept)
	require.Equal(t, 1, h.countLocks())
}

func TestClosedGateRefusesAnAddOfZeroOnlyIfItObeysTheGate(t *testing.T) {
	h := newHarness(t, 100)
	h.setGate(10, kv.Gate{IsPaused: true})
	h.requireStatus(kv.StatusClosed, h.send(newPrewrite(20, kv.Mutation{Kind: kv.Add, Key: stockKey, ObeysGate: true})))
	h.requireStatus(kv.StatusOK, h.send(newPrewrite(21, kv.Mutation{Kind: kv.Add, Key: stockKey})))
}

func TestWaitingUnboundedDeltaHoldsBackYoungerPrewrites(t *testing.T) {
	h := newHarness(t, 100)
	h.requireStatus(kv.StatusOK, h.send(newDecrement(10, 1)))
	reduction := h.send(newPrewrite(20, kv.Mutation{Kind: kv.AddUnbounded, Key: stockKey, Delta: -100}))
	younger := h.send(newDecrement(30, 1))
	h.requireNoReply(reduction, younger)
	h.send(newCommit(stockKey, 10, 50))
	h.requireStatus(kv.StatusOK, reduction)
	h.requireNoReply(younger)
	h.send(newCommit(stockKey, 20, 51))
	h.requireStatus(kv.StatusOutOfBounds, younger)
}
