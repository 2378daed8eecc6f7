package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// minSummandCount keeps short files with values such as 1, 2 and 3 from looking like a total.
	minSummandCount = 3
	// maxLabelCount bounds the memory for a catalog in which many IDs have the wording of a total.
	maxLabelCount = 100_000
	// A form that more than maxFormCount IDs have is not that of summary rows.
	maxFormCount = 1000
)

var (
	summaryWords = []string{
		"total", "totals", "subtotal", "subtotals", "sub-total", "sum", "average",
		"summe", "gesamt", "gesamtsumme", "totaal", "totale", "totalt", "totaux", "somme", "razem", "итого", "合計", "合计", "总计",
	}
	// The lines that reports and database shells print around a table.
	reportLinePattern = regexp.MustCompile(`(?i)^(\(?\d+ (row|record|item|code|coupon)s?\b|page \d|(generated|exported|printed):? |end of |` +
		`((row|record|item) )?count(:? \d+|:)?$|number of |# )`)
)

// isFooterLabel reports whether cell has the wording of a summary row or of a report's last lines.
func isFooterLabel(cell string) bool {
	if !strings.ContainsFunc(cell, isLabelSeparator) {
		// This spares nearly every identifier the regular expression.
		return !hasDigit(cell) && (isSummaryWord(cell) || strings.EqualFold(cell, "count") || len(cell) >= 3 && strings.Trim(cell, "-=_") == "")
	}
	for word := range strings.FieldsFuncSeq(cell, isLabelSeparator) {
		if isSummaryWord(word) {
			return true
		}
	}
	return reportLinePattern.MatchString(cell)
}

func isLabelSeparator(r rune) bool { return r == ' ' || r == ':' || r == '(' || r == ')' || r == '*' }

func isSummaryWord(word string) bool {
	return slices.ContainsFunc(summaryWords, func(summaryWord string) bool {
		return len(word) == len(summaryWord) && strings.EqualFold(word, summaryWord)
	})
}

func hasDigit(text string) bool {
	for index := range len(text) {
		if '0' <= text[index] && text[index] <= '9' {
			return true
		}
	}
	return false
}

func hasSpace(text string) bool { return strings.Contains(text, " ") }

// idForms are the ways in which the label of a total, in any language, can differ from the IDs of its file.
var idForms = [...]func(cell string) bool{
	hasSpace,
	func(cell string) bool { return !hasDigit(cell) },
	func(cell string) bool {
		first, _ := utf8.DecodeRuneInString(cell)
		return unicode.IsLetter(first) && !unicode.IsLower(first)
	},
}

// rowSum is the sum of some rows' values, and the number of those that are not 0.
type rowSum struct{ value, summandCount int64 }

func (s *rowSum) add(value int64) {
	if value != 0 {
		s.value, s.summandCount = s.value+value, s.summandCount+1
	}
}

func (s rowSum) subtract(value int64) rowSum {
	if value != 0 {
		s.value, s.summandCount = s.value-value, s.summandCount-1
	}
	return s
}

// isValueOf needs two summands, because neighbors often have equal values.
func (s rowSum) isValueOf(row writtenRow) bool { return s.summandCount > 1 && s.value == row.value }

// writtenRow is a row with its ID as written.
type writtenRow struct {
	cell        string
	line, value int64
}

// footerDetector finds summary rows. Wording alone is not enough, because "Total Recall" can be an item. A row is a
// total if its ID is unlike the others, in wording or in form, and its value is the sum of the rows that it can
// summarize: all others, or for such wording those up to the next or the previous one. Wording suffices in the last row.
type footerDetector struct {
	header *Header

	// labels are the rows with the wording of a summary. lastLabel is the last of them, and sectionTotal the
	// first whose value is the sum of the rows below it, up to the next.
	labels                  []writtenRow
	lastLabel, sectionTotal writtenRow
	// all covers every row, data those that are no labels, and section those after lastLabel.
	all, data, section rowSum
	lastLine           int64
	// forms has the rows with each of idForms, up to one more than maxFormCount, and the sum of the other rows.
	forms [len(idForms)]struct {
		rows   []writtenRow
		others rowSum
	}
	isFinished bool
}

// addRow takes the valid rows in file order.
func (d *footerDetector) addRow(row Row, idCell string) error {
	written := writtenRow{idCell, row.Line, row.Value}
	switch isLabel := !hasTextMarker(idCell) && isFooterLabel(idCell); {
	// Without a value column, any line of text is a valid row.
	case isLabel && (d.header.valueIndex < 0 || d.section.isValueOf(written) || d.all.isValueOf(written)):
		d.lastLabel, d.section = writtenRow{}, rowSum{}
		return d.newLabelError(written)
	case d.header.valueIndex < 0:
		return nil
	case isLabel:
		d.endSection()
		if d.lastLabel = written; len(d.labels) < maxLabelCount {
			d.labels = append(d.labels, written)
		}
	default:
		d.data.add(row.Value)
		d.section.add(row.Value)
	}
	d.all.add(row.Value)
	d.lastLine = row.Line
	for index, hasForm := range idForms {
		switch form := &d.forms[index]; {
		case len(form.rows) > maxFormCount:
		case hasForm(idCell):
			form.rows = append(form.rows, written)
		default:
			form.others.add(row.Value)
		}
	}
	return nil
}

func (d *footerDetector) endSection() {
	if d.sectionTotal.cell == "" && d.section.isValueOf(d.lastLabel) {
		d.sectionTotal = d.lastLabel
	}
	d.section = rowSum{}
}

// takeProblem is called at the end of the file, and returns a problem at most once.
func (d *footerDetector) takeProblem() *LineError {
	if d.isFinished {
		return nil
	}
	d.isFinished = true
	d.endSection()
	for _, label := range append(d.labels, d.sectionTotal, d.lastLabel) {
		isTotal := label == d.sectionTotal || label.line == d.lastLine || d.data.isValueOf(label) || d.all.subtract(label.value).isValueOf(label)
		if label.cell != "" && isTotal {
			return &LineError{Line: label.line, Cause: d.newLabelError(label)}
		}
	}
	// An export is exempt, because it marks only IDs with the wording of a total.
	for _, form := range d.forms {
		isUnusual := len(form.rows) <= maxFormCount && form.others.summandCount >= max(minSummandCount, int64(len(form.rows)))
		for _, row := range form.rows {
			if schema := d.header.Schema; isUnusual && form.others.isValueOf(row) && !hasTextMarker(row.cell) && !d.header.isExport() {
				return &LineError{Line: row.line, Cause: fmt.Errorf(
					`%s %q looks like a total, because its %s %d is the sum of the other rows; delete the row, or if it is the identifier, write it as ="%[2]s"`,
					schema.IDColumn, row.cell, schema.ValueColumn, row.value)}
			}
		}
	}
	return nil
}

func (d *footerDetector) newLabelError(row writtenRow) error {
	return fmt.Errorf("%s %q looks like a total or a footer; delete the row, or if it is the identifier, write it as '%[2]s", d.header.Schema.IDColumn, row.cell)
}

// hasTextMarker reports whether the author of cell has confirmed it as an identifier.
func hasTextMarker(cell string) bool {
	return strings.HasPrefix(cell, "'") || strings.HasPrefix(cell, `="`)
}
