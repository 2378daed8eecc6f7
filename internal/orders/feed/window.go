package feed

import (
	"cmp"
	"time"
)

const (
	// MinWindowBytes and MaxWindowBytes bound the keys and values that a watch has requested and not yet sent.
	MinWindowBytes = 4 << 20
	MaxWindowBytes = 32 << 20
	// SmallWindowBytes replaces MinWindowBytes while a gateway has no memory for that.
	SmallWindowBytes = 8 * minPageBytes
	// A page is at least the size of the largest order, by which a shard may exceed a byte limit.
	minPageBytes = 16 << 10
	// The row limit of an urgent scan counts against flow.MaxReadKeys, so it follows the rate of changes.
	minPageRows, maxPageRows = 64, 16_384
	typicalRowBytes          = 128
	// assumedRowsPerSecond is the rate of changes in a range until a pass has measured it.
	assumedRowsPerSecond = 1000
)

// window is the memory of a watch. Its throughput is at most size per round trip.
type window struct {
	size int
	// peakBytes is the most that was in use since the last pass ended, and lastPeakBytes the same for that pass.
	peakBytes, lastPeakBytes int
	// isTooSmall is set if size has delayed a consumer since the last ResizeWindow.
	isTooSmall bool
}

func (w *window) recordUse(byteCount int) { w.peakBytes = max(w.peakBytes, byteCount) }

func (w *window) recordPassEnd() { w.peakBytes, w.lastPeakBytes = 0, w.peakBytes }

// ResizeWindow doubles the window if it has delayed the consumer and canGrow accepts the new size, and halves one that
// is mostly unused. It returns the size, which the caller must have reserved before it calls ReadNext.
func (w *OrderWatch) ResizeWindow(canGrow func(size int) bool) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch current := &w.window; {
	case current.isTooSmall:
		if current.size < MaxWindowBytes && canGrow(2*current.size) {
			current.size *= 2
		}
	case current.size > MinWindowBytes && max(current.peakBytes, current.lastPeakBytes) < current.size/4:
		current.size /= 2
	}
	w.window.isTooSmall = false
	return w.window.size
}

// SetSmallWindow selects SmallWindowBytes, or at least MinWindowBytes. Only a watch that holds no rows may get a smaller window.
func (w *OrderWatch) SetSmallWindow(isSmall bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.window.size = max(w.window.size, MinWindowBytes); isSmall {
		w.window.size = SmallWindowBytes
	}
}

// pageSizer chooses limits with which one scan usually reads a whole range, so that a pass takes one round trip.
// Larger ones would fill the window with fewer scans, and make a shard sort rows that it does not return.
type pageSizer struct {
	// rowsPerSecond is the recent rate of changes in the busiest range, once hasRate is set.
	rowsPerSecond float64
	hasRate       bool
	// rowBytes is the recent size of a row, or zero.
	rowBytes int
}

func (s *pageSizer) recordPage(rowCount, byteCount int) {
	if rowCount > 0 {
		s.rowBytes = (cmp.Or(s.rowBytes, typicalRowBytes) + byteCount/rowCount + 1) / 2
	}
}

func (s *pageSizer) recordPass(p *pass) {
	s.rowsPerSecond, s.hasRate = s.rowsPerSecond/2, true
	for _, each := range p.ranges {
		s.rowsPerSecond = max(s.rowsPerSecond, float64(each.rowCount)/max(p.getSpan(), watchInterval).Seconds())
	}
}

// getLimits returns the limits of the next scan of source.
func (s *pageSizer) getLimits(p *pass, source *scanRange, windowSize int) (rowLimit, byteLimit int) {
	const margin, growthFactor = 1.5, 4
	seconds := min(p.getSpan(), time.Hour).Seconds()
	expectedRows := s.rowsPerSecond * seconds
	if !s.hasRate {
		// A stream that ends early must have made progress too. Every range still fits into the window at once.
		expectedRows = min(assumedRowsPerSecond*seconds, float64(windowSize/(2*len(p.ranges)*typicalRowBytes)))
	}
	rowLimit = min(max(int(margin*expectedRows)+minPageRows, growthFactor*source.lastRowLimit), maxPageRows)
	byteLimit = s.getByteLimit(rowLimit, windowSize)
	return min(rowLimit, byteLimit/cmp.Or(s.rowBytes, typicalRowBytes)+1), byteLimit
}

func (s *pageSizer) getByteLimit(rowLimit, windowSize int) int {
	const minConcurrency = 8
	return min(max(rowLimit*cmp.Or(s.rowBytes, typicalRowBytes), minPageBytes), windowSize/minConcurrency)
}
