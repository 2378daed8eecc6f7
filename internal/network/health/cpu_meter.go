package health

import (
	"slices"
	"time"
)

// CPUSampleInterval is the period of the timer whose lateness a CPUMeter measures.
const CPUSampleInterval = 20 * time.Millisecond

const (
	cpuBucketDuration = 250 * time.Millisecond
	cpuBucketCount    = 12
	// A stall counts if it recurs in recurringBucketCount buckets, so a pause of up to 750 ms does not.
	recurringBucketCount = 5
	// A process that uses busyCPUShare of its cores is busy. One that has lost half of them never is.
	busyCPUShare = 0.6
)

// CPUState separates the two reasons for which a process waits for a CPU.
type CPUState struct {
	// Stall is the recurring longest wait that the process's own work does not explain: its host or
	// another process had the CPU. It does not depend on what the server leads.
	Stall time.Duration
	// IsBusy reports that the process's own work has filled its cores in some recent bucket.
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

// RecordSample takes a run of the timer, which was due CPUSampleInterval after the previous one.
func (m *CPUMeter) RecordSample(now, cpuTime time.Duration) {
	elapsed, cpuTimePerCore := now-m.sampledAt, (cpuTime-m.cpuTime)/time.Duration(m.coreCount)
	stall := elapsed - CPUSampleInterval - cpuTimePerCore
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

// GetState returns the state as of the last sample.
func (m *CPUMeter) GetState() (state CPUState) {
	var stalls [cpuBucketCount]time.Duration
	for index, bucket := range m.buckets {
		stalls[index] = bucket.maxStall
		state.IsBusy = state.IsBusy || float64(bucket.cpuTimePerCore) >= busyCPUShare*float64(cpuBucketDuration)
	}
	slices.Sort(stalls[:])
	state.Stall = stalls[cpuBucketCount-recurringBucketCount]
	return state
}
