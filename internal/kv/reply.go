package kv

import (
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
	Value     []byte
}

// Append appends the encoding of the reply to request id.
func (r *Reply) Append(buffer []byte, id RequestID) []byte {
	buffer = wire.AppendUvarint(buffer, id)
	status := byte(r.Status) | encodeFlag(flagHasWaited, r.HasWaited)
	if r.CommitTS == 0 && len(r.Value) == 0 {
		return append(buffer, status)
	}
	buffer = wire.AppendUint64(append(buffer, status|flagHasPayload), r.CommitTS)
	return wire.AppendBytes(buffer, r.Value)
}

// Decode replaces the reply with the next one in reader, whose input it aliases.
func (r *Reply) Decode(reader *wire.Reader) (RequestID, error) {
	id, status := RequestID(reader.Uvarint()), reader.Byte()
	*r = Reply{Status: Status(status &^ (flagHasPayload | flagHasWaited)), HasWaited: status&flagHasWaited != 0}
	if status&flagHasPayload != 0 {
		r.CommitTS, r.Value = keyspace.Timestamp(reader.Uint64()), reader.Bytes()
	}
	return id, reader.Err()
}
