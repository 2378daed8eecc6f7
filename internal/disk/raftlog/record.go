package raftlog

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// recordKind is the first byte of a record. The group's shard ID and replica ID
// follow. All integers are uvarints.
type recordKind byte

const (
	recordVersion1Entry recordKind = iota + 1 // index, term, type, data
	recordHardState                           // term, vote, commit
	recordTruncate                            // index, term
	recordReset                               // index, term
	recordMetadata                            // data
	recordDrop
	recordEntry    // the previous entry's term, index, term, type, data
	recordSummary  // see appendSummary; the IDs are zero
	recordSeal     // the only record of the frame after a segment; the IDs are zero
	recordFileSize // the size of the file before the segment, in 8 bytes; it ends the first frame, and the IDs are zero
	recordRevert   // the index and term before the first entry, and those of the last; see Group.RevertTo
	recordAcceptedLoss
)

const (
	// entryOverhead approximates the encoded size of an entry without its data.
	entryOverhead = 24
	// maxRecordOverhead bounds the encoded size of a record without its data.
	maxRecordOverhead = 64
)

// batch is the records of one round.
type batch struct {
	// buffer is block-aligned, and starts with room for the frame header.
	buffer       []byte
	start        position
	callbacks    []func()
	needsSync    bool
	waitingSince time.Duration
	// checksummed covers the records that Group.Append has read while they were in the CPU cache.
	checksummed payloadPrefix
}

func (b *batch) getSize() int64 { return int64(max(0, len(b.buffer)-frameHeaderSize)) }

func (b *batch) getEnd() position { return b.start + position(b.getSize()) }

func (b *batch) appendRecordHeader(kind recordKind, id GroupID) {
	b.buffer = append(growAligned(b.buffer, maxRecordOverhead), byte(kind))
	b.buffer = wire.AppendUvarint(wire.AppendUvarint(b.buffer, id.Shard), id.Replica)
}

func (b *batch) appendUvarints(values ...uint64) {
	for _, value := range values {
		b.buffer = wire.AppendUvarint(b.buffer, value)
	}
}

func (b *batch) appendData(data []byte) {
	b.buffer = wire.AppendBytes(growAligned(b.buffer, maxRecordOverhead+len(data)), data)
}

// appendEntry returns the position of the entry's data.
func (b *batch) appendEntry(id GroupID, entry *raftpb.Entry, previousTerm uint64) position {
	b.appendRecordHeader(recordEntry, id)
	b.appendUvarints(previousTerm, entry.GetIndex(), entry.GetTerm(), uint64(entry.GetType()))
	b.appendData(entry.GetData())
	return b.getEnd() - position(len(entry.GetData()))
}

func (b *batch) appendHardState(id GroupID, state hardState) {
	b.appendRecordHeader(recordHardState, id)
	b.appendUvarints(state.term, state.vote, state.commit)
}

func (b *batch) appendEntryID(kind recordKind, id GroupID, entry EntryID) {
	b.appendRecordHeader(kind, id)
	b.appendUvarints(entry.Index, entry.Term)
}

func (b *batch) appendMetadata(id GroupID, metadata []byte) {
	b.appendRecordHeader(recordMetadata, id)
	b.appendData(metadata)
}
