package raftlog

import (
	"errors"
	"fmt"
	"io"
)

// loadEnd reads the latest intact copy in the current END file.
func (r *recovery) loadEnd() error {
	l, e := r.log, &r.log.writer.endFile
	if len(e.numbers) == 0 {
		return nil
	}
	for index := range int64(endCopyCount) {
		block, err := r.readEndBlock(index * blockSize)
		if err != nil && !isMediaError(err) {
			return fmt.Errorf("read %s: %w", l.getEndFilePath(), err)
		}
		if err != nil {
			r.endReadErr = fmt.Errorf("%w: %s: %w", ErrUnreadable, l.getEndFilePath(), err)
		} else if end, isValid := decodeLogEnd(block, l.logID); isValid {
			r.syncedEnd, e.isValid = getLaterEnd(r.syncedEnd, end), true
		}
	}
	e.end = r.syncedEnd
	return nil
}

// readEndBlock retries after a media error, so that a transient one does not count as damage.
func (r *recovery) readEndBlock(offset int64) (block []byte, err error) {
	read := func() ([]byte, error) {
		file, err := r.log.config.FS.Open(r.log.getEndFilePath())
		if err != nil {
			return nil, err
		}
		block := make([]byte, sectorSize)
		count, err := file.ReadAt(block, offset)
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return block[:count], errors.Join(err, file.Close())
	}
	for range blockReadAttemptCount + confirmingReadCount {
		if block, err = read(); !isMediaError(err) {
			break
		}
	}
	return block, err
}

// isPastAcknowledgedFrames reports whether the END file shows that no acknowledged frame follows end, up to which the
// frames have been replayed. A crash leaves that file at most one frame behind. One that is further behind may be an old copy.
func (r *recovery) isPastAcknowledgedFrames(end logEnd) bool {
	return r.log.writer.endFile.isValid && r.frameCountAfterEnd <= 1 && getLaterEnd(end, r.syncedEnd) == end
}

// checkEnd adds a gap if the replayed segments end before r.syncedEnd, or if that is unknown.
func (r *recovery) checkEnd() error {
	l, expected := r.log, r.syncedEnd
	var actual logEnd
	if len(l.segments) > 0 {
		newest := l.segments[len(l.segments)-1]
		actual = logEnd{newest.link.sequence, newest.size}
	}
	l.writer.lastSequence = max(l.writer.lastSequence, expected.sequence)
	isShort := getLaterEnd(actual, expected) != actual
	// A log without groups has no verdict to keep.
	r.hasLostEndFile = !l.writer.endFile.isValid && r.replayer.hasFileSize && len(r.replayer.groups) > 0
	switch {
	case r.hasLostEndFile && r.endReadErr != nil && r.scanner.transientErr != nil:
		return fmt.Errorf("read errors are intermittent, so a later start may succeed: %w", r.endReadErr)
	case r.hasLostEndFile:
		r.addEndGap("%s is missing, damaged or unreadable, so frames may be missing after offset %d of segment %d",
			l.getEndFilePath(), actual.size, actual.sequence)
	case isShort && len(l.segments) == 0:
		r.addGap("its segment files are missing or empty")
	case isShort:
		r.addEndGap("the log ends at offset %d of segment %d, but %s records offset %d of segment %d",
			actual.size, actual.sequence, l.getEndFilePath(), expected.size, expected.sequence)
	}
	return nil
}

// createEndFile must precede the first frame of version 3. A lost file is replaced
// only after a summary has recorded the loss.
func (r *recovery) createEndFile() error {
	e := &r.log.writer.endFile
	e.isDirty = !e.isValid && !r.hasLostEndFile
	return r.log.saveEnd()
}

// saveReplayedEnd covers the frame of an unfinished round, whose entries a replica may now
// acknowledge without another write. It also syncs an END that was readable without being durable.
func (r *recovery) saveReplayedEnd() error {
	e := &r.log.writer.endFile
	e.end, e.isDirty = getLaterEnd(e.end, r.replayedEnd), e.isValid
	return r.log.saveEnd()
}

// hasRecords reports whether a frame's payload has more than a summary and a file size, which follow all other records.
func hasRecords(payload []byte) bool {
	return len(payload) > 0 && recordKind(payload[0]) != recordSummary
}
