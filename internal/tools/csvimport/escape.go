package csvimport

import (
	"errors"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

const formulaCharacters = "=+-@＝＋－＠"

var errAmbiguousApostrophe = errors.New("starts with an apostrophe, which may be a spreadsheet's text marker; remove it, or double it if it is part of the identifier")

// formulaErrorExpression matches the shape of what a spreadsheet saves for a formula that has failed, in any language:
// a # and no digit but that of #DIV/0!, or LibreOffice's word for an error and a code from 500 on.
const formulaErrorExpression = `#\D+(/0!)?|(\p{Lu}\p{Ll}+|[\p{Lo}\p{Lm}]+)\pZ?:5[0-4]\d`

var (
	spreadsheetArtifact = regexp.MustCompile(`^(\d([.,]\d+[Ee][+-]?|[Ee]\+)\d+|` + formulaErrorExpression +
		`|(?i:(grand |sub)?totals?:?|coupon[_ ]?code)|\x60{3})$`)
	// An error value without a sign such as ! or / is an abbreviation like #NV, or is not ASCII.
	hashtagPattern = regexp.MustCompile(`^#[A-Za-z-]{5,}$`)
	// Shops write these as '007, so that a spreadsheet does not convert them to numbers or dates.
	numericText = regexp.MustCompile(`^\d[\d .,:/Ee+-]*$`)
	// In many locales a spreadsheet also starts a new cell after a semicolon.
	embeddedFormula        = regexp.MustCompile(`;(['" ]*[=+\-@＝＋－＠])`)
	escapedEmbeddedFormula = regexp.MustCompile(`;'(['" ]*[=+\-@＝＋－＠])`)
)

// EscapeText returns the CSV cell for an identifier. It adds an apostrophe wherever a spreadsheet
// would start a formula, and wherever an import would trim or reject the identifier.
func EscapeText(text string) string {
	text = escapeEmbeddedFormulas(text, ";'$1")
	prefix, suffix := getEscapes(text)
	if strings.HasPrefix(text, "'") {
		prefix = "'"
	}
	return prefix + text + suffix
}

// EscapeFormulas returns the CSV cell for text that no import reads. It adds an apostrophe only where a
// spreadsheet would start a formula.
func EscapeFormulas(text string) string {
	first, _ := utf8.DecodeRuneInString(strings.TrimLeftFunc(text, func(r rune) bool { return r == '\'' || isPadding(r) }))
	if strings.ContainsRune(formulaCharacters, first) {
		text = "'" + text
	}
	return escapeEmbeddedFormulas(text, ";'$1")
}

// EscapeJSON returns the CSV cell for a JSON object. It has the same value, and no part that a spreadsheet would run.
func EscapeJSON(object string) string { return escapeEmbeddedFormulas(object, `\u003b$1`) }

func escapeEmbeddedFormulas(text, template string) string {
	if !strings.Contains(text, ";") {
		return text
	}
	return embeddedFormula.ReplaceAllString(text, template)
}

// unescapeText removes the apostrophes of EscapeText, and the text markers of other programs' exports.
func unescapeText(cell string) (string, error) {
	if text, hasApostrophe := strings.CutPrefix(cell, "'"); hasApostrophe {
		prefix, suffix := getEscapes(cell)
		if prefix == "" && !strings.HasPrefix(text, "'") && !numericText.MatchString(text) {
			return "", errAmbiguousApostrophe
		}
		cell = strings.TrimSuffix(text, suffix)
	} else if text, isFormula := strings.CutPrefix(cell, `="`); isFormula && strings.Count(text, `"`) == 1 && strings.HasSuffix(text, `"`) {
		return strings.TrimSuffix(text, `"`), nil
	}
	if strings.Contains(cell, ";") {
		cell = escapedEmbeddedFormula.ReplaceAllString(cell, ";$1")
	}
	return cell, nil
}

// getEscapes ignores the apostrophes around text, so it gives the same result before and after escaping.
func getEscapes(text string) (prefix, suffix string) {
	text = strings.Trim(text, "'")
	first, _ := utf8.DecodeRuneInString(text)
	last, _ := utf8.DecodeLastRuneInString(text)
	switch {
	case isPadding(last):
		return "'", "'"
	case isPadding(first) || strings.ContainsRune(formulaCharacters, first) ||
		isSpreadsheetArtifact(text) || isFooterLabel(text) || findStrayCharacter(text) != 0:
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
// Like getEscapes, it ignores apostrophes at the end.
func isSpreadsheetArtifact(cell string) bool {
	const maxArtifactSize = 64
	if cell = strings.TrimRight(cell, "'"); len(cell) < 2 || len(cell) > maxArtifactSize {
		return false
	}
	// This spares nearly every identifier the regular expressions.
	isCandidate := cell[0] == '#' || hasDigit(cell[:1]) && strings.Contains(".,Ee", cell[1:2]) || strings.Contains(cell, ":5") ||
		strings.Contains("cgstCGST`", cell[:1]) && !hasDigit(cell)
	return isCandidate && spreadsheetArtifact.MatchString(cell) && !hashtagPattern.MatchString(cell)
}

// findStrayCharacter returns a character of text that gets into a cell by copying or by a failed
// conversion, and that no caller would type in an ID, or 0.
func findStrayCharacter(text string) rune {
	const ideographicSpace = '\u3000'
	var modifier rune
	isOtherwiseASCII := true
	for _, r := range text {
		switch {
		case r < utf8.RuneSelf:
		case isInvisibleModifier(r):
			modifier = r
		case r == ideographicSpace || unicode.Is(unicode.Prepended_Concatenation_Mark, r):
			isOtherwiseASCII = false
		case r == utf8.RuneError || unicode.In(r, unicode.Cf, unicode.Z, unicode.Other_Default_Ignorable_Code_Point):
			return r
		default:
			isOtherwiseASCII = false
		}
	}
	if isOtherwiseASCII {
		return modifier
	}
	return 0
}

// isInvisibleModifier reports whether r changes the shape of its neighbors in some scripts or in emoji.
func isInvisibleModifier(r rune) bool {
	const mongolianVowelSeparator, firstTag, lastTag = '\u180e', '\U000e0020', '\U000e007f'
	return unicode.In(r, unicode.Join_Control, unicode.Variation_Selector) || r == mongolianVowelSeparator || firstTag <= r && r <= lastTag
}
