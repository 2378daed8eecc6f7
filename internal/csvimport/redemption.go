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

// The patterns match the result of joinWords.
var (
	redemptionNamePattern = regexp.MustCompile(`redeemed|redemption|\b(un|is|was|times|date|last|first|num)?used|\b(uses|usage|spent|consumed)\b|\b(use|usage|redeem) ?(count|date)\b`)
	// A column about how a coupon may be redeemed says nothing about whether it was.
	redemptionRulePattern = regexp.MustCompile(`\b(limit|max|maximum|min|minimum|allowed|per|be|deadline|until|before|expir\w*|starts?|ends?|period|window|` +
		`instructions?|terms|rules?|policy|restrictions?|notes?|url|link|type|method|value|amount)\b|^redemption code$`)
	// Under these names any value is a mark, such as a person. Under the others, only a count, a date or a flag is.
	plainRedemptionPattern = regexp.MustCompile(`^((is|times)? ?(redeemed|used) ?(by.*|at|on|date)?|(usage|redemption) ?count|redemptions)$|\b(redeemed|used) by\b`)
	unredeemedCellPattern  = regexp.MustCompile(`(?i)^(never|not yet|(un|not |not yet |never )(used|redeemed))$`)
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
			columns = append(columns, redemptionColumn{index, func(cell string) bool { return isSet(cell) && !unredeemedCellPattern.MatchString(cell) }})
		case !redemptionNamePattern.MatchString(words) || redemptionRulePattern.MatchString(words):
		case negationPattern.MatchString(words):
			columns = append(columns, redemptionColumn{index, isFalse})
		default:
			columns = append(columns, redemptionColumn{index, func(cell string) bool {
				return isSet(cell) && hasDigit(cell) || isTrue(cell) || isRedeemedStatus(cell)
			}})
		}
	}
	return columns
}

func isRedeemedStatus(cell string) bool {
	status := joinWords(cell)
	return redeemedCellPattern.MatchString(status) && !unredeemedCellPattern.MatchString(status)
}

func isMarkedRedeemed(columns []redemptionColumn, cells []string) bool {
	return slices.ContainsFunc(columns, func(column redemptionColumn) bool {
		return column.index < len(cells) && column.isRedeemed(cells[column.index])
	})
}
