package csvimport

import (
	"regexp"
	"strings"
)

// redemptionState is what one cell says about a coupon.
type redemptionState int

const (
	// stateUnknown refuses the file, unless another cell of the row is stateRedeemed.
	stateUnknown redemptionState = iota
	stateUnredeemed
	stateRedeemed
)

// cellClassifier derives stateUnredeemed and stateRedeemed from the whole cell, never from a substring.
type cellClassifier func(cell string) redemptionState

const (
	unredeemedPhrase = `un` + redeemedWord + `|(not|never)(yet|been)*` + redeemedWord + `(yet)?`
	spendablePhrase  = unredeemedPhrase + `|(to|can)be(redeemed|used)|active|available|valid|open|new|issued|sent|unclaimed|redeemable|unlimited|nolimit|∞|` +
		`(single|multi|multiple|onetime)(use)?|oneuse`
	usageRulePhrase = `(\d+|one|once)(x|uses?|times?)?per(customer|user|shopper|person|account|household|order|day|week|month|year)`
)

// These patterns match a cell as normalizePhrase returns it.
var (
	unredeemedCellPattern = regexp.MustCompile(`^(never|notyet|` + unredeemedPhrase + `)$`)
	spendableCellPattern  = regexp.MustCompile(`^(` + spendablePhrase + `)+$`)
	usageRuleCellPattern  = regexp.MustCompile(`^(` + usageRulePhrase + `)$`)
	redeemedCellPattern   = regexp.MustCompile(`^((fully|partially|partly|already|is)?` + redeemedWord + `(up)?|full)$`)
)

// These patterns match an unchanged cell.
var (
	// countPattern matches "2", "1,500.50" and "0 of 1". Group 1 is the count without its exponent or limit.
	countPattern = regexp.MustCompile(`(?i)^(\d+(?:[.,'\pZ]\d{3})*(?:[.,]\d+)?)(?:E[+-]\d+| ?(?:x|times?|uses?)| ?(?:/|of|out of) ?(?:\d+|∞|unlimited))?$`)
	// redeemedTextPattern matches "Used" and "redeemed on 5 Jan", but not "Used books".
	redeemedTextPattern = regexp.MustCompile(`(?i)^((fully|partially|partly|already) )?(redeemed\b|(used|spent|consumed)( up|\W*|( on| at)?\W+\d.*)$)`)
	// unknownValuePattern matches a failed formula, a list of one null, and words in brackets that a program may have written for an empty cell.
	unknownValuePattern = regexp.MustCompile(`^(?i:` + formulaErrorExpression + `|#NV|[\[{]null[\]}])$|^[(<][\pL ]+[)>]$`)
	// amountPattern matches a number or an accounting format's dash for 0, in group 1, with a currency.
	amountPattern = regexp.MustCompile(`^(?:[A-Z]{0,2}\p{Sc}|[A-Z]{3}|kr\.?)?\pZ*(-?[\d.,'\pZ]*\d|[-–—])\pZ*(?:\p{Sc}|[A-Z]{3}|kr\.?|zł|Kč|Ft|lei|руб\.?|円|元)?$`)
)

// trimCurrency returns cell unchanged unless it is an amount.
func trimCurrency(cell string) string {
	match := amountPattern.FindStringSubmatch(cell)
	switch {
	case match == nil || match[1] == cell:
		return cell
	case !hasDigit(match[1]):
		return "0"
	}
	return match[1]
}

// classifyCount returns zeroState or positiveState for a count, and otherwise stateUnknown.
func classifyCount(cell string, zeroState, positiveState redemptionState) redemptionState {
	match := countPattern.FindStringSubmatch(cell)
	switch {
	case match == nil:
		return stateUnknown
	case strings.ContainsAny(match[1], "123456789"):
		return positiveState
	}
	return zeroState
}

// classifyExportedOrderID is for Jorvik's exports, where "0", "no" and "null" are order IDs.
func classifyExportedOrderID(cell string) redemptionState {
	if cell == "" {
		return stateUnredeemed
	}
	return stateRedeemed
}

// classifyOrderID returns stateUnknown for "NULL", which may be an order ID or a database's empty cell.
func classifyOrderID(cell string) redemptionState {
	if cell != "" && !isPresent(cell) {
		return stateUnknown
	}
	return classifyExportedOrderID(cell)
}

// classifyDetail is for a column such as "redeemed_by", whose values are arbitrary. "Faux" is a name there,
// and a date may be a deadline.
func classifyDetail(cell string) redemptionState {
	hasBrackets := strings.ContainsAny(cell, "(<")
	isName := isLocalizedFalse(cell) && cell != strings.ToUpper(cell)
	if !isName && isAbsenceOfRedemption(cell) || cell == "[]" || cell == "{}" || hasBrackets && !isPresent(strings.Trim(cell, "()<>")) {
		return stateUnredeemed
	}
	if timestampPattern.MatchString(cell) || unknownValuePattern.MatchString(cell) {
		return stateUnknown
	}
	return stateRedeemed
}

func isAbsenceOfRedemption(cell string) bool {
	return !isSet(cell) && !unknownValuePattern.MatchString(cell) || unredeemedCellPattern.MatchString(normalizePhrase(cell))
}

// classifyRedemption is for a flag, a count or a date of redemptions.
func classifyRedemption(cell string) redemptionState {
	switch {
	case isAbsenceOfRedemption(cell):
		return stateUnredeemed
	case isTrue(cell) || redeemedCellPattern.MatchString(normalizePhrase(cell)) || isRedemptionDate(cell):
		return stateRedeemed
	}
	return classifyCount(cell, stateUnredeemed, stateRedeemed)
}

// classifyRedeemedFlag is for a column such as "used".
func classifyRedeemedFlag(cell string) redemptionState {
	if isAffirmative(cell) {
		return stateRedeemed
	}
	return classifyRedemption(cell)
}

// classifyRedeemedAmount is for a column such as "redeemed_amount". A ledger writes the amount as a debit.
func classifyRedeemedAmount(cell string) redemptionState {
	return classifyRedeemedFlag(strings.TrimPrefix(cell, "-"))
}

// classifyUsage is for a column such as "usage" or "redemption_status", which may also hold a status or a rule.
func classifyUsage(cell string) redemptionState {
	if phrase := normalizePhrase(cell); spendableCellPattern.MatchString(phrase) || usageRuleCellPattern.MatchString(phrase) {
		return stateUnredeemed
	}
	return classifyRedemption(cell)
}

// classifyCountOrLimit is for a column such as "uses", under which a number above 0 may be the permitted one.
func classifyCountOrLimit(cell string) redemptionState {
	if state := classifyUsage(cell); state != stateRedeemed || !countPattern.MatchString(cell) || strings.Contains(cell, "/") || strings.Contains(cell, "of") {
		return state
	}
	return stateUnknown
}

// isBlank excludes "none" and an accounting format's dash, which may mean 0, and the "#N/A" of a failed lookup.
func isBlank(cell string) bool {
	return !isPresent(cell) && !strings.EqualFold(cell, "none") && !strings.ContainsAny(cell, "-–—#") || zeroDatePattern.MatchString(cell)
}

// classifyRemainder is for a column such as "remaining_uses".
func classifyRemainder(cell string) redemptionState {
	switch {
	case isFalse(cell):
		return stateRedeemed
	case isBlank(cell), isAffirmative(cell), spendableCellPattern.MatchString(normalizePhrase(cell)):
		return stateUnredeemed
	}
	return classifyCount(cell, stateUnknown, stateUnredeemed)
}

// classifyUnusedFlag is for a column such as "unused", under which an empty cell may be the opposite of "x".
func classifyUnusedFlag(cell string) redemptionState {
	if !isPresent(cell) {
		return stateUnknown
	}
	return classifyRemainder(cell)
}

// classifyValidity is for a column such as "valid" or "balance", which cannot tell a redeemed coupon from a revoked one.
func classifyValidity(cell string) redemptionState {
	if classifyRemainder(cell) == stateUnredeemed {
		return stateUnredeemed
	}
	return stateUnknown
}

// classifyStateWord is for a column whose meaning is not certain, such as "Used/Unused" or "Customer total spent".
// A flag, a count or a date could mean either state there.
func classifyStateWord(cell string) redemptionState {
	switch phrase := normalizePhrase(cell); {
	case !isPresent(cell) && !strings.EqualFold(cell, "none"), spendableCellPattern.MatchString(phrase):
		return stateUnredeemed
	case redeemedCellPattern.MatchString(phrase) && phrase != "full":
		return stateRedeemed
	}
	return stateUnknown
}

// classifyUncertainRemainder is classifyStateWord for a column such as "Remaining", under which a dash may mean 0.
func classifyUncertainRemainder(cell string) redemptionState {
	if !isPresent(cell) && !isBlank(cell) {
		return stateUnknown
	}
	return classifyStateWord(cell)
}

// classifyGeneralStatus is for a column such as "status" or "email_status". Text that does not mention
// a redemption is left to checkRestrictionsAreClear.
func classifyGeneralStatus(cell string) redemptionState {
	phrase := normalizePhrase(cell)
	switch {
	case !redeemedWordPattern.MatchString(joinWords(cell)) || couponStatusPattern.MatchString(phrase):
		return stateUnredeemed
	case redeemedCellPattern.MatchString(phrase):
		return stateRedeemed
	}
	return stateUnknown
}
