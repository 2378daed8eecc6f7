package grpcapi

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// fieldReader iterates over the fields of the message in data[offset:end].
type fieldReader struct {
	data        []byte
	offset, end int
	err         error

	// The current field. A length-delimited value is data[valueStart:offset].
	tag, varint uint64
	valueStart  int
}

func (r *fieldReader) next() bool { return r.offset < r.end && r.readField() }

// readField reads the usual field, whose tag and first number have one byte each, without a call.
func (r *fieldReader) readField() bool {
	if rest := r.data[r.offset:r.end]; len(rest) >= 2 && rest[0] >= 1<<3 && rest[0]|rest[1] < 0x80 {
		switch r.tag = uint64(rest[0]); {
		case r.tag&7 == varintType:
			r.varint, r.offset = uint64(rest[1]), r.offset+2
			return true
		case r.tag&7 == bytesType && int(rest[1]) <= len(rest)-2:
			r.valueStart, r.offset = r.offset+2, r.offset+2+int(rest[1])
			return true
		}
	}
	return r.readAnyField()
}

// skipFields reads to the end, and returns the error of a malformed field.
func (r *fieldReader) skipFields() error {
	for r.offset < r.end {
		r.readField()
	}
	return r.err
}

func (r *fieldReader) readAnyField() bool {
	number, wireType, size := protowire.ConsumeTag(r.data[r.offset:r.end])
	if size >= 0 {
		r.tag = protowire.EncodeTag(number, wireType)
		r.offset += size
		switch rest := r.data[r.offset:r.end]; wireType {
		case protowire.VarintType:
			r.varint, size = protowire.ConsumeVarint(rest)
		case protowire.BytesType:
			var value []byte
			value, size = protowire.ConsumeBytes(rest)
			r.valueStart = r.offset + size - len(value)
		default:
			size = protowire.ConsumeFieldValue(number, wireType, rest)
		}
	}
	if size < 0 {
		r.offset, r.err = r.end, protowire.ParseError(size)
		return false
	}
	r.offset += size
	return true
}

func (r *fieldReader) getString(text string) string { return text[r.valueStart:r.offset] }

// open sets the fields one by one, because a copy of a whole reader costs as much as reading an order.
func (r *fieldReader) open(data []byte, start, end int) { r.data, r.offset, r.end = data, start, end }

// openField opens the message in the current field of outer.
func (r *fieldReader) openField(outer *fieldReader) {
	r.open(outer.data, outer.valueStart, outer.offset)
}

// countProtobufFields counts the top-level fields, where every repeated field of a unary
// request is. It stops above budget.MaxFieldCount, and leaves malformed data to the decoder.
func countProtobufFields(data []byte) (fieldCount int) {
	for fields := (fieldReader{data: data, end: len(data)}); fieldCount <= budget.MaxFieldCount && fields.next(); {
		fieldCount++
	}
	return fieldCount
}
