package health

import (
	"math"
	"time"
)

const (
	// StealSampleInterval is the least time between two samples of a StealMeter. Each parses a line for every core of the machine.
	StealSampleInterval = 3 * time.Second
	// stealTimeConstant is the age at which a sample has lost 63% of its weight.
	stealTimeConstant = 10 * time.Second
)

// MachineCPUTimes are the sums over a machine's cores since it started.
type MachineCPUTimes struct {
	// Stolen is the time for which the machine's host has withheld a core. Total includes it, and the idle time.
	Stolen, Total time.Duration
}

// StealMeter averages the part of a machine's cores that its host withholds. The zero value is ready for use.
type StealMeter struct {
	sampledAt time.Duration
	last      MachineCPUTimes
	// stolen and total are the decaying sums of the samples' growth.
	stolen, total float64
}

// GetPercent returns the average. It first calls readTimes, unless it has done so within StealSampleInterval.
func (m *StealMeter) GetPercent(now time.Duration, readTimes func() MachineCPUTimes) CPUPercent {
	if m.last.Total == 0 {
		m.sampledAt, m.last = now, readTimes()
	} else if elapsed := now - m.sampledAt; elapsed >= StealSampleInterval {
		times, weight := readTimes(), math.Exp(-float64(elapsed)/float64(stealTimeConstant))
		m.stolen = m.stolen*weight + float64(max(times.Stolen-m.last.Stolen, 0))
		m.total = m.total*weight + float64(max(times.Total-m.last.Total, 0))
		m.sampledAt, m.last = now, times
	}
	return CPUPercent(min(100*m.stolen/max(m.total, 1), 100))
}
