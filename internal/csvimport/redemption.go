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

var (
	redemptionFlagPattern = regexp.MustCompile(`^((is|times)?(redeemed|used)(by.*|at|on|date)?\??|(usage|redemption)count|redemptions)$`)
	falseCells            = []string{"", "-", "0", "0.0", "f", "false", "n", "no", "n/a", "nan", "none", "null", `\n`}
)

// findRedemptionColumns takes the normalized names of a header.
func findRedemptionColumns(names []string) (columns []redemptionColumn) {
	for index, name := range names {
		switch {
		case name == "redeemedbyorderid" || name == "orderid": // In Jorvik's exports, where "0" and "no" are order IDs.
			columns = append(columns, redemptionColumn{index, isNotEmpty})
		case redemptionFlagPattern.MatchString(name):
			columns = append(columns, redemptionColumn{index, func(cell string) bool {
				return !slices.Contains(falseCells, strings.ToLower(cell))
			}})
		case name == "status" || name == "state":
			columns = append(columns, redemptionColumn{index, func(cell string) bool {
				return strings.EqualFold(cell, "redeemed") || strings.EqualFold(cell, "used")
			}})
		}
	}
	return columns
}

func isMarkedRedeemed(columns []redemptionColumn, cells []string) bool {
	return slices.ContainsFunc(columns, func(column redemptionColumn) bool {
		return column.index < len(cells) && column.isRedeemed(cells[column.index])
	})
}
