package replica

import (
	"fmt"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// raftStorage adapts a group's log to raft.Storage. Raft reads synchronously, so
// entries for a follower that have left the cache are reported as compacted and
// fetched in the background. Snapshots bypass Raft altogether.
type raftStorage struct {
	*raftlog.Group
	confState *raftpb.ConfState

	// allowsDiskReads is set during the calls in which Raft cannot tolerate a miss.
	allowsDiskReads bool
	// missedIndex is the first entry of the last miss, or zero.
	missedIndex uint64
	fetched     []*raftpb.Entry
}

// logReadFailure unwinds Raft, which would otherwise panic with a string.
type logReadFailure struct{ err error }

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.HardState(), s.confState, nil
}

func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func (s *raftStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if s.allowsDiskReads {
		entries, err := s.Group.Entries(low, high, maxSize)
		if err != nil {
			panic(logReadFailure{err})
		}
		return entries, nil
	}
	if len(s.fetched) > 0 && s.fetched[0].GetIndex() == low {
		count := min(uint64(len(s.fetched)), high-low)
		return s.fetched[:count:count], nil
	}
	entries, err := s.CachedEntries(low, high, maxSize)
	if err == nil && len(entries) == 0 {
		s.missedIndex = low
		return nil, raft.ErrCompacted
	}
	return entries, err
}

// callWithDiskReads runs a Raft call that reads unapplied entries. Those are on
// the disk only during a replay. After an error the RawNode is unusable.
func (s *raftStorage) callWithDiskReads(call func()) (err error) {
	s.allowsDiskReads = true
	defer func() {
		s.allowsDiskReads = false
		switch value := recover().(type) {
		case nil:
		case logReadFailure:
			err = value.err
		default:
			panic(value)
		}
	}()
	call()
	return nil
}

// The log's index methods never fail.

// checkWithoutStore returns nil if a recovery may use the log without its checkpoint. Destroyed
// entries appear as truncated, so any above the commit index would be reported as commits.
func (s *raftStorage) checkWithoutStore() error {
	return s.CheckRecoverable(min(s.getTruncatedIndex(), s.HardState().GetCommit()))
}

// isReadableWithoutStore is checkWithoutStore, except that the log may be incomplete.
func (s *raftStorage) isReadableWithoutStore() bool {
	if s.IsIncomplete() {
		return s.getLastIndex() > 0 && s.GetLostIndex() <= min(s.getTruncatedIndex(), s.HardState().GetCommit())
	}
	return s.checkWithoutStore() == nil
}

func (s *raftStorage) getTruncatedIndex() uint64 {
	firstIndex, _ := s.FirstIndex()
	return firstIndex - 1
}

func (s *raftStorage) getLastIndex() uint64 {
	lastIndex, _ := s.LastIndex()
	return lastIndex
}

// getEntryID returns a zero term if the log lacks index.
func (s *raftStorage) getEntryID(index uint64) entryID {
	term, _ := s.Term(index)
	return entryID{Index: index, Term: term}
}

func (s *raftStorage) getLastEntry() entryID { return s.getEntryID(s.getLastIndex()) }

func (s *raftStorage) getTruncatedEntry() entryID { return s.getEntryID(s.getTruncatedIndex()) }

func (s *raftStorage) hasEntry(id entryID) bool { return id.Term != 0 && s.getEntryID(id.Index) == id }

func (s *raftStorage) summarizeAfter(start entryID) recovery.Log {
	log, lastIndex := recovery.Log{Start: start}, s.getLastIndex()
	for index := start.Index + 1; index <= lastIndex; index = log.GetLast().Index + 1 {
		term := s.getEntryID(index).Term
		count := sort.Search(int(lastIndex-index+1), func(offset int) bool { return s.getEntryID(index+uint64(offset)).Term > term })
		log.TermEnds = append(log.TermEnds, entryID{Index: index + uint64(count) - 1, Term: term})
	}
	return log
}

// readChunk blocks on the disk. It returns no entries if the log lacks the first one of request.
func (s *raftStorage) readChunk(request recovery.LogChunk, maxSize uint64) (_ recovery.LogChunk, err error) {
	if request.Entries = nil; request.FirstIndex > s.getTruncatedIndex() && request.FirstIndex <= s.getLastIndex() {
		request.Entries, err = s.Group.Entries(request.FirstIndex, s.getLastIndex()+1, maxSize)
	}
	return request, err
}

// alignWithCheckpoint makes the log continue the checkpoint at applied. A log
// that has that entry keeps its suffix, which it may have acknowledged. The error
// wraps raftlog.ErrCorrupt if the log has damage that the checkpoint does not
// cover (S14), and storage.ErrCorrupt if the checkpoint is older than an intact log.
func (s *raftStorage) alignWithCheckpoint(applied entryID) error {
	if err := s.CheckRecoverable(applied.Index); err != nil {
		return fmt.Errorf("continue the checkpoint at index %d: %w", applied.Index, err)
	}
	if truncatedIndex := s.getTruncatedIndex(); truncatedIndex > applied.Index {
		return newOldCheckpointError(truncatedIndex, applied.Index)
	}
	if s.getEntryID(applied.Index) != applied {
		s.Append(raftlog.Write{Reset: &applied}, nil)
	}
	return nil
}

func newOldCheckpointError(truncatedIndex, checkpointIndex uint64) error {
	return fmt.Errorf("%w: the log starts after index %d, but the checkpoint is at index %d", storage.ErrCorrupt, truncatedIndex, checkpointIndex)
}

// listMemberships returns the memberships of the commands after appliedIndex.
func (s *raftStorage) listMemberships(appliedIndex uint64) ([]membership, error) {
	var memberships []membership
	for _, index := range s.ListConfChanges(appliedIndex) {
		entries, err := s.Group.Entries(index, index+1, 0)
		if err != nil {
			return nil, err
		}
		decoded, _, err := codec.DecodeCommand(entries[0])
		if err != nil {
			return nil, fmt.Errorf("%w: command at index %d: %w", storage.ErrCorrupt, index, err)
		}
		if decoded.Kind != codec.CommandCheckpoint {
			memberships = append(memberships, decoded.Membership)
		}
	}
	return memberships, nil
}
