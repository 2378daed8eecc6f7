package raftlog

import (
	"math"
	"sort"

	"go.etcd.io/raft/v3/raftpb"
)

// maxRelocationSize bounds the entries that one relocation holds in memory.
const maxRelocationSize = 128 << 20

// Pin names a group that keeps the log above its size budget.
type Pin struct {
	Group GroupID
	// Index is the entry through which the group should be truncated.
	Index uint64
}

// WrittenSize returns a count that grows by the size of every record.
func (l *Log) WrittenSize() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return int64(l.pending.start)
}

// ListPins returns nil while the segments that hold retained entries fit
// Config.SizeBudget. Otherwise it returns the truncations that would bring them
// down to half of it.
func (l *Log) ListPins() []Pin {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	boundary, isOverBudget := l.findBudgetBoundary()
	if !isOverBudget {
		return nil
	}
	var pins []Pin
	for _, g := range l.groups {
		count := sort.Search(len(g.entries), func(i int) bool { return g.entries[i].position > boundary })
		if count > 0 {
			pins = append(pins, Pin{Group: g.id, Index: g.entryOffset + uint64(count)})
		}
	}
	return pins
}

func (l *Log) findOldestEntry() (oldest position, isFound bool) {
	oldest = math.MaxInt64
	for _, g := range l.groups {
		if len(g.entries) > 0 {
			oldest, isFound = min(oldest, g.entries[0].position), true
		}
	}
	return oldest, isFound
}

// findBudgetBoundary returns the position where the newest segments that fill
// half of the budget start.
func (l *Log) findBudgetBoundary() (boundary position, isOverBudget bool) {
	oldest, isFound := l.findOldestEntry()
	if !isFound || len(l.segments) == 0 || l.getRetainedSize(l.findSegment(oldest)) <= l.config.SizeBudget {
		return 0, false
	}
	i := len(l.segments) - 1
	for size := l.segments[i].size; i > 0 && size+l.segments[i-1].size <= l.config.SizeBudget/2; i-- {
		size += l.segments[i-1].size
	}
	return l.segments[i].start, true
}

// relocation is a copy of all entries of a group.
type relocation struct {
	group                 *Group
	version               uint64
	firstIndex, lastIndex uint64
	entries               []*raftpb.Entry
}

// relocateStalledGroups rewrites the entries of groups that pin old segments
// and have stopped appending. A group without a quorum cannot truncate, and
// would otherwise let the other groups fill the disk.
func (l *Log) relocateStalledGroups() {
	if l.writer.isRelocating {
		return
	}
	relocations := l.planRelocations()
	if len(relocations) == 0 {
		return
	}
	l.writer.isRelocating = true
	l.loop.Background(func() {
		for i := range relocations {
			r := &relocations[i]
			// After a failure the group stays where it is, until the next segment.
			r.entries, _ = r.group.Entries(r.firstIndex, r.lastIndex+1, math.MaxUint64)
		}
	}, func() {
		l.writer.isRelocating = false
		for _, r := range relocations {
			l.finishRelocation(r)
		}
	})
}

func (l *Log) planRelocations() (relocations []relocation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	boundary, isOverBudget := l.findBudgetBoundary()
	if !isOverBudget {
		return nil
	}
	// Copying at most a quarter of the budget keeps the copies from exceeding it again.
	remainingSize := min(l.config.SizeBudget/4, maxRelocationSize)
	for _, g := range l.groups {
		if len(g.entries) > 0 && g.getEntry(g.getLastIndex()).position <= boundary && g.size <= remainingSize {
			remainingSize -= g.size
			relocations = append(relocations, relocation{
				group: g, version: g.version, firstIndex: g.entryOffset + 1, lastIndex: g.getLastIndex(),
			})
		}
	}
	return relocations
}

// finishRelocation appends the entries over themselves. They share a frame, so
// a crash keeps either all of the copies or all of the originals.
func (l *Log) finishRelocation(r relocation) {
	checksums := computeChecksums(nil, r.entries)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(r.entries) > 0 && r.group.version == r.version {
		pathRelocation.Record()
		l.schedule(r.group.applyWrite(Write{Entries: r.entries}, checksums), nil)
	}
}
