package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// redemptionColumn is a column of a coupon file that says whether the coupon has been redeemed.
type redemptionColumn struct {
	index    int
	name     string
	classify cellClassifier
}

const (
	redeemedWord = `(redeemed|used|spent|consumed)`
	// negatedWord replaces each match of negatedWordPattern in a column name.
	negatedWord    = "unused"
	redemptionNoun = `(uses|usages?|redemptions?)`
	// nameQualifier is a word that does not change what a column is about.
	nameQualifier = `(is|was|has|been|yet|times|num|number|no|nr|of|total|count|cnt|qty|quantity|current|lifetime|successful|actual|made|customer|user|coupons?|codes?|vouchers?|promo|discount|gift|card|flag|status|state|yes|y|n)`
	timeQualifier = `(date|time|datetime|timestamp|ts|at|on|utc|last|latest|first|so far|to date|today|this|week|month|year)`
)

// The patterns match a column name as joinWords returns it.
var (
	redeemedWordPattern = regexp.MustCompile(`redeemed|\b(is|was|times|date|last|first|num)?used|\b(spent|consumed)\b`)
	// A column about how a coupon may be redeemed says nothing about whether it was.
	redemptionRulePattern = regexp.MustCompile(`\b(limit|max|maximum|min|minimum|allowed|per|be|deadline|until|before|expir\w*|starts?|ends?|period|window|` +
		`instructions?|terms|rules?|policy|restrictions?|valid)\b|\b(redemption|usage) code$`)
	// These have the word of a rule, but under them "yes" can only be about the past.
	pastPeriodPattern = regexp.MustCompile(`^((is|was|times) )?(redeemed|used) (before|(in|this|during)( this| the)? (period|window))$`)
	// Under these names any value is a mark, such as a person, even if the name also has the word of a rule.
	detailNamePattern = regexp.MustCompile(`^(is|times)? ?(redeemed|used) ?by.*$|\b(redeemed|used) by\b|^redemption ((order|user|customer|email)( id| number| no)?|id)$|` +
		`^(redeemed|used)( in| on| at| for| with)? (email|order|customer|user|shopper|account|store|location|channel)( id| number| name)?$`)
	usageNamePattern = regexp.MustCompile(`^((` + nameQualifier + `|` + timeQualifier + `) ?)*` + redemptionNoun + `( ?(` + nameQualifier + `|` + timeQualifier + `))*$|` +
		`^(.* )?(use|redeem|` + redemptionNoun + `) ?(count|date|timestamp|status|state|flag)( ` + nameQualifier + `| ` + timeQualifier + `)*$`)
	negationPattern      = regexp.MustCompile(`\b(not|never|unused|unredeemed|remaining|left|available)\b`)
	negatedWordPattern   = regexp.MustCompile(`\b(is)?(not|never|non|un)( ?(yet|been))* ?` + redeemedWord + `\b`)
	remainderNamePattern = regexp.MustCompile(`^((` + nameQualifier + `|` + redemptionNoun + `|(un)?` + redeemedWord + `|use|not|never|still|remaining|left|available|for|amount|value|balance|points)( |$))+$`)
	remainderNounPattern = regexp.MustCompile(`\b(use|` + redemptionNoun + `|(un)?` + redeemedWord + `)\b`)
	amountNamePattern    = regexp.MustCompile(`\b(amount|value|total|balance)\b|^spent$`)
	statusNamePattern    = regexp.MustCompile(`status$|\bstate$|^status .*\b` + redeemedWord + `\b`)
)

func findRedemptionColumns(headerCells []string) (columns []redemptionColumn) {
	for index, cell := range headerCells {
		if classify := selectClassifier(cell); classify != nil {
			columns = append(columns, redemptionColumn{index, strings.TrimSpace(cell), classify})
		}
	}
	return columns
}

// selectClassifier returns nil if columnName does not say whether a coupon has been redeemed.
func selectClassifier(columnName string) cellClassifier {
	name, words := normalizeColumnName(columnName), negatedWordPattern.ReplaceAllString(joinWords(columnName), negatedWord)
	hasRedeemedWord, isUsageName := redeemedWordPattern.MatchString(words), usageNamePattern.MatchString(words)
	classify := classifyRedeemedFlag
	switch {
	case name == "redeemedbyorderid":
		return classifyExportedOrderID
	case name == "orderid":
		return classifyOrderID
	case detailNamePattern.MatchString(words) && !strings.Contains(words, " be "):
		return classifyDetail
	case pastPeriodPattern.MatchString(words):
		if strings.HasSuffix(words, "before") {
			return classifyFlagOrDeadline
		}
	case negationPattern.MatchString(words):
		if hasBothStates(words) {
			return classifyStateWord
		}
		if !remainderNamePattern.MatchString(words) || !remainderNounPattern.MatchString(words) {
			return nil
		}
		classify = classifyRemainder
	case statusNamePattern.MatchString(words):
		if hasRedeemedWord || isUsageName {
			return classifyUsage
		}
		return classifyGeneralStatus
	case redemptionRulePattern.MatchString(words):
		return nil
	case isUsageName:
		return classifyUsage
	case !hasRedeemedWord:
		return nil
	}
	if amountNamePattern.MatchString(words) {
		return func(cell string) redemptionState { return classify(trimCurrency(cell)) }
	}
	return classify
}

// hasBothStates reports whether the words of a name with a negation also name a redemption, as in "Uses (0 = unused)" or "Used or not".
func hasBothStates(words string) bool {
	if otherWords := strings.ReplaceAll(words, negatedWord, ""); otherWords != words {
		return remainderNounPattern.MatchString(otherWords)
	}
	return redeemedWordPattern.MatchString(words) && !redemptionRulePattern.MatchString(words)
}

// checkRedemptionsAreClear is for a row without a mark. It refuses a cell that is not known as the absence of one.
func checkRedemptionsAreClear(columns []redemptionColumn, cells []string) error {
	for _, column := range columns {
		if column.index < len(cells) && column.classify(cells[column.index]) == stateUnknown {
			return fmt.Errorf(`column %q is %.40q, which does not show whether the coupon is redeemed; write "redeemed" or "unused" under a column "status" instead, or delete the column if it does not apply`,
				column.name, cells[column.index])
		}
	}
	return nil
}

func isMarkedRedeemed(columns []redemptionColumn, cells []string) bool {
	return slices.ContainsFunc(columns, func(column redemptionColumn) bool {
		return column.index < len(cells) && column.classify(cells[column.index]) == stateRedeemed
	})
}
