package csvimport

import (
	"regexp"
	"slices"
	"strings"
)

// redemptionColumn is a column of a coupon file that says whether the coupon has been redeemed.
type redemptionColumn struct {
	index      int
	isRedeemed func(cell string) bool
}

const negatedRedemption = `(not|never)( yet| been)* (redeemed|used|spent|consumed)`

// usageRuleCellPattern matches a cell such as "1 per customer".
var usageRuleCellPattern = regexp.MustCompile(`(?i)^\d+ ?(x|uses?|times?)? per \D*$`)

// The patterns match the result of joinWords.
var (
	redemptionNamePattern = regexp.MustCompile(`redeemed|redemption|\b(un|is|was|times|date|last|first|num)?used|\b(uses|usage|spent|consumed)\b|\b(use|usage|redeem) ?(count|date)\b`)
	// A column about how a coupon may be redeemed says nothing about whether it was.
	redemptionRulePattern = regexp.MustCompile(`\b(limit|max|maximum|min|minimum|allowed|per|be|deadline|until|before|expir\w*|starts?|ends?|period|window|` +
		`instructions?|terms|rules?|policy|restrictions?|notes?|url|link|type|method|value|amount|valid)\b|^redemption (code|points|cost)$`)
	// Under these names any value is a mark, such as a person, even if the name also has the word of a rule.
	plainRedemptionPattern = regexp.MustCompile(`^((is|times)? ?(redeemed|used) ?(by.*|at|on|date)?|(usage|redemption) ?count|redemptions)$|\b(redeemed|used) by\b`)
	unredeemedCellPattern  = regexp.MustCompile(`^(never|not yet|un(redeemed|used|spent|consumed)|` + negatedRedemption + `( yet)?)$`)
	negatedStatusPattern   = regexp.MustCompile(`\b(` + negatedRedemption + `|(to|can) be (redeemed|used))\b`)
	negationPattern        = regexp.MustCompile(`\b(not|never|unused|unredeemed|remaining|left|available)\b`)
	statusNamePattern      = regexp.MustCompile(`status$|\bstate$`)
	redeemedCellPattern    = regexp.MustCompile(`\b(redeemed|used|spent|consumed)\b`)
)

func findRedemptionColumns(headerCells []string) (columns []redemptionColumn) {
	for index, cell := range headerCells {
		name, words := normalizeColumnName(cell), joinWords(cell)
		switch {
		case name == "redeemedbyorderid" || name == "orderid": // In Jorvik's exports, where "0" and "no" are order IDs.
			columns = append(columns, redemptionColumn{index, isNotEmpty})
		case statusNamePattern.MatchString(words):
			isFlag := redemptionNamePattern.MatchString(words)
			columns = append(columns, redemptionColumn{index, func(cell string) bool { return isFlag && isTrue(cell) || isRedeemedStatus(cell) }})
		case plainRedemptionPattern.MatchString(words) && !strings.Contains(words, " be "):
			columns = append(columns, redemptionColumn{index, isRedemptionDetail})
		case !redemptionNamePattern.MatchString(words) || redemptionRulePattern.MatchString(words):
		case negationPattern.MatchString(words):
			columns = append(columns, redemptionColumn{index, isFalse})
		case redeemedCellPattern.MatchString(words):
			columns = append(columns, redemptionColumn{index, isRedemptionDetail})
		default:
			columns = append(columns, redemptionColumn{index, func(cell string) bool {
				return isSet(cell) && hasDigit(cell) && !usageRuleCellPattern.MatchString(cell) || isTrue(cell) || isRedeemedStatus(cell)
			}})
		}
	}
	return columns
}

func isRedeemedStatus(cell string) bool {
	return redeemedCellPattern.MatchString(negatedStatusPattern.ReplaceAllString(joinWords(cell), ""))
}

func isRedemptionDetail(cell string) bool {
	return isSet(cell) && !unredeemedCellPattern.MatchString(joinWords(cell))
}

func isMarkedRedeemed(columns []redemptionColumn, cells []string) bool {
	return slices.ContainsFunc(columns, func(column redemptionColumn) bool {
		return column.index < len(cells) && column.isRedeemed(cells[column.index])
	})
}
