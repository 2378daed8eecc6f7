package csvimport

import (
	"fmt"
	"slices"
	"strings"
)

// CouponColumns gives the meaning of the columns of a coupon file that [Coupons] does not define. A file with any
// other column is refused, because that column may mark coupons as redeemed or disabled. Names match as in a header.
type CouponColumns struct {
	// Ignored lists columns that have no effect. The empty name stands for every column without a name.
	Ignored []string
	// Redeemed lists columns whose cells say whether the coupon is redeemed. Each must be in the file.
	Redeemed []string
}

// Redemption is how a file marks a coupon as redeemed.
type Redemption byte

const (
	// NotRedeemed is also the value of every row that is not a coupon.
	NotRedeemed Redemption = iota
	// MarkedByExport means that redeemed_by_order_id has a value or revoked is true, as in an export.
	MarkedByExport
	// RedeemedByFlag means that a column of CouponColumns.Redeemed is 1, true or yes.
	RedeemedByFlag
)

const (
	ignoreFlag   = "--ignore-column"
	redeemedFlag = "--redeemed-column"
	// revokedColumn is defined only beside Coupons.ExportColumn, because other files may mean anything by it.
	revokedColumn = "revoked"
)

// markColumn is a column whose cells can mark a coupon as unusable.
type markColumn struct {
	index int
	name  string
	// isFlag is set if only 1, true or yes is a mark. Otherwise any value is one.
	isFlag     bool
	redemption Redemption
}

// checkNames refuses a name that has two meanings.
func (c CouponColumns) checkNames() error {
	for _, name := range slices.Concat(c.Ignored, c.Redeemed) {
		if containsColumn([]string{Coupons.IDColumn, Coupons.ExportColumn}, name) {
			return fmt.Errorf("column %q has a defined meaning, so %s and %s cannot name it", name, ignoreFlag, redeemedFlag)
		}
		if containsColumn(c.Ignored, name) && containsColumn(c.Redeemed, name) {
			return fmt.Errorf("both %s and %s name column %q", ignoreFlag, redeemedFlag, name)
		}
	}
	return nil
}

func containsColumn(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return normalizeColumnName(other) == normalizeColumnName(name) })
}

// assignCouponColumns gives each column its meaning, or returns an error that lists all that have none.
func (h *Header) assignCouponColumns(columns CouponColumns) error {
	var undefinedNames []string
	for index, cell := range h.cells {
		switch name := trimPadding(cell); {
		case index == h.idIndex:
		case containsColumn([]string{Coupons.ExportColumn}, name):
			h.markColumns = append(h.markColumns, markColumn{index, name, false, MarkedByExport})
		case containsColumn(columns.Redeemed, name):
			h.markColumns = append(h.markColumns, markColumn{index, name, true, RedeemedByFlag})
			h.columnCount = max(h.columnCount, index+1)
		case containsColumn(columns.Ignored, name):
			h.columnCount = max(h.columnCount, index+1)
		case normalizeColumnName(name) == revokedColumn && containsColumn(h.cells, Coupons.ExportColumn):
			h.markColumns = append(h.markColumns, markColumn{index, name, true, MarkedByExport})
		case normalizeColumnName(name) == "":
			// Spreadsheets write such columns without any value, so only a value refuses the file.
			h.unnamedIndexes = append(h.unnamedIndexes, index)
		default:
			undefinedNames = append(undefinedNames, name)
		}
	}
	if len(undefinedNames) > 0 {
		return fmt.Errorf("the columns %q are not defined for coupons, and may mark some as redeemed or disabled; "+
			"pass %s NAME for each that does not, or %s NAME to omit the rows in which it is 1, true or yes",
			undefinedNames, ignoreFlag, redeemedFlag)
	}
	for _, name := range columns.Redeemed {
		if !containsColumn(h.cells, name) {
			return fmt.Errorf("%s names column %q, but the header has only %q", redeemedFlag, name, h.cells)
		}
	}
	return nil
}

// parseRedemption takes the trimmed cells of a row.
func (h *Header) parseRedemption(cells []string) (redemption Redemption, err error) {
	for _, index := range h.unnamedIndexes {
		if cell := getCell(cells, index); cell != "" {
			return 0, fmt.Errorf(`column %d has no name, but has the value %.40q; name the column, or pass %s ""`,
				index+1, cell, ignoreFlag)
		}
	}
	for _, column := range h.markColumns {
		switch cell := strings.ToLower(getCell(cells, column.index)); {
		case cell == "", column.isFlag && (cell == "0" || cell == "false" || cell == "no"):
		case !column.isFlag, cell == "1", cell == "true", cell == "yes":
			redemption = max(redemption, column.redemption)
		default:
			return 0, fmt.Errorf("column %q is %.40q; expected 1, true or yes for a coupon that cannot be spent, "+
				"and an empty cell, 0, false or no for another", column.name, cells[column.index])
		}
	}
	return redemption, nil
}

func (h *Header) isMarkedRedeemed(cells []string) bool {
	redemption, _ := h.parseRedemption(cells)
	return redemption != NotRedeemed
}

func getCell(cells []string, index int) string {
	if index < len(cells) {
		return cells[index]
	}
	return ""
}
