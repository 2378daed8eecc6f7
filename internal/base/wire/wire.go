// Package wire holds the primitives of the binary formats on the order path.
// Decoding returns slices of the input and allocates nothing.
package wire

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// ErrMalformed reports input that ends early or holds an invalid field.
var ErrMalformed = errors.New("malformed binary message")

// AppendBytes appends field with a length prefix.
func AppendBytes[T string | []byte](buffer []byte, field T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// AppendUint64 appends value as eight little-endian bytes.
func AppendUint64[T ~uint64](buffer []byte, value T) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(value))
}

// AppendUvarint appends value in unsigned variable-length form.
func AppendUvarint[T ~uint64 | ~uint32 | ~int](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendVarint appends value in signed variable-length form.
func AppendVarint(buffer []byte, value int64) []byte {
	return binary.AppendVarint(buffer, value)
}

// AppendBool appends one byte, which is 1 or 0.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// BeginSection reserves the length prefix of a field whose size is not known
// yet, and returns the offset to pass to EndSection.
func BeginSection(buffer []byte) (extended []byte, start int) {
	return append(buffer, 0, 0, 0, 0), len(buffer) + 4
}

// EndSection fills in the length of the section that began at start.
func EndSection(buffer []byte, start int) []byte { return EndSplitSection(buffer, start, 0) }

// EndSplitSection is EndSection for a section whose last restSize bytes follow in another buffer.
func EndSplitSection(buffer []byte, start, restSize int) []byte {
	binary.LittleEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start+restSize))
	return buffer
}

// Reader decodes fields in sequence. After the first failure every read
// returns zero, so a caller checks Err once at the end.
type Reader struct {
	data   []byte
	offset int
	failed bool
}

// NewReader returns a Reader positioned at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) - r.offset }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.offset, r.failed = len(r.data), true }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if r.offset >= len(r.data) {
		r.failed = true
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

// Uint64 reads a field written by AppendUint64.
func (r *Reader) Uint64() uint64 {
	if r.Len() < 8 {
		r.Fail()
		return 0
	}
	r.offset += 8
	return binary.LittleEndian.Uint64(r.data[r.offset-8:])
}

// Uvarint reads a field written by AppendUvarint.
func (r *Reader) Uvarint() uint64 {
	if r.offset < len(r.data) && r.data[r.offset] < 0x80 {
		r.offset++
		return uint64(r.data[r.offset-1])
	}
	if r.Len() >= 8 {
		// Sizes vary at random, so a loop over the bytes would mispredict its exit.
		word := binary.LittleEndian.Uint64(r.data[r.offset:])
		if lastBytes := ^word & 0x8080808080808080; lastBytes != 0 {
			r.offset += bits.TrailingZeros64(lastBytes)/8 + 1
			word &= (lastBytes - 1) ^ lastBytes
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x000000000fffffff | word&0x0fffffff00000000>>4
		}
	}
	value, size := binary.Uvarint(r.data[r.offset:])
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.offset += size
	return value
}

// Varint reads a field written by AppendVarint.
func (r *Reader) Varint() int64 {
	zigzag := r.Uvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Bytes reads a field written by AppendBytes. The result aliases the input.
func (r *Reader) Bytes() []byte { return r.Take(r.Uvarint()) }

// Section reads a field written between BeginSection and EndSection. The result
// aliases the input.
func (r *Reader) Section() []byte {
	prefix := r.Take(4)
	if len(prefix) < 4 {
		return nil
	}
	return r.Take(uint64(binary.LittleEndian.Uint32(prefix)))
}

// Take reads size bytes. The result aliases the input.
func (r *Reader) Take(size uint64) []byte {
	if size > uint64(r.Len()) {
		r.Fail()
		return nil
	}
	start := r.offset
	r.offset += int(size)
	return r.data[start:r.offset:r.offset]
}

// Peek returns the next size bytes without reading them, or fails and returns nil.
func (r *Reader) Peek(size int) []byte {
	if size > r.Len() {
		r.Fail()
		return nil
	}
	return r.data[r.offset : r.offset+size]
}

// Rest reads all remaining bytes. The result aliases the input.
func (r *Reader) Rest() []byte {
	rest := r.data[r.offset:]
	r.offset = len(r.data)
	return rest
}
