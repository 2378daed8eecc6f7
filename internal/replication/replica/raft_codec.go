package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
)

const (
	maxRaftHeaderSize  = 2 + 7*binary.MaxVarintLen64
	maxEntryHeaderSize = 1 + 2*binary.MaxVarintLen64
	minEntrySize       = 3
	// readContextSize is the size of the context that Raft gives a ReadIndex heartbeat.
	readContextSize = 8
)

// raftEncoder reuses its memory for each message.
type raftEncoder struct {
	fields []byte
	parts  [][]byte
}

// encode returns a complete message in parts, which are valid until the next call. They
// refer to the entries' data, so that the transport makes its only copy.
func (e *raftEncoder) encode(r route, message *raftpb.Message) (parts [][]byte) {
	size := maxEnvelopeSize + maxRaftHeaderSize + len(message.Context) + len(message.Entries)*maxEntryHeaderSize
	e.fields = slices.Grow(e.fields[:0], size)
	fields := wire.AppendBool(append(appendEnvelope(e.fields, kindRaft, r), byte(message.GetType())), message.GetReject())
	fields = codec.AppendUvarints(fields, message.GetTerm(), message.GetLogTerm(), message.GetIndex(), message.GetCommit(), message.GetRejectHint())
	fields = wire.AppendUvarint(wire.AppendBytes(fields, message.Context), len(message.Entries))
	clear(e.parts)
	e.parts = append(e.parts[:0], fields)
	for _, entry := range message.Entries {
		fields = appendEntryHeader(fields[len(fields):], entry)
		e.parts = append(e.parts, fields, entry.Data)
	}
	return e.parts
}

func appendEntryHeader(buffer []byte, entry *raftpb.Entry) []byte {
	return codec.AppendUvarints(append(buffer, byte(entry.GetType())), entry.GetTerm(), uint64(len(entry.Data)))
}

func appendEntries(buffer []byte, entries []*raftpb.Entry) []byte {
	return codec.AppendList(buffer, entries, func(buffer []byte, entry *raftpb.Entry) []byte {
		return append(appendEntryHeader(buffer, entry), entry.Data...)
	})
}

// raftMessage holds a message and the targets of its pointer fields in one allocation.
type raftMessage struct {
	raftpb.Message
	messageType                                        raftpb.MessageType
	isReject                                           bool
	from, to, term, logTerm, index, commit, rejectHint uint64
}

type raftEntry struct {
	raftpb.Entry
	entryType   raftpb.EntryType
	term, index uint64
}

// readRaftMessage returns a message without From and To, whose entries alias the input.
func readRaftMessage(reader *wire.Reader) *raftMessage {
	m := &raftMessage{
		messageType: raftpb.MessageType(reader.Byte()), isReject: reader.Byte() != 0,
		term: reader.Uvarint(), logTerm: reader.Uvarint(), index: reader.Uvarint(),
		commit: reader.Uvarint(), rejectHint: reader.Uvarint(),
	}
	m.Type, m.Reject, m.From, m.To = &m.messageType, &m.isReject, &m.from, &m.to
	m.Term, m.LogTerm, m.Index, m.Commit, m.RejectHint = &m.term, &m.logTerm, &m.index, &m.commit, &m.rejectHint
	m.Context = reader.Bytes()
	m.Entries = readEntries(reader, m.index+1)
	if !m.isValid() {
		reader.Fail()
	}
	return m
}

func readEntries(reader *wire.Reader, firstIndex uint64) []*raftpb.Entry {
	count := reader.Uvarint()
	if count > uint64(reader.Len()/minEntrySize) {
		reader.Fail()
		return nil
	}
	decoded, entries := make([]raftEntry, count), make([]*raftpb.Entry, count)
	for i := range decoded {
		e := &decoded[i]
		e.entryType, e.term, e.index = raftpb.EntryType(reader.Byte()), reader.Uvarint(), firstIndex+uint64(i)
		e.Type, e.Term, e.Index, e.Data = &e.entryType, &e.term, &e.index, reader.Bytes()
		entries[i] = &e.Entry
	}
	return entries
}

// isValid refuses what Raft would treat as a local message.
func (m *raftMessage) isValid() bool {
	switch m.messageType {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return m.term != 0 && (len(m.Context) == 0 || len(m.Context) == readContextSize)
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		return m.term != 0
	default:
		return false
	}
}
