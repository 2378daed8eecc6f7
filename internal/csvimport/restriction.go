package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// restriction is a kind of column that can forbid a sale or a redemption, which a new row cannot express.
type restriction struct {
	schemas []Schema
	// namePattern matches the result of normalizeColumnName.
	namePattern  *regexp.Regexp
	isRestricted func(cell string) bool
	remedy       string
}

const (
	availabilityRemedy = "a new item is on sale at once; import it with stock 0 and without that column, then use `jorvik item set-availability` and `jorvik import adjustments`"
	inactiveRemedy     = "an imported row can be sold or redeemed at once; delete the row, or the column if it does not apply"
)

var restrictions = []restriction{
	{[]Schema{Items}, regexp.MustCompile(`^((sale)?(opens|closes|opening|closing)(at|on|date|time)?|(sale)?(open|close)(at|date|time)|sale(starts?|ends?)(at|on|date|time)?)(utc)?$`), isSet, availabilityRemedy},
	{[]Schema{Items}, regexp.MustCompile(`^(is|sale)?paused$`), isSet, availabilityRemedy},
	{[]Schema{Items, Coupons}, regexp.MustCompile(`^(is)?(active|enabled)$`), isFalse, inactiveRemedy},
	{[]Schema{Items, Coupons}, regexp.MustCompile(`^(is)?(inactive|disabled|revoked|void|voided|expired)$`), isSet, inactiveRemedy},
	{
		[]Schema{Items, Coupons}, regexp.MustCompile(`^(item|sale|coupon)?(status|state)$`),
		regexp.MustCompile(`(?i)^(paused|closed|inactive|disabled|revoked|void|voided|expired|cancell?ed)$`).MatchString, inactiveRemedy,
	},
}

type restrictionColumn struct {
	restriction
	index int
	name  string
}

func findRestrictionColumns(schema Schema, headerCells []string) (columns []restrictionColumn) {
	for index, cell := range headerCells {
		for _, kind := range restrictions {
			if slices.Contains(kind.schemas, schema) && kind.namePattern.MatchString(normalizeColumnName(joinWords(cell))) {
				columns = append(columns, restrictionColumn{kind, index, strings.TrimSpace(cell)})
			}
		}
	}
	return columns
}

func checkRestrictions(columns []restrictionColumn, cells []string) error {
	for _, column := range columns {
		if column.index < len(cells) && column.isRestricted(cells[column.index]) {
			return fmt.Errorf("column %q is %.40q, but %s", column.name, cells[column.index], column.remedy)
		}
	}
	return nil
}
