package apicodec

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// A tag is a field's number, shifted left by three bits, plus one of these. The functions here take numbers below 16.
const (
	VarintType = uint64(protowire.VarintType)
	BytesType  = uint64(protowire.BytesType)
)

// Encoded is a message in wire format. Its methods make jorvikv1.Codec copy it.
type Encoded []byte

// SizeVT returns the size of the encoding.
func (m Encoded) SizeVT() int { return len(m) }

// MarshalToSizedBufferVT copies the encoding.
func (m Encoded) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, m), nil }

// AppendVarint appends an integer field, unless value is 0.
func AppendVarint(buffer []byte, tag, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, byte(tag)), value)
}

// AppendString appends a string field, unless value is empty.
func AppendString(buffer []byte, tag uint64, value string) []byte {
	if value == "" {
		return buffer
	}
	return protowire.AppendString(append(buffer, byte(tag)), value)
}

// BeginField starts a string or a nested message, and reserves one byte for its size.
func BeginField(buffer []byte, tag uint64) (extended []byte, start int) {
	return append(buffer, byte(tag), 0), len(buffer) + 2
}

// EndField writes the size of the field that began at start, and moves its contents if that needs more bytes.
func EndField(buffer []byte, start int) []byte {
	size := uint64(len(buffer) - start)
	if size >= 0x80 {
		growth := protowire.SizeVarint(size) - 1
		buffer = append(buffer, make([]byte, growth)...)
		copy(buffer[start+growth:], buffer[start:])
	}
	binary.PutUvarint(buffer[start-1:], size)
	return buffer
}
