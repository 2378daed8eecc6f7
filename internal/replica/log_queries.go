package replica

import "go.etcd.io/raft/v3/raftpb"

// CachedEntries may still read the disk, until the log can tell what is cached.
func (s *raftStorage) CachedEntries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	return s.Group.Entries(low, high, maxSize)
}

// ListConfChanges returns the indexes of the commands after afterIndex.
func (s *raftStorage) ListConfChanges(afterIndex uint64) (indexes []uint64) {
	for index := afterIndex + 1; index <= s.getLastIndex(); index++ {
		if entries, err := s.Group.Entries(index, index+1, 0); err != nil || entries[0].GetType() != raftpb.EntryNormal {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
