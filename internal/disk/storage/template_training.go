package storage

import (
	"bytes"
	"cmp"
	"slices"
)

const (
	// minTemplateRecords is the least number of sampled records from which a template is derived.
	minTemplateRecords = 4
	// maxTemplatesPerSize bounds the templates that a record is tested against.
	maxTemplatesPerSize = 10
)

// trainTemplates derives templates from a sample of a run's records. Positions are
// hashes, so the run's first records are a random sample. It reorders sample.
func trainTemplates(sample [][]byte) *templateSet {
	slices.SortStableFunc(sample, func(a, b []byte) int { return cmp.Compare(len(a), len(b)) })
	var groups [][][]byte
	for start, end := 0, 0; start < len(sample) && len(sample[start]) <= maxTemplateSize; start = end {
		for end < len(sample) && len(sample[end]) == len(sample[start]) {
			end++
		}
		if end-start >= minTemplateRecords {
			groups = append(groups, sample[start:end])
		}
	}
	// The most frequent sizes get their templates first.
	slices.SortStableFunc(groups, func(a, b [][]byte) int { return cmp.Compare(len(b), len(a)) })
	set := new(templateSet)
	for _, group := range groups {
		whole := newLayout(group)
		layouts := findLayouts(whole)
		// The last template takes the records of the layouts that the sample lacks.
		if len(layouts[0].records) < len(group) {
			layouts = append(layouts[:min(len(layouts), maxTemplatesPerSize-1)], whole)
		}
		for _, next := range layouts[:min(len(layouts), maxTemplateCount-len(set.templates))] {
			set.addTemplate(next.records[0], next.mask)
		}
	}
	return set
}

// layout is some records of one size, and the bytes that they all share.
type layout struct {
	records [][]byte
	mask    []byte
	// savedBytes is what a template would save on these records.
	savedBytes int
}

func newLayout(records [][]byte) layout {
	if len(records) < minTemplateRecords {
		return layout{}
	}
	mask, difference := make([]byte, len(records[0])), make([]byte, len(records[0]))
	for _, record := range records[1:] {
		for offset, value := range records[0] {
			difference[offset] |= record[offset] ^ value
		}
	}
	for offset := range mask {
		if difference[offset] == 0 {
			mask[offset] = 0xff
		}
	}
	return layout{records, mask, len(records) * bytes.Count(mask, []byte{0xff})}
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
