package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/wire"
)

const (
	checksumSize  = 4
	segmentSuffix = ".segment"
)

// segmentDirectory names the segment files of one store.
type segmentDirectory struct {
	engine     *runEngine
	path       string
	lastNumber atomic.Uint64
}

func getSegmentName(number uint64) string { return fmt.Sprintf("%08d%s", number, segmentSuffix) }

// isStoreFile reports whether a store writes files with such a name.
func isStoreFile(name string) bool {
	return strings.HasSuffix(name, segmentSuffix) || strings.HasPrefix(name, manifestName)
}

func (d *segmentDirectory) getSegmentPath(number uint64) string {
	return d.engine.FS.PathJoin(d.path, getSegmentName(number))
}

// segmentRecord is what the manifest holds of a segment file.
type segmentRecord struct {
	number             uint64
	footerOffset, size int64
	// salt is random, and is stored only in the manifest. No block of another file,
	// even one with the same name and layout, passes a checksum that starts from it.
	salt uint32
	// footerChecksum identifies a file of format version 1, whose salt is a function
	// of its number. It is zero until the footer has been read.
	footerChecksum uint32
}

// getChecksumSeed ties a checksum to its file and offset, which detects misdirected I/O.
func (r *segmentRecord) getChecksumSeed(offset int64) uint32 {
	return r.salt + uint32(offset)
}

// appendChecksum appends the checksum of buffer[start:].
func appendChecksum(buffer []byte, start int, seed uint32) []byte {
	return binary.LittleEndian.AppendUint32(buffer, crc32.Update(seed, crcTable, buffer[start:]))
}

// stripChecksum returns data without its trailing checksum, and whether that is correct.
func stripChecksum(data []byte, seed uint32) (payload []byte, isValid bool) {
	if len(data) < checksumSize {
		return nil, false
	}
	payload = data[:len(data)-checksumSize]
	return payload, crc32.Update(seed, crcTable, payload) == binary.LittleEndian.Uint32(data[len(payload):])
}

// segment is an open, immutable file: partitions, then a footer that lists them.
type segment struct {
	segmentRecord
	directory *segmentDirectory
	file      vfs.File
	slots     []pageSlot
	// viewCount is the number of views that hold the segment.
	viewCount atomic.Int64
}

// partition is a sequence of blocks followed by their index page.
type partition struct {
	segment       *segment
	offset        int64
	dataSize      uint32
	blockCount    uint32
	firstPosition keyspace.Position
	// versionBounds holds, for each class, an upper bound on the versions of the
	// keys in that class, or zero if there is none.
	versionBounds [versionClassCount]uint64
	lastKey       []byte
}

func (p *partition) getSize() int64 { return int64(p.dataSize) + indexPageSize }

func (p *partition) appendRecord(footer []byte) []byte {
	footer = wire.AppendUvarint(wire.AppendUvarint(footer, p.dataSize), p.blockCount)
	footer = wire.AppendUvarint(footer, p.firstPosition)
	for _, bound := range p.versionBounds {
		footer = wire.AppendUvarint(footer, bound)
	}
	return wire.AppendBytes(footer, p.lastKey)
}

// decodeFooter appends the segment's partitions, which alias footer.
func (s *segment) decodeFooter(partitions []partition, footer []byte) ([]partition, error) {
	reader, offset := wire.NewReader(footer), int64(0)
	for reader.Len() > 0 {
		next := partition{
			segment: s, offset: offset, dataSize: uint32(reader.Uvarint()), blockCount: uint32(reader.Uvarint()),
			firstPosition: keyspace.Position(reader.Uvarint()),
			versionBounds: [versionClassCount]uint64{reader.Uvarint(), reader.Uvarint()}, lastKey: reader.Bytes(),
		}
		if next.blockCount == 0 || next.blockCount > maxPartitionBlocks || len(next.lastKey) < keyspace.PrefixSize ||
			next.firstPosition > keyspace.GetPosition(next.lastKey) {
			reader.Fail()
		}
		partitions, offset = append(partitions, next), offset+next.getSize()
	}
	if reader.Err() != nil || offset == 0 || offset != s.footerOffset {
		return nil, s.newCorruptionError("malformed footer", s.footerOffset)
	}
	return partitions, nil
}

func (s *segment) openFile() (err error) {
	path := s.directory.getSegmentPath(s.number)
	s.file, err = s.directory.engine.FS.Open(path, vfs.RandomReadsOption)
	return classifyReadError(path, err)
}

// readPartitions appends the partitions that the segment's footer lists.
func (s *segment) readPartitions(partitions []partition) ([]partition, error) {
	buffer := make([]byte, s.size-s.footerOffset)
	footer, err := s.readVerified(buffer, s.footerOffset)
	if err != nil {
		return nil, err
	}
	checksum := binary.LittleEndian.Uint32(buffer[len(footer):])
	if s.footerChecksum != 0 && checksum != s.footerChecksum {
		return nil, s.newCorruptionError("footer of another file", s.footerOffset)
	}
	s.footerChecksum = checksum
	return s.decodeFooter(partitions, footer)
}

func (s *segment) newCorruptionError(problem string, offset int64) error {
	return fmt.Errorf("%w: %s: %s at offset %d", ErrCorrupt, s.directory.getSegmentPath(s.number), problem, offset)
}

func (s *segment) readBytes(buffer []byte, offset int64) error {
	size, err := s.file.ReadAt(buffer, offset)
	if size == len(buffer) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return s.newCorruptionError("file ends within the data", offset)
	}
	return classifyReadError(s.directory.getSegmentPath(s.number), fmt.Errorf("read %d bytes at offset %d: %w", len(buffer), offset, err))
}

func (s *segment) verifyChecksum(data []byte, offset int64) ([]byte, error) {
	payload, isValid := stripChecksum(data, s.getChecksumSeed(offset))
	if !isValid {
		return nil, s.newCorruptionError("checksum mismatch", offset)
	}
	return payload, nil
}

// readVerified fills buffer with a checksummed unit and returns its payload.
func (s *segment) readVerified(buffer []byte, offset int64) ([]byte, error) {
	if err := s.readBytes(buffer, offset); err != nil {
		return nil, err
	}
	return s.verifyChecksum(buffer, offset)
}

func (p *partition) readIndexPage(page *indexPage) error {
	pageOffset := p.offset + int64(p.dataSize)
	if _, err := p.segment.readVerified(page[:], pageOffset); err != nil {
		return err
	}
	for index := range int(p.blockCount) {
		if p.getBlockOffset(page, index) >= p.getBlockOffset(page, index+1) {
			return p.segment.newCorruptionError("malformed index page", pageOffset)
		}
	}
	return nil
}

// getBlockOffset returns the offset in the partition of a block, or of the end of the last one.
func (p *partition) getBlockOffset(page *indexPage, blockIndex int) int {
	if blockIndex >= int(p.blockCount) {
		return int(p.dataSize)
	}
	_, offset := page.getBlock(blockIndex)
	return offset
}

// closeFile frees the segment's memory and, if it has been unlinked, its disk space.
func (s *segment) closeFile() {
	s.directory.engine.cache.evictSlots(s.slots)
	s.directory.engine.reclaimer.closeFile(s.file, s.size)
}
