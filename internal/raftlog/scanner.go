package raftlog

import (
	"fmt"
	"hash/crc32"
)

// scanner reads the frames of segment files through one read-ahead buffer.
type scanner struct {
	logID uint64
	// buffer holds the bytes of file from bufferOffset on.
	file         *segmentFile
	buffer       []byte
	bufferOffset int64
}

// read returns size bytes at a block-aligned offset, or fewer at the end of the
// file. They are valid until the next call.
func (s *scanner) read(file *segmentFile, offset, size int64) ([]byte, error) {
	// A failed write can leave a partial block, which direct I/O cannot read.
	fileSize := alignDown(file.size)
	end := min(offset+size, fileSize)
	if offset >= end {
		return nil, nil
	}
	if s.file != file || offset < s.bufferOffset || end > s.bufferOffset+int64(len(s.buffer)) {
		readEnd := end
		if offset > 0 {
			readEnd = max(end, min(offset+readSize, fileSize))
		}
		buffer, err := file.readBlocks(s.buffer, offset, readEnd)
		if err != nil {
			return nil, err
		}
		s.file, s.buffer, s.bufferOffset = file, buffer, offset
	}
	return s.buffer[offset-s.bufferOffset : min(end-s.bufferOffset, int64(len(s.buffer)))], nil
}

func (s *scanner) readHeader(file *segmentFile, offset int64) (header frameHeader, isValid bool, err error) {
	block, err := s.read(file, offset, blockSize)
	header, isValid = decodeFrameHeader(block, s.logID, offset)
	return header, isValid, err
}

// readFrame returns the padded frame of the given segment at offset and its
// payload, or nil if there is no such frame or it is incomplete.
func (s *scanner) readFrame(target *segment, offset int64) (frame, payload []byte, err error) {
	header, isValid, err := s.readHeader(target.file, offset)
	if !isValid || header.link != target.link || header.payloadSize > target.file.size {
		return nil, nil, err
	}
	frame, err = s.read(target.file, offset, header.getFrameSize())
	if int64(len(frame)) < header.getFrameSize() {
		return nil, nil, err
	}
	payload = frame[frameHeaderSize : frameHeaderSize+header.payloadSize]
	if crc32.Checksum(payload, castagnoli) != header.checksum {
		return nil, nil, nil
	}
	return frame, payload, nil
}

// checkTornWrite returns ErrCorrupt if the invalid frame at offset is followed
// by a frame of a segment from minSequence on, which proves that it was synced.
func (s *scanner) checkTornWrite(file *segmentFile, offset int64, minSequence uint64) error {
	for later := offset + blockSize; later < file.size; later += blockSize {
		header, isValid, err := s.readHeader(file, later)
		if err != nil {
			return err
		}
		if isValid && header.link.sequence >= minSequence {
			return fmt.Errorf("%w: invalid frame at offset %d of %s precedes a valid one at offset %d", ErrCorrupt, offset, file.path, later)
		}
	}
	return nil
}
