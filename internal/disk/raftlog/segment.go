package raftlog

import (
	"slices"
	"sort"
	"time"
)

const (
	// The segment size adapts so that one takes between these times to fill: an
	// idle node uses little disk, and a busy one rarely starts a segment.
	minSegmentLifetime = 2 * time.Second
	maxSegmentLifetime = 2 * time.Minute
	minSegmentSize     = 512 << 10
	// minFreeFileCount is the number of free files that an idle log keeps.
	minFreeFileCount = 1
	// surplusRemovalInterval paces the deletion of free files, because large deletions stall the other writes to a disk.
	surplusRemovalInterval = 200 * time.Millisecond
)

// segment is a sequence of durable frames in one file. Log.mutex guards it.
type segment struct {
	file *segmentFile
	link segmentLink
	// start is the position of the first frame.
	start      position
	frames     []frameLocation
	size       int64
	targetSize int64
}

type frameLocation struct {
	start  position
	offset int64
}

func (s *segment) addFrame(start position, size int64) {
	s.frames = append(s.frames, frameLocation{start: start, offset: s.size})
	s.size += size
}

// hasFirstFrame is false if recovery found that frame damaged.
func (s *segment) hasFirstFrame() bool { return len(s.frames) > 0 && s.frames[0].offset == 0 }

// getOffset returns the file offset of a position within the segment.
func (s *segment) getOffset(p position) int64 {
	frame := s.frames[sort.Search(len(s.frames), func(i int) bool { return s.frames[i].start >= p })-1]
	return frame.offset + frameHeaderSize + int64(p-frame.start)
}

// findSegment returns the index of the segment that holds the entry data at p.
// Data follows a record header, so it never starts a frame, but empty data may
// end one.
func (l *Log) findSegment(p position) int {
	return sort.Search(len(l.segments), func(i int) bool { return l.segments[i].start >= p }) - 1
}

// linkNextSegment returns the link of a segment that starts with the pending batch.
func (l *Log) linkNextSegment() segmentLink {
	l.writer.lastSequence++
	link := segmentLink{sequence: l.writer.lastSequence, oldestSequence: l.writer.lastSequence}
	if len(l.segments) > 0 {
		previous := l.segments[len(l.segments)-1]
		link.previousSequence, link.previousSize = previous.link.sequence, previous.size
	}
	if oldest, isPinned := l.findOldestPin(); isPinned && oldest <= l.pending.start {
		i := l.findSegment(oldest)
		// Recovery needs a summary before the entries to prove that later damage spared them.
		for i > 0 && !l.segments[i].hasFirstFrame() {
			i--
		}
		link.oldestSequence = l.segments[i].link.sequence
	}
	return link
}

// appendSegment adds a segment whose first frame is durable, and frees the
// files of the segments that it excludes.
func (l *Log) appendSegment(added *segment) {
	if len(l.segments) > 0 {
		l.writer.predecessor = l.segments[len(l.segments)-1]
	}
	l.segments = append(l.segments, added)
	for l.segments[0].link.sequence < added.link.oldestSequence {
		l.free = append(l.free, l.segments[0].file)
		l.segments[0] = nil
		l.segments = l.segments[1:]
	}
	retainedBytes.Set(float64(l.getRetainedSize(0)))
}

// getRetainedSize returns the size of the segments from firstIndex on.
func (l *Log) getRetainedSize(firstIndex int) (size int64) {
	for _, s := range l.segments[firstIndex:] {
		size += s.size
	}
	return size
}

func (l *Log) addFreeFile(file *segmentFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.free = append(l.free, file)
}

// popFreeFile returns the faulty or healthy file that has been free for longest, or nil.
func (l *Log) popFreeFile(isFaulty bool) *segmentFile {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	i := slices.IndexFunc(l.free, func(file *segmentFile) bool { return file.readerCount == 0 && file.isFaulty == isFaulty })
	if i < 0 {
		return nil
	}
	file := l.free[i]
	l.free = slices.Delete(l.free, i, i+1)
	return file
}

// takeFreeFile returns nil if the next segment needs a new file. Rounds that keep failing alternate between a new file,
// because every free one may be unwritable, and a free one, even if faulty, because the disk may have no room for a new one.
func (l *Log) takeFreeFile() *segmentFile {
	count := l.writer.failureCount
	if count > 1 && count%2 == 1 {
		return nil
	}
	file := l.popFreeFile(false)
	if file == nil && count > 0 && count%2 == 0 {
		return l.popFreeFile(true)
	}
	return file
}

// sealPredecessor appends a frame to the segment before newest, from which recovery
// learns that newest is missing and not torn. A failure loses only that evidence.
func (l *Log) sealPredecessor(newest *segment) {
	sealed := l.writer.predecessor
	l.mutex.Lock()
	// The file of a released segment may have been deleted.
	isUsable := sealed != nil && !sealed.file.isFaulty && (l.segments[0] != newest || slices.Contains(l.free, sealed.file))
	if isUsable {
		sealed.file.readerCount++
	}
	l.mutex.Unlock()
	if !isUsable {
		return
	}
	seal := batch{buffer: resetFrameBuffer(nil)}
	seal.appendRecordHeader(recordSeal, GroupID{})
	frame := encodeFrame(seal, frameHeader{logID: l.logID, link: sealed.link, offset: sealed.size})
	write := func() error {
		defer l.releaseFiles([]diskRead{{file: sealed.file}})
		return sealed.file.writeAndSync(frame, sealed.size)
	}
	if l.isRunning() {
		l.loop.Background(func() { _ = l.runIO(write) }, func() {})
	} else {
		_ = write()
	}
}

func (l *Log) getMinSegmentSize() int64 { return min(minSegmentSize, l.config.SegmentSize) }

// maintainSegments runs after a segment has started.
func (l *Log) maintainSegments(now time.Duration) {
	w := &l.writer
	lifetime := now - w.activeSince
	isFirst := w.activeSince == 0
	w.activeSince = max(now, 1)
	isIdle := !isFirst && lifetime > maxSegmentLifetime
	if isIdle {
		w.targetSize = max(alignUp(w.targetSize/4), l.getMinSegmentSize())
	} else if !isFirst && lifetime < minSegmentLifetime {
		w.targetSize = min(w.targetSize*4, l.config.SegmentSize)
	}

	free := l.countFreeFiles()
	if free.healthyCount == 0 {
		l.prepareFreeFile()
	}
	if free.hasFaultyFile || free.healthyCount > minFreeFileCount && isIdle {
		l.removeFreeFile(free.hasFaultyFile, func() {})
	}
	l.removeSurplusFiles()
	l.relocateStalledGroups()
}

type freeFileCounts struct {
	healthyCount  int
	healthySize   int64
	hasFaultyFile bool
}

func (l *Log) countFreeFiles() (counts freeFileCounts) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, file := range l.free {
		if !file.isFaulty {
			counts.healthyCount++
			counts.healthySize += file.size
		}
	}
	counts.hasFaultyFile = counts.healthyCount < len(l.free)
	return counts
}

// removeSurplusFiles deletes free files until they take at most a quarter of the budget, even if no further segment starts.
func (l *Log) removeSurplusFiles() {
	free := l.countFreeFiles()
	if l.writer.isRemovingSurplus || free.healthyCount <= minFreeFileCount || free.healthySize <= l.config.SizeBudget/4 {
		return
	}
	l.writer.isRemovingSurplus = true
	l.removeFreeFile(false, func() {
		l.loop.After(surplusRemovalInterval, func() {
			l.writer.isRemovingSurplus = false
			l.removeSurplusFiles()
		})
	})
}

// prepareFreeFile creates the next segment's file in the background, so that no
// round waits for the directory's fsync.
func (l *Log) prepareFreeFile() {
	if l.writer.isPreparing {
		return
	}
	l.writer.isPreparing = true
	l.writer.lastFileNumber++
	number, targetSize := l.writer.lastFileNumber, l.writer.targetSize
	l.loop.Background(func() {
		// A failure costs only latency. The writer reports it if it persists.
		_ = l.runIO(func() error {
			file, err := l.createSegmentFile(number, targetSize)
			if err == nil {
				l.addFreeFile(file)
			}
			return err
		})
	}, func() { l.writer.isPreparing = false })
}

// removeFreeFile deletes one file in the background, and then calls done on the log's loop.
func (l *Log) removeFreeFile(isFaulty bool, done func()) {
	l.loop.Background(func() {
		_ = l.runIO(func() error {
			if file := l.popFreeFile(isFaulty); file != nil {
				if err := l.removeSegmentFile(file); err != nil {
					l.config.Logger.Warn("cannot remove an unused raft log file", "error", err)
				}
			}
			return nil
		})
	}, done)
}
