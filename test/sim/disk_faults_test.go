package sim

import (
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/coverage"
	"github.com/jorvik-market/jorvik/internal/simenv"
)

var (
	pathOldDisk     = coverage.NewPath("sim_old_disk")
	pathCorruptDisk = coverage.NewPath("sim_corrupt_disk")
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

func (f *injector) copyDisk() {
	s := f.drawServer()
	f.logger.Info("copy disk", "host", s.Address(), "index", len(s.oldDisks))
	s.oldDisks = append(s.oldDisks, s.Disk().Clone())
}

// beginDataLoss reports whether the cluster can tolerate the loss of one
// server's data now. If so, it refuses further losses until the cluster has recovered.
func (f *injector) beginDataLoss() bool {
	if f.isDataLost || f.hasLatentCorruption {
		return false
	}
	f.isDataLost = true
	checkCatchUp := f.newCatchUpCheck()
	// The replicas' status may be stale for a heartbeat interval.
	f.After(time.Second, func() {
		f.repeatWhile(func() bool { return f.isActive && f.isDataLost }, 2*pollInterval, func() { f.isDataLost = checkCatchUp() != nil })
	})
	return true
}

// replaceDisk sometimes cuts the power of all other servers too.
func (f *injector) replaceDisk(s *server, disk *simenv.Disk) {
	if f.DrawBool(0.2) {
		f.crashManyServers()
	}
	f.crashAndRestart(s, f.drawCrashMode())
	s.ReplaceDisk(disk)
}

func (f *injector) eraseDisk() {
	if f.beginDataLoss() {
		s := f.drawServer()
		pathEmptyDisk.Record()
		f.logFault("erase disk", "host", s.Address())
		f.replaceDisk(s, simenv.NewDisk())
	}
}

func (f *injector) restoreOldDisk() {
	if s := f.drawServer(); len(s.oldDisks) > 0 && f.beginDataLoss() {
		index := f.Random().IntN(len(s.oldDisks))
		pathOldDisk.Record()
		f.logFault("restore old disk", "host", s.Address(), "index", index)
		f.replaceDisk(s, s.oldDisks[index].Clone())
	}
}

// corruptDisk flips one bit in one file of a server that is down.
func (f *injector) corruptDisk() {
	if !f.beginDataLoss() {
		return
	}
	s := f.drawServer()
	f.crashAndRestart(s, simenv.CrashMode{LosesPower: true})
	fileSystem := s.Disk().FS()
	names := listFiles(fileSystem, "/")
	if len(names) == 0 {
		return
	}
	name := drawElement(f.Random(), names...)
	file := requireValue(fileSystem.OpenReadWrite(name, vfs.WriteCategoryUnspecified))
	content := requireValue(io.ReadAll(file))
	offset := f.Random().IntN(len(content))
	pathCorruptDisk.Record()
	f.logFault("corrupt disk", "host", s.Address(), "file", name, "offset", offset)
	requireValue(file.WriteAt([]byte{content[offset] ^ 1<<f.Random().IntN(8)}, int64(offset)))
	requireValue(0, file.Sync())
	s.wasCorrupted, f.hasLatentCorruption = true, !f.scenario.usesMemoryEngine
}

// listFiles returns the non-empty files at or below name.
func listFiles(fileSystem vfs.FS, name string) (names []string) {
	if info := requireValue(fileSystem.Stat(name)); !info.IsDir() {
		if info.Size() == 0 {
			return nil
		}
		return []string{name}
	}
	for _, child := range requireValue(fileSystem.List(name)) {
		names = append(names, listFiles(fileSystem, fileSystem.PathJoin(name, child))...)
	}
	return names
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
		if !f.isActive || !f.beginDataLoss() {
			return
		}
		pathOldDisk.Record()
		pair := []*simenv.Host{lagging.Host, restored.Host}
		f.Partition(pair, slices.DeleteFunc(f.getServerHosts(), func(host *simenv.Host) bool { return slices.Contains(pair, host) }))
		restored.Kill()
		restored.ReplaceDisk(oldDisk)
		f.startServer(restored)
		duration := f.DrawDuration(time.Second, 3*time.Second)
		f.runWhileActive(duration*3/4, f.workload.startBurst)
		f.After(duration, f.Heal)
	})
}
