package storage

import (
	"github.com/jorvik-market/jorvik/internal/base/bitpack"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

const (
	// maxTemplateCount leaves one value of a byte for literalID.
	maxTemplateCount = 255
	// literalID marks a record that no template matches.
	literalID = 0

	wordSize = 8
)

// templateSet holds the templates of a run. A table's records have few layouts, so a block stores only
// the bits that their template lacks, and each record decodes alone (journal/storage-format-2.md).
// A template's ID is its index plus one.
type templateSet struct {
	templates []bitpack.Template
	// packedSizes holds, by ID, the number of bytes that a block stores of a record.
	packedSizes [maxTemplateCount + 1]uint8
}

func (s *templateSet) addTemplate(record, mask []byte) {
	added := bitpack.NewTemplate(record, mask)
	s.templates = append(s.templates, added)
	s.packedSizes[len(s.templates)] = uint8(added.GetPackedSize())
}

func (s *templateSet) appendTemplates(buffer []byte) []byte {
	buffer = append(buffer, byte(len(s.templates)))
	for _, next := range s.templates {
		buffer = append(wire.AppendBytes(buffer, next.Pattern), next.Mask...)
	}
	return buffer
}

// readTemplates decodes what appendTemplates wrote. Without hasBitMasks, a mask has one bit for each byte.
func readTemplates(reader *wire.Reader, hasBitMasks bool) *templateSet {
	set := new(templateSet)
	for range reader.Byte() {
		pattern := reader.Bytes()
		if len(pattern) > bitpack.MaxRecordSize {
			reader.Fail()
			break
		}
		mask := make([]byte, len(pattern))
		var maskBits byte
		for offset := range mask {
			if hasBitMasks || offset%wordSize == 0 {
				maskBits = reader.Byte()
			}
			if mask[offset] = maskBits; !hasBitMasks {
				mask[offset] = -(maskBits >> (offset % wordSize) & 1)
			}
		}
		set.addTemplate(pattern, mask)
	}
	return set
}
