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
	// An item's "state" is usually a region or a condition, while a coupon's may say that it is spent.
	{[]Schema{Items}, stateColumnPattern, restrictingStatusPattern.MatchString, nil, inactiveRemedy},
	{[]Schema{Coupons}, stateColumnPattern, restrictingStatusPattern.MatchString, isCouponStatusOrRegion, inactiveRemedy},
	{[]Schema{Items}, statusColumnPattern, restrictingStatusPattern.MatchString, isPermittingItemStatus, inactiveRemedy},
	{[]Schema{Coupons}, statusColumnPattern, restrictingStatusPattern.MatchString, isPermittingCouponStatus, inactiveRemedy},
}

const enabledPhrase = `active|activated|enabled|available|live|publish|published|approved|ready|ok|aktiv|actif|activo|ativo|attivo|actief`

var (
	stateColumnPattern       = regexp.MustCompile(`^state$`)
	statusColumnPattern      = regexp.MustCompile(`^(status(code)?|(item|product|sku|sale|coupon|voucher|promo|discount|code|current|(gift)?card)(code)?(status|state))$`)
	restrictingStatusPattern = regexp.MustCompile(`(?i)^(paused|closed|inactive|not active|disabled|revoked|void|voided|expired|cancell?ed|` +
		`deactivated|blocked|suspended|archived|deleted|draft|discontinued|unavailable|on hold|off|false)$`)
	// regionCodePattern matches a value such as "CA" under "state".
	regionCodePattern = regexp.MustCompile(`^([A-Z]{2}|ACT|NSW|QLD|TAS|VIC)$`)
)

// These patterns match a cell as normalizePhrase returns it.
var (
	enabledCellPattern = regexp.MustCompile(`^(` + enabledPhrase + `)$`)
	// An item without stock is restricted by that stock.
	itemStatusPattern = regexp.MustCompile(`^(` + enabledPhrase + `|` + spendablePhrase + `|(on|for)sale|(in|low|outof)stock|soldout|preorder|(on)?backorder|` +
		`listed|online|visible|current|sellable|clearance|limited|used|likenew|refurbished)+$`)
	couponStatusPattern = regexp.MustCompile(`^(` + enabledPhrase + `|` + spendablePhrase + `|notyet|created|generated|(un)?assigned|distributed|printed|emailed)+$`)
	regionNamePattern   = regexp.MustCompile(`^(alabama|alaska|arizona|arkansas|california|colorado|connecticut|delaware|florida|georgia|hawaii|idaho|illinois|` +
		`indiana|iowa|kansas|kentucky|louisiana|maine|maryland|massachusetts|michigan|minnesota|mississippi|missouri|montana|nebraska|nevada|` +
		`new(hampshire|jersey|mexico|york)|(north|south)(carolina|dakota)|ohio|oklahoma|oregon|pennsylvania|rhodeisland|tennessee|texas|utah|` +
		`vermont|(west)?virginia|washington|wisconsin|wyoming|districtofcolumbia)$`)
)

func isPermittingFlag(cell string) bool {
	return !isPresent(cell) || isAffirmative(cell) || enabledCellPattern.MatchString(normalizePhrase(cell))
}

func isPermittingItemStatus(cell string) bool {
	return isPermittingFlag(cell) || itemStatusPattern.MatchString(normalizePhrase(cell))
}

// isPermittingCouponStatus accepts "Active - not used yet", but not "Expired - not used yet".
func isPermittingCouponStatus(cell string) bool {
	return isPermittingFlag(cell) || couponStatusPattern.MatchString(normalizePhrase(cell))
}

func isCouponStatusOrRegion(cell string) bool {
	return isPermittingCouponStatus(cell) || regionCodePattern.MatchString(cell) && !isFalse(cell) || regionNamePattern.MatchString(normalizePhrase(cell))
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
