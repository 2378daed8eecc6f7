package simenv

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// wallClockOrigin is the wall time of an unskewed host at simulated time 0.
var wallClockOrigin = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Process is one run of a program on a Host.
type Process struct {
	host       *Host
	simulator  *Simulator
	fileSystem *fileSystem
	// monotonicOffset differs between processes, so comparing their clocks is a visible bug.
	monotonicOffset time.Duration

	isPaused bool
	// isSaved holds while the process is in an Image.
	isSaved       bool
	parkedActions []func()

	clusterID           uint64
	handlers            [transport.ChannelCount]transport.Handler
	disconnectCallbacks []func(keyspace.Address)

	// busyEndTime is when the messages received so far have had their service time.
	busyEndTime time.Duration

	diskOperationCount int
	crashCountdown     int
	crash              func()
}

var (
	_ loop.Runtime      = (*Process)(nil)
	_ transport.Network = (*Process)(nil)
)

func newProcess(host *Host) *Process {
	s := host.simulator
	p := &Process{host: host, simulator: s, monotonicOffset: s.DrawDuration(time.Microsecond, time.Second) - s.now}
	p.fileSystem = &fileSystem{disk: host.disk, process: p}
	return p
}

// IsAlive reports whether the process has not crashed. A paused process is alive.
func (p *Process) IsAlive() bool { return p.host.process == p }

// IsPaused reports whether the process is between Host.Pause and Host.Resume.
func (p *Process) IsPaused() bool { return p.isPaused }

// FS returns the process's access to the host's disk.
func (p *Process) FS() vfs.FS { return p.fileSystem }

// Logger returns a logger that writes to Config.Log.
func (p *Process) Logger() *slog.Logger { return p.simulator.NewLogger(string(p.host.address)) }

// Now implements loop.Runtime.
func (p *Process) Now() time.Duration { return p.simulator.now + p.monotonicOffset }

// WallTime implements loop.Runtime.
func (p *Process) WallTime() time.Time {
	return p.simulator.GetTrueTime().Add(p.host.clockOffset)
}

// GetTrueTime returns the wall time of a host whose clock has not jumped.
func (s *Simulator) GetTrueTime() time.Time { return wallClockOrigin.Add(s.now) }

// Uint64 implements loop.Runtime.
func (p *Process) Uint64() uint64 { return p.simulator.random.Uint64() }

// NewLoop implements loop.Runtime.
func (p *Process) NewLoop(string) loop.Loop {
	l := &eventLoop{process: p}
	l.runAction = l.runTasks
	return l
}

func (p *Process) runAction(action func()) {
	switch {
	case !p.IsAlive() && !p.isSaved:
	case p.isPaused || p.isSaved:
		p.parkedActions = append(p.parkedActions, action)
	default:
		action()
	}
}

func (p *Process) resume() {
	p.isPaused = false
	for _, action := range p.parkedActions {
		p.simulator.schedule(p, 0, action)
	}
	p.parkedActions = nil
}

// scheduleDiskWork runs work after the disk's latency, and after any stall.
func (p *Process) scheduleDiskWork(work func()) {
	s := p.simulator
	s.schedule(p, s.drawTaskDelay(s.config.MaxBackgroundDelay), func() {
		if stallTime := p.host.diskStallEndTime - s.now; stallTime > 0 {
			s.schedule(p, stallTime, func() { p.scheduleDiskWork(work) })
		} else {
			work()
		}
	})
}

func (p *Process) countDiskOperation() {
	p.diskOperationCount++
	if p.crashCountdown <= 0 || !p.IsAlive() {
		return
	}
	if p.crashCountdown--; p.crashCountdown == 0 {
		p.crash()
	}
}
