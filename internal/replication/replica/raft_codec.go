package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/wire"
)

const (
	maxRaftHeaderSize  = 2 + 7*binary.MaxVarintLen64
	maxEntryHeaderSize = 1 + 2*binary.MaxVarintLen64
	minEntrySize       = 3
	// readContextSize is the size of the context that Raft gives a ReadIndex heartbeat.
	readContextSize = 8
)

// encodeRaftMessage returns a complete message, built in one allocation.
func encodeRaftMessage(r route, message *raftpb.Message) []byte {
	size := maxRaftHeaderSize + len(message.Context)
	for _, entry := range message.Entries {
		size += maxEntryHeaderSize + len(entry.Data)
	}
	buffer := appendBool(append(newMessage(kindRaft, r, size), byte(message.GetType())), message.GetReject())
	buffer = appendUvarints(buffer, message.GetTerm(), message.GetLogTerm(), message.GetIndex(), message.GetCommit(), message.GetRejectHint())
	return appendEntries(wire.AppendBytes(buffer, message.Context), message.Entries)
}

func appendEntries(buffer []byte, entries []*raftpb.Entry) []byte {
	return appendList(buffer, entries, func(buffer []byte, entry *raftpb.Entry) []byte {
		return wire.AppendBytes(wire.AppendUvarint(append(buffer, byte(entry.GetType())), entry.GetTerm()), entry.Data)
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
