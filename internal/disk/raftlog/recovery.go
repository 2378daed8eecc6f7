package raftlog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

// lostSequenceCount is skipped after the possible loss of the newest segments, so that
// a file that becomes readable again cannot share a sequence number with a new segment.
const lostSequenceCount = 1 << 32

// recovery finds the chain of segments, and passes their frames and gaps to a replayer.
type recovery struct {
	log      *Log
	scanner  scanner
	replayer *replayer
	// unreadablePath names a file whose segment I/O errors may hide, or is empty.
	unreadablePath string
	// syncedEnd is from the END file, and replayedEnd follows the last valid frame with records.
	syncedEnd, replayedEnd logEnd
	// frameCountAfterEnd counts the valid frames with records that follow syncedEnd.
	frameCountAfterEnd int
	// hasLostEndFile means that the log must have a valid END file, and has none.
	hasLostEndFile bool
	// endReadErr is set if a block of that file is unreadable.
	endReadErr  error
	acceptsLoss bool
}

// recover rebuilds the groups. It changes no file until the log has been accepted.
func (l *Log) recover() error {
	r := &recovery{log: l, scanner: scanner{unreadable: map[*segmentFile]map[int64]bool{}}, replayer: newReplayer(l)}
	format, err := r.openFiles()
	if err != nil {
		return err
	}
	l.logID, r.scanner.logID = format.logID, format.logID
	if err := r.loadEnd(); err != nil {
		return err
	}
	_, err = l.config.FS.Stat(l.getAcceptLossPath())
	r.acceptsLoss = err == nil
	files := slices.Clone(l.free)
	replayErr := r.replayChain(r.findChain())
	if err := cmp.Or(r.scanner.checkReads(files), replayErr); err != nil {
		return err
	}
	if err := r.checkOwner(format); err != nil {
		return err
	}
	if l.config.Verify != nil {
		if err := l.config.Verify(l); err != nil {
			return err
		}
	}
	if format.version != formatVersion {
		if err := l.saveFormatFile(); err != nil {
			return err
		}
	}
	l.checkFreeFiles()
	if err := r.createEndFile(); err != nil {
		return err
	}
	if err := r.syncLastFrame(); err != nil {
		return err
	}
	if err := r.saveReplayedEnd(); err != nil || !r.acceptsLoss {
		return err
	}
	return l.discardLostEnd()
}

// checkFreeFiles stops the reuse of files with bad sectors in their first readSize bytes.
// A later start could not tell such sectors after the last frame from hidden frames.
func (l *Log) checkFreeFiles() {
	buffer := growAligned(nil, readSize)
	for _, file := range l.free {
		if !file.isFaulty {
			_, err := file.readBlocks(buffer, 0, min(alignDown(file.size), readSize))
			file.isFaulty = isMediaError(err)
		}
	}
}

// openFiles opens every segment file as a free one.
func (r *recovery) openFiles() (formatFile, error) {
	l := r.log
	if err := durable.CreateDirectory(l.config.FS, l.config.Directory); err != nil {
		return formatFile{}, err
	}
	names, err := l.config.FS.List(l.config.Directory)
	if err != nil {
		return formatFile{}, err
	}
	var numbers, frameIDs []uint64
	for _, name := range names {
		if number, isValid := parseSegmentFileName(name); isValid {
			numbers = append(numbers, number)
		} else if number, isValid := parseEndFileName(name); isValid {
			l.writer.endFile.numbers = append(l.writer.endFile.numbers, number)
		}
	}
	slices.Sort(l.writer.endFile.numbers)
	slices.Sort(numbers)
	for _, number := range numbers {
		l.writer.lastFileNumber = number
		file, err := l.openSegmentFile(number)
		if isMediaError(err) {
			r.unreadablePath = l.getSegmentFilePath(number)
			continue
		}
		if err != nil {
			return formatFile{}, err
		}
		l.free = append(l.free, file)
		if header, isValid := decodeFrameHeader(r.scanner.read(file, 0, blockSize), 0); isValid && !slices.Contains(frameIDs, header.logID) {
			frameIDs = append(frameIDs, header.logID)
		}
	}
	if r.scanner.err != nil {
		return formatFile{}, r.scanner.err
	}
	return l.loadFormatFile(len(numbers) > 0, frameIDs)
}

func (r *recovery) checkOwner(format formatFile) error {
	l := r.log
	switch {
	case r.replayer.hasSummary && r.replayer.owner != l.config.Owner:
		return fmt.Errorf("%w: %s was written by node %d, but this is node %d",
			ErrForeign, l.segments[len(l.segments)-1].file.path, r.replayer.owner, l.config.Owner)
	case !r.replayer.hasSummary && format.isForeign:
		return fmt.Errorf("%w: %s and the segment files have different log IDs", ErrForeign, l.getFormatFilePath())
	}
	return nil
}

// findChain returns those of the segments that the newest one needs which exist, oldest first.
func (r *recovery) findChain() (chain []*segment) {
	var candidates []*segment
	for _, file := range r.log.free {
		if link := r.scanner.findLink(file); link.sequence != 0 {
			candidates = append(candidates, &segment{file: file, link: link})
			r.log.writer.lastSequence = max(r.log.writer.lastSequence, link.sequence)
		} else if r.scanner.unreadable[file][0] && r.scanner.hasUnreadableBlock(file, blockSize) {
			r.unreadablePath = file.path
		}
	}
	slices.SortStableFunc(candidates, func(a, b *segment) int {
		if a.link.sequence == b.link.sequence {
			// One file is a misplaced copy of the other.
			return cmp.Compare(r.scanner.countValidFrames(b), r.scanner.countValidFrames(a))
		}
		return cmp.Compare(b.link.sequence, a.link.sequence)
	})
	for _, candidate := range candidates {
		sequence := candidate.link.sequence
		if len(chain) == 0 && r.scanner.isStarted(candidate) ||
			len(chain) > 0 && sequence >= chain[0].link.oldestSequence && sequence <= chain[len(chain)-1].link.previousSequence {
			chain = append(chain, candidate)
		}
	}
	slices.Reverse(chain)
	return chain
}

func (r *recovery) replayChain(chain []*segment) error {
	l := r.log
	l.segments = chain
	l.free = slices.DeleteFunc(l.free, func(file *segmentFile) bool {
		return slices.ContainsFunc(chain, func(used *segment) bool { return used.file == file })
	})
	for i, current := range chain {
		previous := current.link.previousSequence
		if previous >= chain[len(chain)-1].link.oldestSequence && (i == 0 || chain[i-1].link.sequence != previous) {
			r.addGap("segment %d, which precedes %s, is missing or unreadable", previous, current.file.path)
		}
		var err error
		if i+1 < len(chain) && chain[i+1].link.previousSequence == current.link.sequence {
			err = r.replayLinkedSegment(current, chain[i+1].link.previousSize)
		} else {
			err = r.replayUnlinkedSegment(current)
		}
		if err != nil {
			return err
		}
	}
	if err := r.checkEnd(); err != nil {
		return err
	}
	if r.unreadablePath != "" && !r.replayer.hasSummary {
		// Version 1 has no seals, which would show whether a newer segment exists.
		r.addGap("%s is unreadable, and may hold the newest segment", r.unreadablePath)
	}
	if r.unreadablePath != "" || r.replayer.openGap != nil {
		l.writer.lastSequence += lostSequenceCount
	}
	r.replayer.finish()
	return nil
}

func (r *recovery) addGap(format string, arguments ...any) {
	gap := fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
	if r.scanner.err == nil {
		damagedRanges.Inc()
		r.log.config.Logger.Warn("skipping damage in the raft log", "error", gap)
	}
	r.replayer.addGap(gap)
	r.log.hasLostEnd = false
}

func (r *recovery) addFrameGap(file *segmentFile, offset int64) {
	r.addGap("the frame at offset %d of %s is invalid or unreadable", offset, file.path)
}

// replayLinkedSegment replays a segment of which its successor says that size bytes were synced.
func (r *recovery) replayLinkedSegment(current *segment, size int64) error {
	tail, err := r.replayFrames(current, min(size, current.file.size))
	if err == nil && tail.offset < size {
		r.addFrameGap(current.file, tail.offset)
	}
	current.size = size
	return err
}

// replayUnlinkedSegment replays a segment whose last frame may be a torn write.
func (r *recovery) replayUnlinkedSegment(current *segment) error {
	r.replayer.minFileSize = 0
	tail, err := r.replayFrames(current, current.file.size)
	mayStartFrame := tail.frameSize > 0 || r.scanner.unreadable[current.file][tail.offset]
	switch {
	case err != nil:
		return err
	case tail.isSeal:
		addGap := r.addGap
		if current == r.log.segments[len(r.log.segments)-1] {
			addGap = r.addEndGap
		}
		addGap("the segment that follows %s is missing or unreadable", current.file.path)
	case current.file.size < r.replayer.minFileSize && current.file.size < tail.offset+tail.frameSize+blockSize:
		// No unused block is left to show that the cut lies after the last frame.
		r.addEndGap("%s was truncated from at least %d bytes to %d", current.file.path, r.replayer.minFileSize, current.file.size)
	case tail.isDamaged:
		r.addEndGap("the last frame, at offset %d of %s, is invalid", tail.offset, current.file.path)
	case r.isPastAcknowledgedFrames(logEnd{current.link.sequence, tail.offset}):
		// Unreadable blocks lie in unused space, or in a frame that may be torn.
	case mayStartFrame && r.scanner.hasUnreadableBlock(current.file, tail.offset+max(tail.frameSize, blockSize)):
		// More than the last frame may be hidden.
		r.addFrameGap(current.file, tail.offset)
	}
	return nil
}

// segmentTail is the first invalid frame of a segment that no valid header follows, or its seal.
type segmentTail struct {
	offset int64
	// frameSize is zero if the header is invalid too.
	frameSize int64
	isSeal    bool
	// isDamaged means that no torn write explains the frame, and that it may have held records.
	isDamaged bool
}

// replayFrames replays the frames that start before end. A valid header proves that
// all earlier frames were synced, so an invalid frame before it is a gap.
func (r *recovery) replayFrames(current *segment, end int64) (tail segmentTail, err error) {
	l := r.log
	current.start = l.pending.start
	for offset := int64(0); offset < end; {
		header, isValid := r.scanner.readHeader(current.file, offset)
		if !isValid || header.link != current.link {
			offset += blockSize
			continue
		}
		if tail.offset < offset {
			r.addFrameGap(current.file, tail.offset)
		}
		frame, payload := r.scanner.readFrame(current.file, header)
		if frame == nil {
			tail = segmentTail{offset: offset, frameSize: alignUp(frameHeaderSize + min(header.payloadSize, end))}
			tail.isDamaged = header.isUntearable() && !r.replayer.isRepeatedSummary(header)
			offset += tail.frameSize
			continue
		}
		if len(payload) > 0 && recordKind(payload[0]) == recordSeal {
			return segmentTail{offset: offset, isSeal: true}, nil
		}
		if err := r.replayer.replayFrame(payload, l.pending.start, offset == 0); err != nil {
			return tail, fmt.Errorf("frame at offset %d of %s: %w", offset, current.file.path, err)
		}
		l.replayCache.add(l.pending.start, payload, l.config.ReplayCacheSize)
		current.size = offset
		current.addFrame(l.pending.start, int64(len(frame)))
		l.pending.start += position(len(payload))
		if hasRecords(payload) {
			r.replayedEnd = logEnd{current.link.sequence, current.size}
			if getLaterEnd(r.syncedEnd, r.replayedEnd) != r.syncedEnd {
				r.frameCountAfterEnd++
			}
		}
		offset, tail = current.size, segmentTail{offset: current.size}
	}
	return tail, nil
}

// syncLastFrame rewrites the last frame. It may be readable without being durable,
// and after a failed fsync another fsync alone would not write it.
func (r *recovery) syncLastFrame() error {
	l := r.log
	if len(l.segments) == 0 || len(l.segments[len(l.segments)-1].frames) == 0 {
		return nil
	}
	last := l.segments[len(l.segments)-1]
	location := last.frames[len(last.frames)-1]
	header, isValid := r.scanner.readHeader(last.file, location.offset)
	frame, payload := r.scanner.readFrame(last.file, header)
	if !isValid || frame == nil {
		return cmp.Or(r.scanner.err, fmt.Errorf("%w: a second read of the frame at offset %d of %s failed", ErrUnreadable, location.offset, last.file.path))
	}
	err := last.file.writeAndSync(frame, location.offset)
	if err == nil {
		return nil
	}
	writeErrors.Inc()
	l.recordFailure(last.file, err)
	l.config.Logger.Error("raft log write failed; copying the last frame to a new file", "error", err)
	// As after a failed round, the segment ends before the frame.
	last.frames, last.size = last.frames[:len(last.frames)-1], location.offset
	l.pending.start = location.start
	l.pending.buffer = append(growAligned(l.pending.buffer, len(payload)), payload...)
	// The frame may be what released the free files, so none is overwritten before it is durable.
	free := l.free
	l.free = nil
	_, err = l.writeRound(true)
	l.free = append(free, l.free...)
	return err
}
