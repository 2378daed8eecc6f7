package csvimport

import (
	"regexp"
	"slices"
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
		`instructions?|terms|rules?|policy|restrictions?|notes?|url|link|type|method|value)\b|^redemption code$`)
	negationPattern     = regexp.MustCompile(`\b(not|never|unused|unredeemed|remaining|left)\b`)
	statusNamePattern   = regexp.MustCompile(`status$|\bstate$`)
	redeemedCellPattern = regexp.MustCompile(`\b(redeemed|used|spent|consumed)\b`)
)

func findRedemptionColumns(headerCells []string) (columns []redemptionColumn) {
	for index, cell := range headerCells {
		name, words := normalizeColumnName(cell), joinWords(cell)
		switch {
		case name == "redeemedbyorderid" || name == "orderid": // In Jorvik's exports, where "0" and "no" are order IDs.
			columns = append(columns, redemptionColumn{index, isNotEmpty})
		case statusNamePattern.MatchString(words):
			isFlag := redemptionNamePattern.MatchString(words)
			columns = append(columns, redemptionColumn{index, func(cell string) bool {
				status := joinWords(cell)
				return isFlag && isTrue(cell) || redeemedCellPattern.MatchString(status) && !negationPattern.MatchString(status)
			}})
		case !redemptionNamePattern.MatchString(words) || redemptionRulePattern.MatchString(words):
		case negationPattern.MatchString(words):
			columns = append(columns, redemptionColumn{index, isFalse})
		default:
			columns = append(columns, redemptionColumn{index, func(cell string) bool { return isSet(cell) && !negationPattern.MatchString(joinWords(cell)) }})
		}
	}
	return columns
}

func isMarkedRedeemed(columns []redemptionColumn, cells []string) bool {
	return slices.ContainsFunc(columns, func(column redemptionColumn) bool {
		return column.index < len(cells) && column.isRedeemed(cells[column.index])
	})
}
