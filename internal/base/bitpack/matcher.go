package bitpack

const vectorSize = 32

// maskedVector is a part of a template. The assembly code knows its layout.
type maskedVector struct{ mask, pattern [vectorSize / wordSize]uint64 }

// Matcher finds the template of a record among templates of one size. The zero value has none.
type Matcher struct {
	// vectors holds vectorCount for each template.
	vectors     []maskedVector
	vectorCount int
}

// AddTemplate adds a template after the others.
func (m *Matcher) AddTemplate(template *Template) {
	var mask, pattern Record
	copy(mask[:], template.Mask)
	copy(pattern[:], template.Pattern)
	m.vectorCount = max((len(template.Mask)+vectorSize-1)/vectorSize, 1)
	for index := range m.vectorCount {
		var vector maskedVector
		for word := range vector.mask {
			offset := uint8(index*vectorSize + word*wordSize)
			vector.mask[word], vector.pattern[word] = mask.getWord(offset), pattern.getWord(offset)
		}
		m.vectors = append(m.vectors, vector)
	}
}

// FindTemplate returns the index of the first template that matches record, or -1.
func (m *Matcher) FindTemplate(record *Record) int {
	if hasBitInstructions {
		return matchVectors(record, m.vectors, m.vectorCount)
	}
	return m.matchPortably(record)
}
