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
}

func findRedemptionColumns(headerCells []string) (columns []redemptionColumn) {
	for index, cell := range headerCells {
		if classify := selectClassifier(cell); classify != nil {
			columns = append(columns, redemptionColumn{index, strings.TrimSpace(cell), classify})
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

func isMarkedRedeemed(columns []redemptionColumn, cells []string) bool {
	return slices.ContainsFunc(columns, func(column redemptionColumn) bool {
		_, state := column.classifyCell(cells)
		return state == stateRedeemed
	})
}
