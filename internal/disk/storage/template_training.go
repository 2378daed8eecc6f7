package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/bitpack"
)

const (
	// minTemplateRecords is the least number of sampled records from which a template is derived.
	minTemplateRecords = 4
	// minBitRecords is the least number that shows which bits of a varying byte are constant.
	minBitRecords = 24
	// maxTemplatesPerSize bounds the templates that a record is tested against.
	maxTemplatesPerSize = 10
)

// trainTemplates derives templates from a sample of a run's records. Positions are
// hashes, so the run's first records are a random sample. It reorders sample. The
// masks of byteTemplates cover whole bytes, which leaves the others compressible.
func trainTemplates(sample [][]byte) (byteTemplates, bitTemplates *templateSet) {
	slices.SortStableFunc(sample, func(a, b []byte) int { return cmp.Compare(len(a), len(b)) })
	var groups [][][]byte
	for start, end := 0, 0; start < len(sample) && len(sample[start]) <= bitpack.MaxRecordSize; start = end {
		for end < len(sample) && len(sample[end]) == len(sample[start]) {
			end++
		}
		if end-start >= minTemplateRecords {
			groups = append(groups, sample[start:end])
		}
	}
	// The most frequent sizes get their templates first.
	slices.SortStableFunc(groups, func(a, b [][]byte) int { return cmp.Compare(len(b), len(a)) })
	byteTemplates, bitTemplates = new(templateSet), new(templateSet)
	for _, group := range groups {
		whole := newLayout(group)
		layouts := findLayouts(whole)
		for _, next := range layouts[:min(len(layouts), maxTemplatesPerSize-1)] {
			byteTemplates.addLayout(next, next.mask)
			bitTemplates.addLayout(next, next.findConstantBits())
		}
		// The last template takes the records of the layouts that the sample lacks.
		byteTemplates.addLayout(whole, whole.mask)
		bitTemplates.addLayout(whole, whole.mask)
	}
	return byteTemplates, bitTemplates
}

// addLayout adds a template unless the set is full, or the last one is the same.
func (s *templateSet) addLayout(added layout, mask []byte) {
	count := len(s.templates)
	if count == maxTemplateCount || count > 0 && bytes.Equal(s.templates[count-1].Mask, mask) && matchesPattern(added.records[0], &s.templates[count-1]) {
		return
	}
	s.addTemplate(added.records[0], mask)
}

func matchesPattern(record []byte, template *bitpack.Template) bool {
	for offset, value := range record {
		if value&template.Mask[offset] != template.Pattern[offset] {
			return false
		}
	}
	return true
}

// layout is some records of one size, and the bytes that they all share.
type layout struct {
	records [][]byte
	mask    []byte
	// difference has the bits set in which the records differ.
	difference []byte
	// savedBytes is what a template would save on these records.
	savedBytes int
}

func newLayout(records [][]byte) layout {
	if len(records) < minTemplateRecords {
		return layout{}
	}
	mask, difference := make([]byte, len(records[0])), make([]byte, len(records[0]))
	for _, record := range records[1:] {
		offset := 0
		for ; offset+wordSize <= len(record); offset += wordSize {
			changed := binary.LittleEndian.Uint64(record[offset:]) ^ binary.LittleEndian.Uint64(records[0][offset:])
			binary.LittleEndian.PutUint64(difference[offset:], binary.LittleEndian.Uint64(difference[offset:])|changed)
		}
		for ; offset < len(record); offset++ {
			difference[offset] |= record[offset] ^ records[0][offset]
		}
	}
	for offset := range mask {
		if difference[offset] == 0 {
			mask[offset] = 0xff
		}
	}
	return layout{records, mask, difference, len(records) * bytes.Count(mask, []byte{0xff})}
}

// findConstantBits returns a mask of the bits that the records share, such as the high half of a digit.
func (l layout) findConstantBits() []byte {
	if len(l.records) < minBitRecords {
		return l.mask
	}
	mask := make([]byte, len(l.mask))
	for offset, changed := range l.difference {
		mask[offset] = ^changed
	}
	return mask
}

// findLayouts splits whole recursively, and returns the parts, largest first. It splits at the
// first byte that has one frequent value, such as a field's length, if that aligns other bytes too.
func findLayouts(whole layout) []layout {
	for offset, maskByte := range whole.mask {
		if maskByte != 0 {
			continue
		}
		value, count := findMode(whole.records, offset)
		if count < max(len(whole.records)/4, minTemplateRecords) {
			continue
		}
		var matching, others [][]byte
		for _, record := range whole.records {
			if record[offset] == value {
				matching = append(matching, record)
			} else {
				others = append(others, record)
			}
		}
		// Testing one more template must save more than a byte on each record.
		first, second := newLayout(matching), newLayout(others)
		if first.savedBytes+second.savedBytes > whole.savedBytes+len(whole.records) {
			parts := append(findLayouts(first), findLayouts(second)...)
			slices.SortStableFunc(parts, func(a, b layout) int { return cmp.Compare(len(b.records), len(a.records)) })
			return parts
		}
	}
	if whole.records == nil {
		return nil
	}
	return []layout{whole}
}

// findMode returns the most frequent byte at offset.
func findMode(records [][]byte, offset int) (mode byte, count int) {
	var counts [256]int32
	for _, record := range records {
		value := record[offset]
		if counts[value]++; counts[value] > counts[mode] {
			mode = value
		}
	}
	return mode, int(counts[mode])
}
