package simenv

import (
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// CrashMode selects what a crash loses and whether peers notice it. The zero
// value is SIGKILL: unsynced writes survive and connections close.
type CrashMode struct {
	// LosesPower discards or tears unsynced writes.
	LosesPower bool
	// IsSilent suppresses OnDisconnect at the peers until the host starts again.
	IsSilent bool
}

// Host is a machine that runs at most one process at a time.
type Host struct {
	simulator   *Simulator
	index       int
	address     keyspace.Address
	disk        *Disk
	process     *Process // Nil while the host is down.
	isSilent    bool
	clockOffset time.Duration
	links       []*link // Outgoing, by the index of the destination.

	degraded       degradedInterface
	getServiceTime func(Message) time.Duration

	isDiskFull         bool
	diskStallEndTime   time.Duration
	readFailureRate    float64
	readFailureEndTime time.Duration
}

// AddHost adds a host with an empty disk and no process.
func (s *Simulator) AddHost(address keyspace.Address) *Host {
	if s.hostsByAddress[address] != nil {
		panic(fmt.Sprintf("simenv: address %q is already in use", address))
	}
	host := &Host{simulator: s, index: len(s.hosts), address: address, disk: NewDisk()}
	s.hosts = append(s.hosts, host)
	s.hostsByAddress[address] = host
	return host
}

// Address returns the address of the host's processes.
func (h *Host) Address() keyspace.Address { return h.address }

// Process returns the running or paused process, or nil.
func (h *Host) Process() *Process { return h.process }

// Start starts a new process on the host, which must be down.
func (h *Host) Start() *Process {
	h.requireDown("Start")
	h.isSilent = false
	h.process = newProcess(h)
	return h.process
}

// Kill is Crash with the zero CrashMode.
func (h *Host) Kill() { h.Crash(CrashMode{}) }

// LosePower is a silent Crash that discards or tears unsynced writes.
func (h *Host) LosePower() { h.Crash(CrashMode{LosesPower: true, IsSilent: true}) }

// Crash ends the host's process, if any. Messages that it has sent may still arrive.
func (h *Host) Crash(mode CrashMode) {
	if mode.LosesPower {
		h.disk = h.disk.CloneAfterPowerLoss(h.simulator.random)
	} else {
		h.disk = h.disk.Clone()
	}
	if h.process == nil {
		return
	}
	h.process.parkedActions = nil
	h.process = nil
	h.isSilent = mode.IsSilent
	h.closeConnections()
}

// CrashAtDiskOperation makes the running process crash in the middle of a task,
// just before its operationCount-th next write, sync or directory change.
// onCrash, which may be nil, runs as a separate event after the crash. An
// operationCount of 0 cancels an earlier call.
func (h *Host) CrashAtDiskOperation(operationCount int, mode CrashMode, onCrash func()) {
	h.process.crashCountdown = operationCount
	h.process.crash = func() {
		h.Crash(mode)
		if onCrash != nil {
			h.simulator.After(0, onCrash)
		}
	}
}

// Pause is SIGSTOP: the process's events and messages queue while its clocks advance.
func (h *Host) Pause() {
	if h.process != nil {
		h.process.isPaused = true
	}
}

// Resume ends a Pause.
func (h *Host) Resume() {
	if h.process != nil {
		h.process.resume()
	}
}

// JumpClock adds delta, which may be negative, to the host's wall clock.
func (h *Host) JumpClock(delta time.Duration) { h.clockOffset += delta }

// Disk returns the host's disk. Every crash replaces it with a copy.
func (h *Host) Disk() *Disk { return h.disk }

// ReplaceDisk swaps the disk of a host that is down: NewDisk erases it, and an
// earlier Disk.Clone restores an old copy.
func (h *Host) ReplaceDisk(disk *Disk) {
	h.requireDown("ReplaceDisk")
	h.disk = disk
}

// SetDiskFull selects whether creating or extending a file fails with ENOSPC.
func (h *Host) SetDiskFull(isFull bool) { h.isDiskFull = isFull }

// FailReads makes each read of a file fail with EIO with probability rate, for duration from now.
func (h *Host) FailReads(rate float64, duration time.Duration) {
	h.readFailureRate, h.readFailureEndTime = rate, h.simulator.now+duration
}

// StallDisk holds the host's background work, and its loops that write to the
// disk, for duration from now.
func (h *Host) StallDisk(duration time.Duration) { h.diskStallEndTime = h.simulator.now + duration }

// SlowDisk stalls the disk again and again for duration from now, so that each
// write takes about latency.
func (h *Host) SlowDisk(latency, duration time.Duration) {
	if duration > 0 {
		h.StallDisk(latency)
		period := latency + h.simulator.config.MaxBackgroundDelay
		h.simulator.After(period, func() { h.SlowDisk(latency, duration-period) })
	}
}

func (h *Host) requireDown(operation string) {
	if h.process != nil {
		panic(fmt.Sprintf("simenv: %s on host %q while its process is alive", operation, h.address))
	}
}
