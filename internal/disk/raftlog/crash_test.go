package raftlog

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

var seedCount = flag.Int("seeds", 100, "number of seeds of the crash and damage tests")

// groupModel is the expected state of a group.
type groupModel struct {
	truncated EntryID
	entries   []entryValue
	hardState hardState
	metadata  string
}

type logModel map[GroupID]groupModel

func (m logModel) equals(other logModel) bool {
	return maps.EqualFunc(m, other, func(a, b groupModel) bool {
		return a.truncated == b.truncated && a.hardState == b.hardState && a.metadata == b.metadata && slices.Equal(a.entries, b.entries)
	})
}

func readModel(t *testing.T, l *Log) logModel { return readModelWith(t, l, readAllEntries) }

func readModelWith(t *testing.T, l *Log, readEntries func(*testing.T, *Group) []entryValue) logModel {
	model := logModel{}
	for _, id := range l.ListGroups() {
		g := l.OpenGroup(id)
		first, _ := g.FirstIndex()
		term, err := g.Term(first - 1)
		require.NoError(t, err)
		state := g.HardState()
		model[id] = groupModel{
			truncated: EntryID{Index: first - 1, Term: term}, entries: readEntries(t, g), metadata: string(g.Metadata()),
			hardState: hardState{state.GetTerm(), state.GetVote(), state.GetCommit()},
		}
	}
	return model
}

// drawWrite returns a random valid write, applies it to m, and says whether it
// must be durable when its callback runs.
func (m *groupModel) drawWrite(random *rand.Rand) (write Write, mustSync bool) {
	if random.IntN(30) == 0 {
		m.truncated, m.entries = EntryID{Index: random.Uint64N(1000), Term: m.hardState.term}, nil
		write.Reset = new(m.truncated)
	}
	if isNewTerm := random.IntN(8) == 0; isNewTerm || random.IntN(2) == 0 {
		if m.hardState.commit++; isNewTerm {
			m.hardState.term, m.hardState.vote, mustSync = m.hardState.term+1, random.Uint64N(4), true
		}
		write.HardState = &raftpb.HardState{Term: new(m.hardState.term), Vote: new(m.hardState.vote), Commit: new(m.hardState.commit)}
	}
	if random.IntN(4) > 0 {
		keptCount := len(m.entries)
		if random.IntN(6) == 0 {
			keptCount = random.IntN(keptCount + 1)
		}
		for i := range 1 + random.IntN(3) {
			size := []int{0, 10, 300, 300, 5000, 40000}[random.IntN(5+random.IntN(10)/9)]
			write.Entries = append(write.Entries, newEntry(m.truncated.Index+uint64(keptCount+i+1), random.Uint64N(1000), size))
		}
		m.entries = slices.Concat(m.entries[:keptCount], copyEntries(write.Entries))
	}
	if len(m.entries) > 0 && random.IntN(5) == 0 {
		count := 1 + random.IntN(len(m.entries))
		m.truncated, m.entries = m.entries[count-1].id, m.entries[count:]
		write.Truncate = m.truncated.Index
	}
	if random.IntN(10) == 0 || (write.HardState == nil && write.Entries == nil) {
		m.metadata = fmt.Sprint(random.Uint64())
		write.Metadata = []byte(m.metadata)
	}
	return write, mustSync || write.Reset != nil || write.Entries != nil || write.Metadata != nil
}

// crashHistory is the state after each write of one process.
type crashHistory struct {
	*testNode
	states                       []logModel
	completedCount, durableCount int
}

func (h *crashHistory) appendRandomWrite() {
	random, process := h.simulator.Random(), h.host.Process()
	// The higher shards are written rarely, so that they pin segments and are relocated.
	id := newGroupID(min(random.IntN(2)+random.IntN(40)/39*random.IntN(4), 4))
	state := maps.Clone(h.states[len(h.states)-1])
	h.states = append(h.states, state)
	number, mustSync := len(h.states)-1, true
	done := func() {
		if process.IsAlive() {
			h.completedCount++
			require.Equal(h.t, number, h.completedCount, "callback order")
			if mustSync {
				h.durableCount = number
			}
		}
	}
	if random.IntN(60) == 0 {
		delete(state, id)
		h.log.OpenGroup(id).Drop(done)
		return
	}
	var write Write
	group := state[id]
	write, mustSync = group.drawWrite(random)
	state[id] = group
	h.log.OpenGroup(id).Append(write, done)
}

func (h *crashHistory) runUntilCrash() {
	random := h.simulator.Random()
	mode := simenv.CrashMode{LosesPower: random.IntN(3) > 0}
	h.host.CrashAtDiskOperation(1+random.IntN(1<<random.IntN(9)), mode, nil)
	for h.host.Process() != nil {
		for range 1 + random.IntN(3) {
			h.appendRandomWrite()
		}
		switch random.IntN(40) {
		case 0:
			h.faults.failureCount = 1 + random.IntN(3)
		case 1:
			h.host.SetDiskFull(true)
		case 2, 3, 4, 5, 6:
			h.host.SetDiskFull(false)
		case 7, 8:
			require.True(h.t, h.states[len(h.states)-1].equals(readModel(h.t, h.log)), "reads see every write")
		}
		h.simulator.RunFor(h.simulator.DrawDuration(0, 500*time.Microsecond))
	}
	h.host.SetDiskFull(false)
	h.faults.failureCount = 0
}

// A crash at any disk operation, also while fsyncs fail and the disk is full,
// keeps a prefix of the writes that includes every acknowledged one. What one
// recovery has seen, the next sees too.
func TestCrashKeepsAcknowledgedPrefix(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			node, state := newTestNode(t, seed), logModel{}
			for round := range 12 {
				node.replayCacheSize = []int64{0, 0, 50 << 10, 1 << 30}[(int(seed)+round)%4]
				history := &crashHistory{testNode: node, states: []logModel{state}}
				history.runUntilCrash()
				require.NoError(t, node.open())
				state = readModel(t, node.log)
				for id := range state {
					require.NoError(t, node.log.OpenGroup(id).CheckRecoverable(0), "a crash is not damage")
				}
				require.True(t, slices.ContainsFunc(history.states[history.durableCount:], state.equals),
					"the recovered state is none of states %d to %d", history.durableCount, len(history.states)-1)
				cache := node.log.replayCache
				node.log.releaseReplayCache()
				require.True(t, state.equals(readModel(t, node.log)), "the disk differs from the replay cache")
				node.log.replayCache = cache
			}
		})
	}
}
