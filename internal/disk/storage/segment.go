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

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

const (
	checksumSize  = 4
	segmentSuffix = ".segment"
	// maxPartitionKeys keeps a malformed footer from causing a large allocation.
	maxPartitionKeys = 1 << 20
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

func (d *segmentDirectory) syncEntries() error { return durable.SyncDirectory(d.engine.FS, d.path) }

// segmentRecord is what the manifest holds of a segment file.
type segmentRecord struct {
	number uint64
	// format is the format version of the file.
	format             byte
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

// segment is an open, immutable file: blocks, key lists, index pages, and a footer that lists the partitions.
type segment struct {
	segmentRecord
	directory *segmentDirectory
	file      vfs.File
	// slots and partitions are parallel.
	slots      []pageSlot
	partitions []partition
	// templates is nil in format version 1.
	templates    *templateSet
	isCompressed bool
	// viewCount is the number of views that hold the segment.
	viewCount atomic.Int64
}

// partition is a sequence of blocks, their key list and their index page.
type partition struct {
	segment            *segment
	offset, pageOffset int64
	dataSize           uint32
	blockCount         uint32
	// The key list is empty before firstKeyListFormat.
	keyListOffset         int64
	keyListSize, keyCount uint32
	firstPosition         keyspace.Position
	// versionBounds holds, for each class, an upper bound on the versions of the
	// keys in that class, or zero if there is none.
	versionBounds [versionClassCount]uint64
	timeBounds    timeBounds
	lastKey       []byte
	blocks        blockSlot
	// commitTimeLimit exceeds every CommitTime, or is zero until isPartitionSelected has measured it.
	commitTimeLimit atomic.Uint64
}

func (p *partition) getSize() int64 {
	return int64(p.dataSize) + int64(p.keyListSize) + p.segment.getPageSize()
}

// getPageSize returns the size of an index page in the file.
func (r *segmentRecord) getPageSize() int64 {
	if r.format < firstKeyListFormat {
		return filterSize + indexPageSize
	}
	return indexPageSize
}

// The flags that start a footer.
const (
	flagCompressed byte = 1 << iota
	flagBitMasks
)

func appendFooterHeader(footer []byte, isCompressed bool, templates *templateSet) []byte {
	flags := flagBitMasks
	if isCompressed {
		flags |= flagCompressed
	}
	return templates.appendTemplates(append(footer, flags))
}

func (p *partition) appendRecord(footer []byte) []byte {
	footer = wire.AppendUvarint(wire.AppendUvarint(footer, p.dataSize), p.blockCount)
	footer = wire.AppendUvarint(footer, p.firstPosition)
	for _, bound := range p.versionBounds {
		footer = wire.AppendUvarint(footer, bound)
	}
	footer = wire.AppendBytes(footer, p.lastKey)
	for _, bound := range p.timeBounds {
		footer = wire.AppendUvarint(footer, bound)
	}
	return wire.AppendUvarint(wire.AppendUvarint(footer, p.keyListSize), p.keyCount)
}

func (p *partition) readRecord(reader *wire.Reader) {
	p.dataSize, p.blockCount, p.firstPosition = uint32(reader.Uvarint()), uint32(reader.Uvarint()), keyspace.Position(reader.Uvarint())
	p.versionBounds, p.lastKey = [versionClassCount]uint64{reader.Uvarint(), reader.Uvarint()}, reader.Bytes()
	maxBlockCount := maxPartitionBlocks
	if p.segment.format == 1 {
		maxBlockCount, p.timeBounds[CommitTime] = maxVersion1PartitionBlocks, max(p.versionBounds[0], p.versionBounds[1])
	} else {
		p.timeBounds = timeBounds{reader.Uvarint(), reader.Uvarint()}
	}
	if p.segment.format >= firstKeyListFormat {
		if p.keyListSize, p.keyCount = uint32(reader.Uvarint()), uint32(reader.Uvarint()); p.keyCount > maxPartitionKeys {
			reader.Fail()
		}
	}
	if p.blockCount == 0 || int(p.blockCount) > maxBlockCount || len(p.lastKey) < keyspace.PrefixSize || p.firstPosition > keyspace.GetPosition(p.lastKey) {
		reader.Fail()
	}
}

// decodeFooter appends the segment's partitions, which alias footer, to those that precede them in the run.
func (s *segment) decodeFooter(partitions []partition, footer []byte) ([]partition, error) {
	reader, firstIndex := wire.NewReader(footer), len(partitions)
	if s.isCompressed = true; s.format > 1 {
		flags := reader.Byte()
		s.isCompressed, s.templates = flags&flagCompressed != 0, readTemplates(&reader, flags&flagBitMasks != 0)
	}
	for reader.Len() > 0 {
		partitions = append(partitions, partition{segment: s})
		last := len(partitions) - 1
		partitions[last].readRecord(&reader)
		if reader.Err() == nil && last > 0 && partitions[last].firstPosition < keyspace.GetPosition(partitions[last-1].lastKey) {
			reader.Fail()
		}
	}
	if size := s.computeOffsets(partitions[firstIndex:]); reader.Err() != nil || size == 0 || size != s.footerOffset {
		return nil, s.newCorruptionError("malformed footer", s.footerOffset)
	}
	return partitions, nil
}

// computeOffsets locates the segment's partitions, and returns their total size. All blocks precede the key
// lists, and those the index pages, except in format version 1, where each page follows its partition's blocks.
func (s *segment) computeOffsets(partitions []partition) (size int64) {
	for index := range partitions {
		next := &partitions[index]
		if next.offset, size = size, size+int64(next.dataSize); s.format == 1 {
			next.pageOffset, size = size, size+s.getPageSize()
		}
	}
	for index := range partitions {
		partitions[index].keyListOffset, size = size, size+int64(partitions[index].keyListSize)
	}
	for index := 0; index < len(partitions) && s.format > 1; index++ {
		partitions[index].pageOffset, size = size, size+s.getPageSize()
	}
	return size
}

func (s *segment) openFile() (err error) {
	path := s.directory.getSegmentPath(s.number)
	s.file, err = s.directory.engine.FS.Open(path, vfs.RandomReadsOption)
	return classifyReadError(path, err)
}

// readPartitions appends the partitions that the segment's footer lists.
func (s *segment) readPartitions(partitions []partition) ([]partition, error) {
	buffer := make([]byte, s.size-s.footerOffset)
	if err := s.readBytes(buffer, s.footerOffset); err != nil {
		return nil, err
	}
	footer, err := s.verifyChecksum(buffer, s.footerOffset)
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

func (p *partition) readIndexPage(page *indexPage) error {
	stored := page.data[:]
	if size := p.segment.getPageSize(); size > indexPageSize {
		stored = make([]byte, size)
	}
	if err := p.segment.readBytes(stored, p.pageOffset); err != nil {
		return err
	}
	return p.decodeIndexPage(page, stored)
}

// decodeIndexPage verifies the bytes of the partition's index page, and copies them to page.
func (p *partition) decodeIndexPage(page *indexPage, stored []byte) error {
	if _, err := p.segment.verifyChecksum(stored, p.pageOffset); err != nil {
		return err
	}
	if page.filter, page.data = nil, [indexPageSize]byte(stored[len(stored)-indexPageSize:]); p.segment.format == 1 {
		page.filter = new(version1Filter(stored))
	}
	for index := range int(p.blockCount) {
		if p.getBlockOffset(page, index) >= p.getBlockOffset(page, index+1) {
			return p.segment.newCorruptionError("malformed index page", p.pageOffset)
		}
	}
	// The page of another version 1 segment can pass the checksum.
	if lastPosition, _ := page.getBlock(int(p.blockCount) - 1); lastPosition != keyspace.GetPosition(p.lastKey) {
		return p.segment.newCorruptionError("index page that contradicts the footer", p.pageOffset)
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

// getBlockTimeBound returns an upper bound on field in a block.
func (p *partition) getBlockTimeBound(page *indexPage, blockIndex int, field TimeField) uint64 {
	if p.segment.format == 1 {
		return p.timeBounds[field]
	}
	return p.timeBounds[field] - page.getAge(blockIndex, field).getLowerBound()
}

// closeFile frees the segment's memory and, if it has been unlinked, its disk space.
func (s *segment) closeFile() {
	s.directory.engine.cache.evictSegment(s)
	s.directory.engine.reclaimer.closeFile(s.file, s.size)
}
