package csvimport

import (
	"fmt"
	"slices"
	"strings"
)

// wholeExportCells are the last cells of an export's rows that are no prefix of another value.
var wholeExportCells = []string{"0", "true", "false"}

// listGuardingIndexes returns the columns whose cells can forbid the use of a coupon, an item or an account.
func (h *Header) listGuardingIndexes() (indexes []int) {
	for _, column := range h.markColumns {
		indexes = append(indexes, column.index)
	}
	for _, column := range h.restrictionColumns {
		indexes = append(indexes, column.index)
	}
	return indexes
}

// truncationDetector refuses a row that may have lost its end. A file that is cut between two rows, or within
// a last cell that the import needs and cannot check, looks like a complete one.
type truncationDetector struct {
	header          *Header
	guardingIndexes []int
}

// checkRow takes trimmed cells. isUnterminated is set for a last row without a line break.
func (d *truncationDetector) checkRow(cells []string, isUnterminated bool) error {
	h, lastIndex := d.header, len(cells)-1
	for _, index := range d.guardingIndexes {
		if index > lastIndex {
			return fmt.Errorf("the row ends before column %q, which may have marked it as unusable; "+
				"the file is truncated, or the row lacks the delimiter before an empty cell", trimPadding(h.cells[index]))
		}
	}
	if isUnterminated && lastIndex < h.columnCount && d.mayContinue(cells) {
		return fmt.Errorf("the file ends in column %q without a line break, so it may be truncated; "+
			"if the file is complete, end it with a line break", trimPadding(h.cells[lastIndex]))
	}
	return nil
}

// mayContinue reports whether an unterminated row shows a sign of truncation.
func (d *truncationDetector) mayContinue(cells []string) bool {
	h, lastIndex := d.header, len(cells)-1
	switch last := cells[lastIndex]; {
	case len(cells) < h.columnCount:
		return true
	case last != "" && h.isMarkedRedeemed(cells):
		return false // The row creates no coupon.
	case h.isExport():
		return !slices.Contains(wholeExportCells, strings.ToLower(last))
	case slices.Contains(d.guardingIndexes, lastIndex):
		return last == "" // Any other part of a mark is invalid, or a mark.
	}
	// A truncated code may be that of a redeemed coupon in the lost rows.
	return lastIndex == h.idIndex && len(h.markColumns) > 0
}
