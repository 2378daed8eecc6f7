package sim

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

var (
	pathOldDisk     = coverage.NewPath("sim_old_disk")
	pathRefusedDisk = coverage.NewPath("sim_refused_disk_erased")
	pathEmptyDisk   = coverage.NewPath("sim_empty_disk")
)

func (f *injector) stallDisk() {
	s, duration := f.drawServer(), f.drawFaultDuration()
	f.logFault("stall disk", "host", s.Address(), "duration", duration)
	s.StallDisk(duration)
}

func (f *injector) slowDisk() {
	s, duration := f.drawServer(), f.DrawDuration(time.Second, 5*time.Second)
	latency := f.DrawDuration(20*time.Millisecond, 600*time.Millisecond)
	f.logFault("slow disk", "host", s.Address(), "latency", latency, "duration", duration)
	s.SlowDisk(latency, duration)
}

func (f *injector) fillDisk() {
	s, duration := f.drawServer(), f.drawFaultDuration()
	f.logFault("fill disk", "host", s.Address(), "duration", duration)
	s.SetDiskFull(true)
	f.After(duration, func() { s.SetDiskFull(false) })
}

func (c *cluster) copyDiskOf(s *server) {
	c.logger.Info("copy disk", "host", s.Address(), "index", len(s.oldDisks))
	s.oldDisks = append(s.oldDisks, s.Disk().Clone())
}

// replaceDisk makes the disk of a server that is down a faulty one.
func (s *server) replaceDisk(disk *simenv.Disk) {
	s.replacedDisks = append(s.replacedDisks, s.Disk())
	s.ReplaceDisk(disk)
	s.markFaulty()
	s.fault.isOldCopy = len(disk.ListFiles(dataDirectory)) > 0
}

// restartOnDisk sometimes cuts the power of all other servers too.
func (f *injector) restartOnDisk(s *server, disk *simenv.Disk) {
	if f.DrawBool(0.2) {
		f.crashManyServers()
	}
	f.crashAndRestart(s, f.drawCrashMode())
	s.replaceDisk(disk)
}

// newDiskFault returns an action that applies inject to a random server, as soon as R1 allows.
func (f *injector) newDiskFault(inject func(*server)) func() {
	return func() {
		s := f.drawServer()
		f.injectDiskFault(s, func() { inject(s) })
	}
}

func (f *injector) eraseDiskOf(s *server) {
	pathEmptyDisk.Record()
	f.logFault("erase disk", "host", s.Address())
	f.restartOnDisk(s, simenv.NewDisk())
}

func (f *injector) restoreOldDiskOf(s *server) {
	if len(s.oldDisks) > 0 {
		index := f.Random().IntN(len(s.oldDisks))
		pathOldDisk.Record()
		f.logFault("restore old disk", "host", s.Address(), "index", index)
		f.restartOnDisk(s, s.oldDisks[index].Clone())
	}
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// rollBackRecentAcknowledgements is the case that S15 exists for. While one
// server is cut off, a second acknowledges entries and then returns with a disk
// from before them. The two can now reach only each other.
func (f *injector) rollBackRecentAcknowledgements() {
	lagging, restored := drawElement(f.Random(), f.servers...), drawElement(f.Random(), f.servers...)
	if lagging == restored {
		return
	}
	f.logFault("isolate, then restore a recent disk", "isolated", lagging.Address(), "restored", restored.Address())
	oldDisk := restored.Disk().Clone()
	f.Isolate(lagging.Host)
	f.workload.startBurst()
	f.After(f.DrawDuration(20*time.Millisecond, 1500*time.Millisecond), func() {
		f.Heal()
		if !f.isActive || !f.isFaultAllowed(restored, false) {
			return
		}
		pathOldDisk.Record()
		pair := []*simenv.Host{lagging.Host, restored.Host}
		f.Partition(pair, slices.DeleteFunc(f.getServerHosts(), func(host *simenv.Host) bool { return slices.Contains(pair, host) }))
		restored.Kill()
		restored.replaceDisk(oldDisk)
		f.startServer(restored)
		duration := f.DrawDuration(time.Second, 3*time.Second)
		f.runWhileActive(duration*3/4, f.workload.startBurst)
		f.After(duration, f.Heal)
	})
}
