package monitor

import (
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/network/health"
)

// cpuSamplingDuration is how long a server samples its CPU after a probe.
const cpuSamplingDuration = 3 * time.Second

// CPUClock tells how much of its cores a process uses. The zero value is a process that uses none.
type CPUClock struct {
	CoreCount int
	// GetCPUTime returns the user and kernel time of all threads.
	GetCPUTime func() time.Duration
	// GetMachineTimes may be nil.
	GetMachineTimes func() health.MachineCPUTimes
}

// NewProcessCPUClock returns the clock of this process. It keeps the present number of cores,
// so that a later, lower limit counts as a loss of CPU.
func NewProcessCPUClock() CPUClock {
	return CPUClock{CoreCount: runtime.GOMAXPROCS(0), GetMachineTimes: readMachineTimes, GetCPUTime: func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}}
}

// readMachineTimes returns zeros on a system without /proc/stat.
func readMachineTimes() health.MachineCPUTimes {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return health.MachineCPUTimes{}
	}
	stat, _ := fileSystem.Stat()
	cpu := stat.CPUTotal
	total := cpu.User + cpu.Nice + cpu.System + cpu.Idle + cpu.Iowait + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	return health.MachineCPUTimes{Stolen: time.Duration(cpu.Steal * float64(time.Second)), Total: time.Duration(total * float64(time.Second))}
}

// GetStolenCPUPercent returns the part of the machine's cores that its host has recently withheld.
func (m *Monitor) GetStolenCPUPercent() health.CPUPercent {
	if m.server.CPUClock.GetMachineTimes == nil {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	percent := m.stealMeter.GetPercent(m.config.Runtime.Now(), m.server.CPUClock.GetMachineTimes)
	stolenCPURatio.Set(float64(percent) / 100)
	return percent
}

func (c CPUClock) read() time.Duration {
	if c.GetCPUTime == nil {
		return 0
	}
	return c.GetCPUTime()
}

// GetCPUState returns the server's state, which is zero while nothing probes it.
func (m *Monitor) GetCPUState() health.CPUState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.cpuMeter == nil {
		return health.CPUState{}
	}
	return m.cpuMeter.GetState()
}

// GetCPUPercent returns the server's use of its cores, which is zero while nothing probes it.
func (m *Monitor) GetCPUPercent() health.CPUPercent {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.cpuMeter == nil {
		return 0
	}
	return m.cpuMeter.GetPercent()
}

// extendCPUSampling starts the timer of the CPU meter, or keeps it running.
func (m *Monitor) extendCPUSampling() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.config.Runtime.Now()
	if m.cpuSamplingUntil = now + cpuSamplingDuration; m.cpuMeter == nil {
		m.cpuMeter = health.NewCPUMeter(max(m.server.CPUClock.CoreCount, 1), now, m.server.CPUClock.read())
		m.scheduleCPUSample(now)
	}
}

func (m *Monitor) scheduleCPUSample(now time.Duration) {
	delay := loop.GetAlignedDelay(now, health.CPUSampleInterval)
	m.loop.After(delay, func() { m.sampleCPU(now + delay) })
}

func (m *Monitor) sampleCPU(dueAt time.Duration) {
	now, cpuTime := m.config.Runtime.Now(), m.server.CPUClock.read()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cpuMeter.RecordSample(now, dueAt, cpuTime)
	if now >= m.cpuSamplingUntil {
		m.cpuMeter = nil
		cpuStallSeconds.Set(0)
		return
	}
	cpuStallSeconds.Set(m.cpuMeter.GetState().Stall.Seconds())
	m.scheduleCPUSample(now)
}
