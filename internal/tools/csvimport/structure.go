package csvimport

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// This file finds valid CSV whose rows or cells are probably not the ones that its author meant.

var (
	decimalNumber   = regexp.MustCompile(`^[-+]?\d+([.,]\d+)?$`)
	calendarDate    = regexp.MustCompile(`^\d{1,4}[-./]\d\d?[-./]\d{1,4}(T[\d:.+Z-]+)?$`)
	capitalizedWord = regexp.MustCompile(`^\p{Lu}\p{Ll}+$`)
)

// MultilineRows counts the rows with a line break in a quoted cell. No rule tells all of them from rows that stray quotes have merged.
type MultilineRows struct{ Count, FirstLine int64 }

func (m *MultilineRows) addRow(cells []string, line int64) {
	if slices.ContainsFunc(cells, func(cell string) bool { return strings.Contains(cell, "\n") }) {
		m.Count, m.FirstLine = m.Count+1, cmp.Or(m.FirstLine, line)
	}
}

func (h *Header) newCellCountError(cells []string) error {
	return fmt.Errorf("the row has %d cells, and the header has %d; quote a cell that contains %q", len(cells), h.columnCount, h.delimiter)
}

func (h *Header) isNumber(cell string) bool {
	_, err := h.Schema.parseValue(cell)
	return err == nil || decimalNumber.MatchString(cell)
}

// resemblesRow trims cells, and reports whether they are a row, if only one with an invalid number.
func (r *rowReader) resemblesRow(cells []string) bool {
	trimCells(cells)
	if index := r.header.valueIndex; 0 <= index && index < len(cells) && r.header.isNumber(cells[index]) {
		cells = slices.Clone(cells)
		cells[index] = "0"
	}
	_, err := r.parseRow(cells)
	return err == nil
}

// hasPaddedCells reports whether a space follows a delimiter in the header or in the last record, whose cells are cells.
func (r *rowReader) hasPaddedCells(cells []string) bool {
	for index := 1; index < len(cells); index++ {
		previousLine, previousColumn := r.records.FieldPos(index - 1)
		line, column := r.records.FieldPos(index)
		// Quotes add two bytes.
		if extraByteCount := column - previousColumn - len(cells[index-1]) - 1; line == previousLine && extraByteCount != 0 && extraByteCount != 2 {
			return true
		}
	}
	return r.header.isPadded
}

// splitOutsideProse splits line at each delimiter that no space follows.
func splitOutsideProse(line, delimiter string) (cells []string) {
	for _, part := range strings.Split(line, delimiter) {
		if len(cells) > 0 && strings.HasPrefix(part, " ") {
			cells[len(cells)-1] += delimiter + part
		} else {
			cells = append(cells, part)
		}
	}
	return cells
}

// checkNoRowIsQuoted detects a stray pair of quotes, which makes the text between them part of one cell. It reads
// the lines of a cell as the file's rows are written: where those have no space after a delimiter, one with a space is prose.
func (r *rowReader) checkNoRowIsQuoted(cells []string) error {
	delimiter := string(r.header.delimiter)
	isWholeRow := func(lineCells []string) bool {
		return len(lineCells) >= min(len(cells), r.header.columnCount) && r.resemblesRow(lineCells)
	}
	for index, cell := range cells {
		if !strings.Contains(cell, "\n") {
			continue
		}
		lines, splitLine := strings.Split(cell, "\n"), splitOutsideProse
		if delimiter == "\t" || r.hasPaddedCells(cells) {
			splitLine = strings.Split
		}
		// removeSurplus takes further delimiters for a part of this cell. Only the row's number can confirm that.
		removeSurplus := func(lineCells []string) []string {
			if surplusCount := len(lineCells) - len(cells); surplusCount > 0 && r.header.valueIndex >= 0 {
				return slices.Delete(lineCells, index, index+surplusCount)
			}
			return lineCells
		}
		startsInRow := r.resemblesRow(removeSurplus(slices.Concat(cells[:index], splitLine(lines[0], delimiter))))
		splitLastLine := splitLine
		if index < r.header.valueIndex {
			// The first line is a row only if the cell contains a number like a row's, which prose does not explain.
			splitLastLine = strings.Split
		}
		for offset, line := range lines[1:] {
			endsInRow := offset == len(lines)-2 && isWholeRow(removeSurplus(slices.Concat(splitLastLine(line, delimiter), cells[index+1:])))
			isShortRow := r.header.valueIndex >= 0 && r.resemblesRow(splitLine(line, delimiter))
			if isWholeRow(strings.Split(line, delimiter)) || isShortRow || startsInRow && endsInRow {
				return fmt.Errorf("a quoted cell spans several lines, and contains %.40q, which looks like a row; remove the quotes or the line break", strings.TrimSpace(line))
			}
		}
	}
	return nil
}

// checkNoRowIsAboveHeader detects a header that was sorted with its rows. prefix is the start of the file.
func (r *rowReader) checkNoRowIsAboveHeader(prefix []byte, dataOffset int) error {
	var firstID string
	for line := range bytes.Lines(prefix[dataOffset:]) {
		if firstID = r.findRowID(line); firstID != "" {
			break
		}
	}
	lineNumber := int64(0)
	for line := range bytes.Lines(prefix) {
		if lineNumber++; lineNumber >= r.header.Line {
			break
		}
		if id := r.findRowID(line); id != "" && !r.isTitle(id, firstID) {
			return &LineError{Line: lineNumber, Cause: fmt.Errorf("%.40q looks like a row, but the header is on line %d; move the header to the top, or delete this line",
				bytes.TrimSpace(line), r.header.Line)}
		}
	}
	return nil
}

// findRowID returns the ID cell of line, or nothing unless line resembles a row.
func (r *rowReader) findRowID(line []byte) string {
	cells, err := newCSVReader(quoteTextFormulas(bytes.NewReader(line), r.header.delimiter), r.header.delimiter).Read()
	if err != nil || !r.resemblesRow(cells) {
		return ""
	}
	return cells[r.header.idIndex]
}

// isTitle takes the ID cell of a line above the header. Without a value column any text is a valid
// row, so there a title is prose or a date, unless the first row's ID has that form too.
func (r *rowReader) isTitle(id, firstID string) bool {
	if isFooterLabel(id) || strings.HasSuffix(id, ":") || strings.HasPrefix(id, "sep=") {
		return true
	}
	titleForms := []func(string) bool{hasSpace, capitalizedWord.MatchString, calendarDate.MatchString}
	return r.header.valueIndex < 0 && slices.ContainsFunc(titleForms, func(hasForm func(string) bool) bool { return hasForm(id) && !hasForm(firstID) })
}
