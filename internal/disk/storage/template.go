package storage

import (
	"encoding/binary"

	"github.com/jorvik-market/jorvik/internal/base/wire"
)

const (
	// maxTemplateSize bounds the records that a template can describe.
	maxTemplateSize = 255
	// maxTemplateCount leaves one value of a byte for literalID.
	maxTemplateCount = 255
	// literalID marks a record that no template matches.
	literalID = 0

	wordSize = 8
	// maxSpanSize is what the encoder copies at once, whatever the size of the span.
	maxSpanSize = 16
)

// paddedRecord lets the encoder read whole words and spans past a record's end.
type paddedRecord [maxTemplateSize + 1 + maxSpanSize]byte

// template describes the records of one size that share some bytes. A table's
// records have few layouts, so a block stores only the other bytes, and each
// record decodes alone (journal/storage-format-2.md).
type template struct {
	// pattern has the constant bytes, and zeros elsewhere. mask is 0xff at each constant byte.
	pattern, mask []byte
	// words holds pattern and mask again, for the encoder.
	words []maskedWord
	// spans lists the variable bytes.
	spans []span
}

type maskedWord struct{ pattern, mask uint64 }

type span struct{ offset, size uint8 }

// templateSet holds the templates of a run. A template's ID is its index plus one.
type templateSet struct {
	templates []template
	// variableSizes holds, by ID, the number of bytes that a block stores of a record.
	variableSizes [maxTemplateCount + 1]uint8
	// idsBySize lists the templates for each record size, in the order in which to try them.
	idsBySize [][]uint8
}

// addTemplate adds the template that has the bytes of record where mask is 0xff.
func (s *templateSet) addTemplate(record, mask []byte) {
	added, id := template{pattern: make([]byte, len(record)), mask: mask}, uint8(len(s.templates)+1)
	added.words = make([]maskedWord, (len(record)+wordSize-1)/wordSize)
	for offset, maskByte := range mask {
		added.pattern[offset] = record[offset] & maskByte
		word, shift := &added.words[offset/wordSize], offset%wordSize*8
		word.pattern |= uint64(added.pattern[offset]) << shift
		word.mask |= uint64(maskByte) << shift
		if maskByte != 0 {
			continue
		}
		if offset == 0 || mask[offset-1] != 0 || added.spans[len(added.spans)-1].size == maxSpanSize {
			added.spans = append(added.spans, span{offset: uint8(offset)})
		}
		added.spans[len(added.spans)-1].size++
		s.variableSizes[id]++
	}
	for len(s.idsBySize) <= len(record) {
		s.idsBySize = append(s.idsBySize, nil)
	}
	s.templates, s.idsBySize[len(record)] = append(s.templates, added), append(s.idsBySize[len(record)], id)
}

// findTemplate returns the ID of the first template that matches record[:size], or literalID.
func (s *templateSet) findTemplate(record *paddedRecord, size int) uint8 {
	if size >= len(s.idsBySize) {
		return literalID
	}
	for _, id := range s.idsBySize[size] {
		var difference uint64
		for index, word := range s.templates[id-1].words {
			difference |= binary.LittleEndian.Uint64(record[uint8(index*wordSize):])&word.mask ^ word.pattern
		}
		if difference == 0 {
			return id
		}
	}
	return literalID
}

// appendVariableBytes appends what the template with id lacks of record. The capacity
// of buffer must exceed the result by maxSpanSize.
func (s *templateSet) appendVariableBytes(buffer []byte, id uint8, record *paddedRecord) []byte {
	end := len(buffer)
	for _, span := range s.templates[id-1].spans {
		*(*[maxSpanSize]byte)(buffer[end : end+maxSpanSize]) = [maxSpanSize]byte(record[span.offset:])
		end += int(span.size)
	}
	return buffer[:end]
}

// expandRecord is the inverse of appendVariableBytes. The result aliases record.
func (s *templateSet) expandRecord(record *paddedRecord, id uint8, variableBytes []byte) []byte {
	source := &s.templates[id-1]
	size := copy(record[:], source.pattern)
	for _, span := range source.spans {
		variableBytes = variableBytes[copy(record[span.offset:], variableBytes[:span.size]):]
	}
	return record[:size:size]
}

func (s *templateSet) appendTemplates(buffer []byte) []byte {
	buffer = append(buffer, byte(len(s.templates)))
	for _, next := range s.templates {
		buffer = wire.AppendBytes(buffer, next.pattern)
		for _, word := range next.words {
			// The product gathers the lowest bit of each byte in its highest byte.
			buffer = append(buffer, byte(word.mask&0x0101010101010101*0x0102040810204080>>56))
		}
	}
	return buffer
}

// readTemplates decodes what appendTemplates wrote.
func readTemplates(reader *wire.Reader) *templateSet {
	set := new(templateSet)
	for range reader.Byte() {
		pattern := reader.Bytes()
		if len(pattern) > maxTemplateSize {
			reader.Fail()
			break
		}
		mask := make([]byte, len(pattern))
		var maskBits byte
		for offset := range mask {
			if offset%wordSize == 0 {
				maskBits = reader.Byte()
			}
			mask[offset] = -(maskBits >> (offset % wordSize) & 1)
		}
		set.addTemplate(pattern, mask)
	}
	return set
}
