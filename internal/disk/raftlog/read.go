package raftlog

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// maxReadGap is the distance up to which reading the bytes between two
	// entries is cheaper than another read.
	maxReadGap = 32 << 10
	// maxReadCount bounds how long one size-limited call blocks a Raft loop.
	maxReadCount = 16
)

var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Entries implements raft.Storage. Entries that are in neither cache are read
// from the disk, which can fail with ErrUnreadable or ErrCorrupt. Unless maxSize
// is math.MaxUint64, the result may then be shorter than maxSize allows.
func (g *Group) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	g.mutex.Lock()
	selected, err := g.selectEntries(lo, hi, maxSize)
	entries, isComplete := getCachedEntries(selected)
	g.mutex.Unlock()
	if err != nil || isComplete {
		return entries, err
	}
	err = g.log.runIO(func() (err error) {
		entries, err = g.readEntries(lo, hi, maxSize)
		return err
	})
	return entries, err
}

func (g *Group) selectEntries(lo, hi, maxSize uint64) ([]indexEntry, error) {
	if lo <= g.entryOffset {
		return nil, raft.ErrCompacted
	}
	if hi > g.getLastIndex()+1 || lo > hi {
		return nil, raft.ErrUnavailable
	}
	selected := g.entries[lo-g.entryOffset-1 : hi-g.entryOffset-1]
	var size uint64
	for i := range selected {
		if size += uint64(selected[i].size) + entryOverhead; size > maxSize && i > 0 {
			return selected[:i], nil
		}
	}
	return selected, nil
}

// getCachedEntries leaves nil in place of each entry that is not cached.
func getCachedEntries(selected []indexEntry) (entries []*raftpb.Entry, isComplete bool) {
	if len(selected) == 0 {
		return nil, true
	}
	entries, isComplete = make([]*raftpb.Entry, len(selected)), true
	for i := range selected {
		entries[i] = selected[i].cached
		isComplete = isComplete && entries[i] != nil
	}
	return entries, isComplete
}

// diskRead is one read of the range [start, end) of a file.
type diskRead struct {
	file       *segmentFile
	start, end int64
	entries    []storedEntry
}

type storedEntry struct {
	indexEntry
	index  uint64
	offset int64  // in the file of a diskRead
	data   []byte // in the replay cache
}

// readPlan says where the entries of one call come from.
type readPlan struct {
	entries  []*raftpb.Entry // nil in place of those that replayed and reads supply
	replayed []storedEntry
	reads    []diskRead
}

func (g *Group) readEntries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	plan, err := g.planReads(lo, hi, maxSize)
	if err != nil {
		return nil, err
	}
	defer g.log.releaseFiles(plan.reads)
	for _, stored := range plan.replayed {
		pathReplayCacheRead.Record()
		plan.entries[stored.index-lo] = stored.newEntry(stored.data)
	}
	buffer := readBuffers.Get().(*[]byte)
	defer readBuffers.Put(buffer)
	for _, read := range plan.reads {
		if err := g.executeRead(read, buffer, plan.entries, lo); err != nil {
			return nil, err
		}
	}
	return plan.entries, nil
}

// executeRead stores the entries of read in entries, whose first has firstIndex.
func (g *Group) executeRead(read diskRead, buffer *[]byte, entries []*raftpb.Entry, firstIndex uint64) (err error) {
	pathDiskRead.Record()
	if *buffer, err = read.file.readBlocks(*buffer, read.start, read.end); err != nil {
		g.log.recordFailure(read.file, err)
		if len(read.entries) == 1 {
			return err
		}
		// The bad sector may hold only the entries of other groups.
		for i, stored := range read.entries {
			single := diskRead{file: read.file, start: stored.offset, end: stored.offset + int64(stored.size), entries: read.entries[i : i+1]}
			if err := g.executeRead(single, buffer, entries, firstIndex); err != nil {
				return err
			}
		}
		return nil
	}
	readBytes.Add(float64(len(*buffer)))
	for _, stored := range read.entries {
		start := min(stored.offset-alignDown(read.start), int64(len(*buffer)))
		data := (*buffer)[start:min(start+int64(stored.size), int64(len(*buffer)))]
		if crc32.Checksum(data, castagnoli) != stored.checksum {
			return fmt.Errorf("%w: checksum mismatch in entry %d of group %v at offset %d of %s",
				ErrCorrupt, stored.index, g.id, stored.offset, read.file.path)
		}
		entries[stored.index-firstIndex] = stored.newEntry(data)
	}
	return nil
}

func (s storedEntry) newEntry(data []byte) *raftpb.Entry {
	entry := &raftpb.Entry{Index: new(s.index), Term: new(s.term), Type: new(s.entryType)}
	if len(data) > 0 {
		entry.Data = bytes.Clone(data)
	}
	return entry
}

// planReads retains the files of the plan's reads.
func (g *Group) planReads(lo, hi, maxSize uint64) (plan readPlan, err error) {
	l := g.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	selected, err := g.selectEntries(lo, hi, maxSize)
	if len(selected) > 0 && lo <= g.lostIndex {
		return plan, g.newLostEntriesError()
	}
	plan.entries, _ = getCachedEntries(selected)
	for i, entry := range selected {
		if entry.cached != nil {
			continue
		}
		if data, isFound := l.replayCache.find(entry); isFound {
			plan.replayed = append(plan.replayed, storedEntry{indexEntry: entry, index: lo + uint64(i), data: data})
			continue
		}
		segmentIndex := l.findSegment(entry.position)
		if segmentIndex < 0 {
			// Positions ascend, so no file is retained yet.
			return plan, fmt.Errorf("%w: the segment of entry %d of a fragment of group %v has been released", ErrCorrupt, lo+uint64(i), g.id)
		}
		s := l.segments[segmentIndex]
		offset := s.getOffset(entry.position)
		if len(plan.reads) == 0 || !plan.reads[len(plan.reads)-1].canInclude(s.file, offset) {
			if len(plan.reads) == maxReadCount && maxSize != math.MaxUint64 {
				plan.entries = plan.entries[:i]
				break
			}
			s.file.readerCount++
			plan.reads = append(plan.reads, diskRead{file: s.file, start: offset})
		}
		read := &plan.reads[len(plan.reads)-1]
		read.end = offset + int64(entry.size)
		read.entries = append(read.entries, storedEntry{indexEntry: entry, index: lo + uint64(i), offset: offset})
	}
	return plan, err
}

func (r *diskRead) canInclude(file *segmentFile, offset int64) bool {
	return r.file == file && offset-r.end <= maxReadGap && offset-r.start < readSize
}

func (l *Log) releaseFiles(reads []diskRead) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, read := range reads {
		read.file.readerCount--
	}
}
