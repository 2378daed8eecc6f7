package raftlog

import (
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// EntryID identifies a log entry.
type EntryID = keyspace.EntryID

// Write is an atomic change to one group. Its fields apply in the order of
// their declaration, and zero values change nothing.
type Write struct {
	// Reset discards every entry and restarts the log after the given one. It also
	// ends the errors of CheckIntegrity and CheckRecoverable.
	Reset *EntryID
	// IsIncomplete, which needs Reset, leaves the group as RevertTo does.
	IsIncomplete bool
	// AcceptsLoss ends the error of a group that RevertTo has left incomplete, and keeps its entries.
	AcceptsLoss bool
	// Entries are consecutive, and replace all entries from the first one's index
	// on. They must not be modified afterwards.
	Entries   []*raftpb.Entry
	HardState *raftpb.HardState
	// Truncate discards the entries up to and including this index.
	Truncate uint64
	// Metadata replaces the group's metadata. It is repeated in every segment, so
	// it should be small.
	Metadata []byte
	// Sync forces an fsync for a write that only changes the commit index or
	// truncates. Every other write has one.
	Sync bool
}

type hardState struct {
	term, vote, commit uint64
}

// indexEntry is what memory holds of every retained entry.
type indexEntry struct {
	term      uint64
	position  position // of the entry's data
	size      uint32
	checksum  uint32
	entryType raftpb.EntryType
	cached    *raftpb.Entry // nil only if the entry is durable
}

// Group is the log of one replica, and the log half of raft.Storage. Its methods
// are safe for concurrent use.
type Group struct {
	log *Log
	id  GroupID
	// neededAfter is the argument of SetNeededAfter.
	neededAfter atomic.Uint64

	mutex     sync.Mutex
	hardState hardState
	metadata  []byte
	truncated EntryID
	entries   []indexEntry
	// entryOffset is the index before entries[0]. It differs from
	// truncated.Index only during recovery.
	entryOffset uint64
	size        int64
	// version increases whenever entries changes.
	version   uint64
	isStored  bool
	isDropped bool
	// corruption is not nil if damage may have hidden a change to the group. Its entries are then those of an earlier time.
	corruption error
	// fragments is guarded by Log.mutex.
	fragments []fragment
	// lostIndex is the last entry that damage has destroyed, or zero. The entries
	// through it pin no segment.
	lostIndex uint64
	// digest hashes every entry and reset since the group was created. Recovery
	// compares it with a summary's to prove that damage hid none of them.
	digest uint64
	// relocationFailureCount belongs to the log's loop.
	relocationFailureCount int
}

// Append applies write without blocking; reads see it at once. Done may be nil.
// It runs on the log's loop, where it must not block, after the callbacks of all
// earlier writes of the node and after the fsync if the write needs one. While
// the disk fails, done is delayed.
func (g *Group) Append(write Write, done func()) {
	var storage [16]uint32
	checksums := computeChecksums(storage[:0], write.Entries)
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	g.log.schedule(!g.isDropped && g.applyWrite(write, checksums), done)
	g.log.pending.extendChecksum()
}

func computeChecksums(checksums []uint32, entries []*raftpb.Entry) []uint32 {
	for _, entry := range entries {
		checksums = append(checksums, crc32.Checksum(entry.GetData(), castagnoli))
	}
	return checksums
}

func (g *Group) applyWrite(write Write, checksums []uint32) (needsSync bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	pending := &g.log.pending
	g.isStored = true
	if write.Reset != nil {
		g.reset(*write.Reset)
		pending.appendEntryID(recordReset, g.id, g.truncated)
	}
	if write.IsIncomplete {
		g.appendRevert(fragment{}, fragment{start: g.truncated})
	}
	if write.AcceptsLoss {
		g.corruption, g.fragments = nil, nil
		pending.appendRecordHeader(recordAcceptedLoss, g.id)
	}
	for i, entry := range write.Entries {
		if index := entry.GetIndex(); index <= g.entryOffset || index > g.getLastIndex()+1 {
			panic(fmt.Sprintf("raftlog: group %v appends index %d to entries (%d, %d]", g.id, index, g.entryOffset, g.getLastIndex()))
		}
		g.appendEntry(entry, checksums[i])
	}
	if state := write.HardState; !raft.IsEmptyHardState(state) {
		needsSync = state.GetTerm() != g.hardState.term || state.GetVote() != g.hardState.vote
		g.hardState = hardState{term: state.GetTerm(), vote: state.GetVote(), commit: state.GetCommit()}
		pending.appendHardState(g.id, g.hardState)
	}
	if write.Truncate > g.getLastIndex() {
		panic(fmt.Sprintf("raftlog: group %v truncates index %d beyond last index %d", g.id, write.Truncate, g.getLastIndex()))
	}
	if write.Truncate > g.entryOffset {
		g.truncate(EntryID{Index: write.Truncate, Term: g.getEntry(write.Truncate).term})
		pending.appendEntryID(recordTruncate, g.id, g.truncated)
	}
	if write.Metadata != nil {
		g.metadata = slices.Clone(write.Metadata)
		pending.appendMetadata(g.id, g.metadata)
	}
	return needsSync || write.Sync || write.Reset != nil || write.AcceptsLoss || len(write.Entries) > 0 || write.Metadata != nil
}

func (g *Group) appendEntry(entry *raftpb.Entry, checksum uint32) {
	dataPosition := g.log.pending.appendEntry(g.id, entry, g.getTerm(entry.GetIndex()-1))
	size := uint32(len(entry.GetData()))
	g.putEntry(entry.GetIndex(), indexEntry{
		term: entry.GetTerm(), position: dataPosition, size: size,
		checksum: checksum, entryType: entry.GetType(), cached: entry,
	})
	g.log.cache.add(cacheSlot{group: g, index: entry.GetIndex(), position: dataPosition, size: size})
}

// Drop durably deletes the group, and calls done as Append does. Later writes
// through this handle are ignored.
func (g *Group) Drop(done func()) {
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	if !g.isDropped {
		g.drop()
		g.log.pending.appendRecordHeader(recordDrop, g.id)
	}
	g.log.schedule(true, done)
}

func (g *Group) drop() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isDropped = true
	g.reset(EntryID{})
	g.log.groups = slices.DeleteFunc(g.log.groups, func(other *Group) bool { return other == g })
}

// putEntry stores entry at index, which is at most one past the last index, and
// discards the entries after it.
func (g *Group) putEntry(index uint64, entry indexEntry) {
	keptCount := index - g.entryOffset - 1
	g.discard(g.entries[keptCount:])
	g.entries = append(g.entries[:keptCount], entry)
	g.size += int64(entry.size) + entryOverhead
	g.lostIndex = min(g.lostIndex, index-1)
	g.extendDigest(index, entry.term, uint64(entry.entryType)<<32|uint64(entry.checksum))
}

func (g *Group) truncate(through EntryID) {
	g.truncated = through
	g.discardThrough(through.Index)
}

func (g *Group) discardThrough(index uint64) {
	if index > g.entryOffset {
		count := min(index-g.entryOffset, uint64(len(g.entries)))
		g.discard(g.entries[:count])
		g.entries, g.entryOffset = g.entries[count:], index
	}
}

func (g *Group) reset(after EntryID) {
	g.discard(g.entries)
	g.entries, g.entryOffset, g.truncated = nil, after.Index, after
	g.corruption, g.lostIndex, g.fragments = nil, 0, nil
	g.extendDigest(after.Index, after.Term)
}

func (g *Group) discard(entries []indexEntry) {
	for i := range entries {
		g.size -= int64(entries[i].size) + entryOverhead
	}
	clear(entries)
	g.version++
}

func (g *Group) getLastIndex() uint64 { return g.entryOffset + uint64(len(g.entries)) }

func (g *Group) getEntry(index uint64) *indexEntry { return &g.entries[index-g.entryOffset-1] }

// getTerm requires an index from entryOffset through the last index.
func (g *Group) getTerm(index uint64) uint64 {
	if index == g.entryOffset {
		return g.truncated.Term
	}
	return g.getEntry(index).term
}

// FirstIndex implements raft.Storage.
func (g *Group) FirstIndex() (uint64, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.entryOffset + 1, nil
}

// LastIndex implements raft.Storage.
func (g *Group) LastIndex() (uint64, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.getLastIndex(), nil
}

// Term implements raft.Storage. It never reads the disk.
func (g *Group) Term(index uint64) (uint64, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case index < g.entryOffset:
		return 0, raft.ErrCompacted
	case index > g.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return g.getTerm(index), nil
}

// HardState returns a copy of the last appended hard state, empty if there is none.
func (g *Group) HardState() *raftpb.HardState {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return &raftpb.HardState{Term: new(g.hardState.term), Vote: new(g.hardState.vote), Commit: new(g.hardState.commit)}
}

// Metadata returns the last appended metadata, which the caller must not modify.
func (g *Group) Metadata() []byte {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.metadata
}

// Size returns the approximate size of the retained entries in bytes.
func (g *Group) Size() int64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.size
}
