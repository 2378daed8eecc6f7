// Package bitpack removes from a short record the bits that it shares with a template, and restores them.
//
// The packed form is the other bits in their order, lowest first, with zeros up to a whole byte.
// It is the same on every processor; where PEXT and PDEP are fast, they compute it.
package bitpack

import (
	"encoding/binary"
	"math/bits"
)

const (
	// MaxRecordSize bounds the records that a Template can describe.
	MaxRecordSize = 255
	// Padding is the capacity that a slice of packed bytes needs beyond them.
	Padding = wordSize

	wordSize = 8
	// maxWindowBits lets a window's bits start anywhere in a byte, and still fit in a word.
	maxWindowBits = 56
	// windowGroupSize makes the number of windows, and so the end of a loop, more predictable.
	windowGroupSize = 4
)

// Record holds a record, and room for whole words past its end.
type Record [MaxRecordSize + 1 + wordSize]byte

// Template describes the records of one size that share some bits.
type Template struct {
	// Mask has the shared bits set. Pattern has their values, and zeros elsewhere.
	Pattern, Mask []byte
	windows       []window
	// moves is parallel to windows, and nil if hasBitInstructions.
	moves      []bitMoves
	packedSize int
}

// window is a word of a record that has variable bits. The assembly code knows its layout.
type window struct {
	variableBits, pattern uint64
	recordOffset          uint8
	// The variable bits start at bit packedShift of byte packedOffset. The next window's
	// packedOffset is carryShift bits further.
	packedOffset, packedShift, carryShift uint8
}

// NewTemplate returns the template with the bits of record that are set in mask, which it keeps.
// Both have one size, of at most MaxRecordSize.
func NewTemplate(record, mask []byte) Template {
	t := Template{Pattern: make([]byte, len(record)), Mask: mask}
	var pattern Record
	for offset := range mask {
		pattern[offset] = record[offset] & mask[offset]
	}
	copy(t.Pattern, pattern[:])
	bitCount := 0
	for offset := 0; offset < len(mask) || len(t.windows)%windowGroupSize != 0; {
		if offset < len(mask) && mask[offset] == 0xff {
			offset++
			continue
		}
		next := window{pattern: pattern.getWord(uint8(offset)), recordOffset: uint8(offset)}
		for start := offset; offset < min(start+wordSize, len(mask)); offset++ {
			extended := next.variableBits | uint64(^mask[offset])<<((offset-start)*8)
			if bits.OnesCount64(extended) > maxWindowBits {
				break
			}
			next.variableBits = extended
		}
		next.packedOffset, next.packedShift = uint8(bitCount/8), uint8(bitCount%8)
		bitCount += bits.OnesCount64(next.variableBits)
		next.carryShift = (uint8(bitCount/8) - next.packedOffset) * 8
		if t.windows = append(t.windows, next); !hasBitInstructions {
			t.moves = append(t.moves, newBitMoves(next.variableBits))
		}
	}
	t.packedSize = (bitCount + 7) / 8
	return t
}

func (r *Record) getWord(offset uint8) uint64 { return binary.LittleEndian.Uint64(r[offset:]) }

// GetPackedSize returns the number of bytes that AppendPacked appends.
func (t *Template) GetPackedSize() int { return t.packedSize }

// AppendPacked appends the packed form of a record that matches the template. The
// capacity of buffer must exceed the result by Padding.
func (t *Template) AppendPacked(buffer []byte, record *Record) []byte {
	packed := buffer[len(buffer) : len(buffer)+t.packedSize+Padding]
	if hasBitInstructions {
		packWindows(&packed[0], record, t.windows)
	} else {
		t.packPortably(packed, record)
	}
	return buffer[:len(buffer)+t.packedSize]
}

// Unpack is the inverse of AppendPacked. The capacity of packed must exceed the
// packed size by Padding. The result aliases record.
func (t *Template) Unpack(record *Record, packed []byte) []byte {
	packed = packed[:t.packedSize+Padding]
	size := copy(record[:], t.Pattern)
	if hasBitInstructions {
		unpackWindows(record, &packed[0], t.windows)
	} else {
		t.unpackPortably(record, packed)
	}
	return record[:size:size]
}
