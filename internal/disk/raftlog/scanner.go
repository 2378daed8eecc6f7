package raftlog

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"syscall"
)

const (
	// blockReadAttemptCount is the number of failed reads after which a block is unreadable.
	blockReadAttemptCount = 3
	// confirmingReadCount is the number of further reads of one unreadable block in each file.
	confirmingReadCount = 12
	// maxUnreadableRun is the number of consecutive unreadable blocks after which the
	// rest of a read counts as unreadable too. A disk can take seconds for each failure.
	maxUnreadableRun = 32
)

// scanner reads the frames of segment files through one read-ahead buffer. An
// unreadable block reads as zeros.
type scanner struct {
	logID uint64
	// buffer holds the bytes of file from bufferOffset on.
	file         *segmentFile
	buffer       []byte
	bufferOffset int64
	// unreadable holds the offsets of each file's unreadable blocks.
	unreadable map[*segmentFile]map[int64]bool
	// transientErr is a read error that a second read of the same blocks did not repeat.
	transientErr error
	// err is the first failure that is not damage, such as a lack of memory. After
	// it every read is empty, and recovery must fail.
	err error
}

// read returns size bytes at a block-aligned offset, or fewer at the end of the
// file. They are valid until the next call.
func (s *scanner) read(file *segmentFile, offset, size int64) []byte {
	// A failed write can leave a partial block, which direct I/O cannot read.
	fileSize := alignDown(file.size)
	end := min(offset+size, fileSize)
	if offset >= end || s.err != nil {
		return nil
	}
	if s.file != file || offset < s.bufferOffset || end > s.bufferOffset+int64(len(s.buffer)) {
		readEnd := end
		if offset > 0 {
			readEnd = max(end, min(offset+readSize, fileSize))
		}
		buffer, err := file.readBlocks(s.buffer, offset, readEnd)
		if isMediaError(err) {
			firstErr := err
			if buffer, err = s.readEachBlock(file, offset, readEnd); err == nil && !s.hasUnreadableBlock(file, offset) {
				s.transientErr = firstErr
			}
		}
		s.file, s.buffer, s.bufferOffset, s.err = file, buffer, offset, err
	}
	return s.buffer[offset-s.bufferOffset : min(end-s.bufferOffset, int64(len(s.buffer)))]
}

func (s *scanner) readEachBlock(file *segmentFile, start, end int64) ([]byte, error) {
	file.isFaulty = true
	if s.unreadable[file] == nil {
		s.unreadable[file] = map[int64]bool{}
	}
	buffer := growAligned(nil, int(end-start))[:end-start]
	for offset, runLength := start, 0; offset < end; offset += blockSize {
		block := buffer[offset-start:][:blockSize]
		isRead := false
		var lastErr error
		for attempt := 0; !isRead && attempt < blockReadAttemptCount && runLength < maxUnreadableRun && !s.unreadable[file][offset]; attempt++ {
			_, err := file.readBlocks(block, offset, offset+blockSize)
			if err != nil && !isMediaError(err) {
				return nil, err
			}
			if isRead = err == nil; !isRead {
				lastErr = err
			} else if lastErr != nil {
				s.transientErr = lastErr
			}
		}
		if isRead {
			runLength = 0
			continue
		}
		clear(block)
		s.unreadable[file][offset] = true
		runLength++
	}
	return buffer, nil
}

// checkReads fails if blocks seem unreadable on a disk whose errors come and go. The log
// stores what damage has destroyed, so it must not take a transient error for a bad sector.
func (s *scanner) checkReads(files []*segmentFile) error {
	for _, file := range files {
		if s.err != nil || !s.hasUnreadableBlock(file, 0) {
			continue
		}
		offset := slices.Min(slices.Collect(maps.Keys(s.unreadable[file])))
		for attempt := 0; attempt < confirmingReadCount && s.transientErr == nil; attempt++ {
			if _, err := file.readBlocks(nil, offset, offset+blockSize); err == nil {
				s.transientErr = fmt.Errorf("%w: earlier reads at offset %d of %s: %w", ErrUnreadable, offset, file.path, syscall.EIO)
			}
		}
		if s.transientErr != nil {
			return fmt.Errorf("read errors are intermittent, so a later start may succeed: %w", s.transientErr)
		}
	}
	return s.err
}

// hasUnreadableBlock considers the blocks from start on that have been read.
func (s *scanner) hasUnreadableBlock(file *segmentFile, start int64) bool {
	for offset := range s.unreadable[file] {
		if offset >= start {
			return true
		}
	}
	return false
}

func (s *scanner) readHeader(file *segmentFile, offset int64) (header frameHeader, isValid bool) {
	header, isValid = decodeFrameHeader(s.read(file, offset, blockSize), offset)
	return header, isValid && header.logID == s.logID
}

// readFrame returns the padded frame that has header and its payload, or nil if it is incomplete.
func (s *scanner) readFrame(file *segmentFile, header frameHeader) (frame, payload []byte) {
	if header.payloadSize > file.size {
		return nil, nil
	}
	frame = s.read(file, header.offset, header.getFrameSize())
	if int64(len(frame)) < header.getFrameSize() {
		return nil, nil
	}
	payload = frame[frameHeaderSize : frameHeaderSize+header.payloadSize]
	if crc32.Checksum(payload, castagnoli) != header.checksum {
		return nil, nil
	}
	return frame, payload
}

// findLink returns the link of the segment in file, which is zero if there is none.
func (s *scanner) findLink(file *segmentFile) segmentLink {
	if header, isValid := s.readHeader(file, 0); isValid {
		return header.link
	}
	return s.findLaterLink(file)
}

// findLaterLink returns the newest link after the first block. The frames of earlier
// segments in the same file have older ones.
func (s *scanner) findLaterLink(file *segmentFile) (newest segmentLink) {
	for offset := int64(blockSize); offset < file.size; offset += blockSize {
		if header, isValid := s.readHeader(file, offset); isValid && header.link.sequence > newest.sequence {
			newest = header.link
		}
	}
	return newest
}

func (s *scanner) countValidFrames(candidate *segment) (count int) {
	for offset := int64(0); offset < candidate.file.size; offset += blockSize {
		if header, isValid := s.readHeader(candidate.file, offset); isValid && header.link == candidate.link {
			if frame, _ := s.readFrame(candidate.file, header); frame != nil {
				count++
			}
		}
	}
	return count
}

// isStarted reports whether the first frame of candidate is valid or was once synced.
func (s *scanner) isStarted(candidate *segment) bool {
	if header, isValid := s.readHeader(candidate.file, 0); isValid {
		if frame, _ := s.readFrame(candidate.file, header); frame != nil || header.isUntearable() {
			return true
		}
	}
	return s.findLaterLink(candidate.file) == candidate.link
}
