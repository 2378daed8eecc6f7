package csvimport

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	nullCells   = []string{"", "-", "--", "---", "–", "—", "#n/a", "n/a", "nan", "none", "null", `\n`}
	falseCells  = []string{"f", "false", "n", "no", "nein", "non", "off", "✗", "✘", "❌", "☐"}
	zeroPattern = regexp.MustCompile(`^0([.,]0+)?$`)
	trueCells   = []string{"1", "t", "true", "x", "y", "yes", "ja", "oui", "sí"}
	// Localized spreadsheets save a boolean as one of these. In other letter case some are names.
	localizedFalseCells = []string{"FALSCH", "FAUX", "FALSO", "ONWAAR", "FALSKT", "FALSK", "USANN", "EPÄTOSI", "FAŁSZ", "NEPRAVDA", "HAMIS", "YANLIŞ", "ЛОЖЬ"}
	localizedTrueCells  = []string{"WAHR", "VRAI", "VERDADERO", "VERDADEIRO", "VERO", "WAAR", "SANT", "SAND", "SANN", "TOSI", "PRAWDA", "PRAVDA", "IGAZ", "DOĞRU", "ИСТИНА"}
	checkMarkCells      = []string{"✓", "✔", "✅", "☑"}
)

// isPresent knows "NA" and "NaT" only as data frames write them, because "Nat" is a name.
func isPresent(cell string) bool {
	return cell != "NA" && cell != "NaT" && !slices.Contains(nullCells, strings.ToLower(cell))
}

func isFalse(cell string) bool {
	return zeroPattern.MatchString(cell) || slices.Contains(falseCells, strings.ToLower(cell)) || slices.Contains(localizedFalseCells, cell)
}

func isTrue(cell string) bool {
	return slices.Contains(trueCells, strings.ToLower(cell)) || slices.Contains(localizedTrueCells, cell)
}

// isAffirmative also takes the cells that mean "yes" only under a column that has no other values than yes and no.
func isAffirmative(cell string) bool {
	return isTrue(cell) || strings.EqualFold(cell, "on") || cell == "1.0" || slices.Contains(checkMarkCells, cell)
}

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
