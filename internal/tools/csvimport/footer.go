package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// minSummandCount keeps short files with values such as 1, 2 and 3 from looking like a total.
const minSummandCount = 3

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
	if !strings.ContainsAny(cell, " :(*") {
		// This spares nearly every identifier the regular expression.
		return isSummaryWord(cell) || strings.EqualFold(cell, "count") || (len(cell) >= 3 && strings.Trim(cell, "-=_") == "")
	}
	for word := range strings.FieldsFuncSeq(cell, func(r rune) bool { return strings.ContainsRune(" :()*", r) }) {
		if isSummaryWord(word) {
			return true
		}
	}
	return reportLinePattern.MatchString(cell)
}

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

// footerDetector finds summary rows. Wording alone is not enough, because "Total Recall" can be an
// item: the row must also be the last one, or hold the sum of the rows above.
type footerDetector struct {
	header *Header

	last     Row
	lastCell string // The ID of last, as written.

	// These describe the rows above last.
	sum                               int64
	summandCount                      int64
	hasIDWithSpace, hasIDWithoutDigit bool
}

// addRow takes the valid rows in file order.
func (d *footerDetector) addRow(row Row, idCell string) error {
	if d.lastCell != "" {
		d.hasIDWithSpace = d.hasIDWithSpace || hasSpace(d.lastCell)
		d.hasIDWithoutDigit = d.hasIDWithoutDigit || !hasDigit(d.lastCell)
		if d.last.Value != 0 {
			d.sum, d.summandCount = d.sum+d.last.Value, d.summandCount+1
		}
	}
	d.last, d.lastCell = row, idCell
	// Without a value column, any line of text is a valid row.
	if d.header.valueIndex < 0 || d.isLastValueSum() {
		return d.checkLabel()
	}
	return nil
}

func (d *footerDetector) isLastValueSum() bool { return d.summandCount > 0 && d.last.Value == d.sum }

func (d *footerDetector) checkLabel() error {
	cell := d.lastCell
	if strings.HasPrefix(cell, "'") || !isFooterLabel(cell) {
		return nil
	}
	d.lastCell = "" // The row is reported once, and is not a summand.
	return fmt.Errorf("%s %q looks like a total or a footer; delete the row, or if it is the identifier, write it as '%s",
		d.header.Schema.IDColumn, cell, cell)
}

// checkLastRow is called at the end of the file. It also finds a total in unknown words, whose label
// has another form than every ID. An export is exempt from that, because its row order is arbitrary.
func (d *footerDetector) checkLastRow() error {
	cell, schema := d.lastCell, d.header.Schema
	if err := d.checkLabel(); err != nil || cell == "" {
		return err
	}
	d.lastCell = ""
	hasOtherForm := (hasSpace(cell) && !d.hasIDWithSpace) || (!hasDigit(cell) && !d.hasIDWithoutDigit)
	if hasOtherForm && d.isLastValueSum() && d.summandCount >= minSummandCount &&
		!strings.HasPrefix(cell, "'") && !slices.Contains(d.header.IgnoredColumns, schema.ExportColumn) {
		return fmt.Errorf("%s %q looks like a total, because its %s %d is the sum of all rows above; delete the row, or if it is data, move it up",
			schema.IDColumn, cell, schema.ValueColumn, d.sum)
	}
	return nil
}
