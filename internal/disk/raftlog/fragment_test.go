package raftlog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// requireThroughRestarts runs check after each of several restarts, between which other groups write more than a segment.
func (n *testNode) requireThroughRestarts(check func(g *Group)) {
	for index := uint64(1); index <= 4; index++ {
		check(n.log.OpenGroup(newGroupID(1)))
		n.appendAndWait(newGroupID(2), Write{Entries: []*raftpb.Entry{newEntry(n.getLastIndex(2)+1, 1, 12000)}, Truncate: n.getLastIndex(2) + 1})
		n.restartAfterPowerLoss()
	}
	check(n.log.OpenGroup(newGroupID(1)))
}

func (n *testNode) getLastIndex(shard int) uint64 {
	index, err := n.log.OpenGroup(newGroupID(shard)).LastIndex()
	require.NoError(n.t, err)
	return index
}

func TestLostEndKeepsThePrefixUntilTheLossIsAccepted(t *testing.T) {
	n, id := newNodeWithEntries(t, 12), newGroupID(1)
	expected := readAllEntries(t, n.log.OpenGroup(id))[:10]
	n.host.Kill()
	for _, frame := range n.listFrames()[10:] {
		n.modifyRange(frame.path, frame.start, frame.end-frame.start, clearBytes)
	}
	require.NoError(t, n.open())
	n.recycleSegments()
	n.requireThroughRestarts(func(g *Group) {
		require.ErrorIs(t, g.CheckRecoverable(12), ErrCorrupt)
		g.RevertTo(EntryID{Index: 3, Term: 1})
		require.True(t, g.IsIncomplete())
		require.Equal(t, expected, readRemainingEntries(t, g))
	})

	n.appendAndWait(id, Write{AcceptsLoss: true})
	n.requireThroughRestarts(func(g *Group) {
		require.NoError(t, g.CheckIntegrity())
		require.Equal(t, expected, readRemainingEntries(t, g))
	})
}

// newNodeWithGaps damages the frames of the given entries among 20, which a summary follows.
func newNodeWithGaps(t *testing.T, damagedIndexes ...int) (*testNode, []entryValue) {
	n := newNodeWithEntries(t, 20)
	entries, frames := readAllEntries(t, n.log.OpenGroup(newGroupID(1))), n.listFrames()
	n.appendAndWait(newGroupID(1), Write{HardState: &raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(20))}})
	n.closeAndStop()
	for _, index := range damagedIndexes {
		frameDamages["payload bit"](n, frames[index-1])
	}
	require.NoError(t, n.open())
	return n, entries
}

func TestRevertKeepsTheEntriesBetweenTheCheckpointAndTheNextGap(t *testing.T) {
	for checkpointIndex, expected := range map[uint64]struct{ first, last int }{2: {0, 4}, 4: {0, 4}, 5: {5, 11}, 8: {5, 11}} {
		n, entries := newNodeWithGaps(t, 5, 12)
		n.requireThroughRestarts(func(g *Group) { require.ErrorIs(t, g.CheckRecoverable(11), ErrCorrupt) })
		n.log.OpenGroup(newGroupID(1)).RevertTo(EntryID{Index: checkpointIndex, Term: 1})
		check := func(g *Group) {
			require.ErrorIs(t, g.CheckRecoverable(20), ErrCorrupt)
			require.Equal(t, entries[expected.first:expected.last], readRemainingEntries(t, g), "checkpoint %d", checkpointIndex)
			require.Equal(t, checkpointIndex, g.HardState().GetCommit())
		}
		n.requireThroughRestarts(check)
		n.recycleSegments()
		n.requireThroughRestarts(check)
	}
}

// A later start may find a newer store, or read the damaged sector.
func TestRevertKeepsTheEntriesAfterTheGap(t *testing.T) {
	n, entries := newNodeWithGaps(t, 5)
	n.requireThroughRestarts(func(g *Group) { g.RevertTo(EntryID{Index: 2, Term: 1}) })
	n.requireThroughRestarts(func(g *Group) {
		g.RevertTo(EntryID{Index: 5, Term: 1})
		require.Equal(t, entries[5:], readRemainingEntries(t, g))
	})
}

func TestTruncationThroughAGapDeletesItsFragment(t *testing.T) {
	for truncatedIndex, hasFragment := range map[uint64]bool{3: true, 4: false, 5: false} {
		n, id := newNodeWithEntries(t, 5), newGroupID(1)
		n.appendAndWait(id, Write{Entries: []*raftpb.Entry{newEntry(5, 2, 10), newEntry(6, 2, 10)}})
		n.log.Probe(0)
		n.simulator.RunFor(time.Second)
		n.appendAndWait(id, Write{Truncate: truncatedIndex, Sync: true})
		n.host.Kill()
		frameDamages["payload bit"](n, n.listFrames()[4])
		require.NoError(t, n.open())
		require.Equal(t, hasFragment, n.log.OpenGroup(id).HasFragments(), truncatedIndex)
	}
}

func TestFragmentsStopPinningAnOverfullLog(t *testing.T) {
	n, _ := newNodeWithGaps(t, 5)
	n.recycleSegments()
	require.Empty(t, n.log.OpenGroup(newGroupID(1)).fragments)
	require.Less(t, n.log.getRetainedSize(0), fragmentBudgetFactor*n.log.config.SizeBudget)
}

// After any damage, a revert gives entries that the group has had at one time, and later starts give the same.
func TestRevertGivesAnEarlierLog(t *testing.T) {
	fragmentCount := 0
	for seed := range uint64(3 * *seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := &crashHistory{testNode: newTestNode(t, seed), states: []logModel{{}}}
			h.writeRandomHistory()
			// The frame of a failed fsync may be readable until then.
			h.host.LosePower()
			frames, random := h.listFrames(), h.simulator.Random()
			for range 1 + random.IntN(3) {
				h.damageRandomly(frames)
			}
			require.NoError(t, h.open())
			for _, id := range h.log.ListGroups() {
				if g := h.log.OpenGroup(id); len(g.fragments) > 0 {
					f := g.fragments[random.IntN(len(g.fragments))]
					g.RevertTo(f.getEntryID(f.getLastIndex()))
					fragmentCount++
				}
			}
			actual, verdicts := readModelWith(t, h.log, readRemainingEntries), readVerdicts(h.log)
			for id, group := range actual {
				require.True(t, len(group.entries) == 0 || slices.ContainsFunc(h.states, func(state logModel) bool {
					return hasLeadingEntries(state[id].entries, group.entries)
				}), "group %v", id)
			}
			for _, work := range []func(){func() { h.log.Probe(0) }, h.recycleSegments} {
				work()
				h.simulator.RunFor(time.Second)
				h.restartAfterPowerLoss()
				require.True(t, actual.equals(readModelWith(t, h.log, readRemainingEntries)))
				require.Equal(t, verdicts, readVerdicts(h.log))
			}
		})
	}
	require.Positive(t, fragmentCount)
}

// hasLeadingEntries reports whether written has the last of kept, and agrees with all of kept that it has not truncated.
func hasLeadingEntries(written, kept []entryValue) bool {
	count := slices.Index(written, kept[len(kept)-1]) + 1
	commonCount := min(count, len(kept))
	return count > 0 && slices.Equal(written[count-commonCount:count], kept[len(kept)-commonCount:])
}

func TestReadOfAReleasedFragmentFails(t *testing.T) {
	n, entries := newNodeWithGaps(t, 5)
	views := n.log.OpenGroup(newGroupID(1)).OpenFragments()
	require.Len(t, views, 1)
	require.Equal(t, entries[:4], readAllEntries(t, views[0]))

	n.appendAndWait(newGroupID(1), Write{Reset: &EntryID{}})
	n.recycleSegments()
	_, err := views[0].Entries(1, 5, 0)
	require.ErrorIs(t, err, ErrCorrupt)
}
