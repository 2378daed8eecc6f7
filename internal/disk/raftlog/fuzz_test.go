package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzReplayFrames replays two payloads with a gap between them. Every group must
// end in a state that its methods can serve.
func FuzzReplayFrames(f *testing.F) {
	seed := batch{buffer: resetFrameBuffer(nil)}
	seed.appendEntryID(recordReset, newGroupID(1), EntryID{Index: 4, Term: 1})
	seed.appendEntry(newGroupID(1), newEntry(5, 1, 8), 1)
	seed.appendVersion1Entry(newGroupID(1), newEntry(6, 1, 8))
	seed.appendRecordHeader(recordDrop, newGroupID(2))
	recordsEnd := len(seed.buffer)
	(&Log{groups: []*Group{{id: newGroupID(1), isStored: true, metadata: []byte("metadata")}}}).appendSummary(&seed, 0)
	f.Add(seed.buffer[frameHeaderSize:], seed.buffer[frameHeaderSize:recordsEnd], true)
	f.Add(seed.buffer[frameHeaderSize:recordsEnd], seed.buffer[frameHeaderSize:], false)
	f.Fuzz(func(t *testing.T, first, second []byte, startsSegment bool) {
		l := &Log{}
		replayer := newReplayer(l)
		err := replayer.replayFrame(first, 0, true)
		if replayer.addGap(ErrCorrupt); err == nil {
			err = replayer.replayFrame(second, position(len(first)), startsSegment)
		}
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		replayer.finish()
		for _, g := range l.groups {
			require.Equal(t, g.truncated.Index, g.entryOffset)
			for _, entry := range g.entries {
				require.LessOrEqual(t, int(entry.position)+int(entry.size), len(first)+len(second))
			}
		}
	})
}

func FuzzDecodeFrameHeader(f *testing.F) {
	link := segmentLink{sequence: 3, oldestSequence: 1, previousSequence: 2, previousSize: blockSize}
	f.Add(encodeFrame(batch{buffer: resetFrameBuffer(nil)}, frameHeader{logID: 7, link: link, offset: blockSize})[:frameHeaderSize], int64(blockSize))
	f.Fuzz(func(t *testing.T, block []byte, offset int64) {
		header, isValid := decodeFrameHeader(block, offset)
		if !isValid {
			return
		}
		const sizeOffset = 48
		require.GreaterOrEqual(t, header.payloadSize, int64(0))
		require.Equal(t, block[:sizeOffset], encodeFrame(batch{buffer: resetFrameBuffer(nil)}, header)[:sizeOffset])
	})
}

func FuzzDecodeFormatFile(f *testing.F) {
	for version := range formatVersion + 2 {
		f.Add(encodeFormatFile(version, 0xabc))
	}
	f.Fuzz(func(t *testing.T, content string) {
		version, logID, err := decodeFormatFile(content)
		if err != nil {
			require.ErrorIs(t, err, ErrFormat)
		} else if version != 0 {
			require.LessOrEqual(t, version, formatVersion)
			require.Equal(t, content, encodeFormatFile(version, logID))
		}
	})
}

// FuzzOpen overwrites part of a log. The group must hold only consecutive entries
// that were written, and be corrupt unless they reach the last one.
func FuzzOpen(f *testing.F) {
	f.Add(uint8(0), uint16(0), []byte{1})
	f.Add(uint8(1), uint16(3*blockSize+100), make([]byte, sectorSize))
	f.Fuzz(func(t *testing.T, segmentIndex uint8, offset uint16, replacement []byte) {
		n, id := newNodeWithEntries(t, 12), newGroupID(1)
		expected := readAllEntries(t, n.log.OpenGroup(id))
		n.host.Kill()
		s := n.log.segments[int(segmentIndex)%len(n.log.segments)]
		start := int64(offset) % s.size
		n.modifyRange(s.file.path, start, min(int64(len(replacement)), s.size-start), func(content []byte) { copy(content, replacement) })
		require.NoError(t, n.open())
		if actual := readModelWith(t, n.log, readRemainingEntries)[id]; len(actual.entries) > 0 {
			if int(actual.truncated.Index)+len(actual.entries) < len(expected) {
				require.ErrorIs(t, n.log.OpenGroup(id).CheckIntegrity(), ErrCorrupt)
			}
			require.Equal(t, expected[actual.truncated.Index:][:len(actual.entries)], actual.entries)
		}
	})
}
