package csvimport

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

const formulaCharacters = "=+-@＝＋－＠"

var (
	spreadsheetArtifact = regexp.MustCompile(`(?i)^(\d([.,]\d+)?E\+\d+|#(N/A|NAME\?|(REF|VALUE|DIV/0|NUM|NULL)!)|(grand |sub)?totals?:?|coupon[_ ]?code|\x60{3})$`)
	// In many locales a spreadsheet also starts a new cell after a semicolon.
	embeddedFormula        = regexp.MustCompile(`;(['" ]*[=+\-@＝＋－＠])`)
	escapedEmbeddedFormula = regexp.MustCompile(`;'(['" ]*[=+\-@＝＋－＠])`)
)

// EscapeText returns the CSV cell for an identifier. It adds an apostrophe wherever a spreadsheet
// would start a formula, and wherever an import would trim or reject the identifier.
func EscapeText(text string) string {
	if strings.Contains(text, ";") {
		text = embeddedFormula.ReplaceAllString(text, ";'$1")
	}
	prefix, suffix := getEscapes(text)
	return prefix + text + suffix
}

// unescapeText removes only the apostrophes that EscapeText would add, so 'tis stays 'tis.
func unescapeText(cell string) string {
	if strings.HasPrefix(cell, "'") {
		prefix, suffix := getEscapes(cell)
		cell = strings.TrimSuffix(strings.TrimPrefix(cell, prefix), suffix)
	}
	if strings.Contains(cell, ";") {
		cell = escapedEmbeddedFormula.ReplaceAllString(cell, ";$1")
	}
	return cell
}

// getEscapes ignores the apostrophes around text, so it gives the same result before and after escaping.
func getEscapes(text string) (prefix, suffix string) {
	text = strings.Trim(text, "'")
	first, _ := utf8.DecodeRuneInString(text)
	last, _ := utf8.DecodeLastRuneInString(text)
	switch {
	case isPadding(last):
		return "'", "'"
	case isPadding(first) || strings.ContainsRune(formulaCharacters, first) || isSpreadsheetArtifact(text):
		return "'", ""
	}
	return "", ""
}

// isPadding reports whether r is trimmed from both ends of a cell.
func isPadding(r rune) bool {
	const zeroWidthSpace, byteOrderMark = '\u200b', '\ufeff'
	return unicode.IsSpace(r) || r == zeroWidthSpace || r == byteOrderMark
}

// isSpreadsheetArtifact reports whether cell is more likely written by a spreadsheet than an identifier.
func isSpreadsheetArtifact(cell string) bool {
	// The first two conditions spare nearly every identifier the regular expression.
	return len(cell) <= 24 && (strings.ContainsAny(cell, "+#") || !strings.ContainsFunc(cell, unicode.IsDigit)) &&
		spreadsheetArtifact.MatchString(cell)
}
