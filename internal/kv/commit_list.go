package kv

import (
	"encoding/binary"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// ListedCommit names a lock by its slot, which spares the leader the lookup of its key.
type ListedCommit struct {
	Slot              LockSlot
	StartTS, CommitTS keyspace.Timestamp
	// HasWaited is set if one of the attempt's prewrites waited for a lock.
	HasWaited bool
}

// CommitList is the Value of a command that commits many locks. Each is
// (slot << 1 | has_waited):u64 start_ts:u64 commit_ts:u64.
type CommitList []byte

const listedCommitSize = 24

// Append returns the list with commit added.
func (l CommitList) Append(commit ListedCommit) CommitList {
	slot := uint64(commit.Slot)<<1 | uint64(encodeFlag(1, commit.HasWaited))
	return wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(l, slot), commit.StartTS), commit.CommitTS)
}

// Len returns the number of commits.
func (l CommitList) Len() int { return len(l) / listedCommitSize }

// Get returns the commit at index.
func (l CommitList) Get(index int) ListedCommit {
	encoded := (*[listedCommitSize]byte)(l[index*listedCommitSize:])
	slot := binary.LittleEndian.Uint64(encoded[:])
	return ListedCommit{
		Slot: LockSlot(slot >> 1), HasWaited: slot&1 != 0,
		StartTS:  keyspace.Timestamp(binary.LittleEndian.Uint64(encoded[8:])),
		CommitTS: keyspace.Timestamp(binary.LittleEndian.Uint64(encoded[16:])),
	}
}

func (l CommitList) isValid() bool {
	for index := range l.Len() {
		if commit := l.Get(index); commit.CommitTS <= commit.StartTS {
			return false
		}
	}
	return len(l)%listedCommitSize == 0
}
