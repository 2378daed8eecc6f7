package kv

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// Size limits of a command's fields.
const (
	MaxKeySize   = 1 << 10
	MaxValueSize = 64 << 10
)

// Lock is one attempt's claim on one key. Its encoding is the body of a
// prewrite, and goes unchanged into the Raft log and into checkpoints.
type Lock struct {
	Mutation
	StartTS keyspace.Timestamp
	// Priority is the start_ts of the transaction's first attempt, or more for a cart; lower is older.
	Priority keyspace.Timestamp
	// RetryCount is the number of earlier attempts. Each doubles the lock's
	// minimum timeout.
	RetryCount uint8
	// Primary is the transaction's primary key, or empty if that is Key.
	Primary []byte
	// BatchID is set on the primary of a fast attempt (S17).
	BatchID keyspace.Timestamp
	// MinCommitTS is set by the leader if it makes the lock fast (S19).
	MinCommitTS keyspace.Timestamp
}

// IsFastPrimary reports whether the lock's attempt may have been answered as committed.
func (l *Lock) IsFastPrimary() bool { return l.MinCommitTS != 0 && len(l.Primary) == 0 }

// GetPrimary returns the key that decides the attempt.
func (l *Lock) GetPrimary() []byte {
	if len(l.Primary) == 0 {
		return l.Key
	}
	return l.Primary
}

// Append appends the lock's encoding. BatchID and MinCommitTS are omitted if they are zero.
func (l *Lock) Append(buffer []byte) []byte {
	buffer = wire.AppendBytes(buffer, l.Key)
	buffer = wire.AppendUint64(buffer, l.StartTS)
	buffer = append(buffer, byte(l.Kind), l.RetryCount)
	buffer = wire.AppendUvarint(buffer, l.StartTS-l.Priority)
	buffer = wire.AppendBytes(buffer, l.Primary)
	if l.Kind.IsCounter() && l.Kind != SetGate {
		buffer = wire.AppendVarint(wire.AppendVarint(buffer, l.Delta), l.Bound)
	} else {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, l.Value), l.Expected)
	}
	if l.BatchID != 0 {
		buffer = wire.AppendUvarint(buffer, l.BatchID-l.StartTS)
	}
	return l.AppendMinCommitTS(buffer)
}

// AppendMinCommitTS appends what the leader adds to the encoding in a prewrite.
func (l *Lock) AppendMinCommitTS(buffer []byte) []byte {
	if l.MinCommitTS == 0 {
		return buffer
	}
	return wire.AppendUvarint(buffer, l.MinCommitTS-l.StartTS)
}

// Decode replaces the lock with the one in encoded, which it then aliases.
func (l *Lock) Decode(encoded []byte) error {
	reader := wire.NewReader(encoded)
	l.Key = readKey(&reader)
	l.StartTS = keyspace.Timestamp(reader.Uint64())
	l.Kind = MutationKind(reader.Byte())
	l.RetryCount = reader.Byte()
	l.Priority = l.StartTS - keyspace.Timestamp(reader.Uvarint())
	l.Primary = reader.Bytes()
	if l.Kind.IsCounter() && l.Kind != SetGate {
		l.Delta, l.Bound, l.Value, l.Expected = reader.Varint(), reader.Varint(), nil, nil
	} else {
		l.Delta, l.Bound, l.Value, l.Expected = 0, 0, readValue(&reader), reader.Bytes()
	}
	l.BatchID, l.MinCommitTS = 0, 0
	if reader.Len() > 0 && len(l.Primary) == 0 {
		l.BatchID = l.StartTS + keyspace.Timestamp(reader.Uvarint())
	}
	if reader.Len() > 0 {
		l.MinCommitTS = l.StartTS + keyspace.Timestamp(reader.Uvarint())
	}
	if l.Kind == SetGate {
		if _, err := DecodeGate(l.Value); err != nil {
			reader.Fail()
		}
	}
	if l.Kind < Insert || l.Kind > SetGate || !IsValidKey(l.GetPrimary()) {
		reader.Fail()
	}
	return reader.Err()
}

// IsValidKey reports whether a command may name key.
func IsValidKey(key []byte) bool { return len(key) >= keyspace.PrefixSize && len(key) <= MaxKeySize }

func readKey(reader *wire.Reader) []byte {
	key := reader.Bytes()
	if !IsValidKey(key) {
		reader.Fail()
	}
	return key
}

func readValue(reader *wire.Reader) []byte {
	value := reader.Bytes()
	if len(value) > MaxValueSize {
		reader.Fail()
	}
	return value
}
