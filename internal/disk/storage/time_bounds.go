package storage

import "math/bits"

// FirstUncommittedVersion starts the versions of cells that record no commit.
const FirstUncommittedVersion = 1 << 63

// TimeField names a timestamp of a cell by which View.ScanAfter can select.
type TimeField int

const (
	// CommitTime is a cell's Version, or zero from FirstUncommittedVersion on.
	CommitTime TimeField = iota
	// ExpiryTime is the result of Config.GetExpiry.
	ExpiryTime
	timeFieldCount
	// ChangeTime is the result of Config.GetChangeTime. It shares the bounds of CommitTime.
	ChangeTime
)

// ExpiryFunc returns the time at which a cell falls due, or zero if it never does.
type ExpiryFunc func(Cell) uint64

// GetCommitTime returns the CommitTime of a cell with the given Version.
func GetCommitTime(version uint64) uint64 {
	if version >= FirstUncommittedVersion {
		return 0
	}
	return version
}

// getTime may be called on a nil function.
func (getExpiry ExpiryFunc) getTime(cell *Cell, field TimeField) uint64 {
	switch {
	case field == CommitTime:
		return GetCommitTime(cell.Version)
	case field == ExpiryTime && getExpiry != nil:
		return getExpiry(*cell)
	}
	return 0
}

// timeBounds holds an upper bound on each time of some cells.
type timeBounds [timeFieldCount]uint64

// timeFilter selects the cells whose field is at least minTime. The zero value selects all.
type timeFilter struct {
	field   TimeField
	minTime uint64
}

// compactAge is a block's bound as its distance below the partition's: a floating-point
// number that is rounded down, and so is most precise for the most recent blocks.
type compactAge uint16

const ageMantissaBits = 10

func newCompactAge(age uint64) compactAge {
	exponent := max(bits.Len64(age)-ageMantissaBits, 0)
	return compactAge(exponent<<ageMantissaBits) | compactAge(age>>exponent)
}

func (a compactAge) getLowerBound() uint64 {
	return uint64(a%(1<<ageMantissaBits)) << (a >> ageMantissaBits)
}
