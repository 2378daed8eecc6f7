package health

import (
	"slices"
	"time"
)

// CPUSampleInterval is the period of the timer whose lateness a CPUMeter measures. It equals that of a replica host's checks of its peers.
const CPUSampleInterval = 25 * time.Millisecond

const (
	cpuBucketDuration = 250 * time.Millisecond
	cpuBucketCount    = 12
	// A stall counts if it recurs in recurringBucketCount buckets, so a pause of up to 750 ms does not.
	recurringBucketCount = 5
	// A bucket is full if the process has used fullCPUShare of its cores, which it cannot once it has lost half of them.
	fullCPUShare = 0.6
	// A process is busy while busyBucketCount of its last recentBucketCount buckets are full. One checkpoint may fill one.
	busyBucketCount, recentBucketCount = 2, 6
)

// CPUState separates the two reasons for which a process waits for a CPU.
type CPUState struct {
	// Stall is the recurring longest wait that the process's own work does not explain: its host or
	// another process had the CPU. It does not depend on what the server leads.
	Stall time.Duration
	// IsBusy reports that the process's own work has recently filled its cores.
	IsBusy bool
}

// CPUMeter derives a CPUState from the last three seconds of a periodic timer.
type CPUMeter struct {
	coreCount int
	// sampledAt and cpuTime are the arguments of the last call of RecordSample.
	sampledAt, cpuTime time.Duration
	// buckets is a ring, indexed by the time divided by cpuBucketDuration.
	buckets [cpuBucketCount]cpuBucket
}

type cpuBucket struct{ maxStall, cpuTimePerCore time.Duration }

// NewCPUMeter returns the meter of a process with coreCount cores, which has used cpuTime until now.
func NewCPUMeter(coreCount int, now, cpuTime time.Duration) *CPUMeter {
	return &CPUMeter{coreCount: coreCount, sampledAt: now, cpuTime: cpuTime}
}

// RecordSample takes a run of the timer, which was due at dueAt.
func (m *CPUMeter) RecordSample(now, dueAt, cpuTime time.Duration) {
	cpuTimePerCore := (cpuTime - m.cpuTime) / time.Duration(m.coreCount)
	stall := now - dueAt - cpuTimePerCore
	first, last := int64(m.sampledAt/cpuBucketDuration), int64(now/cpuBucketDuration)
	for index := max(first, last-cpuBucketCount); index <= last; index++ {
		bucket := &m.buckets[index%cpuBucketCount]
		if index > first {
			*bucket = cpuBucket{}
		}
		bucket.maxStall = max(bucket.maxStall, stall)
		bucket.cpuTimePerCore += cpuTimePerCore / time.Duration(last-first+1)
	}
	m.sampledAt, m.cpuTime = now, cpuTime
}

// GetPercent returns the process's use of its cores in the complete buckets.
func (m *CPUMeter) GetPercent() CPUPercent {
	var cpuTimePerCore time.Duration
	newest := int64(m.sampledAt / cpuBucketDuration)
	for age := int64(1); age < cpuBucketCount; age++ {
		cpuTimePerCore += m.buckets[(newest+cpuBucketCount-age)%cpuBucketCount].cpuTimePerCore
	}
	return CPUPercent(min(100*cpuTimePerCore/((cpuBucketCount-1)*cpuBucketDuration), 100))
}

// GetState returns the state as of the last sample.
func (m *CPUMeter) GetState() CPUState {
	var stalls [cpuBucketCount]time.Duration
	fullCount, newest := 0, int64(m.sampledAt/cpuBucketDuration)
	for age := range int64(cpuBucketCount) {
		// The stalls of a full bucket may be those of a CPU quota that the process has exhausted.
		bucket := m.buckets[(newest+cpuBucketCount-age)%cpuBucketCount]
		if float64(bucket.cpuTimePerCore) < fullCPUShare*float64(cpuBucketDuration) {
			stalls[age] = bucket.maxStall
		} else if age < recentBucketCount {
			fullCount++
		}
	}
	slices.Sort(stalls[:])
	return CPUState{Stall: stalls[cpuBucketCount-recurringBucketCount], IsBusy: fullCount >= busyBucketCount}
}
