package raftlog

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

func (n *testNode) readFile(path string) []byte {
	content, err := durable.ReadFile(n.host.Disk().FS(), path)
	require.NoError(n.t, err)
	return content
}

func (n *testNode) writeFile(path string, content []byte) {
	require.NoError(n.t, durable.ReplaceFile(n.host.Disk().FS(), path, content))
}

// modifyRange changes a file in place and durably, so that open handles see it too.
func (n *testNode) modifyRange(path string, offset, size int64, modify func([]byte)) {
	content := n.readFile(path)[offset:][:size]
	modify(content)
	file, err := n.host.Disk().FS().OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(n.t, err)
	_, err = file.WriteAt(content, offset)
	require.NoError(n.t, errors.Join(err, file.Sync(), file.Close()))
}

func flipBit(content []byte) { content[0] ^= 1 }

func clearBytes(content []byte) { clear(content) }

func newNodeWithEntries(t *testing.T, entryCount uint64) *testNode {
	n := newTestNode(t, 1)
	for index := range entryCount {
		n.appendAndWait(newGroupID(1), newEntryWrite(index+1, 3000))
	}
	return n
}

// newNodeKilledInLastRound returns a stopped node that has written the last entry's frame, but not finished its round.
func newNodeKilledInLastRound(t *testing.T, entryCount uint64) *testNode {
	n := newNodeWithEntries(t, entryCount-1)
	earlierEnd := n.readFile(n.log.getEndFilePath())
	n.appendAndWait(newGroupID(1), newEntryWrite(entryCount, 3000))
	n.host.Kill()
	n.writeFile(n.log.getEndFilePath(), earlierEnd)
	return n
}

// frameDamages make the frame at the start of a range invalid.
var frameDamages = map[string]func(*testNode, fileRange){
	"header bit":  func(n *testNode, frame fileRange) { n.modifyRange(frame.path, frame.start+8, 1, flipBit) },
	"payload bit": func(n *testNode, frame fileRange) { n.modifyRange(frame.path, frame.start+frameHeaderSize, 1, flipBit) },
	"zeroed":      func(n *testNode, frame fileRange) { n.modifyRange(frame.path, frame.start, blockSize, clearBytes) },
	"unreadable": func(n *testNode, frame fileRange) {
		n.faults.unreadable = []fileRange{{frame.path, frame.start, frame.start + 1}}
	},
}

// forEachDamage opens a copy of the stopped node's disk with each damage to frame, and calls check.
func (n *testNode) forEachDamage(frame fileRange, check func(description string)) {
	intact := n.host.Disk()
	for _, name := range slices.Sorted(maps.Keys(frameDamages)) {
		n.host.ReplaceDisk(intact.Clone())
		frameDamages[name](n, frame)
		description := fmt.Sprintf("%s, frame %v", name, frame)
		require.NoError(n.t, n.open(), description)
		check(description)
		n.host.Kill()
		n.faults.unreadable = nil
	}
	n.host.ReplaceDisk(intact)
}

func TestDamageToAnySyncedFrameCostsOnlyItsGroupsEarlierEntries(t *testing.T) {
	const groupCount, entryCount = 2, 10
	n := newTestNode(t, 1)
	for index := uint64(1); index <= entryCount; index++ {
		for shard := range groupCount {
			n.appendAndWait(newGroupID(shard), Write{
				Entries: []*raftpb.Entry{newEntry(index, index, 3000)}, HardState: &raftpb.HardState{Term: &index, Vote: &index}, Metadata: []byte{byte(index)},
			})
		}
	}
	intact := readModel(t, n.log)
	n.closeAndStop()
	require.Greater(t, len(n.log.segments), 2)
	for i, frame := range n.listFrames() {
		expected, id, lostCount := maps.Clone(intact), newGroupID(i%groupCount), i/groupCount+1
		isFromClose := lostCount > entryCount
		if group := expected[id]; !isFromClose {
			group.truncated, group.entries = group.entries[lostCount-1].id, group.entries[lostCount:]
			expected[id] = group
		}
		n.forEachDamage(frame, func(description string) {
			require.True(t, expected.equals(readModel(t, n.log)), description)
			for other, group := range expected {
				g := n.log.OpenGroup(other)
				require.NoError(t, g.CheckIntegrity(), description)
				require.NoError(t, g.CheckRecoverable(group.truncated.Index), description)
			}
			if !isFromClose {
				require.ErrorIs(t, n.log.OpenGroup(id).CheckRecoverable(uint64(lostCount-1)), ErrCorrupt, description)
			}
		})
	}
}

func TestReplacedEntriesAreNotJoinedToLaterOnes(t *testing.T) {
	n, id := newNodeWithEntries(t, 3), newGroupID(1)
	n.appendAndWait(id, Write{Entries: []*raftpb.Entry{newEntry(2, 2, 10), newEntry(3, 2, 10)}})
	suffix := []*raftpb.Entry{newEntry(4, 3, 10)}
	n.appendAndWait(id, Write{Entries: suffix})
	n.closeAndStop()
	n.forEachDamage(n.listFrames()[3], func(description string) {
		require.Equal(t, logModel{id: {truncated: EntryID{Index: 3, Term: 2}, entries: copyEntries(suffix)}}, readModel(t, n.log), description)
	})
}

func TestDamageAfterTheLastSummaryCorruptsEveryGroupUntilItIsReset(t *testing.T) {
	n, id := newNodeWithEntries(t, 1), newGroupID(1)
	n.appendAndWait(id, Write{HardState: &raftpb.HardState{Term: new(uint64(2)), Vote: new(uint64(3))}})
	n.appendAndWait(newGroupID(2), newEntryWrite(1, 10))
	n.host.Kill()
	frame := n.listFrames()[1]
	n.forEachDamage(frame, func(description string) {
		require.ErrorIs(t, n.log.CheckGroupList(), ErrCorrupt, description)
		require.ErrorContains(t, n.log.OpenGroup(id).CheckIntegrity(), frame.path, description)
		n.recycleSegments()
		n.restartAfterPowerLoss()
		require.ErrorIs(t, n.log.OpenGroup(id).CheckRecoverable(math.MaxUint64), ErrCorrupt, description)

		n.appendAndWait(id, Write{Reset: &EntryID{}})
		n.restartAfterPowerLoss()
		require.NoError(t, n.log.OpenGroup(id).CheckIntegrity(), description)
		require.ErrorIs(t, n.log.OpenGroup(newGroupID(2)).CheckIntegrity(), ErrCorrupt, description)
	})
}

func TestSummaryFollowsWithinItsIntervalOrAtAProbe(t *testing.T) {
	for name, writeSummary := range map[string]func(*testNode){
		"interval": func(n *testNode) {
			n.simulator.RunFor(summaryInterval)
			n.appendAndWait(newGroupID(2), newEntryWrite(1, 10))
		},
		"probe": func(n *testNode) {
			n.log.Probe(0)
			n.simulator.RunFor(summaryInterval / 2)
		},
	} {
		n, id := newNodeWithEntries(t, 1), newGroupID(1)
		n.appendAndWait(id, Write{Metadata: []byte("tombstone")})
		writeSummary(n)
		expected := readModel(t, n.log)
		n.host.Kill()
		n.forEachDamage(n.listFrames()[1], func(description string) {
			require.NoError(t, n.log.OpenGroup(id).CheckRecoverable(0), "%s, %s", name, description)
			require.Equal(t, expected, readModel(t, n.log))
		})
	}
}

func TestUnreadableEndIsTornOnlyIfItHidesOneFrame(t *testing.T) {
	for hiddenCount, expected := range map[int]error{1: nil, 2: ErrCorrupt} {
		n := newNodeWithEntries(t, 4)
		n.killWithOldEndFile()
		n.faults.unreadable = n.listFrames()[4-hiddenCount:]
		require.NoError(t, n.open())
		require.ErrorIs(t, n.log.OpenGroup(newGroupID(1)).CheckIntegrity(), expected)
	}
}

func TestEverySubsetOfTornSectorsIsDiscarded(t *testing.T) {
	// The ninth entry starts a segment, and the tenth does not.
	for _, entryCount := range []uint64{9, 10} {
		n := newNodeKilledInLastRound(t, entryCount)
		last, intact := n.log.segments[len(n.log.segments)-1], n.host.Disk()
		require.Len(t, last.frames, int(entryCount-8))
		const usedSectorCount = 6
		for lostSectors := 1; lostSectors < 1<<usedSectorCount; lostSectors++ {
			n.host.ReplaceDisk(intact.Clone())
			for sector := range int64(usedSectorCount) {
				if lostSectors>>sector&1 == 1 {
					n.modifyRange(last.file.path, last.size-blockSize+sector*sectorSize, sectorSize, clearBytes)
				}
			}
			require.NoError(t, n.open())
			require.Len(t, readAllEntries(t, n.log.OpenGroup(newGroupID(1))), int(entryCount-1))
			n.host.Kill()
		}
	}
}

func TestMissingOrUnreadableFileIsDetected(t *testing.T) {
	n, id := newNodeWithEntries(t, 20), newGroupID(1)
	n.simulator.RunFor(time.Second)
	n.host.Kill()
	intact, segments, freeFile := n.host.Disk(), n.log.segments, n.log.free[0]
	require.Len(t, segments, 3)
	const never = math.MaxUint64
	for path, minCheckpointIndex := range map[string]uint64{
		freeFile.path: 0, segments[0].file.path: 8, segments[1].file.path: 16, segments[2].file.path: never,
	} {
		for _, isUnreadable := range []bool{false, true} {
			n.host.ReplaceDisk(intact.Clone())
			if n.faults.unreadable = nil; isUnreadable {
				n.faults.unreadable = []fileRange{{path: path, end: math.MaxInt64}}
			} else {
				require.NoError(t, n.host.Disk().FS().Remove(path))
			}
			require.NoError(t, n.open())
			g := n.log.OpenGroup(id)
			if minCheckpointIndex != never {
				require.NoError(t, g.CheckRecoverable(minCheckpointIndex), path)
				require.Len(t, readAllEntries(t, g), int(20-minCheckpointIndex))
			}
			if minCheckpointIndex > 0 {
				require.ErrorIs(t, g.CheckRecoverable(minCheckpointIndex-1), ErrCorrupt, path)
			}
			n.host.Kill()
		}
	}
}

func TestDamagedFormatFileIsRepaired(t *testing.T) {
	n := newNodeWithEntries(t, 1)
	expected, path := readModel(t, n.log), n.log.getFormatFilePath()
	n.host.Kill()
	content := encodeFormatFile(formatVersion, n.log.logID)
	check := func() {
		require.NoError(t, n.open())
		require.Equal(t, expected, readModel(t, n.log))
		n.host.Kill()
		require.Equal(t, content, string(n.readFile(path)))
	}
	for offset := range int64(len(content)) {
		n.modifyRange(path, offset, 1, flipBit)
		check()
	}
	n.writeFile(path, []byte(encodeFormatFile(formatVersion, n.log.logID+1)))
	check()
	require.NoError(t, n.host.Disk().FS().Remove(path))
	check()

	n.writeFile(path, []byte(encodeFormatFile(formatVersion+1, n.log.logID)))
	require.ErrorIs(t, n.open(), ErrFormat)
}

func TestLogOfAnotherNodeIsRefusedUnchanged(t *testing.T) {
	n := newNodeWithEntries(t, 3)
	expected := readModel(t, n.log)
	n.closeAndStop()
	n.owner++
	require.ErrorIs(t, n.open(), ErrForeign)
	n.host.Kill()
	n.owner--
	require.NoError(t, n.open())
	require.Equal(t, expected, readModel(t, n.log))
}

func TestFailedReadNamesItsClassAndFile(t *testing.T) {
	for name, expected := range map[string]error{"zeroed": ErrCorrupt, "unreadable": ErrUnreadable} {
		n := newTestNode(t, 1)
		for index := uint64(1); index <= 10; index++ {
			n.appendAndWait(newGroupID(1), newEntryWrite(index, 3000))
			n.appendAndWait(newGroupID(2), newEntryWrite(index, 3000))
		}
		frame := n.listFrames()[2]
		frameDamages[name](n, frame)
		_, err := n.log.OpenGroup(newGroupID(1)).Entries(1, 4, math.MaxUint64)
		require.ErrorIs(t, err, expected)
		require.ErrorContains(t, err, frame.path)
		require.Len(t, readAllEntries(t, n.log.OpenGroup(newGroupID(2))), 10, "the damage is between this group's entries")
	}
}

func TestStalledGroupWithDamagedEntryDoesNotPinSegments(t *testing.T) {
	for _, name := range []string{"zeroed", "unreadable"} {
		n, id := newNodeWithEntries(t, 6), newGroupID(1)
		expected, frame := readAllEntries(t, n.log.OpenGroup(id))[2:], n.listFrames()[1]
		frameDamages[name](n, frame)
		n.recycleSegments()
		readErrorCount := n.faults.readErrorCount
		n.recycleSegments()
		require.Equal(t, readErrorCount, n.faults.readErrorCount)
		require.Less(t, n.getDiskUsage(), 2*n.log.config.SizeBudget)
		require.ErrorIs(t, n.log.OpenGroup(id).CheckIntegrity(), ErrCorrupt)
		_, err := n.log.OpenGroup(id).Entries(1, 2, 0)
		require.ErrorIs(t, err, ErrCorrupt)
		if name == "unreadable" {
			require.False(t, slices.ContainsFunc(n.listFiles(), frame.overlaps), "the file is deleted")
		}

		n.restartAfterPowerLoss()
		g := n.log.OpenGroup(id)
		require.ErrorIs(t, g.CheckRecoverable(1), ErrCorrupt)
		require.NoError(t, g.CheckRecoverable(2))
		require.Equal(t, expected, readAllEntries(t, g))
	}
}
