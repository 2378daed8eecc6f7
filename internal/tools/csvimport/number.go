package csvimport

import (
	"errors"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/width"
)

// The causes for which a cell is not a value. Each continues a sentence that starts with the cell.
var (
	errNotInteger     = errors.New("is not an integer; remove units, decimals and other text, and start a negative number with -")
	errIntegerRange   = errors.New("does not fit in 64 bits")
	errAmbiguousGroup = errors.New("is ambiguous, because the separator marks thousands in some locales and decimals in others; remove it")
	errRoundedNumber  = errors.New("may have been rounded; write all its digits")
	errMajorUnits     = errors.New("has decimals; write money in minor units (1999 for 19.99)")
)

var (
	numberSymbolReplacer = strings.NewReplacer("\u2212", "-", "\u00a0", " ", "\u2007", " ", "\u2009", " ", "\u202f", " ", "\u2019", "'")
	// The groups are the sign, the integer part, the decimal separator, the fraction and the exponent.
	numberPattern = regexp.MustCompile(`^'?([+-]?)(\d+|[1-9]\d{0,2}(?:(?: \d{3})+|(?:'\d{3})+|(?:,\d{3})+|(?:\.\d{3})+))` +
		`(?:([.,])(\d+))?(?:[Ee]\+?(\d{1,2}))?$`)
	ambiguousGroupPattern = regexp.MustCompile(`^'?[+-]?\d{1,3}[.,]\d{3}$`)
)

// parseInteger accepts a number only if every locale that writes it so means the same integer.
// It uses no floating point, so it never rounds.
func parseInteger(cell string, isMoney bool) (int64, error) {
	if value, err := strconv.ParseInt(cell, 10, 64); err == nil {
		return value, nil
	}
	// Data frames write 5 as 5.0, in files that are large enough to spare the regular expression.
	if value, err := strconv.ParseInt(strings.TrimSuffix(cell, ".0"), 10, 64); err == nil && !isMoney {
		return value, nil
	}
	cell = numberSymbolReplacer.Replace(width.Fold.String(cell))
	match := numberPattern.FindStringSubmatch(cell)
	if match == nil {
		return 0, errNotInteger
	}
	sign, integerPart, decimalSeparator, fraction := match[1], match[2], match[3], match[4]
	exponent, _ := strconv.Atoi(match[5]) // It is 0 if absent.
	digits := strings.Map(keepDigit, integerPart)
	isGrouped := digits != integerPart
	switch {
	case ambiguousGroupPattern.MatchString(cell):
		return 0, errAmbiguousGroup
	case isGrouped && (match[5] != "" || (decimalSeparator != "" && strings.Contains(integerPart, decimalSeparator))):
		return 0, errNotInteger
	case len(fraction) < exponent:
		return 0, errRoundedNumber
	case len(fraction) > exponent && isMoney:
		return 0, errMajorUnits
	case strings.Trim(fraction[exponent:], "0") != "":
		return 0, errNotInteger
	}
	value, err := strconv.ParseInt(sign+digits+fraction[:exponent], 10, 64)
	if err != nil {
		return 0, errIntegerRange
	}
	return value, nil
}

func keepDigit(r rune) rune {
	if r < '0' || r > '9' {
		return -1
	}
	return r
}
