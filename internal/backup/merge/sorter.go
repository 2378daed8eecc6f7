package merge

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// blocksPerRun sizes the unit in which a run is read back. A merge of that many runs needs the memory of one.
const blocksPerRun = 512

// typicalRecordSize is how much of a record is prefetched.
const typicalRecordSize = 128

// ErrInconsistent reports records that no cluster can have written.
var ErrInconsistent = errors.New("the records are inconsistent")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Sorter collects the changes of a range in any order. It is not safe for concurrent use.
type Sorter struct {
	Keys keyspace.Range
	// RunBytes bounds the records in memory, and must be below 2 GiB. More are summed by key, and go to a temporary file.
	RunBytes int
	// CreateFile returns that file. The Sorter closes it.
	CreateFile func() (vfs.File, error)

	records []byte
	// entries has the hash of each record's position in the high half, and its offset in the low one.
	entries  []uint64
	file     vfs.File
	fileSize int64
	runs     []Source
}

// Add takes those of records that lie in Keys and in window. Keys must be within one table.
func (s *Sorter) Add(records []byte, window archive.Window) error {
	var change kv.Change
	for reader := wire.NewReader(records); reader.Len() > 0; {
		start := len(records) - reader.Len()
		if archive.ReadRecord(&reader, &change); reader.Err() != nil {
			return fmt.Errorf("%w: the one at offset %d is malformed", ErrInconsistent, start)
		}
		position := keyspace.GetPosition(change.Key)
		isInWindow := change.Timestamp <= window.UntilTS && (window.IsBase() || change.Timestamp > window.AfterTS)
		if !isInWindow || !s.Keys.Contains(position) {
			continue
		}
		if len(s.records) >= s.RunBytes {
			if err := s.writeRun(); err != nil {
				return err
			}
		}
		if s.records == nil {
			s.records = make([]byte, 0, s.RunBytes+s.RunBytes/blocksPerRun) // Growth would copy each record several times.
		}
		s.entries = append(s.entries, uint64(position)<<32|uint64(len(s.records)))
		s.records = append(s.records, records[start:len(records)-reader.Len()]...)
	}
	return nil
}

func (s *Sorter) readEntry(entry uint64, change *kv.Change) {
	reader := wire.NewReader(s.records[uint32(entry):])
	archive.ReadRecord(&reader, change)
}

// generateSortedEntries sorts the entries of a position by key just before it yields them, while their records are in the CPU cache.
func (s *Sorter) generateSortedEntries(yield func(entry uint64) bool) {
	slices.Sort(s.entries)
	var a, b kv.Change
	for start, end := 0, 0; start < len(s.entries); start = end {
		for ; end < len(s.entries) && s.entries[end]>>32 == s.entries[start]>>32; end++ {
			record := s.records[uint32(s.entries[min(end+prefetch.GroupSize, len(s.entries)-1)]):]
			prefetch.Bytes(record[:min(len(record), typicalRecordSize)])
		}
		slices.SortFunc(s.entries[start:end], func(entryA, entryB uint64) int {
			s.readEntry(entryA, &a)
			s.readEntry(entryB, &b)
			return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(entryA, entryB))
		})
		for _, entry := range s.entries[start:end] {
			if !yield(entry) {
				return
			}
		}
	}
}

// drain passes the sum of each key to addBlock, in order and in blocks that it may keep.
func (s *Sorter) drain(addBlock func([]byte) error) error {
	blockSize := s.RunBytes / blocksPerRun
	var block, key []byte
	var sum keySum
	var change kv.Change
	for entry := range s.generateSortedEntries {
		if s.readEntry(entry, &change); !bytes.Equal(key, change.Key) {
			if block, sum, key = sum.appendRecords(block), (keySum{}), change.Key; len(block) > blockSize {
				if err := addBlock(block); err != nil {
					return err
				}
				block = make([]byte, 0, blockSize+blockSize/8)
			}
		}
		if err := sum.add(&change); err != nil {
			return err
		}
	}
	block = sum.appendRecords(block)
	s.records, s.entries = s.records[:0], s.entries[:0]
	return addBlock(block)
}

// fileBlock locates a block in the temporary file.
type fileBlock struct {
	offset   int64
	size     int
	checksum uint32
}

func (s *Sorter) writeRun() (err error) {
	if s.file == nil {
		if s.file, err = s.CreateFile(); err != nil {
			return err
		}
	}
	var blocks []fileBlock
	err = s.drain(func(block []byte) error {
		blocks = append(blocks, fileBlock{s.fileSize, len(block), crc32.Checksum(block, checksumTable)})
		_, err := s.file.WriteAt(block, s.fileSize)
		s.fileSize += int64(len(block))
		return err
	})
	s.runs = append(s.runs, NewSource(blocks, s.readBlock))
	return err
}

func (s *Sorter) readBlock(location fileBlock) ([]byte, error) {
	block := make([]byte, location.size)
	if _, err := s.file.ReadAt(block, location.offset); err != nil {
		return nil, err
	}
	if crc32.Checksum(block, checksumTable) != location.checksum {
		return nil, fmt.Errorf("the temporary file has a wrong checksum at offset %d", location.offset)
	}
	return block, nil
}

// Merge returns the rows of the collected changes and of those of sorted that lie in Keys. They need the Sorter to stay open.
func (s *Sorter) Merge(sorted Source) (*Merger, error) {
	var blocks [][]byte
	if err := s.drain(func(block []byte) error { blocks = append(blocks, block); return nil }); err != nil {
		return nil, err
	}
	s.records, s.entries = nil, nil
	lastRun := NewSource(blocks, func(block []byte) ([]byte, error) { return block, nil })
	return newMerger(s.Keys, append(s.runs, lastRun, sorted))
}

// Close releases the temporary file.
func (s *Sorter) Close() {
	if s.file != nil {
		_ = s.file.Close() // Nothing reads it again.
	}
}
