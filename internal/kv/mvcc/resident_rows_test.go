package mvcc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/resident"
)

// newResidentHarness returns a restarted shard whose store has keyCount counters of 5, none of them resident yet.
func newResidentHarness(t *testing.T, keyCount int) *harness {
	h := newHarness(t)
	for i := range keyCount {
		h.evaluate(newPrewrite(1, kv.Mutation{Kind: kv.CreateCounter, Key: makeKey(fmt.Sprint(i)), Delta: 5}))
		h.evaluate(newCommit(kv.OpCommitSecondary, makeKey(fmt.Sprint(i)), 1, 2))
	}
	h.residentBudget = resident.NewBudget(16 << 20)
	h.restart()
	return h
}

func loadAllResident(h *harness) {
	for load := h.state.NewResidentLoad(); load != nil; load = h.state.NewResidentLoad() {
		require.NoError(h.t, load.Read())
		h.state.FinishResidentLoad(load)
	}
}

func countResident(state *State, keyCount int) (count int) {
	for i := range keyCount {
		if key := makeKey(fmt.Sprint(i)); state.keys.Contains(keyspace.GetPosition(key)) {
			if _, isFound := state.findResident(key); isFound {
				count++
			}
		}
	}
	return count
}

func TestLoadMakesEveryStoredCounterResident(t *testing.T) {
	const keyCount = 3 * maxLoadedRowCount
	h := newResidentHarness(t, keyCount)
	require.Zero(t, countResident(h.state, keyCount))
	loadAllResident(h)
	require.Equal(t, keyCount, countResident(h.state, keyCount))

	prewrite := newPrewrite(3, kv.Mutation{Kind: kv.Add, Key: makeKey("7"), Delta: -5})
	require.False(t, h.evaluator.NeedsHistory(h.evaluator.Pin(prewrite.Key), &prewrite))
	require.Equal(t, ok, h.evaluate(prewrite).Status)
	h.state.Close()
	require.Zero(t, h.residentBudget.GetUsedBytes())
}

func TestLoadDoesNotRestoreARowThatHasChanged(t *testing.T) {
	for name, afterChange := range map[string]func(*harness){"buffered": (*harness).apply, "stored": (*harness).checkpoint} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.evaluate(insert(1, ""))
			h.evaluate(commit(1, 2))
			h.residentBudget = resident.NewBudget(1 << 20)
			h.restart()
			load := h.state.NewResidentLoad()
			require.NoError(t, load.Read())

			h.evaluate(newPrewrite(3, kv.Mutation{Kind: kv.CompareAndPut, Key: ruleKey, Value: []byte("not resident: 4")}))
			h.evaluate(commit(3, 4))
			afterChange(h)
			h.state.FinishResidentLoad(load)
			loadAllResident(h)
			_, isFound := h.state.findResident(ruleKey)
			require.False(t, isFound)
		})
	}
}

func TestBothSidesOfASplitAdoptTheResidentRows(t *testing.T) {
	const keyCount = 1000
	h := newResidentHarness(t, keyCount)
	loadAllResident(h)
	h.index++
	h.checkpoint()
	offered, all := h.state.DetachResident(), testTable.Range()
	middle, residentCount := all.Start+0x7654_3210, 0
	for _, keys := range []keyspace.Range{{Start: middle, End: all.End}, {Start: all.Start, End: middle}} {
		record, view, err := h.store.Load()
		require.NoError(t, err)
		side, err := OpenState(keys, record, view)
		require.NoError(t, err)
		side.KeepResident(isResidentInTests, h.residentBudget)
		side.AdoptResident(offered.TakeRange(keys))
		require.Nil(t, side.NewResidentLoad())
		residentCount += countResident(side, keyCount)
	}
	require.Equal(t, keyCount, residentCount)
	require.Nil(t, offered.TakeRange(all))
}

func TestAdoptedRowsGetTheChangesSinceTheCheckpoint(t *testing.T) {
	h := newResidentHarness(t, 1)
	loadAllResident(h)
	offered := h.state.DetachResident()
	h.open()
	h.evaluate(newPrewrite(3, kv.Mutation{Kind: kv.Add, Key: makeKey("0"), Delta: -2}))
	h.evaluate(newCommit(kv.OpCommitSecondary, makeKey("0"), 3, 4))
	h.apply()
	h.state.AdoptResident(offered)
	require.Equal(t, counterRow(3), h.read(makeKey("0"), 5))
	require.Nil(t, h.state.DetachResident(), "rows that differ from the checkpoint are offered")
}
