package raftlog

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

var busyGroup, idleGroup, droppedGroup = newGroupID(1), newGroupID(2), newGroupID(3)

func (b *batch) appendVersion1Entry(id GroupID, entry *raftpb.Entry) {
	b.appendRecordHeader(recordVersion1Entry, id)
	b.appendUvarints(entry.GetIndex(), entry.GetTerm(), uint64(entry.GetType()))
	b.appendData(entry.GetData())
}

// newVersion1Node returns a stopped node with two segments of three frames. Frame i has
// entry i+1 of busyGroup. Frame 0 has the only entry of idleGroup, and frame 1 drops droppedGroup.
func newVersion1Node(t *testing.T) (n *testNode, frames []fileRange, state logModel) {
	const frameCount = 3
	n = newTestNode(t, 1)
	n.host.Kill()
	n.writeFile(n.log.getFormatFilePath(), []byte(encodeFormatFile(1, n.log.logID)))
	var entries []*raftpb.Entry
	for sequence := uint64(1); sequence <= 2; sequence++ {
		link := segmentLink{sequence: sequence, oldestSequence: 1, previousSequence: sequence - 1, previousSize: int64(sequence-1) * frameCount * blockSize}
		path := n.log.getSegmentFilePath(sequence)
		var content []byte
		for offset := int64(0); offset < frameCount*blockSize; offset += blockSize {
			b := batch{buffer: resetFrameBuffer(nil)}
			entries = append(entries, newEntry(uint64(len(entries)+1), 1, 10))
			b.appendVersion1Entry(busyGroup, entries[len(entries)-1])
			switch len(frames) {
			case 0:
				b.appendVersion1Entry(idleGroup, entries[0])
				b.appendMetadata(droppedGroup, []byte("dropped"))
			case 1:
				b.appendRecordHeader(recordDrop, droppedGroup)
			}
			for _, id := range []GroupID{busyGroup, idleGroup} {
				if offset == 0 {
					b.appendHardState(id, hardState{term: 1, vote: 2})
					b.appendEntryID(recordTruncate, id, EntryID{})
					b.appendMetadata(id, []byte("registration"))
				}
			}
			content = append(content, encodeFrame(b, frameHeader{logID: n.log.logID, link: link, offset: offset})...)
			frames = append(frames, fileRange{path, offset, offset + blockSize})
		}
		n.writeFile(path, content)
	}
	busy := groupModel{entries: copyEntries(entries), hardState: hardState{term: 1, vote: 2}, metadata: "registration"}
	idle := busy
	idle.entries = idle.entries[:1]
	return n, frames, logModel{busyGroup: busy, idleGroup: idle}
}

func TestVersion1LogOpensWholeAndBecomesVersion2(t *testing.T) {
	n, frames, expected := newVersion1Node(t)
	require.NoError(t, n.open())
	require.Equal(t, expected, readModel(t, n.log))
	n.closeAndStop()
	require.Equal(t, encodeFormatFile(formatVersion, n.log.logID), string(n.readFile(n.log.getFormatFilePath())))
	n.forEachDamage(frames[4], func(description string) {
		require.NoError(t, n.log.OpenGroup(idleGroup).CheckRecoverable(0), description)
		require.Equal(t, expected[idleGroup], readModel(t, n.log)[idleGroup], description)
	})
}

func TestDamagedVersion1LogKeepsWhatItsRecordsProve(t *testing.T) {
	n, frames, intact := newVersion1Node(t)
	expected := intact[busyGroup]
	expected.truncated, expected.entries = expected.entries[2].id, expected.entries[3:]
	n.forEachDamage(frames[1], func(description string) {
		for range 2 {
			require.Equal(t, []GroupID{busyGroup, idleGroup}, n.log.ListGroups(), description)
			require.Equal(t, expected, readModel(t, n.log)[busyGroup], description)
			require.NoError(t, n.log.OpenGroup(busyGroup).CheckRecoverable(3), description)
			require.ErrorIs(t, n.log.OpenGroup(busyGroup).CheckRecoverable(2), ErrCorrupt, description)
			require.ErrorIs(t, n.log.OpenGroup(idleGroup).CheckIntegrity(), ErrCorrupt, description)
			n.closeAndStop()
			require.NoError(t, n.open())
		}
	})
	n.forEachDamage(frames[4], func(description string) {
		require.ErrorIs(t, n.log.OpenGroup(busyGroup).CheckIntegrity(), ErrCorrupt, description)
	})

	n.faults.unreadable = []fileRange{{path: frames[3].path, end: math.MaxInt64}}
	require.NoError(t, n.open())
	require.ErrorIs(t, n.log.OpenGroup(busyGroup).CheckIntegrity(), ErrCorrupt, "the newest segment is unreadable")
}
