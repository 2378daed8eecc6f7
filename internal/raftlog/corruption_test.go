package raftlog

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const sectorSize = 512

func modifyFile(t *testing.T, fileSystem vfs.FS, path string, offset int64, size int, modify func([]byte)) {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	content := make([]byte, size)
	_, err = file.ReadAt(content, offset)
	require.NoError(t, err)
	modify(content)
	_, err = file.WriteAt(content, offset)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func flipBit(content []byte) { content[0] ^= 1 }

func newNodeWithEntries(t *testing.T, entryCount uint64) *testNode {
	n := newTestNode(t, 1)
	for index := range entryCount {
		n.appendAndWait(newGroupID(1), newEntryWrite(index+1, 3000))
	}
	return n
}

func TestDamageToAnySyncedFrameIsCorruption(t *testing.T) {
	n := newNodeWithEntries(t, 20)
	require.NoError(t, n.log.Close())
	n.host.Kill()
	segments, intact := n.log.segments, n.host.Disk()
	require.Greater(t, len(segments), 2)
	for i, s := range segments {
		frames := s.frames
		if i == len(segments)-1 {
			frames = frames[:len(frames)-2] // the empty frames of Close
		}
		for _, frame := range frames {
			for _, offset := range []int64{0, 8, 48, frameHeaderSize - 1, frameHeaderSize, 2000} {
				n.host.ReplaceDisk(intact.Clone())
				modifyFile(t, n.host.Disk().FS(), s.file.path, frame.offset+offset, 1, flipBit)
				require.ErrorIs(t, n.open(), ErrCorrupt, "%s, frame %d, offset %d", s.file.path, frame.offset, offset)
				n.host.Kill()
			}
		}
	}
}

func TestEverySubsetOfTornSectorsIsDiscarded(t *testing.T) {
	// The ninth entry starts a segment, and the tenth does not.
	for _, entryCount := range []uint64{9, 10} {
		n := newNodeWithEntries(t, entryCount)
		n.host.Kill()
		last, intact := n.log.segments[len(n.log.segments)-1], n.host.Disk()
		require.Len(t, last.frames, int(entryCount-8))
		const usedSectorCount = 6
		for lostSectors := 1; lostSectors < 1<<usedSectorCount; lostSectors++ {
			n.host.ReplaceDisk(intact.Clone())
			for sector := range int64(usedSectorCount) {
				if lostSectors>>sector&1 == 1 {
					modifyFile(t, n.host.Disk().FS(), last.file.path, last.size-blockSize+sector*sectorSize, sectorSize, func(content []byte) { clear(content) })
				}
			}
			require.NoError(t, n.open())
			require.Len(t, readAllEntries(t, n.log.OpenGroup(newGroupID(1))), int(entryCount-1))
			n.host.Kill()
		}
	}
}

func TestMissingFileIsCorruption(t *testing.T) {
	n := newNodeWithEntries(t, 20)
	n.host.Kill()
	intact := n.host.Disk()
	for _, path := range []string{n.log.segments[0].file.path, n.log.segments[1].file.path, testDirectory + "/" + formatFileName} {
		n.host.ReplaceDisk(intact.Clone())
		require.NoError(t, n.host.Disk().FS().Remove(path))
		require.ErrorIs(t, n.open(), ErrCorrupt, path)
		n.host.Kill()
	}
}

func TestFormatFileIsChecked(t *testing.T) {
	const versionOffset = len("jorvik raft log ")
	for offset, expected := range map[int]error{versionOffset: ErrFormat, versionOffset + 5: ErrCorrupt} {
		n := newNodeWithEntries(t, 1)
		n.host.Kill()
		modifyFile(t, n.host.Disk().FS(), testDirectory+"/"+formatFileName, int64(offset), 1, flipBit)
		require.ErrorIs(t, n.open(), expected)
	}
}

func TestDamagedEntryIsNotReturned(t *testing.T) {
	n := newNodeWithEntries(t, 20)
	modifyFile(t, n.host.Disk().FS(), n.log.segments[0].file.path, 2000, 1, flipBit)
	_, err := n.log.OpenGroup(newGroupID(1)).Entries(1, 2, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupt)
}

func FuzzReplayRecords(f *testing.F) {
	seed := batch{buffer: resetFrameBuffer(nil)}
	seed.appendEntryID(recordReset, newGroupID(1), EntryID{Index: 4, Term: 1})
	seed.appendEntry(newGroupID(1), newEntry(5, 1, 8))
	seed.appendGroupState(&Group{id: newGroupID(1), metadata: []byte("metadata")})
	seed.appendRecordHeader(recordDrop, newGroupID(2))
	f.Add(seed.buffer[frameHeaderSize:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		l := &Log{}
		if err := l.replayRecords(payload, 0); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		for _, g := range l.groups {
			for _, entry := range g.entries {
				require.LessOrEqual(t, int(entry.position)+int(entry.size), len(payload))
			}
		}
	})
}

// FuzzOpen overwrites part of a log. Recovery must fail, or return only entries
// that were written.
func FuzzOpen(f *testing.F) {
	f.Add(uint8(0), uint16(0), []byte{1})
	f.Add(uint8(1), uint16(3*blockSize+100), make([]byte, sectorSize))
	f.Fuzz(func(t *testing.T, segmentIndex uint8, offset uint16, replacement []byte) {
		n := newNodeWithEntries(t, 12)
		expected := readAllEntries(t, n.log.OpenGroup(newGroupID(1)))
		n.host.Kill()
		s := n.log.segments[int(segmentIndex)%len(n.log.segments)]
		start := int64(offset) % s.size
		modifyFile(t, n.host.Disk().FS(), s.file.path, start, min(len(replacement), int(s.size-start)), func(content []byte) { copy(content, replacement) })
		if err := n.open(); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		actual := readAllEntries(t, n.log.OpenGroup(newGroupID(1)))
		require.Equal(t, expected[:len(actual)], actual)
	})
}
