package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// CachedEntries is Entries without disk reads: it returns the cached prefix, which may be empty.
func (g *Group) CachedEntries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	selected, err := g.selectEntries(lo, hi, maxSize)
	entries, isComplete := getCachedEntries(selected)
	if !isComplete {
		entries = entries[:slices.Index(entries, nil)]
	}
	return entries, err
}

// ListConfChanges returns the indexes above afterIndex of the entries whose type is not EntryNormal.
func (g *Group) ListConfChanges(afterIndex uint64) (indexes []uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := max(afterIndex, g.entryOffset) + 1; index <= g.getLastIndex(); index++ {
		if g.getEntry(index).entryType != raftpb.EntryNormal {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
