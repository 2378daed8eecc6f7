package sim

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const (
	blockSize = 4096
	// logSummaryInterval is how long a frame can belong to the log's tail, where damage affects every replica.
	logSummaryInterval = time.Second
)

var (
	pathFlippedBit      = coverage.NewPath("sim_damage_flipped_bit")
	pathZeroedBlock     = coverage.NewPath("sim_damage_zeroed_block")
	pathTruncation      = coverage.NewPath("sim_damage_truncation")
	pathDeletion        = coverage.NewPath("sim_damage_deletion")
	pathMisplacement    = coverage.NewPath("sim_damage_misplacement")
	pathUnreadable      = coverage.NewPath("sim_damage_unreadable_sector")
	pathUnwritable      = coverage.NewPath("sim_damage_unwritable_file")
	pathTransientErrors = coverage.NewPath("sim_damage_transient_read_errors")
	pathManyStores      = coverage.NewPath("sim_damage_stores_of_many_servers")
	pathCoveredFrame    = coverage.NewPath("sim_damage_covered_log_frame")
)

// damageFilesOf damages files of any kind on the faulty disk of R1, under a running server or a stopped one.
func (f *injector) damageFilesOf(s *server) {
	if f.DrawBool(0.5) || !f.isFaultAllowed(s, true) {
		f.crashAndRestart(s, f.drawCrashMode())
	} else {
		f.crashLater(s)
	}
	// Beside corrupt stores, this damage may destroy the last usable replica. The operator then needs the earlier files.
	s.replacedDisks = append(s.replacedDisks, s.Disk().Clone())
	for range drawElement(f.Random(), 1, 1, 1, 2, 5) {
		name := f.drawPath(s.Disk())
		if name == "" {
			return
		}
		f.damagePath(s, name, true)
		if strings.HasPrefix(path.Dir(name), storesDirectory+"/") {
			f.markStoresFaulty(s)
		} else {
			s.markFaulty()
		}
	}
}

// failLogWritesOf makes every segment of a running server's log unwritable, so that it must retry in a new one.
func (f *injector) failLogWritesOf(s *server) {
	if s.Process() == nil || !f.isFaultAllowed(s, true) {
		return
	}
	f.logFault("fail log writes", "host", s.Address())
	for _, name := range s.Disk().ListFiles(logDirectory) {
		if path.Ext(name) == ".segment" {
			s.Disk().MakeUnwritable(name)
		}
	}
	s.markFaulty()
	f.crashLater(s)
}

// drawPath returns a file or directory, or "" if the disk has none. Each kind has a fair chance.
func (f *injector) drawPath(disk *simenv.Disk) string {
	files := disk.ListFiles(dataDirectory)
	if len(files) == 0 {
		return ""
	}
	candidates := disk.ListFiles(drawElement(f.Random(), logDirectory, logDirectory, storesDirectory, storesDirectory, identityPath, dataDirectory))
	if len(candidates) > 0 {
		files = candidates
	}
	name := drawElement(f.Random(), files...)
	for path.Dir(name) != "." && f.DrawBool(0.15) {
		name = path.Dir(name)
	}
	return name
}

// crashLater usually restarts a server that may not have read its damaged files yet.
func (f *injector) crashLater(s *server) {
	if f.DrawBool(0.7) {
		f.runWhileActive(f.drawFaultDuration(), func() { f.crashAndRestart(s, f.drawCrashMode()) })
	}
}

// damageManyStores damages the stores of one shard, or of all, on several servers. R6 allows that at any time.
func (f *injector) damageManyStores() {
	if !f.scenario.damagesManyStores {
		f.newDiskFault(f.damageFilesOf)()
		return
	}
	pathManyStores.Record()
	shard := drawElement(f.Random(), f.replicaMonitor.refreshShards()...).newest
	otherShardRate, spread := drawElement(f.Random(), 0, 0, 0.5), drawElement(f.Random(), 0, 0, 100*time.Millisecond, 3*time.Second)
	for _, index := range f.Random().Perm(len(shard.Replicas))[:min(len(shard.Replicas), drawElement(f.Random(), 1, 2, 2, 2, 3))] {
		f.runWhileActive(f.DrawDuration(0, spread), func() {
			if s := f.findServer(shard.Replicas[index].Address); s != nil {
				f.damageStores(s, func(store storeID) bool { return store.shard == shard.ID || f.DrawBool(otherShardRate) })
			}
		})
	}
	f.splitDuring(spread + time.Second)
}

func (f *injector) damageStores(s *server, isSelected func(storeID) bool) {
	if f.DrawBool(0.6) {
		f.crashAndRestart(s, f.drawCrashMode())
	} else {
		f.crashLater(s)
	}
	for _, store := range listStores(s.Disk()) {
		if isSelected(store) {
			if shard := f.replicaMonitor.shards[store.shard]; shard != nil {
				shard.hadCorruptStore = true
			}
			f.damagePath(s, drawElement(f.Random(), append(s.Disk().ListFiles(store.getPath()), store.getPath())...), false)
		}
	}
}

// damagePath applies a random kind of damage. Unless isCounted, it keeps to what
// R6 allows and UndoDamage can restore: it deletes no directory, and touches no other path.
func (f *injector) damagePath(s *server, name string, isCounted bool) {
	disk := s.Disk()
	deletePath := func() {
		pathDeletion.Record()
		f.logFault("delete", "host", s.Address(), "path", name)
		disk.Delete(name)
	}
	misplace := func() { f.misplacePath(s, name, isCounted) }
	if requireValue(disk.FS().Stat(name)).IsDir() {
		if isCounted && f.DrawBool(0.3) {
			deletePath()
		} else {
			misplace()
		}
		return
	}
	content := disk.ReadFile(name)
	if len(content) == 0 {
		deletePath()
		return
	}
	offset := f.drawOffset(content)
	damageBlock := func() { f.damageBlock(s, name, offset) }
	truncate := func() {
		size := drawElement(f.Random(), offset, offset/blockSize*blockSize, 0)
		pathTruncation.Record()
		f.logFault("truncate", "host", s.Address(), "file", name, "size", size)
		disk.Truncate(name, size)
	}
	makeUnwritable := func() {
		pathUnwritable.Record()
		f.logFault("make unwritable", "host", s.Address(), "file", name)
		disk.MakeUnwritable(name)
	}
	kinds := []func(){damageBlock, damageBlock, damageBlock, damageBlock, truncate, deletePath, misplace}
	// Only the log writes to a file that exists.
	if path.Dir(name) == logDirectory {
		kinds = append(kinds, makeUnwritable)
	}
	drawElement(f.Random(), kinds...)()
}

// drawOffset avoids the zeros that pad a log's frames, and favors a file's first and last bytes.
func (f *injector) drawOffset(content []byte) int {
	size := max(1, len(bytes.TrimRight(content, "\x00")))
	offset := f.Random().IntN(size)
	offset = drawElement(f.Random(), offset, offset, offset, offset%blockSize, size-1-offset%blockSize)
	for content[offset] == 0 && offset%blockSize > 0 {
		offset -= 1 + f.Random().IntN(offset%blockSize)
	}
	return offset
}

// damageBlock changes nothing outside the block that holds offset.
func (f *injector) damageBlock(s *server, name string, offset int) {
	disk := s.Disk()
	content := disk.ReadFile(name)
	switch f.Random().IntN(4) {
	case 0:
		size := drawElement(f.Random(), 512, blockSize)
		offset -= offset % size
		pathZeroedBlock.Record()
		f.logFault("zero block", "host", s.Address(), "file", name, "offset", offset, "size", size)
		disk.Overwrite(name, make([]byte, min(size, len(content)-offset)), offset)
	case 1:
		pathUnreadable.Record()
		f.logFault("make unreadable", "host", s.Address(), "file", name, "offset", offset)
		disk.MakeUnreadable(name, offset, 1)
	default:
		pathFlippedBit.Record()
		f.logFault("flip bit", "host", s.Address(), "file", name, "offset", offset)
		disk.Overwrite(name, []byte{content[offset] ^ 1<<f.Random().IntN(8)}, offset)
	}
}

// misplacePath replaces a file or directory with one of its kind from this disk,
// from another server's, or from an old copy. Two on this disk may be swapped if maySwap.
func (f *injector) misplacePath(s *server, name string, maySwap bool) {
	disk, owner := s.Disk(), drawElement(f.Random(), s, drawElement(f.Random(), f.servers...))
	source := owner.Disk()
	if len(owner.oldDisks) > 0 && f.DrawBool(0.3) {
		source = drawElement(f.Random(), owner.oldDisks...)
	}
	var candidates []string
	for _, file := range source.ListFiles(dataDirectory) {
		for other := file; other != "."; other = path.Dir(other) {
			if getPathKind(other) == getPathKind(name) && (other != name || source != disk) && !slices.Contains(candidates, other) {
				candidates = append(candidates, other)
			}
		}
	}
	if len(candidates) == 0 {
		return
	}
	sourceName := drawElement(f.Random(), candidates...)
	if slices.Contains(candidates, name) && f.DrawBool(0.5) {
		sourceName = name
	}
	isSwap := maySwap && source == disk && f.DrawBool(0.5)
	pathMisplacement.Record()
	f.logFault("misplace", "host", s.Address(), "path", name, "source_host", owner.Address(), "source_path", sourceName,
		"is_old_copy", source != owner.Disk(), "is_swap", isSwap)
	former := disk.Clone()
	disk.CopyFrom(name, source, sourceName)
	if isSwap {
		disk.CopyFrom(sourceName, former, name)
	}
	if owner == s && sourceName == name && strings.HasPrefix(logDirectory+"/", name+"/") {
		// The whole log is from an earlier state of this disk. For each shard without a later checkpoint, the fault equals that of replaceDisk.
		s.markFaulty()
		s.fault.isOldCopy = true
	}
}

// getPathKind returns name without its numbers.
func getPathKind(name string) string {
	return strings.Map(func(character rune) rune {
		if '0' <= character && character <= '9' {
			return -1
		}
		return character
	}, name)
}

// failReads is no fault under R1, so it may strike any number of servers. A replica
// takes repeated errors for lasting ones, so a server's second period is a fault.
func (f *injector) failReads() {
	rate, duration := drawElement(f.Random(), 0.1, 0.5, 1), f.DrawDuration(0, 2*time.Second)
	for _, s := range drawDistinct(drawElement(f.Random(), 1, 1, 3), f.drawServer) {
		isRepeated := s.readFailureEndTime > 0
		if isRepeated && (s.Process() == nil || !f.isFaultAllowed(s, true)) {
			continue
		}
		pathTransientErrors.Record()
		f.logFault("fail reads", "host", s.Address(), "rate", rate, "duration", duration)
		s.FailReads(rate, duration)
		s.readFailureEndTime = f.Now() + duration
		if isRepeated {
			s.markFaulty()
			f.crashLater(s)
		} else if f.DrawBool(0.3) {
			f.crashAndRestart(s, f.drawCrashMode())
		}
	}
}

// damageCoveredFrames damages the logs of several servers where checkpoints cover them, which is no fault (S14).
func (f *injector) damageCoveredFrames() {
	for _, s := range drawDistinct(drawElement(f.Random(), 1, 3, 6), f.drawServer) {
		process, earlier := s.Process(), s.Disk().Clone()
		if process == nil || s.fault != nil {
			continue
		}
		log := requireValue(s.openLogCopy())
		f.runWhileActive(logSummaryInterval+time.Millisecond, func() {
			later, isPending := s.Disk().Clone(), true
			f.repeatWhile(func() bool { return isPending && f.isActive && process.IsAlive() && s.fault == nil }, 4*pollInterval, func() {
				if s.hasWrittenLogSince(later) && f.isLogCovered(s, log) {
					isPending = false
					f.damageUnchangedBlocks(s, earlier)
				}
			})
		})
	}
	f.extendFaults(3 * logSummaryInterval)
}

func (s *server) hasWrittenLogSince(earlier *simenv.Disk) bool {
	return slices.ContainsFunc(earlier.ListFiles(logDirectory), func(name string) bool {
		content := s.Disk().ReadFile(name)
		return content != nil && !bytes.Equal(content, earlier.ReadFile(name))
	})
}

// isLogCovered reports whether the checkpoints of s include every entry of earlier, a copy of its log.
func (c *cluster) isLogCovered(s *server, earlier *raftlog.Log) bool {
	return !slices.ContainsFunc(earlier.ListGroups(), func(id raftlog.GroupID) bool {
		group := earlier.OpenGroup(id)
		lastIndex := requireValue(group.LastIndex())
		return lastIndex >= requireValue(group.FirstIndex()) && lastIndex > c.replicaMonitor.getCheckpointIndex(s.Process(), id.Shard)
	})
}

func (f *injector) damageUnchangedBlocks(s *server, earlier *simenv.Disk) {
	type location struct {
		name   string
		offset int
	}
	var locations []location
	for _, name := range earlier.ListFiles(logDirectory) {
		if path.Ext(name) != ".segment" {
			// No checkpoint covers the END file.
			continue
		}
		former, current := earlier.ReadFile(name), s.Disk().ReadFile(name)
		for start := 0; start+blockSize <= min(len(former), len(current)); start += blockSize {
			block := former[start : start+blockSize]
			if size := len(bytes.TrimRight(block, "\x00")); size > 0 && bytes.Equal(block, current[start:start+blockSize]) {
				locations = append(locations, location{name, start + f.Random().IntN(size)})
			}
		}
	}
	if len(locations) == 0 {
		return
	}
	pathCoveredFrame.Record()
	f.logFault("damage covered frames", "host", s.Address())
	for range drawElement(f.Random(), 1, 1, 4) {
		selected := drawElement(f.Random(), locations...)
		f.damageBlock(s, selected.name, selected.offset)
	}
	f.crashLater(s)
}
