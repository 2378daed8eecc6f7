package csvimport

import (
	"regexp"
	"slices"
)

// numberRemainder matches what follows a thousands separator or a decimal comma, with any unit.
var numberRemainder = regexp.MustCompile(`^\d{3}(\D|$)|^\d+( ?[^\d.:/ -].*)?$`)

// shiftDetector tells a row's surplus empty cells from those that unquoted delimiters have pushed out.
type shiftDetector struct {
	// firstSuspect is the first row that may be shifted, unless every row has surplus cells.
	firstSuspect          *LineError
	rowCount, paddedCount int64
}

// addRow takes the valid rows in file order.
func (d *shiftDetector) addRow(header *Header, cells []string, line int64) error {
	d.rowCount++
	surplusCount := len(cells) - header.columnCount
	if surplusCount <= 0 || len(cells) == len(header.cells) {
		return nil
	}
	d.paddedCount++
	lastIndex, mayBeShifted := max(header.idIndex, header.targetIndex, header.valueIndex), isNotEmpty
	hasEarlierText := lastIndex >= len(header.Schema.getColumns())
	if lastIndex == header.valueIndex {
		mayBeShifted = header.isNumber
	} else if !hasEarlierText {
		mayBeShifted = func(cell string) bool { return hasDigit(cell) || isSet(cell) && !isTrue(cell) }
	}
	isSuspect := slices.ContainsFunc(cells[lastIndex+1:][:surplusCount], mayBeShifted)
	hasSplitNumber := header.valueIndex >= 0 && header.delimiter == ',' && numberRemainder.MatchString(cells[header.valueIndex+1])
	if isSuspect && hasEarlierText || hasSplitNumber || header.hasShiftedMark(cells, surplusCount) {
		return header.newCellCountError(cells)
	}
	if isSuspect && d.firstSuspect == nil {
		d.firstSuspect = &LineError{Line: line, Cause: header.newCellCountError(cells)}
	}
	return nil
}

// hasShiftedMark reports whether a cell that follows a restriction or a redemption column would be a mark in it.
// Only a delimiter in a text or a number shifts the later cells, so those up to the first such cell stay.
func (h *Header) hasShiftedMark(cells []string, surplusCount int) bool {
	textIndex := 0
	for textIndex < h.columnCount-1 && (!mayBeSplit(cells[textIndex], cells[textIndex+1]) || slices.Contains([]int{h.idIndex, h.targetIndex, h.valueIndex}, textIndex)) {
		textIndex++
	}
	for shift := 1; shift <= surplusCount; shift++ {
		shifted := slices.Concat(cells[:textIndex+1], cells[textIndex+1+shift:])
		if checkRestrictions(h.restrictionColumns, shifted) != nil || h.isMarkedRedeemed(shifted) && !h.isMarkedRedeemed(cells) {
			return true
		}
	}
	return false
}

// mayBeSplit reports whether cell and next can be the parts of one text or decimal number.
func mayBeSplit(cell, next string) bool {
	return isSet(cell) || hasDigit(cell) && numberRemainder.MatchString(next)
}

// takeProblem is called at the end of the file, and returns a problem at most once.
func (d *shiftDetector) takeProblem() *LineError {
	problem := d.firstSuspect
	if d.firstSuspect = nil; d.rowCount > 1 && d.paddedCount == d.rowCount {
		return nil
	}
	return problem
}
