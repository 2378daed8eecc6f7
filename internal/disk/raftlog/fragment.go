package raftlog

import (
	"cmp"
	"slices"
)

// fragmentBudgetFactor times Config.SizeBudget is the retained size at which fragments
// stop pinning segments. Nothing relocates them, so they could otherwise fill the disk.
const fragmentBudgetFactor = 2

// fragment is a run of entries that damage has separated from the rest of its group's log.
// It may be their last copy. Every replay finds it again while its segments exist.
type fragment struct {
	// start precedes entries. Its term may be zero, for unknown.
	start   EntryID
	entries []indexEntry
	// suffixIndex, if not zero, is the index after which entries were written after the gap, and stayed in the group's log.
	suffixIndex uint64
}

// getEntryID returns a zero term if f lacks index.
func (f fragment) getEntryID(index uint64) EntryID {
	switch {
	case index == f.start.Index:
		return f.start
	case index < f.start.Index || index > f.getLastIndex():
		return EntryID{Index: index}
	default:
		return EntryID{Index: index, Term: f.entries[index-f.start.Index-1].term}
	}
}

func (f fragment) getLastIndex() uint64 { return f.start.Index + uint64(len(f.entries)) }

// keepFragment records current, which is about to be discarded because of damage.
func (g *Group) keepFragment(current fragment) {
	isEqual := func(other fragment) bool {
		last := current.getLastIndex()
		return other.start == current.start && other.getLastIndex() == last && other.getEntryID(last) == current.getEntryID(last)
	}
	if len(current.entries) > 0 && !slices.ContainsFunc(g.fragments, isEqual) {
		g.fragments = append(g.fragments, fragment{current.start, slices.Clone(current.entries), current.suffixIndex})
	}
}

// findFragment returns the newest of current and the fragments that has entry, or one that starts after it and is empty.
func (g *Group) findFragment(current fragment, entry EntryID) fragment {
	newest, newestLast := fragment{start: entry}, EntryID{}
	for _, f := range append([]fragment{current}, g.fragments...) {
		last := f.getEntryID(f.getLastIndex())
		hasEntry := f.start.Index <= entry.Index && entry.Index <= last.Index && f.getEntryID(entry.Index) == entry
		if hasEntry && (last.Term > newestLast.Term || last.Term == newestLast.Term && last.Index > newestLast.Index) {
			newest, newestLast = f, last
		}
	}
	return newest
}

// RevertTo is for a group that fails CheckRecoverable(checkpoint.Index). It replaces the entries
// with the newest intact ones that continue checkpoint. The group is then incomplete: it fails
// CheckIntegrity, also after a restart, until a Write has AcceptsLoss or Reset.
func (g *Group) RevertTo(checkpoint EntryID) {
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	if !g.isDropped && g.revertTo(checkpoint) {
		g.log.schedule(true, nil)
	}
}

func (g *Group) revertTo(checkpoint EntryID) (isChanged bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	current := fragment{start: g.truncated, entries: g.entries}
	intact := current
	if g.lostIndex > g.entryOffset {
		intact = current.cutThrough(g.lostIndex)
	}
	chosen := g.findFragment(intact, checkpoint)
	if chosen.start.Term == 0 && chosen.start.Index > 0 {
		chosen = chosen.cutThrough(checkpoint.Index)
	}
	last := chosen.getEntryID(chosen.getLastIndex())
	if g.corruption != nil && chosen.start == current.start && last == current.getEntryID(current.getLastIndex()) {
		return false
	}
	g.appendRevert(intact, chosen)
	// The damaged frames may have replaced the entries after checkpoint before the commit index passed them.
	g.hardState.commit = checkpoint.Index
	g.log.pending.appendHardState(g.id, g.hardState)
	return true
}

// appendRevert is replaceEntries with its record.
func (g *Group) appendRevert(current, chosen fragment) {
	last := chosen.getEntryID(chosen.getLastIndex())
	g.replaceEntries(current, chosen, chosen.start)
	g.log.pending.appendEntryID(recordRevert, g.id, chosen.start)
	g.log.pending.appendUvarints(last.Index, last.Term)
}

// cutThrough returns f without the entries through index, which f must have.
func (f fragment) cutThrough(index uint64) fragment {
	return fragment{f.getEntryID(index), f.entries[index-f.start.Index:], f.suffixIndex}
}

// replaceEntries makes chosen the entries of an incomplete group, and current a fragment.
func (g *Group) replaceEntries(current, chosen fragment, truncated EntryID) {
	g.keepFragment(current)
	entries := slices.Clone(chosen.entries)
	g.discard(g.entries)
	for i := range entries {
		g.size += int64(entries[i].size) + entryOverhead
	}
	g.entries, g.entryOffset, g.truncated, g.lostIndex = entries, chosen.start.Index, truncated, 0
	g.corruption = g.newEarlierDamageError()
	g.extendDigest(truncated.Index, g.getLastIndex(), uint64(recordRevert))
}

// DiscardFragments releases the entries that RevertTo could choose, once a checkpoint is known to cover the damage.
func (g *Group) DiscardFragments() {
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	g.fragments = nil
}

// OpenFragments returns each fragment as a group that must only be read. Its commit index is zero,
// and its reads fail with ErrCorrupt some time after HasFragments has become false.
func (g *Group) OpenFragments() (views []*Group) {
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	for _, f := range g.fragments {
		views = append(views, &Group{log: g.log, id: g.id, truncated: f.start, entryOffset: f.start.Index, entries: f.entries})
	}
	return views
}

// HasFragments reports whether OpenFragments would return any.
func (g *Group) HasFragments() bool {
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	return len(g.fragments) > 0
}

// findOldestPin is findOldestEntry with the fragments.
func (l *Log) findOldestPin() (oldest position, isFound bool) {
	oldest, isFound = l.findOldestEntry()
	for _, g := range l.groups {
		g.fragments = slices.DeleteFunc(g.fragments, func(f fragment) bool {
			return l.getRetainedSize(l.findSegment(f.entries[0].position)) > fragmentBudgetFactor*l.config.SizeBudget
		})
		for _, f := range g.fragments {
			oldest, isFound = min(oldest, f.entries[0].position), true
		}
	}
	return oldest, isFound
}

func (g *replayedGroup) getCurrentFragment() fragment {
	return fragment{start: EntryID{Index: g.entryOffset, Term: g.offsetTerm}, entries: g.entries}
}

// truncateFragments applies a truncation that a checkpoint has caused.
func (g *replayedGroup) truncateFragments() {
	// A suffix alone would not pin the gap's segment, without which no replay finds the fragment.
	g.fragments = slices.DeleteFunc(g.fragments, func(f fragment) bool { return cmp.Or(f.suffixIndex, f.getLastIndex()) <= g.truncated.Index })
	for i, f := range g.fragments {
		g.fragments[i] = f.cutThrough(max(f.start.Index, g.truncated.Index))
	}
}

// replayRevert keeps what remains of the entries after start through last.
func (g *replayedGroup) replayRevert(start, last EntryID) {
	current := g.getCurrentFragment()
	chosen := g.findFragment(current, last)
	chosen.entries = chosen.entries[:last.Index-chosen.start.Index]
	if start.Index >= chosen.start.Index && start.Index <= last.Index {
		chosen = fragment{start: start, entries: chosen.cutThrough(start.Index).entries}
	}
	g.replaceEntries(current, chosen, start)
	g.gap, g.offsetTerm = nil, chosen.start.Term
}
