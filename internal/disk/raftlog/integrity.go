package raftlog

import (
	"fmt"
	"math/bits"
)

// CheckIntegrity returns nil if the group's hard state, metadata, last entry and
// retained entries can be trusted. Otherwise the error wraps ErrCorrupt. Entries
// that recovery lost to damage appear as truncated, and cause no error here.
func (g *Group) CheckIntegrity() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.checkEntriesAfter(g.entryOffset)
}

// CheckRecoverable returns nil if damage has destroyed nothing of the group but
// entries through checkpointIndex. Otherwise the error wraps ErrCorrupt.
func (g *Group) CheckRecoverable(checkpointIndex uint64) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.checkEntriesAfter(checkpointIndex)
}

// IsIncomplete reports that the group's state may be an earlier one than it has acknowledged.
func (g *Group) IsIncomplete() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.corruption != nil
}

// GetLostIndex returns the last entry that damage has destroyed, or zero.
func (g *Group) GetLostIndex() uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.lostIndex
}

func (g *Group) newEarlierDamageError() error {
	return fmt.Errorf("%w: a start has found damage in %s", ErrCorrupt, g.log.config.Directory)
}

func (g *Group) checkEntriesAfter(index uint64) error {
	if g.corruption == nil && g.lostIndex > index {
		return g.newLostEntriesError()
	}
	return g.corruption
}

func (g *Group) newLostEntriesError() error {
	return fmt.Errorf("%w: damage in %s destroyed the entries of group %v through index %d", ErrCorrupt, g.log.config.Directory, g.id, g.lostIndex)
}

// CheckGroupList returns an error that wraps ErrCorrupt if Open found damage that
// may have hidden the creation of a group. Every listed group is then corrupt too.
// Only those verdicts are stored, so this method belongs in Config.Verify.
func (l *Log) CheckGroupList() error { return l.groupListError }

func (g *Group) extendDigest(values ...uint64) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	for _, value := range values {
		g.digest = bits.RotateLeft64((g.digest^value)*oddMultiplier, 29) + 1
	}
}
