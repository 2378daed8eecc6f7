package raftlog

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// maxRelocationSize bounds the entries that one relocation holds in memory.
	maxRelocationSize = 128 << 20
	// maxRelocationFailureCount is the number of failed reads after which a relocation
	// abandons the entries through the last damaged one.
	maxRelocationFailureCount = 3
)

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

// GetWrittenSizeAt returns the value that WrittenSize had when the first retained
// entry after index was written, or its present value if there is no such entry.
func (g *Group) GetWrittenSizeAt(index uint64) int64 {
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	if next := max(index, g.entryOffset) + 1; next <= g.getLastIndex() {
		return int64(g.getEntry(next).position)
	}
	return int64(g.log.pending.start)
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

func (g *Group) getFirstPinnedIndex() uint64 { return max(g.entryOffset, g.lostIndex) + 1 }

func (l *Log) findOldestEntry() (oldest position, isFound bool) {
	oldest = math.MaxInt64
	for _, g := range l.groups {
		if index := g.getFirstPinnedIndex(); index <= g.getLastIndex() {
			oldest, isFound = min(oldest, g.getEntry(index).position), true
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
	// skipsDamage means that entries may be a suffix, which follows a damaged entry.
	skipsDamage bool
	entries     []*raftpb.Entry
	err         error
}

func (r *relocation) readEntries() {
	if !r.skipsDamage {
		r.entries, r.err = r.group.Entries(r.firstIndex, r.lastIndex+1, math.MaxUint64)
		return
	}
	for index := r.lastIndex; index >= r.firstIndex && r.err == nil; index-- {
		var entries []*raftpb.Entry
		entries, r.err = r.group.Entries(index, index+1, math.MaxUint64)
		r.entries = append(r.entries, entries...)
	}
	slices.Reverse(r.entries)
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
			relocations[i].readEntries()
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
	for _, g := range l.listGroupsByOldestEntry() {
		// A group that stays keeps all later segments, so further copies would only add to them.
		if g.getEntry(g.getLastIndex()).position > boundary || g.size > remainingSize {
			break
		}
		remainingSize -= g.size
		relocations = append(relocations, relocation{
			group: g, version: g.version, firstIndex: g.getFirstPinnedIndex(), lastIndex: g.getLastIndex(),
			skipsDamage: g.relocationFailureCount >= maxRelocationFailureCount,
		})
	}
	return relocations
}

// listGroupsByOldestEntry returns the groups that pin a segment.
func (l *Log) listGroupsByOldestEntry() []*Group {
	groups := slices.DeleteFunc(slices.Clone(l.groups), func(g *Group) bool { return g.getFirstPinnedIndex() > g.getLastIndex() })
	slices.SortStableFunc(groups, func(a, b *Group) int {
		return cmp.Compare(a.getEntry(a.getFirstPinnedIndex()).position, b.getEntry(b.getFirstPinnedIndex()).position)
	})
	return groups
}

// finishRelocation appends the entries over themselves. They share a frame, so
// a crash keeps either all of the copies or all of the originals.
func (l *Log) finishRelocation(r relocation) {
	checksums := computeChecksums(nil, r.entries)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	g := r.group
	isDamaged := errors.Is(r.err, ErrCorrupt) || errors.Is(r.err, ErrUnreadable)
	switch {
	case g.version != r.version || r.err != nil && !isDamaged:
		return
	case isDamaged && !r.skipsDamage:
		g.relocationFailureCount++
		return
	case isDamaged:
		g.mutex.Lock()
		g.lostIndex = r.lastIndex - uint64(len(r.entries))
		g.mutex.Unlock()
		l.config.Logger.Error("abandoning damaged raft log entries", "shard", g.id.Shard, "through_index", g.lostIndex, "error", r.err)
	}
	pathRelocation.Record()
	g.relocationFailureCount = 0
	l.schedule(g.applyWrite(Write{Entries: r.entries}, checksums), nil)
}
