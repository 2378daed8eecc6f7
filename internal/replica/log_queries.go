package replica

import "go.etcd.io/raft/v3/raftpb"

// The methods here approximate two queries that the Raft log could answer from its index.

// assumedCachedCount is how many of the newest entries are read on the loop.
const assumedCachedCount = 64

// CachedEntries returns no entries where a disk read is likely, or has failed.
func (s *raftStorage) CachedEntries(low, high, maxSize uint64) (entries []*raftpb.Entry, err error) {
	if low+assumedCachedCount > s.getLastIndex() {
		entries, _ = s.Group.Entries(low, high, maxSize)
	}
	return entries, nil
}

// ListConfChanges returns the indexes of the commands after afterIndex, and of an unreadable entry.
func (s *raftStorage) ListConfChanges(afterIndex uint64) (indexes []uint64) {
	if !s.hasEntry(s.scanned) || s.scanned.Index < afterIndex || afterIndex < s.scanStartIndex {
		s.scanStartIndex, s.scanned, s.commandIndexes = afterIndex, s.getEntryID(afterIndex), nil
	}
	var unreadable []uint64
	for s.scanned.Index < s.getLastIndex() && unreadable == nil {
		entries, err := s.Group.Entries(s.scanned.Index+1, s.getLastIndex()+1, 8<<20)
		if err != nil {
			unreadable = []uint64{s.scanned.Index + 1}
		}
		for _, entry := range entries {
			if s.scanned = getEntryID(entry); entry.GetType() != raftpb.EntryNormal {
				s.commandIndexes = append(s.commandIndexes, entry.GetIndex())
			}
		}
	}
	for _, index := range s.commandIndexes {
		if index > afterIndex {
			indexes = append(indexes, index)
		}
	}
	return append(indexes, unreadable...)
}
