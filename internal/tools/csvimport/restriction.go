package csvimport

import (
	"fmt"
	"regexp"
	"strings"
)

// restriction is a kind of column of an item or account file that can forbid a sale, which a new row cannot express.
type restriction struct {
	// namePattern matches the result of normalizeColumnName.
	namePattern  *regexp.Regexp
	isRestricted func(cell string) bool
	// isPermitted is nil if every cell that is not restricted permits use. Otherwise a cell that is neither refuses the file.
	isPermitted func(cell string) bool
	remedy      string
}

const (
	availabilityRemedy = "a new item is on sale at once; import it with stock 0 and without that column, then use `jorvik item set-availability` and `jorvik import adjustments`"
	inactiveRemedy     = "an imported item can be sold at once; delete the row, or the column if it does not apply"
	blockRemedy        = "a new account can order at once; delete the row, or import it without that column and then run `jorvik account block`"
)

// blockRestriction applies only beside Accounts.ExportColumn, because other files may mean an amount by that name.
var blockRestriction = restriction{regexp.MustCompile(`^blocked$`), isSet, nil, blockRemedy}

var itemRestrictions = []restriction{
	{regexp.MustCompile(`^((sale)?(opens|closes|opening|closing)(at|on|date|time)?|` +
		`(sale)?(open|close)(at|date|time)|sale(starts?|ends?)(at|on|date|time)?)(utc)?$`), isSet, nil, availabilityRemedy},
	{regexp.MustCompile(`^(is|sale)?paused$`), isSet, nil, availabilityRemedy},
	{regexp.MustCompile(`^(is)?(active|enabled)$`), isFalse, isPermittingFlag, inactiveRemedy},
	{regexp.MustCompile(`^(is)?(inactive|disabled|revoked|void|voided|expired)$`), isSet, nil, inactiveRemedy},
	// "state" is usually a region or a condition, so an unknown word is accepted.
	{stateColumnPattern, restrictingStatusPattern.MatchString, nil, inactiveRemedy},
	{statusColumnPattern, restrictingStatusPattern.MatchString, isPermittingItemStatus, inactiveRemedy},
}

const enabledPhrase = `active|activated|enabled|available|live|publish|published|approved|ready|ok|aktiv|actif|activo|ativo|attivo|actief`

var (
	stateColumnPattern       = regexp.MustCompile(`^state$`)
	statusColumnPattern      = regexp.MustCompile(`^(status(code)?|(item|product|sku|sale|code|current)(code)?(status|state))$`)
	restrictingStatusPattern = regexp.MustCompile(`(?i)^(paused|closed|inactive|not active|disabled|revoked|void|voided|expired|cancell?ed|` +
		`deactivated|blocked|suspended|archived|deleted|draft|discontinued|unavailable|on hold|off|false)$`)
)

// These patterns match a cell as normalizePhrase returns it.
var (
	enabledCellPattern = regexp.MustCompile(`^(` + enabledPhrase + `)$`)
	// An item without stock is restricted by that stock.
	itemStatusPattern = regexp.MustCompile(`^(` + enabledPhrase + `|valid|open|new|unused|unlimited|(on|for)sale|(in|low|outof)stock|soldout|preorder|(on)?backorder|` +
		`listed|online|visible|current|sellable|clearance|limited|used|likenew|refurbished)+$`)
)

func isPermittingFlag(cell string) bool {
	return !isPresent(cell) || isAffirmative(cell) || enabledCellPattern.MatchString(normalizePhrase(cell))
}

func isPermittingItemStatus(cell string) bool {
	return isPermittingFlag(cell) || itemStatusPattern.MatchString(normalizePhrase(cell))
}

type restrictionColumn struct {
	restriction
	index int
	name  string
}

func findRestrictionColumns(schema Schema, headerCells []string) (columns []restrictionColumn) {
	var restrictions []restriction
	if schema == Items {
		restrictions = itemRestrictions
	} else if schema == Accounts && containsColumn(headerCells, Accounts.ExportColumn) {
		restrictions = []restriction{blockRestriction}
	}
	for index, cell := range headerCells {
		for _, kind := range restrictions {
			if kind.namePattern.MatchString(normalizeColumnName(joinWords(cell))) {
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
		if column.isPermitted != nil && !column.isPermitted(cells[column.index]) {
			return fmt.Errorf(`column %q is %.40q, which does not show whether the item may be sold; write "active", delete the row, or delete the column if it does not apply`,
				column.name, cells[column.index])
		}
	}
	return nil
}
