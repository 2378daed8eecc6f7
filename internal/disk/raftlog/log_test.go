package raftlog

import (
	"math"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/loop"
)

func TestStorageBounds(t *testing.T) {
	n, id := newTestNode(t, 1), newGroupID(1)
	n.appendAndWait(id, Write{Reset: &EntryID{Index: 9, Term: 2}})
	n.appendAndWait(id, Write{Entries: []*raftpb.Entry{newEntry(10, 3, 100), newEntry(11, 4, 100), newEntry(12, 4, 100)}, Truncate: 10})
	g := n.log.OpenGroup(id)

	_, err := g.Term(9)
	require.ErrorIs(t, err, raft.ErrCompacted)
	_, err = g.Term(13)
	require.ErrorIs(t, err, raft.ErrUnavailable)
	term, err := g.Term(10)
	require.NoError(t, err)
	require.EqualValues(t, 3, term)

	_, err = g.Entries(10, 12, math.MaxUint64)
	require.ErrorIs(t, err, raft.ErrCompacted)
	_, err = g.Entries(11, 14, math.MaxUint64)
	require.ErrorIs(t, err, raft.ErrUnavailable)
	for maxSize, expectedCount := range map[uint64]int{0: 1, 200: 1, 300: 2} {
		entries, err := g.Entries(11, 13, maxSize)
		require.NoError(t, err)
		require.Len(t, entries, expectedCount, "maxSize %d", maxSize)
	}
	require.Panics(t, func() { g.Append(newEntryWrite(14, 1), nil) }, "a gap")
}

func TestMemoryOnlyReads(t *testing.T) {
	g := newNodeWithEntries(t, 6).log.OpenGroup(newGroupID(1))
	require.Equal(t, []uint64{2, 4, 5}, g.ListConfChanges(1))
	for lo, expectedCount := range map[uint64]int{1: 0, 5: 2} {
		entries, err := g.CachedEntries(lo, 7, math.MaxUint64)
		require.NoError(t, err)
		require.Len(t, entries, expectedCount)
	}
}

func TestRoundHasTwoSyncsOrNone(t *testing.T) {
	n := newTestNode(t, 1)
	n.appendAndWait(newGroupID(0), newEntryWrite(1, 10))
	n.simulator.RunFor(time.Second)
	n.faults.syncCount = 0

	for shard := 1; shard < 20; shard++ {
		n.log.OpenGroup(newGroupID(shard)).Append(newEntryWrite(1, 10), nil)
	}
	n.appendAndWait(newGroupID(20), newEntryWrite(1, 10))
	require.Equal(t, 2, n.faults.syncCount, "one for the frame and one for END")

	n.appendAndWait(newGroupID(1), Write{HardState: &raftpb.HardState{Commit: new(uint64(1))}, Truncate: 1})
	require.Equal(t, 2, n.faults.syncCount, "a commit index and a truncation need no fsync")

	n.appendAndWait(newGroupID(1), Write{Sync: true})
	n.restartAfterPowerLoss()
	require.EqualValues(t, 1, n.log.OpenGroup(newGroupID(1)).HardState().GetCommit())
}

func TestStallIsMeasuredFromTheLastFinishedSync(t *testing.T) {
	const syncLatency = 400 * time.Millisecond
	n, id := newNodeWithEntries(t, 1), newGroupID(1)
	n.simulator.RunFor(time.Second)
	var samples []Health
	n.faults.duringSync = func() {
		if len(samples) == 0 {
			n.log.OpenGroup(id).Append(newEntryWrite(3, 10), nil)
		}
		n.faults.syncTime += syncLatency
		samples = append(samples, n.log.GetHealth())
	}
	n.log.OpenGroup(id).Append(newEntryWrite(2, 10), nil)
	n.simulator.RunFor(100 * time.Millisecond)
	require.Len(t, samples, 4)
	require.GreaterOrEqual(t, samples[3].PendingAge, 4*syncLatency)
	for _, sample := range samples {
		require.GreaterOrEqual(t, sample.StallDuration, syncLatency)
		require.Less(t, sample.StallDuration, syncLatency+100*time.Millisecond)
	}
}

func TestFullDiskDelaysWritesUntilSpaceReturns(t *testing.T) {
	n, id := newTestNode(t, 1), newGroupID(1)
	n.host.SetDiskFull(true)
	isDone := false
	n.log.OpenGroup(id).Append(newEntryWrite(1, 50000), func() { isDone = true })
	n.simulator.RunFor(time.Second)

	health := n.log.GetHealth()
	require.False(t, isDone)
	require.ErrorIs(t, health.Err, syscall.ENOSPC)
	require.Equal(t, time.Second, health.PendingAge)
	require.Equal(t, time.Second, health.StallDuration)
	require.Greater(t, health.PendingBytes, int64(50000))

	n.host.SetDiskFull(false)
	require.True(t, n.simulator.RunUntil(func() bool { return isDone }, time.Second))
	require.Equal(t, Health{}, n.log.GetHealth())
	n.restartAfterPowerLoss()
	require.Equal(t, copyEntries(newEntryWrite(1, 50000).Entries), readAllEntries(t, n.log.OpenGroup(id)))
}

func TestProbeRevealsFailureOfIdleDisk(t *testing.T) {
	n := newTestNode(t, 1)
	n.appendAndWait(newGroupID(1), newEntryWrite(1, 10))
	n.faults.failureCount = math.MaxInt
	n.log.Probe(time.Second)
	n.simulator.RunFor(time.Second)
	require.NoError(t, n.log.GetHealth().Err, "the log had not been idle")

	n.log.Probe(time.Second)
	n.simulator.RunFor(time.Second)
	require.ErrorIs(t, n.log.GetHealth().Err, syscall.EIO)
}

func TestFollowingPinsBoundsDiskUsage(t *testing.T) {
	n, id := newTestNode(t, 1), newGroupID(1)
	pinCount := 0
	for index := uint64(1); index <= 1000; index++ {
		n.appendAndWait(id, newEntryWrite(index, 3000))
		for _, pin := range n.log.ListPins() {
			pinCount++
			n.appendAndWait(pin.Group, Write{Truncate: pin.Index})
			require.Empty(t, n.log.ListPins())
		}
	}
	require.Positive(t, pinCount)
	require.Less(t, n.getDiskUsage(), 2*n.log.config.SizeBudget)
}

func TestStalledGroupDoesNotPinSegments(t *testing.T) {
	n, stalled, busy := newTestNode(t, 1), newGroupID(1), newGroupID(2)
	write := Write{Entries: []*raftpb.Entry{newEntry(1, 1, 9000), newEntry(2, 2, 0), newEntry(3, 2, 9000)}}
	n.appendAndWait(stalled, write)
	for index := uint64(1); index <= 1000; index++ {
		n.appendAndWait(busy, Write{Entries: newEntryWrite(index, 3000).Entries, Truncate: index})
		n.simulator.RunFor(time.Millisecond)
	}
	require.Less(t, n.getDiskUsage(), 2*n.log.config.SizeBudget)
	n.restartAfterPowerLoss()
	require.Equal(t, copyEntries(write.Entries), readAllEntries(t, n.log.OpenGroup(stalled)))
}

func TestNoGroupIsRelocatedBehindOneThatStays(t *testing.T) {
	n, large, small, busy := newTestNode(t, 1), newGroupID(1), newGroupID(2), newGroupID(3)
	const entrySize = 3000
	entryCount := uint64(n.log.config.SizeBudget / entrySize)
	for index := uint64(1); index <= entryCount/2; index++ {
		n.appendAndWait(large, newEntryWrite(index, entrySize))
	}
	n.appendAndWait(small, newEntryWrite(1, entrySize))
	busyIndex, firstPosition := uint64(0), n.log.OpenGroup(small).GetWrittenSizeAt(0)
	writeBusyGroup := func() {
		for range 2 * entryCount {
			busyIndex++
			n.appendAndWait(busy, Write{Entries: newEntryWrite(busyIndex, entrySize).Entries, Truncate: busyIndex})
		}
	}
	writeBusyGroup()
	require.Equal(t, firstPosition, n.log.OpenGroup(small).GetWrittenSizeAt(0))
	n.appendAndWait(large, Write{Truncate: entryCount / 2})
	writeBusyGroup()
	require.Greater(t, n.log.OpenGroup(small).GetWrittenSizeAt(0), firstPosition)
}

func TestDroppedHandleIsInert(t *testing.T) {
	n, id := newTestNode(t, 1), newGroupID(1)
	n.appendAndWait(id, newEntryWrite(1, 10))
	dropped := n.log.OpenGroup(id)
	dropped.Drop(nil)
	n.appendAndWait(id, Write{Metadata: []byte("second")})
	dropped.Append(newEntryWrite(2, 10), nil)
	dropped.Drop(nil)
	n.appendAndWait(id, Write{Sync: true})

	n.restartAfterPowerLoss()
	require.Equal(t, logModel{id: {metadata: "second"}}, readModel(t, n.log))
}

// This test uses goroutines and the real file system, and so direct I/O.
func TestConcurrentGroupsOnDisk(t *testing.T) {
	const groupCount, entryCount, retainedCount = 4, 150, 20
	runtime := loop.NewSystem()
	config := Config{Runtime: runtime, FS: vfs.Default, Directory: t.TempDir(), SegmentSize: 128 << 10, CacheSize: 16 << 10}
	l, err := Open(config)
	require.NoError(t, err)
	var writers sync.WaitGroup
	for shard := range groupCount {
		writers.Go(func() {
			g, done := l.OpenGroup(newGroupID(shard)), make(chan struct{}, 1)
			for index := uint64(1); index <= entryCount; index++ {
				truncated := max(index, retainedCount) - retainedCount
				g.Append(Write{Entries: newEntryWrite(index, 3000).Entries, Truncate: truncated}, func() { done <- struct{}{} })
				entries, err := g.Entries(truncated+1, index+1, 1)
				assert.NoError(t, err)
				assert.Equal(t, copyEntries(newEntryWrite(truncated+1, 3000).Entries), copyEntries(entries))
				<-done
			}
		})
	}
	writers.Wait()
	expected := readModel(t, l)
	require.NoError(t, l.Close())
	_, err = l.OpenGroup(newGroupID(0)).Entries(entryCount-retainedCount+1, entryCount, 1)
	require.ErrorIs(t, err, ErrClosed)

	l, err = Open(config)
	require.NoError(t, err)
	require.Len(t, expected, groupCount)
	require.True(t, expected.equals(readModel(t, l)))
	require.NoError(t, l.Close())
	runtime.Wait()
}

func TestFreeFilesOfALongLogAreDeletedWithoutFurtherWrites(t *testing.T) {
	n, id := newTestNode(t, 1), newGroupID(1)
	const entryCount, entrySize = 200, 12000
	for index := uint64(1); index <= entryCount+10; index++ {
		write := newEntryWrite(index, entrySize)
		if index > entryCount {
			write.Truncate = index
		}
		n.appendAndWait(id, write)
	}
	require.Greater(t, n.getDiskUsage(), int64(entryCount*entrySize*3/4))
	n.simulator.RunFor(time.Minute)
	require.Less(t, n.getDiskUsage(), n.log.config.SizeBudget)
	expected := readModel(t, n.log)
	n.restartAfterPowerLoss()
	require.Equal(t, expected, readModel(t, n.log))
}
