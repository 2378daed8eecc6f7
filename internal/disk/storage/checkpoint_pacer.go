package storage

import (
	"sync"
	"time"
)

// minCheckpointRate is the pace, in bytes a second, while the log grows more slowly.
const minCheckpointRate = 16 << 20

// checkpointPacer lets the checkpoints of a process together write as fast as its log does, which is a
// little faster than they need to. A burst of theirs would fill a disk's queue, and each
// round of the log passes that queue four times (journal/checkpoint-pacing.md).
type checkpointPacer struct {
	mutex sync.Mutex
	// deadline is when the writes so far have used up their time.
	deadline time.Time
}

// recordWrite returns the delay after a write of byteCount at now. logRate is in bytes a second, and backlog is Checkpoint.GetBacklog's.
func (p *checkpointPacer) recordWrite(now time.Time, byteCount, logRate, backlog float64) time.Duration {
	if backlog >= 1 {
		return 0
	}
	duration := time.Duration(byteCount / max(logRate, minCheckpointRate) * (1 - max(backlog, 0)) * float64(time.Second))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The time to produce this write counts, but earlier idle time is not made up in a burst.
	if p.deadline = p.deadline.Add(duration); p.deadline.Before(now) {
		p.deadline = now
	}
	return p.deadline.Sub(now)
}

// paceCheckpoint sleeps after a checkpoint's write of byteCount, unless the process is idle. getBacklog may be nil.
func (e *runEngine) paceCheckpoint(byteCount float64, getBacklog func() float64) {
	if getBacklog != nil && !e.IsSynchronous && !e.peaks.isIdle() {
		time.Sleep(e.checkpointPacer.recordWrite(time.Now(), byteCount, e.peaks.getLogRate(), getBacklog()))
	}
}
