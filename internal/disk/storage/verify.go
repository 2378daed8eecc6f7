package storage

import (
	"math"
	"slices"
)

// VerifyCursor is a position in a pass over a store's files. The zero value starts a pass.
// It stays valid across checkpoints, merges and restarts.
type VerifyCursor struct {
	// The pass continues at PartitionIndex of the segment with SegmentNumber, or else at the start of the next segment.
	SegmentNumber  uint64
	PartitionIndex int
	// The pass omits the segments from EndNumber on. Each is a checkpoint's that is newer
	// than the pass, or the output of a merge that has verified its inputs.
	EndNumber uint64
}

// VerifyProgress is the result of one Store.Verify.
type VerifyProgress struct {
	// Next is the zero cursor once the pass has ended.
	Next      VerifyCursor
	ByteCount int64
}

func (s *runStore) Verify(cursor VerifyCursor, byteLimit int64) (VerifyProgress, error) {
	if cursor.EndNumber == 0 {
		cursor.EndNumber = s.lastNumber.Load() + 1
	}
	opened, err := s.openNextSegment(cursor)
	if opened == nil {
		return VerifyProgress{}, err
	}
	defer opened.file.Close()
	dropCachedPages(opened.file)
	defer dropCachedPages(opened.file)
	if opened.partitions, err = opened.readPartitions(nil); err != nil {
		return VerifyProgress{}, err
	}
	if opened.number != cursor.SegmentNumber {
		cursor.SegmentNumber, cursor.PartitionIndex = opened.number, 0
	}
	var byteCount int64
	cursor.PartitionIndex, byteCount, err = opened.verifyPartitions(max(cursor.PartitionIndex, 0), byteLimit)
	if cursor.PartitionIndex >= len(opened.partitions) {
		cursor.SegmentNumber, cursor.PartitionIndex = opened.number+1, 0
	}
	return VerifyProgress{cursor, byteCount}, err
}

// openNextSegment opens by its path the first listed segment that cursor has yet to pass.
// If there is none, it verifies the manifest. The mutex keeps a merge from changing either meanwhile.
func (s *runStore) openNextSegment(cursor VerifyCursor) (*segment, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return nil, s.err
	}
	var next *segment
	for listed := range iterateSegments(s.view.runs) {
		if cursor.SegmentNumber <= listed.number && listed.number < cursor.EndNumber {
			next, cursor.EndNumber = listed, listed.number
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
func (s *segment) verifyFile() (err error) {
	defer s.file.Close()
	if s.partitions, err = s.readPartitions(nil); err != nil {
		return err
	}
	return s.verifyAllPartitions()
}

func (s *segment) verifyAllPartitions() error {
	_, _, err := s.verifyPartitions(0, math.MaxInt64)
	return err
}

// verifyPartitions verifies the checksum of every index page, block and key list from the
// partition at index on, until it has read byteLimit bytes. It returns the index of the next partition.
func (s *segment) verifyPartitions(index int, byteLimit int64) (nextIndex int, byteCount int64, err error) {
	var page indexPage
	var buffer []byte
	for ; index < len(s.partitions) && byteCount < byteLimit; index++ {
		next := &s.partitions[index]
		buffer = slices.Grow(buffer[:0], int(max(next.dataSize, next.keyListSize)))
		if err := next.verifyContents(buffer, &page); err != nil {
			return index, byteCount, err
		}
		byteCount += next.getSize()
	}
	return index, byteCount, nil
}

// verifyContents overwrites page, and buffer, which must have capacity for the blocks and for the key list.
func (p *partition) verifyContents(buffer []byte, page *indexPage) error {
	if err := p.readIndexPage(page); err != nil {
		return err
	}
	if err := p.readBlocks(buffer[:p.dataSize], page); err != nil {
		return err
	}
	if p.segment.format == 1 {
		return p.verifyVersion1Blocks(buffer[:p.dataSize], page)
	}
	if p.segment.format < firstKeyListFormat {
		return nil
	}
	if err := p.segment.readBytes(buffer[:p.keyListSize], p.keyListOffset); err != nil {
		return err
	}
	_, err := p.segment.verifyChecksum(buffer[:p.keyListSize], p.keyListOffset)
	return err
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
