package storage

import (
	"cmp"
	"errors"
	"slices"
)

func (s *runStore) Verify(afterRead func(byteCount int) error) error {
	// A later segment is a checkpoint's, or the output of a merge that has verified its inputs.
	for number, lastNumber := uint64(0), s.lastNumber.Load(); ; {
		next, err := s.openNextSegment(number, lastNumber)
		if next != nil {
			number, err = next.number, next.verifyFile(true, afterRead)
		}
		if err != nil || next == nil {
			s.recordDamage(err)
			return err
		}
	}
}

// recordDamage makes the next Commit fail if err is about the store's files.
func (s *runStore) recordDamage(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnreadable) {
		s.err = cmp.Or(s.err, err)
	}
}

// openNextSegment opens by its path the listed segment with the lowest number in (number, lastNumber].
// If there is none, it verifies the manifest. The mutex keeps a merge from changing either meanwhile.
func (s *runStore) openNextSegment(number, lastNumber uint64) (*segment, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return nil, s.err
	}
	var next *segment
	for listed := range iterateSegments(s.view.runs) {
		if number < listed.number && listed.number <= lastNumber {
			next, lastNumber = listed, listed.number
		}
	}
	if next == nil {
		// readManifest reports a file that does not open.
		if file, err := s.engine.FS.Open(s.engine.FS.PathJoin(s.path, manifestName)); err == nil {
			defer file.Close()
			dropCachedPages(file)
		}
		_, err := readManifest(s.engine.FS, s.path, s.owner)
		return nil, err
	}
	next = &segment{segmentRecord: next.segmentRecord, directory: &s.segmentDirectory}
	if err := next.openFile(); err != nil {
		return nil, err
	}
	return next, nil
}

// verifyFile verifies the footer and all partitions of a segment that has just been opened, and closes it.
// With isFromDisk it reads past the operating system's cache, and leaves nothing there.
func (s *segment) verifyFile(isFromDisk bool, afterRead func(byteCount int) error) (err error) {
	defer s.file.Close()
	if isFromDisk {
		dropCachedPages(s.file)
		defer dropCachedPages(s.file)
	}
	if s.partitions, err = s.readPartitions(nil); err != nil {
		return err
	}
	return s.verifyPartitions(afterRead)
}

// verifyPartitions verifies the checksum of every index page, block and key list.
func (s *segment) verifyPartitions(afterRead func(byteCount int) error) error {
	var page indexPage
	var buffer []byte
	for index := range s.partitions {
		next := &s.partitions[index]
		buffer = slices.Grow(buffer[:0], int(max(next.dataSize, next.keyListSize)))
		if err := next.readIndexPage(&page); err != nil {
			return err
		}
		if err := next.readBlocks(buffer[:next.dataSize], &page); err != nil {
			return err
		}
		if list := buffer[:next.keyListSize]; s.format >= firstKeyListFormat {
			if err := s.readBytes(list, next.keyListOffset); err != nil {
				return err
			}
			if _, err := s.verifyChecksum(list, next.keyListOffset); err != nil {
				return err
			}
		}
		if err := afterRead(int(next.getSize())); err != nil {
			return err
		}
	}
	return nil
}

// readBlocks fills data with all blocks of the partition, and verifies their checksums.
func (p *partition) readBlocks(data []byte, page *indexPage) error {
	if err := p.segment.readBytes(data, p.offset); err != nil {
		return err
	}
	for index := range int(p.blockCount) {
		start, end := p.getBlockOffset(page, index), p.getBlockOffset(page, index+1)
		if _, err := p.segment.verifyChecksum(data[start:end], p.offset+int64(start)); err != nil {
			return err
		}
	}
	return nil
}

func ignoreRead(int) error { return nil }
