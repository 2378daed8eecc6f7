// Package grouplog reads one group's part of the node's Raft log, for Raft and for a recovery.
package grouplog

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

// Log adapts a group's log to raft.Storage. Raft reads synchronously, so
// entries for a follower that have left the cache are reported as compacted and
// fetched in the background. Snapshots bypass Raft altogether.
type Log struct {
	*raftlog.Group
	ConfState *raftpb.ConfState

	// allowsDiskReads is set during the calls in which Raft cannot tolerate a miss.
	allowsDiskReads bool
	// MissedIndex is the first entry of the last miss, or zero.
	MissedIndex uint64
	Fetched     []*raftpb.Entry
}

// logReadFailure unwinds Raft, which would otherwise panic with a string.
type logReadFailure struct{ err error }

func (l *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.HardState(), l.ConfState, nil
}

func (l *Log) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func (l *Log) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if l.allowsDiskReads {
		entries, err := l.Group.Entries(low, high, maxSize)
		if err != nil {
			panic(logReadFailure{err})
		}
		return entries, nil
	}
	if len(l.Fetched) > 0 && l.Fetched[0].GetIndex() == low {
		count := min(uint64(len(l.Fetched)), high-low)
		return l.Fetched[:count:count], nil
	}
	entries, err := l.CachedEntries(low, high, maxSize)
	if err == nil && len(entries) == 0 {
		l.MissedIndex = low
		return nil, raft.ErrCompacted
	}
	return entries, err
}

// CallWithDiskReads runs a Raft call that reads unapplied entries. Those are on
// the disk only during a replay. After an error the RawNode is unusable.
func (l *Log) CallWithDiskReads(call func()) (err error) {
	l.allowsDiskReads = true
	defer func() {
		l.allowsDiskReads = false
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

// CheckWithoutStore returns nil if a recovery may use the log without its checkpoint. Destroyed
// entries appear as truncated, so any above the commit index would be reported as commits.
func (l *Log) CheckWithoutStore() error {
	return l.CheckRecoverable(min(l.GetTruncatedIndex(), l.HardState().GetCommit()))
}

// IsReadableWithoutStore is CheckWithoutStore, except that the log may be incomplete.
func (l *Log) IsReadableWithoutStore() bool {
	if l.IsIncomplete() {
		return l.GetLastIndex() > 0 && l.GetLostIndex() <= min(l.GetTruncatedIndex(), l.HardState().GetCommit())
	}
	return l.CheckWithoutStore() == nil
}

func (l *Log) GetTruncatedIndex() uint64 {
	firstIndex, _ := l.FirstIndex()
	return firstIndex - 1
}

func (l *Log) GetLastIndex() uint64 {
	lastIndex, _ := l.LastIndex()
	return lastIndex
}

// GetEntryID returns a zero term if the log lacks index.
func (l *Log) GetEntryID(index uint64) raftlog.EntryID {
	term, _ := l.Term(index)
	return raftlog.EntryID{Index: index, Term: term}
}

func (l *Log) GetLastEntry() raftlog.EntryID { return l.GetEntryID(l.GetLastIndex()) }

func (l *Log) GetTruncatedEntry() raftlog.EntryID { return l.GetEntryID(l.GetTruncatedIndex()) }

func (l *Log) HasEntry(id raftlog.EntryID) bool { return id.Term != 0 && l.GetEntryID(id.Index) == id }

func (l *Log) SummarizeAfter(start raftlog.EntryID) recovery.Log {
	log, lastIndex := recovery.Log{Start: start}, l.GetLastIndex()
	for index := start.Index + 1; index <= lastIndex; index = log.GetLast().Index + 1 {
		term := l.GetEntryID(index).Term
		count := sort.Search(int(lastIndex-index+1), func(offset int) bool { return l.GetEntryID(index+uint64(offset)).Term > term })
		log.TermEnds = append(log.TermEnds, raftlog.EntryID{Index: index + uint64(count) - 1, Term: term})
	}
	return log
}

// ReadChunk blocks on the disk. It returns no entries if the log lacks the first one of request.
func (l *Log) ReadChunk(request recovery.LogChunk, maxSize uint64) (_ recovery.LogChunk, err error) {
	if request.Entries = nil; request.FirstIndex > l.GetTruncatedIndex() && request.FirstIndex <= l.GetLastIndex() {
		request.Entries, err = l.Group.Entries(request.FirstIndex, l.GetLastIndex()+1, maxSize)
	}
	return request, err
}

// AlignWithCheckpoint makes the log continue the checkpoint at applied. A log
// that has that entry keeps its suffix, which it may have acknowledged. The error
// wraps raftlog.ErrCorrupt if the log has damage that the checkpoint does not
// cover (S14), and storage.ErrCorrupt if the checkpoint is older than an intact log.
func (l *Log) AlignWithCheckpoint(applied raftlog.EntryID) error {
	if err := l.CheckRecoverable(applied.Index); err != nil {
		return fmt.Errorf("continue the checkpoint at index %d: %w", applied.Index, err)
	}
	if truncatedIndex := l.GetTruncatedIndex(); truncatedIndex > applied.Index {
		return NewOldCheckpointError(truncatedIndex, applied.Index)
	}
	if l.GetEntryID(applied.Index) != applied {
		l.Append(raftlog.Write{Reset: &applied}, nil)
	}
	return nil
}

func NewOldCheckpointError(truncatedIndex, checkpointIndex uint64) error {
	return fmt.Errorf("%w: the log starts after index %d, but the checkpoint is at index %d", storage.ErrCorrupt, truncatedIndex, checkpointIndex)
}

// ListMemberships returns the memberships of the commands after appliedIndex.
func (l *Log) ListMemberships(appliedIndex uint64) ([]recovery.Membership, error) {
	var memberships []recovery.Membership
	for _, index := range l.ListConfChanges(appliedIndex) {
		entries, err := l.Group.Entries(index, index+1, 0)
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
