package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/resident"
)

func countCells(h *harness) (count int) {
	keys := testTable.Range()
	require.NoError(h.t, h.state.view.Scan(keys.Start.Key(), keys.End.Key(), func(storage.Cell) bool {
		count++
		return true
	}))
	return count
}

// model is the list of committed mutations, from which a snapshot follows by definition.
type model []modelCommit

type modelCommit struct {
	kv.Lock
	commitTS ts
}

func (m model) read(key []byte, snapshotTS ts) (row kv.Row) {
	for _, c := range m {
		switch {
		case !bytes.Equal(c.Key, key) || c.commitTS > snapshotTS:
		case c.Kind.IsCounter():
			row = counterRow(row.Counter + c.Delta)
		case c.commitTS > row.CommitTS:
			row = valueRow(c.commitTS, string(c.Value))
		}
	}
	return row
}

// TestSnapshotsMatchModel interleaves attempts, duplicates, checkpoints, leader
// changes and garbage collection, and compares reads and scans with the model.
func TestSnapshotsMatchModel(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run := modelRun{harness: newHarness(t), random: rand.New(rand.NewPCG(seed, 0)), clock: 1}
			if seed%2 == 1 {
				run.residentBudget = resident.NewBudget(1 << 20)
				run.restart()
			}
			for i := range 8 {
				run.keys = append(run.keys, append(makeKey(fmt.Sprint(i/2)), byte(i)))
			}
			slices.SortFunc(run.keys, bytes.Compare)
			for range 1000 {
				run.takeStep()
			}
			require.Greater(t, len(run.committed), 20)
		})
	}
}

type modelRun struct {
	residentLoad *ResidentLoad
	*harness
	random           *rand.Rand
	keys             [][]byte
	clock, safePoint ts
	// locked are attempts whose commit_ts is already chosen.
	locked, committed model
	finishCheckpoint  func()
}

func (r *modelRun) takeStep() {
	switch choice := r.random.IntN(100); {
	case choice < 40:
		r.startAttempt()
	case choice < 70 && len(r.locked) > 0:
		r.settleAttempt(r.random.IntN(len(r.locked)))
	case choice < 76 && len(r.committed) > 0:
		duplicate := r.committed[r.random.IntN(len(r.committed))]
		require.NotEqual(r.t, ok, r.evaluate(newPrewrite(duplicate.StartTS, duplicate.Mutation)).Status)
	case choice < 84:
		r.apply()
	case choice < 90 && r.finishCheckpoint == nil:
		r.finishCheckpoint = r.beginCheckpoint()
	case choice < 90:
		r.finishCheckpoint()
		r.finishCheckpoint = nil
	case choice < 92:
		r.changeLeader()
	case choice < 93 && r.finishCheckpoint == nil:
		r.restart()
		r.residentLoad = nil
	case choice < 96:
		r.advanceResidentLoad()
	default:
		r.compareSnapshot()
	}
}

// advanceResidentLoad reads the resident rows, or adds those that it has read some steps earlier.
func (r *modelRun) advanceResidentLoad() {
	if r.residentLoad != nil {
		r.state.FinishResidentLoad(r.residentLoad)
		r.residentLoad = nil
	} else if r.residentLoad = r.state.NewResidentLoad(); r.residentLoad != nil {
		require.NoError(r.t, r.residentLoad.Read())
	}
}

func (r *modelRun) startAttempt() {
	key := r.keys[r.random.IntN(len(r.keys))]
	r.clock += 2
	mutation := kv.Mutation{Kind: kv.Put, Key: key, Value: fmt.Append(nil, r.clock)}
	if key[len(key)-1]%2 == 0 {
		mutation = kv.Mutation{Kind: kv.Add, Key: key, Delta: r.random.Int64N(7) - 4}
		if r.committed.read(key, math.MaxUint64).Kind == kv.RowAbsent {
			mutation.Kind, mutation.Delta = kv.CreateCounter, 10
		} else if mutation.Delta >= 0 {
			mutation.Bound = 20
		}
	}
	if command := newPrewrite(r.clock-1, mutation); r.evaluate(command).Status == ok {
		r.locked = append(r.locked, modelCommit{command.Lock, r.clock})
	}
}

func (r *modelRun) settleAttempt(index int) {
	settled := r.locked[index]
	r.locked = slices.Delete(r.locked, index, index+1)
	if r.random.IntN(5) == 0 {
		r.evaluate(newCommand(kv.OpRollbackSecondary, settled.Key, settled.StartTS))
		return
	}
	r.evaluate(newCommit(kv.OpCommitSecondary, settled.Key, settled.StartTS, settled.commitTS))
	r.committed = append(r.committed, settled)
}

func (r *modelRun) compareSnapshot() {
	snapshotTS := r.safePoint + ts(r.random.Uint64N(uint64(r.clock-r.safePoint)+1))
	var expectedRows []kv.Row
	for _, key := range r.keys {
		expected := r.committed.read(key, snapshotTS)
		require.Equal(r.t, expected, r.read(key, snapshotTS))
		require.GreaterOrEqual(r.t, expected.Counter, int64(0))
		if expected.Key = key; expected.Kind != kv.RowAbsent {
			expectedRows = append(expectedRows, expected)
		}
	}
	require.Equal(r.t, expectedRows, r.scan(snapshotTS, 1+r.random.IntN(4)))
	r.comparePosition(expectedRows, snapshotTS)
	if r.random.IntN(8) == 0 && (len(r.locked) == 0 || r.locked[0].StartTS > snapshotTS) {
		r.safePoint = snapshotTS
		r.evaluator.SetSafePoint(snapshotTS)
		r.evaluator.CollectGarbage(snapshotTS)
	}
}

// comparePosition scans the keys of one identifier, which takes the index of positions.
func (r *modelRun) comparePosition(allRows []kv.Row, snapshotTS ts) {
	start := r.keys[r.random.IntN(len(r.keys))][:keyspace.PrefixSize]
	page, err := decodePage(r.state.NewScanner(start, kv.ScanBounds{End: append(bytes.Clone(start), 0xff), Limit: len(r.keys)}).Scan(snapshotTS))
	require.NoError(r.t, err)
	expected := slices.DeleteFunc(allRows, func(row kv.Row) bool { return !bytes.HasPrefix(row.Key, start) })
	require.ElementsMatch(r.t, expected, page.Rows)
}

func TestGarbageCollectionLeavesOneCellPerKey(t *testing.T) {
	h := newHarness(t)
	valueKey := makeKey("value")
	h.evaluate(createCounter(1, 1000))
	h.evaluate(commit(1, 2))
	for startTS := ts(10); startTS < 200; startTS += 10 {
		h.evaluate(decrement(startTS, 1))
		h.evaluate(commit(startTS, startTS+1))
		h.evaluate(newPrewrite(startTS, kv.Mutation{Kind: kv.Put, Key: valueKey, Value: []byte("v")}))
		h.evaluate(newCommit(kv.OpCommitSecondary, valueKey, startTS, startTS+1))
		h.checkpoint()
	}
	require.Equal(t, 38, countCells(h))
	h.evaluator.SetSafePoint(500)
	h.evaluator.CollectGarbage(500)
	h.checkpoint()
	require.Equal(t, 2, countCells(h))
	require.Equal(t, counterRow(981), h.read(ruleKey, 500))
}

// TestManyKeys grows the buffer's index and the row table past
// their first sizes, and scans in several windows.
func TestManyKeys(t *testing.T) {
	const keyCount = 20_000
	h := newHarness(t)
	for i := range keyCount {
		key := makeKey(fmt.Sprint(i))
		h.evaluate(newPrewrite(1, kv.Mutation{Kind: kv.CreateCounter, Key: key, Delta: int64(i)}))
		h.evaluate(newCommit(kv.OpCommitSecondary, key, 1, 2))
		if i == keyCount/3 {
			h.checkpoint()
		}
	}
	h.apply()
	for i := range keyCount {
		mutation := kv.Mutation{Kind: kv.Add, Key: makeKey(fmt.Sprint(i)), Delta: -int64(i) - 1}
		require.Equal(t, kv.StatusOutOfBounds, h.evaluate(newPrewrite(3, mutation)).Status)
		mutation.Delta++
		require.Equal(t, ok, h.evaluate(newPrewrite(3, mutation)).Status)
	}
	rows := h.scan(2, 700)
	require.Len(t, rows, keyCount)
	require.True(t, slices.IsSortedFunc(rows, func(a, b kv.Row) int { return bytes.Compare(a.Key, b.Key) }))
}

func FuzzOpenState(f *testing.F) {
	seed := newHarness(f)
	seed.evaluate(insert(10, "a"))
	seed.apply()
	seed.state.firstCommits[1] = 2
	valid := seed.state.encodeRecord()
	for _, record := range [][]byte{valid, valid[:10], valid[:len(valid)-1], {0}, {stateFormat + 1}} {
		f.Add(record)
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		state := &State{keys: testTable.Range()}
		if err := state.decodeRecord(record); err != nil {
			isNewer := len(record) > 0 && record[0] > stateFormat
			require.Equal(t, !isNewer, errors.Is(err, storage.ErrCorrupt), "%v", err)
			return
		}
		reopened := &State{keys: testTable.Range()}
		require.NoError(t, reopened.decodeRecord(state.encodeRecord()))
		require.Equal(t, maps.Collect(state.locks.all()), maps.Collect(reopened.locks.all()))
		require.True(t, maps.Equal(state.firstCommits, reopened.firstCommits))
	})
}
