package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// redemptionColumn is a column of a coupon file that says whether the coupon has been redeemed.
type redemptionColumn struct {
	index      int
	isRedeemed func(cell string) bool
	name       string
	// isSpendable is nil unless the column can only be about redemptions, so that an unknown text in it may be a mark.
	isSpendable func(cell string) bool
}

const negatedRedemption = `(not|never)( yet| been)* (redeemed|used|spent|consumed)`

// usageRuleCellPattern matches a cell such as "1 per customer".
var usageRuleCellPattern = regexp.MustCompile(`(?i)^\d+ ?(x|uses?|times?)? per \D*$`)

// positiveNumberPattern matches a cell whose first number is above zero, such as "1 of 2" or "$0.50".
var positiveNumberPattern = regexp.MustCompile(`^[^\d-]*[0.,]*[1-9]`)

// The patterns match the result of joinWords.
var (
	redemptionNamePattern = regexp.MustCompile(`redeemed|redemption|\b(un|is|was|times|date|last|first|num)?used|\b(uses|usage|spent|consumed)\b|\b(use|usage|redeem) ?(count|date)\b|\bredeem ?(status|state|flag)\b`)
	// A column about how a coupon may be redeemed says nothing about whether it was.
	redemptionRulePattern = regexp.MustCompile(`\b(limit|max|maximum|min|minimum|allowed|per|be|deadline|until|before|expir\w*|starts?|ends?|period|window|` +
		`instructions?|terms|rules?|policy|restrictions?|valid)\b|^redemption (code|points|cost)$`)
	// These describe a rule, as in redemption_value, unless the name is about the past, as in redeemed_value.
	attributePattern = regexp.MustCompile(`\b(notes?|url|link|type|method|value|amount)\b`)
	// These have the word of a rule, but under them "yes" can only be about the past.
	pastPeriodPattern = regexp.MustCompile(`^((is|was|times) )?(redeemed|used) (before|(in|this|during)( this| the)? (period|window))$`)
	// Under these names any value is a mark, such as a person, even if the name also has the word of a rule.
	plainRedemptionPattern  = regexp.MustCompile(`^((is|times)? ?(redeemed|used) ?(by.*|at|on|date)?|(usage|redemption) ?count|redemptions)$|\b(redeemed|used) by\b`)
	unredeemedCellPattern   = regexp.MustCompile(`^(never|not yet|un(redeemed|used|spent|consumed)|` + negatedRedemption + `( yet)?)$`)
	negatedStatusPattern    = regexp.MustCompile(`\b(` + negatedRedemption + `|(to|can) be (redeemed|used))\b`)
	unredeemedPhrasePattern = regexp.MustCompile(`\b(` + negatedRedemption + `( yet)?|un(redeemed|used|spent|consumed)|(to|can) be (redeemed|used))\b`)
	negationPattern         = regexp.MustCompile(`\b(not|never|unused|unredeemed|remaining|left|available)\b`)
	amountNamePattern       = regexp.MustCompile(`\b(amount|value|total)\b|^spent$`)
	statusNamePattern       = regexp.MustCompile(`status$|\bstate$`)
	// Under these names, a cell that is no mark must match spendableCellPattern.
	strictNamePattern    = regexp.MustCompile(`^((coupon|code|last|first) )?(uses|usage|redemption|redeemed|used)( ?(status|state|flag))?$|\b(redemption|redeem|redeemed) ?(status|state)$|^(use|usage|redeem|redemption) (count|date)$`)
	spendableCellPattern = regexp.MustCompile(`^(active|available|valid|open|new|issued|sent|unclaimed|redeemable|unlimited|(single|multi|multiple|one time|one)( use)?)$`)
	redeemedCellPattern  = regexp.MustCompile(`\b(redeemed|used|spent|consumed)\b`)
)

func findRedemptionColumns(headerCells []string) (columns []redemptionColumn) {
	for index, cell := range headerCells {
		name, words := normalizeColumnName(cell), joinWords(cell)
		column := redemptionColumn{index: index, name: strings.TrimSpace(cell)}
		if strictNamePattern.MatchString(words) {
			column.isSpendable = isSpendableText
		}
		switch {
		case name == "redeemedbyorderid": // In Jorvik's exports, where "0", "no" and "null" are order IDs.
			column.isRedeemed = isNotEmpty
		case name == "orderid": // "NULL" may be an order ID or a database's empty cell.
			column.isRedeemed, column.isSpendable = isPresent, func(cell string) bool { return cell == "" }
		case statusNamePattern.MatchString(words):
			isFlag := redemptionNamePattern.MatchString(words)
			column.isRedeemed = func(cell string) bool { return isFlag && isTrue(cell) || isRedeemedStatus(cell) }
		case plainRedemptionPattern.MatchString(words) && !strings.Contains(words, " be "):
			column.isRedeemed = isRedemptionDetail
		case pastPeriodPattern.MatchString(words):
			column.isRedeemed = func(cell string) bool {
				return isRedemptionDetail(cell) && (isTrue(cell) || !strings.HasSuffix(words, "before"))
			}
		case !redemptionNamePattern.MatchString(words) || redemptionRulePattern.MatchString(words),
			attributePattern.MatchString(words) && !redeemedCellPattern.MatchString(words):
			continue
		case negationPattern.MatchString(words):
			column.isRedeemed, column.isSpendable = isFalse, hasRemainingUse
		case redeemedCellPattern.MatchString(words) && amountNamePattern.MatchString(words):
			column.isRedeemed = isNonzeroAmount
		case redeemedCellPattern.MatchString(words):
			column.isRedeemed = isRedemptionDetail
		default:
			column.isRedeemed = func(cell string) bool {
				return isSet(cell) && hasDigit(cell) && !usageRuleCellPattern.MatchString(cell) || isTrue(cell) || isRedeemedStatus(cell)
			}
		}
		columns = append(columns, column)
	}
	return columns
}

func isRedeemedStatus(cell string) bool {
	return redeemedCellPattern.MatchString(negatedStatusPattern.ReplaceAllString(joinWords(cell), ""))
}

// isNonzeroAmount ignores any currency. Accounting formats write zero as a dash.
func isNonzeroAmount(cell string) bool {
	return strings.ContainsAny(cell, "123456789") || isRedemptionDetail(cell) && !strings.ContainsAny(cell, "0-–—")
}

func isRedemptionDetail(cell string) bool {
	return isSet(cell) && !unredeemedCellPattern.MatchString(joinWords(cell))
}

func isSpendableText(cell string) bool {
	words := joinWords(cell)
	return !isRedemptionDetail(cell) || spendableCellPattern.MatchString(words) || slices.Contains(strings.Fields(words), "per") || negatedStatusPattern.MatchString(words)
}

// hasRemainingUse is for a column such as "unused" or "remaining_uses", under which "none" may mean 0.
func hasRemainingUse(cell string) bool {
	words := joinWords(cell)
	return !isPresent(cell) && words != "none" || isAffirmative(cell) || positiveNumberPattern.MatchString(cell) ||
		spendableCellPattern.MatchString(words) || unredeemedCellPattern.MatchString(words)
}

// checkRedemptionsAreClear is for a row without a mark. It refuses a cell that is not known as the absence of one.
func checkRedemptionsAreClear(columns []redemptionColumn, cells []string) error {
	for _, column := range columns {
		if column.isSpendable != nil && column.index < len(cells) && !column.isSpendable(cells[column.index]) {
			return fmt.Errorf(`column %q is %.40q, which does not show whether the coupon is redeemed; write "yes" or "no" under a column "redeemed", and delete this column`,
				column.name, cells[column.index])
		}
	}
	return nil
}

func isMarkedRedeemed(columns []redemptionColumn, cells []string) bool {
	return slices.ContainsFunc(columns, func(column redemptionColumn) bool {
		return column.index < len(cells) && column.isRedeemed(cells[column.index])
	})
}
