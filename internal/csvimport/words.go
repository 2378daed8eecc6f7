package csvimport

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	nullCells   = []string{"", "-", "--", "---", "–", "—", "#n/a", "n/a", "nan", "none", "null", `\n`}
	falseCells  = []string{"f", "false", "n", "no", "off", "✗", "✘", "❌", "☐"}
	zeroPattern = regexp.MustCompile(`^0([.,]0+)?$`)
	trueCells   = []string{"1", "t", "true", "x", "y", "yes"}
)

// isPresent knows "NA" and "NaT" only as data frames write them, because "Nat" is a name.
func isPresent(cell string) bool {
	return cell != "NA" && cell != "NaT" && !slices.Contains(nullCells, strings.ToLower(cell))
}

func isFalse(cell string) bool {
	return zeroPattern.MatchString(cell) || slices.Contains(falseCells, strings.ToLower(cell))
}

func isTrue(cell string) bool { return slices.Contains(trueCells, strings.ToLower(cell)) }

// isSet reports whether cell has a true flag, a count above zero, a date or any other value.
func isSet(cell string) bool { return isPresent(cell) && !isFalse(cell) }

// joinWords converts "lastUsedAt", "LAST_USED_AT" and "Last used (at)" to "last used at".
func joinWords(text string) string {
	var words strings.Builder
	var previous rune
	for _, r := range text {
		if unicode.IsLetter(r) {
			if words.Len() > 0 && (!unicode.IsLetter(previous) || unicode.IsLower(previous) && unicode.IsUpper(r)) {
				words.WriteByte(' ')
			}
			words.WriteRune(unicode.ToLower(r))
		}
		previous = r
	}
	return words.String()
}
