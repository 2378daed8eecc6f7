package apicodec

import "google.golang.org/protobuf/encoding/protowire"

// FieldReader iterates over the fields of a message.
type FieldReader struct {
	data []byte
	// The current field starts at fieldStart. A length-delimited value is data[ValueStart:Offset].
	fieldStart, ValueStart, Offset, end int
	Tag, Varint                         uint64
	// Err is that of the first malformed field of any message that the reader has opened.
	Err error
}

// Open starts at the message in data[start:end]. A reader is opened in place, because a copy costs as much as an order.
func (r *FieldReader) Open(data []byte, start, end int) { r.data, r.Offset, r.end = data, start, end }

// OpenField opens the message in the current field of outer.
func (r *FieldReader) OpenField(outer *FieldReader) {
	r.Open(outer.data, outer.ValueStart, outer.Offset)
}

// Next reports whether there is another well-formed field.
func (r *FieldReader) Next() bool { return r.Offset < r.end && r.readField() }

// readField reads the usual field, whose tag and first number have one byte each, without a call.
func (r *FieldReader) readField() bool {
	r.fieldStart = r.Offset
	if rest := r.data[r.Offset:r.end]; len(rest) >= 2 && rest[0] >= 1<<3 && rest[0]|rest[1] < 0x80 {
		switch r.Tag = uint64(rest[0]); {
		case r.Tag&7 == VarintType:
			r.Varint, r.Offset = uint64(rest[1]), r.Offset+2
			return true
		case r.Tag&7 == BytesType && int(rest[1]) <= len(rest)-2:
			r.ValueStart, r.Offset = r.Offset+2, r.Offset+2+int(rest[1])
			return true
		}
	}
	return r.readAnyField()
}

func (r *FieldReader) readAnyField() bool {
	number, wireType, size := protowire.ConsumeTag(r.data[r.Offset:r.end])
	if size >= 0 {
		r.Tag = protowire.EncodeTag(number, wireType)
		r.Offset += size
		switch rest := r.data[r.Offset:r.end]; wireType {
		case protowire.VarintType:
			r.Varint, size = protowire.ConsumeVarint(rest)
		case protowire.BytesType:
			var value []byte
			value, size = protowire.ConsumeBytes(rest)
			r.ValueStart = r.Offset + size - len(value)
		default:
			size = protowire.ConsumeFieldValue(number, wireType, rest)
		}
	}
	if size < 0 {
		r.fail(protowire.ParseError(size))
		return false
	}
	r.Offset += size
	return true
}

// fail ends the message, unless err is nil.
func (r *FieldReader) fail(err error) {
	if err != nil {
		r.Offset, r.Err = r.end, err
	}
}

// SkipFields reads to the end, and returns Err.
func (r *FieldReader) SkipFields() error {
	for r.Offset < r.end {
		r.readField()
	}
	return r.Err
}

// GetString returns the current value as a part of text, which is a copy of the reader's data.
func (r *FieldReader) GetString(text string) string { return text[r.ValueStart:r.Offset] }

func (r *FieldReader) getValue() []byte { return r.data[r.ValueStart:r.Offset] }

// mergeField leaves the current field to the generated decoder of message.
func (r *FieldReader) mergeField(message interface{ UnmarshalVT([]byte) error }) {
	r.fail(message.UnmarshalVT(r.data[r.fieldStart:r.Offset]))
}

// CountFields counts the fields of a message that have tag. It stops above limit.
func CountFields(message []byte, tag uint64, limit int) (count int, err error) {
	var fields FieldReader
	for fields.Open(message, 0, len(message)); count <= limit && fields.Next(); {
		if fields.Tag == tag {
			count++
		}
	}
	return count, fields.Err
}
