package flow

import (
	"cmp"
	"time"
)

const (
	// MinBulkScanRows separates the scans of an export from a page that a person reads.
	MinBulkScanRows = 2048
	// MaxScanRows bounds the work of one request to a shard.
	MaxScanRows    = 4096
	maxQueuedScans = 4096
	// MaxReadKeys bounds the keys that a coordinator loop is reading.
	MaxReadKeys = 1 << 18
	// maxRunningScans of MaxScanRows leave half of MaxReadKeys to other reads.
	maxRunningScans = 32
	// A period is slow if over an eighth of its transactions took slowLatency, and twice as long as the fastest
	// of the last one or two baselinePeriods. Scans that meet on one server make the slowest take three times as long.
	scanPeriod     = 50 * time.Millisecond
	slowLatency    = 16 * time.Millisecond
	baselinePeriod = 10 * time.Second
	// idleTimeout after the last transaction, only maxRunningScans limits scans.
	idleTimeout = time.Second
)

// ScanLimiter makes bulk scans yield to transactions. It halves the number of
// concurrent scans after a slow period, and otherwise raises it. One always runs.
type ScanLimiter struct {
	queue        fifo[func()]
	runningCount int
	// extraCount is the limit minus one.
	extraCount int

	finishedCount, slowCount int
	periodEnd                time.Duration
	// minLatencies has the lowest latency of the baseline period that ends at baselineEnd, and of the one before.
	minLatencies [2]time.Duration
	baselineEnd  time.Duration
}

// Submit queues a scan for Poll to start, or returns false if the queue is full.
func (s *ScanLimiter) Submit(start func()) bool {
	if s.queue.count >= maxQueuedScans {
		return false
	}
	s.queue.push(start)
	return true
}

// Finish ends a scan that Poll started.
func (s *ScanLimiter) Finish() { s.runningCount-- }

// Poll starts the scans that fit. Call it after Submit and Finish.
func (s *ScanLimiter) Poll(now time.Duration) {
	for s.queue.count > 0 && s.runningCount < maxRunningScans && (s.runningCount <= s.extraCount || now > s.periodEnd+idleTimeout) {
		s.runningCount++
		s.queue.removeFirst()()
	}
}

// updateBaseline returns the latency that the network and the disks cause without any queue.
func (s *ScanLimiter) updateBaseline(now, latency time.Duration) time.Duration {
	if now >= s.baselineEnd {
		s.minLatencies, s.baselineEnd = [2]time.Duration{latency, cmp.Or(s.minLatencies[0], latency)}, now+baselinePeriod
	}
	s.minLatencies[0] = min(s.minLatencies[0], latency)
	return min(s.minLatencies[0], s.minLatencies[1])
}

// RecordTransaction takes the latency of a transaction at PriorityHigh.
func (s *ScanLimiter) RecordTransaction(now, latency time.Duration) {
	s.finishedCount++
	if latency >= max(slowLatency, 2*s.updateBaseline(now, latency)) {
		s.slowCount++
	}
	if now < s.periodEnd {
		return
	}
	switch {
	case s.slowCount > s.finishedCount/8:
		s.extraCount /= 2
	case s.queue.count > 0 && s.slowCount <= s.finishedCount/100:
		s.extraCount = min(s.extraCount+1, maxRunningScans)
	default:
		// A limit that is not in use has not been shown to be harmless.
		s.extraCount = min(s.extraCount, s.runningCount)
	}
	s.finishedCount, s.slowCount, s.periodEnd = 0, 0, now+scanPeriod
}
