package kv

import (
	"encoding/binary"
	"math"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// Size limits of a command's fields.
const (
	MaxKeySize   = 1 << 10
	MaxValueSize = 64 << 10
)

// IsValidKey reports whether a command may name key.
func IsValidKey(key []byte) bool { return len(key) >= keyspace.PrefixSize && len(key) <= MaxKeySize }

// EncodedMutation is a Mutation and its primary key, without Expected. A coordinator builds it once. Its
// bytes then pass unchanged into a command, a log entry and a checkpoint, and are read without decoding:
//
//	kind_and_flags:u8 value_size:u24 key_size:u16 primary_size:u16 key value primary
//
// The value of a delta is delta:varint [(bound ^ default_bound):varint [dependent_value]].
type EncodedMutation []byte

// MutationHeaderSize is the size of the fields before the key.
const MutationHeaderSize = 8

const (
	mutationKindMask   = 0x0f
	mutationMayExhaust = 0x10
	mutationIsAwaited  = 0x20
	mutationObeysGate  = 0x40
)

// hasDelta reports whether the kind has a Delta and a Bound in place of a Value.
func (k MutationKind) hasDelta() bool { return k.IsCounter() && k != SetGate }

// getDefaultBound returns the bound that keeps a counter from 0 to math.MaxInt64.
func getDefaultBound(delta int64) int64 { return math.MaxInt64 &^ (delta >> 63) }

func packMutationHeader(kind byte, keySize, valueSize, primarySize int) uint64 {
	return uint64(kind) | uint64(valueSize)<<8 | uint64(keySize)<<32 | uint64(primarySize)<<48
}

// AppendEncoded appends the EncodedMutation of m. primary is empty if that is m.Key. A field above its
// limit is cut to one byte more than the limit, so that it stays invalid.
func (m *Mutation) AppendEncoded(buffer, primary []byte) []byte {
	key, primary := m.Key[:min(len(m.Key), MaxKeySize+1)], primary[:min(len(primary), MaxKeySize+1)]
	start := len(buffer)
	buffer = append(wire.AppendUint64(buffer, uint64(0)), key...)
	if !m.Kind.hasDelta() {
		buffer = append(buffer, m.Value[:min(len(m.Value), MaxValueSize+1)]...)
	} else if buffer = wire.AppendVarint(buffer, m.Delta); m.Bound != getDefaultBound(m.Delta) || len(m.Value) > 0 {
		buffer = append(wire.AppendVarint(buffer, m.Bound^getDefaultBound(m.Delta)), m.Value[:min(len(m.Value), MaxValueSize+1)]...)
	}
	kind := byte(m.Kind) | encodeFlag(mutationMayExhaust, m.MayExhaust) | encodeFlag(mutationIsAwaited, m.IsAwaited) |
		encodeFlag(mutationObeysGate, m.ObeysGate)
	valueSize := len(buffer) - start - MutationHeaderSize - len(key)
	binary.LittleEndian.PutUint64(buffer[start:], packMutationHeader(kind, len(key), valueSize, len(primary)))
	return append(buffer, primary...)
}

// ReadMutation returns the next EncodedMutation in reader, whose input it aliases, or nil if that is truncated.
func ReadMutation(reader *wire.Reader) EncodedMutation {
	header := reader.Peek(MutationHeaderSize)
	if header == nil {
		return nil
	}
	_, _, end := EncodedMutation(header).getFieldEnds()
	return reader.Take(uint64(end))
}

func (e EncodedMutation) getFieldEnds() (keyEnd, valueEnd, primaryEnd int) {
	header := binary.LittleEndian.Uint64(e)
	keyEnd = MutationHeaderSize + int(uint16(header>>32))
	valueEnd = keyEnd + int(uint32(header)>>8)
	return keyEnd, valueEnd, valueEnd + int(header>>48)
}

// GetFieldSizes reads only the header.
func (e EncodedMutation) GetFieldSizes() (keySize, valueSize, primarySize int) {
	keyEnd, valueEnd, primaryEnd := e.getFieldEnds()
	return keyEnd - MutationHeaderSize, valueEnd - keyEnd, primaryEnd - valueEnd
}

// GetKind returns Mutation.Kind.
func (e EncodedMutation) GetKind() MutationKind { return MutationKind(e[0] & mutationKindMask) }

// MayExhaust returns Mutation.MayExhaust.
func (e EncodedMutation) MayExhaust() bool { return e[0]&mutationMayExhaust != 0 }

// IsAwaited returns Mutation.IsAwaited.
func (e EncodedMutation) IsAwaited() bool { return e[0]&mutationIsAwaited != 0 }

// GetKey returns Mutation.Key.
func (e EncodedMutation) GetKey() []byte {
	keyEnd, _, _ := e.getFieldEnds()
	return e[MutationHeaderSize:keyEnd:keyEnd]
}

// GetValue returns Mutation.Value, for a kind without a Delta.
func (e EncodedMutation) GetValue() []byte {
	keyEnd, valueEnd, _ := e.getFieldEnds()
	return e[keyEnd:valueEnd:valueEnd]
}

// GetValueAfter is GetValue for a caller that knows the sizes, and reads no memory.
func (e EncodedMutation) GetValueAfter(keySize, valueSize int) []byte {
	return e[MutationHeaderSize+keySize:][:valueSize:valueSize]
}

// GetPrimary returns the primary key, which is empty if that is the mutation's own.
func (e EncodedMutation) GetPrimary() []byte {
	_, valueEnd, primaryEnd := e.getFieldEnds()
	return e[valueEnd:primaryEnd:primaryEnd]
}

// GetDelta returns Delta, Bound and Value, for a kind that has a Delta. isWellFormed is false for an invalid varint.
func (e EncodedMutation) GetDelta() (delta, bound int64, dependentValue []byte, isWellFormed bool) {
	reader := wire.NewReader(e.GetValue())
	delta = reader.Varint()
	if bound = getDefaultBound(delta); reader.Len() > 0 {
		bound ^= reader.Varint()
	}
	if reader.Len() > 0 {
		dependentValue = reader.Rest()
	}
	return delta, bound, dependentValue, reader.Err() == nil
}

// Decode sets every field of m but Expected, and returns the primary. They alias e.
func (e EncodedMutation) Decode(m *Mutation) (primary []byte, isWellFormed bool) {
	keyEnd, valueEnd, primaryEnd := e.getFieldEnds()
	m.Kind, m.MayExhaust, m.IsAwaited, m.ObeysGate = e.GetKind(), e.MayExhaust(), e.IsAwaited(), e[0]&mutationObeysGate != 0
	m.Key, primary = e[MutationHeaderSize:keyEnd:keyEnd], e[valueEnd:primaryEnd:primaryEnd]
	if m.Kind.hasDelta() {
		m.Delta, m.Bound, m.Value, isWellFormed = e.GetDelta()
	} else {
		m.Delta, m.Bound, m.Value, isWellFormed = 0, 0, e[keyEnd:valueEnd:valueEnd], true
	}
	return primary, isWellFormed && len(m.Value) <= MaxValueSize && IsValidKey(m.Key)
}
