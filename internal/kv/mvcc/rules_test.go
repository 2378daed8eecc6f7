package mvcc

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

type ts = keyspace.Timestamp

var ruleKey = makeKey("key")

func newValuePrewrite(kind kv.MutationKind, startTS ts, expected, value string) kv.Command {
	return newPrewrite(startTS, kv.Mutation{Kind: kind, Key: ruleKey, Expected: []byte(expected), Value: []byte(value)})
}

func newCounterPrewrite(kind kv.MutationKind, startTS ts, amount, bound int64) kv.Command {
	return newPrewrite(startTS, kv.Mutation{Kind: kind, Key: ruleKey, Delta: amount, Bound: bound})
}

func insert(startTS ts, value string) kv.Command {
	return newValuePrewrite(kv.Insert, startTS, "", value)
}
func createCounter(startTS ts, value int64) kv.Command {
	return newCounterPrewrite(kv.CreateCounter, startTS, value, 0)
}
func decrement(startTS ts, amount int64) kv.Command {
	return newCounterPrewrite(kv.Add, startTS, -amount, 0)
}
func increment(startTS ts, amount int64) kv.Command {
	return newCounterPrewrite(kv.Add, startTS, amount, math.MaxInt64)
}
func rollbackPrimary(startTS ts) kv.Command {
	return newCommand(kv.OpRollbackPrimary, ruleKey, startTS)
}
func rollback(startTS ts) kv.Command { return newCommand(kv.OpRollbackSecondary, ruleKey, startTS) }

func commitPrimary(startTS, commitTS ts) kv.Command {
	return newCommit(kv.OpCommitPrimary, ruleKey, startTS, commitTS)
}

func commit(startTS, commitTS ts) kv.Command {
	return newCommit(kv.OpCommitSecondary, ruleKey, startTS, commitTS)
}

func fence(ownStartTS ts, value string) kv.Command {
	command := newCommand(kv.OpFence, ruleKey, ownStartTS)
	command.Value = []byte(value)
	return command
}

func inParallel(command kv.Command) kv.Command {
	command.Op = kv.OpPrewrite
	return command
}

func valueRow(commitTS ts, value string) kv.Row {
	return kv.Row{Kind: kv.RowValue, CommitTS: commitTS, Value: []byte(value)}
}

func counterRow(value int64) kv.Row { return kv.Row{Kind: kv.RowCounter, Counter: value} }

type ruleStep struct {
	command  kv.Command
	expected kv.Status
}

type ruleCase struct {
	steps     []ruleStep
	snapshots map[ts]kv.Row
}

const ok = kv.StatusOK

var ruleCases = map[string]ruleCase{
	"insert commits once": {
		[]ruleStep{{insert(10, "a"), ok}, {commitPrimary(10, 11), kv.StatusCommitted}, {insert(20, "b"), kv.StatusExists}},
		map[ts]kv.Row{10: {}, 11: valueRow(11, "a")},
	},
	"S2 reports an attempt whose version is not the latest": {
		[]ruleStep{
			{insert(10, "a"), ok}, {commitPrimary(10, 11), kv.StatusCommitted},
			{newValuePrewrite(kv.Put, 20, "", "b"), ok}, {commitPrimary(20, 21), kv.StatusCommitted},
			{rollbackPrimary(10), kv.StatusCommitted}, {rollbackPrimary(15), kv.StatusRolledBack},
		},
		map[ts]kv.Row{20: valueRow(11, "a"), 21: valueRow(21, "b")},
	},
	"S4 rollback before prewrite": {
		[]ruleStep{
			{rollbackPrimary(10), kv.StatusRolledBack}, {rollbackPrimary(12), kv.StatusRolledBack},
			{insert(10, "a"), kv.StatusRolledBack}, {commitPrimary(10, 13), kv.StatusRolledBack},
		},
		map[ts]kv.Row{99: {}},
	},
	"an earlier attempt's rollback leaves a later one intact": {
		[]ruleStep{
			{insert(10, "a"), ok}, {rollbackPrimary(10), kv.StatusRolledBack}, {insert(20, "b"), ok},
			{rollbackPrimary(10), kv.StatusRolledBack}, {commitPrimary(10, 15), kv.StatusRolledBack},
			{commitPrimary(20, 21), kv.StatusCommitted},
		},
		map[ts]kv.Row{20: {}, 21: valueRow(21, "b")},
	},
	"S6 fence removes its own lock and is invisible": {
		[]ruleStep{
			{insert(10, "a"), ok}, {fence(10, "sold out"), kv.StatusFenced},
			{commitPrimary(10, 11), kv.StatusRolledBack}, {insert(20, "a"), kv.StatusFenced},
		},
		map[ts]kv.Row{99: {}},
	},
	"S6 fence waits for another attempt and returns its record": {
		[]ruleStep{
			{insert(10, "a"), ok}, {fence(0, "aborted"), MustWait},
			{commitPrimary(10, 11), kv.StatusCommitted}, {fence(0, "aborted"), kv.StatusExists},
		},
		map[ts]kv.Row{99: valueRow(11, "a")},
	},
	"compare and put redeems once": {
		[]ruleStep{
			{newValuePrewrite(kv.CompareAndPut, 5, "", "x"), kv.StatusNotFound}, {insert(10, ""), ok}, {commit(10, 11), ok},
			{newValuePrewrite(kv.CompareAndPut, 20, "", "a"), ok}, {newValuePrewrite(kv.CompareAndPut, 21, "", "b"), MustWait},
			{commit(20, 22), ok}, {newValuePrewrite(kv.CompareAndPut, 21, "", "b"), kv.StatusMismatch},
		},
		map[ts]kv.Row{11: valueRow(11, ""), 99: valueRow(22, "a")},
	},
	"put conflicts with a later commit": {
		[]ruleStep{{insert(10, "a"), ok}, {commit(10, 15), ok}, {newValuePrewrite(kv.Put, 12, "", "b"), kv.StatusConflict}},
		map[ts]kv.Row{99: valueRow(15, "a")},
	},
	"a repeated dependent insert does not undo a later put": {
		[]ruleStep{
			{newValuePrewrite(kv.InsertDependent, 10, "", "a"), ok}, {commit(10, 11), ok},
			{newValuePrewrite(kv.Put, 20, "", "b"), ok}, {commit(20, 21), ok},
		},
		map[ts]kv.Row{11: valueRow(11, "a"), 99: valueRow(21, "b")},
	},
	"only a younger attempt that holds other locks is turned away": {
		[]ruleStep{
			{insert(10, "a"), ok}, {inParallel(insert(20, "b")), kv.StatusBlocked},
			{inParallel(insert(5, "c")), MustWait}, {insert(20, "b"), MustWait}, {commitPrimary(10, 30), kv.StatusCommitted},
		},
		map[ts]kv.Row{99: valueRow(30, "a")},
	},
	"escrow says sold out only when no unit can come back": {
		[]ruleStep{
			{decrement(1, 1), kv.StatusNotFound}, {createCounter(2, 3), ok}, {decrement(3, 1), MustWait}, {commit(2, 4), ok},
			{decrement(10, 2), ok}, {decrement(11, 1), ok}, {decrement(12, 1), MustWait}, {decrement(13, 4), kv.StatusOutOfBounds},
			{rollback(11), ok}, {decrement(12, 1), ok}, {commit(10, 20), ok}, {commit(12, 20), ok},
			{decrement(30, 1), kv.StatusOutOfBounds}, {createCounter(31, 9), kv.StatusExists},
		},
		map[ts]kv.Row{3: {}, 4: counterRow(3), 19: counterRow(3), 20: counterRow(0)},
	},
	"a locked restock is awaited, not counted": {
		[]ruleStep{
			{createCounter(1, 0), ok}, {commit(1, 2), ok}, {increment(10, 5), ok}, {decrement(11, 5), MustWait},
			{decrement(12, 6), kv.StatusOutOfBounds}, {commit(10, 13), ok}, {decrement(14, 5), ok}, {commit(14, 15), ok},
		},
		map[ts]kv.Row{13: counterRow(5), 15: counterRow(0)},
	},
	"S10 deltas commit out of order": {
		[]ruleStep{
			{createCounter(1, 100), ok}, {commit(1, 2), ok}, {decrement(10, 1), ok}, {decrement(11, 2), ok}, {decrement(12, 4), ok},
			{commit(10, 30), ok}, {commit(11, 20), ok}, {commit(12, 30), ok},
		},
		map[ts]kv.Row{19: counterRow(100), 20: counterRow(98), 29: counterRow(98), 30: counterRow(93)},
	},
	"a grant keeps the tighter limit of another lock": {
		[]ruleStep{
			{newCounterPrewrite(kv.AddOrCreate, 10, 1, 1), ok}, {newCounterPrewrite(kv.AddOrCreate, 11, 1, 5), MustWait}, {commit(10, 12), ok},
			{newCounterPrewrite(kv.AddOrCreate, 13, 1, 5), ok}, {commit(13, 14), ok}, {newCounterPrewrite(kv.AddOrCreate, 15, 1, 2), kv.StatusOutOfBounds},
		},
		map[ts]kv.Row{12: counterRow(1), 14: counterRow(2)},
	},
	"S41 an unbounded delta is exclusive, and increments cover its shortfall first": {
		[]ruleStep{
			{createCounter(1, 3), ok}, {commit(1, 2), ok}, {decrement(10, 2), ok},
			{newCounterPrewrite(kv.AddUnbounded, 11, -3, 0), MustWait}, {commit(10, 12), ok},
			{newCounterPrewrite(kv.AddUnbounded, 13, -3, 0), ok}, {decrement(14, 1), MustWait}, {increment(15, 1), MustWait},
			{commit(13, 16), ok}, {newCounterPrewrite(kv.AddUnbounded, 13, -3, 0), kv.StatusConflict},
			{increment(20, 2), ok}, {decrement(21, 1), kv.StatusOutOfBounds},
			{increment(22, 1), ok}, {decrement(23, 1), MustWait}, {commit(20, 24), ok}, {commit(22, 25), ok},
			{decrement(30, 1), ok}, {commit(30, 31), ok},
		},
		map[ts]kv.Row{15: counterRow(1), 16: counterRow(-2), 24: counterRow(0), 25: counterRow(1), 99: counterRow(0)},
	},
	"a closed value refuses every compare and put": {
		[]ruleStep{
			{insert(10, ""), ok}, {commit(10, 11), ok}, {newValuePrewrite(kv.CompareAndPut, 20, "", kv.ClosedValue), ok},
			{newValuePrewrite(kv.CompareAndPut, 21, "", "a"), MustWait}, {commit(20, 22), ok},
			{newValuePrewrite(kv.CompareAndPut, 21, "", "a"), kv.StatusClosed}, {insert(30, ""), kv.StatusExists},
		},
		map[ts]kv.Row{21: valueRow(11, ""), 99: valueRow(22, kv.ClosedValue)},
	},
	"overflow is a bound": {
		[]ruleStep{
			{createCounter(1, math.MaxInt64-1), ok}, {commit(1, 2), ok}, {increment(10, 2), kv.StatusOutOfBounds},
			{increment(11, 1), ok}, {increment(12, 1), MustWait}, {commit(11, 13), ok},
			{newCounterPrewrite(kv.Add, 20, math.MinInt64, math.MinInt64), ok}, {newCounterPrewrite(kv.Add, 21, math.MinInt64, math.MinInt64), MustWait},
			{commit(20, 22), ok}, {newCounterPrewrite(kv.Add, 23, math.MinInt64, math.MinInt64), kv.StatusOutOfBounds},
		},
		map[ts]kv.Row{13: counterRow(math.MaxInt64), 22: counterRow(-1)},
	},
}

// TestRules runs each case with every command duplicated at once, and again
// delayed until after the last.
func TestRules(t *testing.T) {
	for name, testCase := range ruleCases {
		t.Run(name, func(t *testing.T) {
			runBetweenSteps(t, func(t *testing.T, between func(*harness)) {
				h := newHarness(t)
				commits := map[ts]ts{}
				for i, step := range testCase.steps {
					for range 2 {
						reply := h.evaluate(step.command)
						require.Equal(t, step.expected, reply.Status, "step %d", i)
						between(h)
					}
					if step.command.CommitTS != 0 && step.expected != kv.StatusRolledBack {
						commits[step.command.StartTS] = step.command.CommitTS
					}
				}
				requireSnapshots(t, h, testCase.snapshots)
				for _, step := range testCase.steps {
					h.evaluate(step.command)
					between(h)
					settleLocks(h, commits)
				}
				requireSnapshots(t, h, testCase.snapshots)
			})
		})
	}
}

// settleLocks does what a reader does after it has asked each lock's primary.
func settleLocks(h *harness, commits map[ts]ts) {
	for lock := h.evaluator.OldestLock(); lock != nil; lock = h.evaluator.OldestLock() {
		if commitTS, isCommitted := commits[lock.StartTS]; isCommitted {
			h.evaluate(commit(lock.StartTS, commitTS))
		} else {
			h.evaluate(rollback(lock.StartTS))
		}
	}
}

func requireSnapshots(t *testing.T, h *harness, snapshots map[ts]kv.Row) {
	t.Helper()
	require.Zero(t, h.evaluator.LockCount())
	for snapshotTS, expected := range snapshots {
		require.Equal(t, expected, h.read(ruleKey, snapshotTS), "snapshot %d", snapshotTS)
	}
	require.Zero(t, h.evaluator.rows.pinnedCount+h.evaluator.rows.unappliedWriteCount, "rows stay pinned")
}

func TestDuplicateIsRefusedAfterItsGenerationExpires(t *testing.T) {
	h := newHarness(t)
	h.evaluate(createCounter(1, 100))
	h.evaluate(commit(1, 2))
	for startTS := ts(10); startTS < 50; startTS += 10 {
		require.Equal(t, ok, h.evaluate(decrement(startTS, 1)).Status)
		h.evaluate(commit(startTS, startTS+1))
		h.now += generationDuration
	}
	for startTS := ts(10); startTS < 50; startTS += 10 {
		require.Equal(t, kv.StatusConflict, h.evaluate(decrement(startTS, 1)).Status)
	}
	require.Equal(t, ok, h.evaluate(decrement(35, 1)).Status, "an attempt above the floor that has not committed")
}

func TestSafePointRefusesPrewriteOnceRollbackRecordIsCollected(t *testing.T) {
	h := newHarness(t)
	h.evaluate(rollbackPrimary(10))
	h.evaluator.SetSafePoint(20)
	h.evaluator.CollectGarbage(20)
	h.restart()
	require.Zero(t, countCells(h))
	require.Equal(t, kv.StatusConflict, h.evaluate(insert(10, "a")).Status)
}
