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
	// isPermitted is nil if every cell that is not restricted permits use. Otherwise a cell that is neither refuses the file.
	isPermitted func(cell string) bool
	remedy      string
}

const (
	availabilityRemedy = "a new item is on sale at once; import it with stock 0 and without that column, then use `jorvik item set-availability` and `jorvik import adjustments`"
	inactiveRemedy     = "an imported row can be sold or redeemed at once; delete the row, or the column if it does not apply"
)

var restrictions = []restriction{
	{[]Schema{Items}, regexp.MustCompile(`^((sale)?(opens|closes|opening|closing)(at|on|date|time)?|(sale)?(open|close)(at|date|time)|sale(starts?|ends?)(at|on|date|time)?)(utc)?$`), isSet, nil, availabilityRemedy},
	{[]Schema{Items}, regexp.MustCompile(`^(is|sale)?paused$`), isSet, nil, availabilityRemedy},
	{[]Schema{Items, Coupons}, regexp.MustCompile(`^(is)?(active|enabled)$`), isFalse, isPermittingFlag, inactiveRemedy},
	{[]Schema{Items, Coupons}, regexp.MustCompile(`^(is)?(inactive|disabled|revoked|void|voided|expired)$`), isSet, nil, inactiveRemedy},
	{[]Schema{Items, Coupons}, regexp.MustCompile(`^state$`), restrictingStatusPattern.MatchString, isPermittingStatusOrRegion, inactiveRemedy},
	{
		[]Schema{Items, Coupons}, regexp.MustCompile(`^(status|(item|product|sku|sale|coupon|voucher|promo|discount|code)(code)?(status|state))$`),
		restrictingStatusPattern.MatchString, isPermittingStatus, inactiveRemedy,
	},
}

var (
	restrictingStatusPattern = regexp.MustCompile(`(?i)^(paused|closed|inactive|disabled|revoked|void|voided|expired|cancell?ed)$`)
	// permittingStatusPattern matches the result of joinWords. An item without stock is restricted by that stock.
	permittingStatusPattern = regexp.MustCompile(`^(enabled|live|published|ok|(on|for) sale|(in|low|out of) stock|sold out|used|refurbished)$`)
	// regionCodePattern matches a value such as "CA" under "state".
	regionCodePattern = regexp.MustCompile(`^[A-Z]{2}$`)
)

func isPermittingFlag(cell string) bool {
	return !isPresent(cell) || isAffirmative(cell) || strings.EqualFold(cell, "active") || strings.EqualFold(cell, "enabled")
}

func isPermittingStatusOrRegion(cell string) bool {
	return isPermittingStatus(cell) || regionCodePattern.MatchString(cell) && !isFalse(cell)
}

// isPermittingStatus accepts "Active - not used yet", but not "Expired - not used yet".
func isPermittingStatus(cell string) bool {
	if isPermittingFlag(cell) {
		return true
	}
	words := joinWords(cell)
	remainder := strings.TrimSpace(unredeemedPhrasePattern.ReplaceAllString(words, ""))
	return words != "" && remainder == "" || unredeemedCellPattern.MatchString(words) ||
		spendableCellPattern.MatchString(remainder) || permittingStatusPattern.MatchString(remainder)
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

// checkRestrictionsAreClear refuses a cell that is known neither to forbid use nor to permit it.
func checkRestrictionsAreClear(columns []restrictionColumn, cells []string) error {
	for _, column := range columns {
		if column.index < len(cells) && column.isPermitted != nil && !column.isPermitted(cells[column.index]) {
			return fmt.Errorf(`column %q is %.40q, which does not show whether the row may be sold or redeemed; write "active", delete the row, or delete the column if it does not apply`,
				column.name, cells[column.index])
		}
	}
	return nil
}
