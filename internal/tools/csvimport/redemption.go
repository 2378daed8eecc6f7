package csvimport

import (
	"fmt"
	"slices"
	"strings"
)

// redemptionColumn is a column of a coupon file that says whether the coupon has been redeemed.
type redemptionColumn struct {
	index    int
	name     string
	classify cellClassifier
	isFlag   bool
}

func findRedemptionColumns(headerCells []string) (columns []redemptionColumn) {
	for index, cell := range headerCells {
		if classify := selectClassifier(cell); classify != nil {
			columns = append(columns, redemptionColumn{index, strings.TrimSpace(cell), classify, isFlagName(cell)})
		}
	}
	return columns
}

// classifyCell takes a cell that is missing from a short row for an empty one.
func (c redemptionColumn) classifyCell(cells []string) (cell string, state redemptionState) {
	if c.index < len(cells) {
		cell = cells[c.index]
	}
	return cell, c.classify(cell)
}

// checkRedemptionsAreClear is for a row without a mark. It refuses a cell that is not known as the absence of one,
// and a word such as "redeemed" under an ignored column.
func (h *Header) checkRedemptionsAreClear(cells []string) error {
	for _, column := range h.redemptionColumns {
		if cell, state := column.classifyCell(cells); state == stateUnknown {
			return fmt.Errorf(`column %q is %.40q, which does not show whether the coupon is redeemed; to use the column, name it "redeemed" and write "yes" or "no" in it; `+
				`if it is not about redemptions, delete it or name it "note"`, column.name, cell)
		}
	}
	if h.Schema != Coupons {
		return nil
	}
	for index, cell := range cells {
		if index != h.idIndex && redeemedTextPattern.MatchString(cell) {
			return fmt.Errorf(`column %d is %.40q, which may mean that the coupon is redeemed; to use the column, name it "redeemed" and write "yes" or "no" in it; `+
				`if it is not about redemptions, delete it`, index+1, cell)
		}
	}
	return nil
}

// checkMarkIsUndisputed is for a row with a mark. It refuses one that another column denies.
func checkMarkIsUndisputed(columns []redemptionColumn, cells []string) error {
	for _, column := range columns {
		if cell, state := column.classifyCell(cells); column.isFlag && state == stateUnredeemed && isFalse(cell) {
			mark := columns[findMark(columns, cells)]
			return fmt.Errorf("column %q is %.40q, but column %q is %.40q, which marks the coupon as redeemed; correct the row, or delete the column that is not about redemptions",
				column.name, cell, mark.name, cells[mark.index])
		}
	}
	return nil
}

func isMarkedRedeemed(columns []redemptionColumn, cells []string) bool {
	return findMark(columns, cells) >= 0
}

// findMark returns the index in columns of the first that marks the coupon as redeemed, or -1.
func findMark(columns []redemptionColumn, cells []string) int {
	return slices.IndexFunc(columns, func(column redemptionColumn) bool {
		_, state := column.classifyCell(cells)
		return state == stateRedeemed
	})
}
