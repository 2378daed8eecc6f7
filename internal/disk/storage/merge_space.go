package storage

import (
	"errors"
	"math"
)

// headroomPieceCount is the space, in pieces, that a merge leaves for checkpoints
// and the Raft log. A small merge leaves as much as it writes.
const headroomPieceCount = 4

var errNoMergeSpace = errors.New("merge output does not fit on the disk")

// getMergeLimit returns the size of the largest output that a merge in directory may start to write.
func (e *runEngine) getMergeLimit(directory string) int64 {
	usage, err := e.FS.GetDiskUsage(directory)
	if err != nil {
		// A file system that reports no usage still fails the write if it is full.
		return math.MaxInt64
	}
	available := int64(min(usage.AvailBytes, math.MaxInt64)) - e.reservedBytes.Load()
	if available >= (1+headroomPieceCount)*e.tuning.pieceSize {
		// The merge asks again before each piece.
		return math.MaxInt64
	}
	return available / 2
}

// spaceReservation is the part of a running merge's output that it has yet to write.
type spaceReservation struct {
	engine    *runEngine
	byteCount int64
}

func (e *runEngine) reserveSpace(byteCount int64) *spaceReservation {
	e.reservedBytes.Add(byteCount)
	return &spaceReservation{e, byteCount}
}

// releaseBytes gives up at most byteCount bytes.
func (r *spaceReservation) releaseBytes(byteCount int64) {
	byteCount = min(byteCount, r.byteCount)
	r.byteCount -= byteCount
	r.engine.reservedBytes.Add(-byteCount)
}

// warnOfDeferredMerge logs once until a merge succeeds. The caller holds s.mutex.
func (s *runStore) warnOfDeferredMerge() {
	if !s.hasDeferredMerge {
		s.hasDeferredMerge = true
		s.engine.Logger.Warn("a merge waits for free disk space; scans slow down and garbage remains until there is more",
			"directory", s.path, "store_bytes", s.size.Load())
	}
}
