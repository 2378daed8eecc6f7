package raftlog

import (
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/wire"
)

// recordKind is the first byte of a record. The group's shard ID and replica ID
// follow. All integers are uvarints.
type recordKind byte

const (
	recordEntry     recordKind = iota + 1 // index, term, type, data
	recordHardState                       // term, vote, commit
	recordTruncate                        // index, term
	recordReset                           // index, term
	recordMetadata                        // data
	recordDrop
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
func (b *batch) appendEntry(id GroupID, entry *raftpb.Entry) position {
	b.appendRecordHeader(recordEntry, id)
	b.appendUvarints(entry.GetIndex(), entry.GetTerm(), uint64(entry.GetType()))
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

// appendGroupState appends everything about g but its entries.
func (b *batch) appendGroupState(g *Group) {
	b.appendHardState(g.id, g.hardState)
	b.appendEntryID(recordTruncate, g.id, g.truncated)
	if g.metadata != nil {
		b.appendMetadata(g.id, g.metadata)
	}
}

// replayRecords applies the payload of a frame that starts at position start.
func (l *Log) replayRecords(payload []byte, start position) error {
	reader := wire.NewReader(payload)
	for reader.Len() > 0 {
		kind := recordKind(reader.Byte())
		g := l.OpenGroup(GroupID{Shard: keyspace.ShardID(reader.Uvarint()), Replica: keyspace.ReplicaID(reader.Uvarint())})
		g.isStored = true
		switch kind {
		case recordEntry:
			g.replayEntry(&reader, start+position(len(payload)))
		case recordHardState:
			g.hardState = hardState{term: reader.Uvarint(), vote: reader.Uvarint(), commit: reader.Uvarint()}
		case recordTruncate:
			g.truncate(EntryID{Index: reader.Uvarint(), Term: reader.Uvarint()})
		case recordReset:
			g.reset(EntryID{Index: reader.Uvarint(), Term: reader.Uvarint()})
		case recordMetadata:
			g.metadata = slices.Clone(reader.Bytes())
		case recordDrop:
			g.drop()
		default:
			reader.Fail()
		}
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}

func (g *Group) replayEntry(reader *wire.Reader, payloadEnd position) {
	index, term, entryType, data := reader.Uvarint(), reader.Uvarint(), reader.Uvarint(), reader.Bytes()
	if index == 0 || index == math.MaxUint64 {
		reader.Fail()
		return
	}
	if index <= g.entryOffset || index > g.getLastIndex()+1 {
		// The entries before this one were in a segment that has been released.
		g.discard(g.entries)
		g.entries, g.entryOffset = nil, index-1
	}
	g.putEntry(index, indexEntry{
		term: term, position: payloadEnd - position(reader.Len()+len(data)), size: uint32(len(data)),
		checksum: crc32.Checksum(data, castagnoli), entryType: raftpb.EntryType(entryType),
	})
}
