package csvimport

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	nullCells   = []string{"", "-", "--", "---", "–", "—", "#n/a", "n/a", "nan", "none", "null", `\n`}
	falseCells  = []string{"f", "false", "n", "no", "nein", "non", "off", "✗", "✘", "❌", "☐", "unchecked"}
	zeroPattern = regexp.MustCompile(`^0([.,]0+)?$`)
	// zeroDatePattern matches MySQL's substitute for a NULL date.
	zeroDatePattern = regexp.MustCompile(`^(0000[-/.]00[-/.]00|00[-/.]00[-/.]0000)([ T][0:.]+Z?)?$`)
	onePattern      = regexp.MustCompile(`^1[.,]00?$`)
	trueCells       = []string{"1", "t", "true", "x", "y", "yes", "ja", "oui", "sí"}
	// Localized spreadsheets and their users write a boolean as one of these. Some are also names.
	localizedFalseCells = []string{
		"FALSCH", "FAUX", "FALSO", "ONWAAR", "FALSKT", "FALSK", "USANN", "EPÄTOSI", "FAŁSZ", "NEPRAVDA", "HAMIS", "YANLIŞ", "ЛОЖЬ",
		"NEE", "NEI", "NEJ", "NIE", "NÃO", "НЕТ", "否",
	}
	localizedTrueCells = []string{
		"WAHR", "VRAI", "VERDADERO", "VERDADEIRO", "VERO", "WAAR", "SANT", "SAND", "SANN", "TOSI", "PRAWDA", "PRAVDA", "IGAZ", "DOĞRU", "ИСТИНА",
		"SI", "SÌ", "SIM", "TAK", "ДА", "是",
	}
	checkMarkCells = []string{"✓", "✔", "✅", "☑", "checked"}
)

// emojiSelector follows a symbol such as U+2714 when an emoji keyboard types it.
const emojiSelector = "\ufe0f"

// isPresent knows "NA" and "NaT" only as data frames write them, because "Nat" is a name.
func isPresent(cell string) bool {
	return cell != "NA" && cell != "NaT" && !slices.Contains(nullCells, strings.ToLower(cell)) && !zeroDatePattern.MatchString(cell)
}

func isFalse(cell string) bool {
	return zeroPattern.MatchString(cell) || slices.Contains(falseCells, normalizeFlag(cell)) || isLocalizedFalse(cell)
}

func isLocalizedFalse(cell string) bool {
	return slices.Contains(localizedFalseCells, strings.ToUpper(cell))
}

func isTrue(cell string) bool {
	return slices.Contains(trueCells, normalizeFlag(cell)) || slices.Contains(localizedTrueCells, strings.ToUpper(cell))
}

// isAffirmative also takes the cells that mean "yes" only under a column that has no other values than yes and no.
func isAffirmative(cell string) bool {
	return isTrue(cell) || strings.EqualFold(cell, "on") || onePattern.MatchString(cell) || slices.Contains(checkMarkCells, normalizeFlag(cell))
}

func normalizeFlag(cell string) string {
	return strings.ToLower(strings.TrimSuffix(cell, emojiSelector))
}

// normalizePhrase converts "In stock", "IN_STOCK" and "(in-stock)" to "instock". It keeps digits and symbols.
func normalizePhrase(cell string) string {
	return strings.Map(func(r rune) rune {
		if strings.ContainsRune("(),./–—", r) {
			return -1
		}
		return r
	}, normalizeColumnName(cell))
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
