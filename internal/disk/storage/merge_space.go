package storage

import (
	"errors"
	"math"
)

// headroomPieceCount is the space, in pieces, that a merge leaves for checkpoints
// and the Raft log. A small merge leaves as much as it writes.
const headroomPieceCount = 4

// pinnedSpaceDivisor limits what one merge keeps twice to a quarter of the free space.
const pinnedSpaceDivisor = 4

var errNoMergeSpace = errors.New("merge output does not fit on the disk")

// mergeSpace is what the free disk space allows a merge.
type mergeSpace struct {
	// maxOutputSize is the size of the largest output that it may start to write.
	maxOutputSize int64
	// maxPinnedSize bounds the first segments of its inputs together. A segment is freed only when the merge has
	// passed all of it, so that much exists twice, also while the merge waits for a peak to end.
	maxPinnedSize, segmentSize int64
}

func (e *runEngine) getMergeSpace(directory string) mergeSpace {
	space := mergeSpace{math.MaxInt64, math.MaxInt64, e.tuning.segmentSize}
	usage, err := e.FS.GetDiskUsage(directory)
	if err != nil {
		// A file system that reports no usage still fails the write if it is full.
		return space
	}
	if available := int64(min(usage.AvailBytes, math.MaxInt64)) - e.reservedBytes.Load(); available < (1+headroomPieceCount)*e.tuning.pieceSize {
		space.maxOutputSize = available / 2
	} else {
		space.maxPinnedSize = available / pinnedSpaceDivisor // The merge asks again before each piece.
	}
	return space
}

func (e *runEngine) getMergeLimit(directory string) int64 {
	return e.getMergeSpace(directory).maxOutputSize
}

// limitInputs returns the oldest of runs that are within maxPinnedSize. The others can be a tier of their own afterwards.
func (m mergeSpace) limitInputs(runs []*run) []*run {
	var pinnedSize int64
	for index, run := range runs {
		if pinnedSize += min(run.size, m.segmentSize); pinnedSize > m.maxPinnedSize {
			return runs[:index]
		}
	}
	return runs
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
