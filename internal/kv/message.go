package kv

import (
	"encoding/binary"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// SessionID names one router for the life of its process, so that a reply to
// an earlier process at the same address matches nothing.
type SessionID uint64

// A request message is a SessionID followed by one batch per shard: the
// ShardID and a section of commands. An empty batch is a probe, which only asks
// who leads.

// BeginRequest starts a request message.
func BeginRequest(buffer []byte, session SessionID) []byte { return wire.AppendUint64(buffer, session) }

// BeginBatch starts the commands for one shard. wire.EndSection ends them.
func BeginBatch(buffer []byte, shard keyspace.ShardID) (extended []byte, start int) {
	return wire.BeginSection(wire.AppendUvarint(buffer, shard))
}

// VisitBatches calls visit for each batch of a request message.
func VisitBatches(message []byte, visit func(SessionID, keyspace.ShardID, []byte)) error {
	reader := wire.NewReader(message)
	session := SessionID(reader.Uint64())
	for reader.Len() > 0 {
		shard, commands := keyspace.ShardID(reader.Uvarint()), reader.Section()
		if reader.Err() == nil {
			visit(session, shard, commands)
		}
	}
	return reader.Err()
}

// ReplyHeader starts a reply message, whose replies follow it.
type ReplyHeader struct {
	Session SessionID
	Shard   keyspace.ShardID
	// Term is the sender's confirmed term as leader. Zero means that it does not
	// lead and will not answer the commands that it holds.
	Term uint64
	// LeaderHint is the leader known to a sender that does not lead, if any.
	LeaderHint keyspace.Address

	// The fields below are encoded in place of LeaderHint, which older releases leave empty and ignore if Term is not zero.

	// Inherited is the last entry of the leader's log before Term, or zero if that is unknown.
	Inherited CommitReport
	// AppliedIndex is the leader's last applied entry, which covers every reply of the message.
	AppliedIndex uint64
}

// appliedIndexSize is fixed, so that SetAppliedIndex can overwrite the field.
const appliedIndexSize = 8

// SetAppliedIndex changes header, which is the whole encoding of a leader's ReplyHeader.
func SetAppliedIndex(header []byte, index uint64) {
	wire.AppendUint64(header[:len(header)-appliedIndexSize], index)
}

// Append appends the header's encoding.
func (h ReplyHeader) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUint64(buffer, h.Session), h.Shard)
	if buffer = wire.AppendUvarint(buffer, h.Term); h.Term == 0 {
		return wire.AppendBytes(buffer, string(h.LeaderHint))
	}
	var field [2*binary.MaxVarintLen64 + appliedIndexSize]byte
	return wire.AppendBytes(buffer, wire.AppendUint64(h.Inherited.appendEntry(field[:0]), h.AppliedIndex))
}

// DecodeReplyHeader splits a reply message into its header and its replies.
func DecodeReplyHeader(message []byte) (ReplyHeader, []byte, error) {
	reader := wire.NewReader(message)
	header := ReplyHeader{
		Session: SessionID(reader.Uint64()),
		Shard:   keyspace.ShardID(reader.Uvarint()),
		Term:    reader.Uvarint(),
	}
	if field := reader.Bytes(); header.Term == 0 {
		header.LeaderHint = keyspace.Address(field)
	} else if len(field) > 0 {
		position := wire.NewReader(field)
		header.Inherited, header.AppliedIndex = readCommitReport(&position), position.Uint64()
	}
	return header, reader.Rest(), reader.Err()
}
