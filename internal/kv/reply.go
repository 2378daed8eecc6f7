package kv

import (
	"encoding/binary"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// Reply is the answer to one command.
type Reply struct {
	Status Status
	// HasWaited is set if the command waited for a lock.
	HasWaited bool
	// WasResent is set by the router, and is not encoded. Another copy of the command may still reach the shard.
	WasResent bool
	CommitTS  keyspace.Timestamp
	// Slot is that of the lock that a prewrite holds, or of its logged failure.
	Slot  LockSlot
	Value []byte
}

// A reply is id:u64 status:u8 flags:u8 [commit_ts:u64 slot:u64] [value:bytes].
const replyHeaderSize = 10

// The flags of a reply.
const (
	replyHasWaited byte = 1 << iota
	replyHasNumbers
	replyHasValue
)

// Append appends the encoding of the reply to request id.
func (r *Reply) Append(buffer []byte, id RequestID) []byte {
	hasNumbers := r.CommitTS != 0 || r.Slot != 0
	flags := encodeFlag(replyHasWaited, r.HasWaited) | encodeFlag(replyHasNumbers, hasNumbers) | encodeFlag(replyHasValue, len(r.Value) > 0)
	buffer = append(wire.AppendUint64(buffer, id), byte(r.Status), flags)
	if hasNumbers {
		buffer = wire.AppendUint64(wire.AppendUint64(buffer, r.CommitTS), r.Slot)
	}
	if len(r.Value) > 0 {
		buffer = wire.AppendBytes(buffer, r.Value)
	}
	return buffer
}

// Decode replaces the reply with the next one in reader, whose input it aliases.
func (r *Reply) Decode(reader *wire.Reader) (RequestID, error) {
	header := reader.Take(replyHeaderSize)
	if header == nil {
		return 0, reader.Err()
	}
	flags := header[9]
	r.Status, r.HasWaited, r.WasResent = Status(header[8]), flags&replyHasWaited != 0, false
	r.CommitTS, r.Slot, r.Value = 0, 0, nil
	if flags&replyHasNumbers != 0 {
		r.CommitTS, r.Slot = keyspace.Timestamp(reader.Uint64()), LockSlot(reader.Uint64())
	}
	if flags&replyHasValue != 0 {
		r.Value = reader.Bytes()
	}
	return RequestID(binary.LittleEndian.Uint64(header)), reader.Err()
}
