package raftlog

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/durable"
)

// powerLossCount repeats a test, because a power loss keeps some unsynced writes at random.
const powerLossCount = 30

func newSeededNodeWithEntries(t *testing.T, seed, entryCount uint64) *testNode {
	n := newTestNode(t, seed)
	for index := uint64(1); index <= entryCount; index++ {
		n.appendAndWait(newGroupID(1), newEntryWrite(index, 3000))
	}
	return n
}

func (n *testNode) zeroLastFrame() {
	frames := n.listFrames()
	last := frames[len(frames)-1]
	n.modifyRange(last.path, last.start, last.end-last.start, clearBytes)
}

// The last round may end while the file's fsync for an earlier one is in progress.
func TestEndFileIsSyncedAfterTheLastRound(t *testing.T) {
	for seed := range uint64(powerLossCount) {
		n := newSeededNodeWithEntries(t, seed, 1)
		require.True(t, n.simulator.RunUntil(func() bool { return !n.log.writer.endFile.isDirty }, time.Second))
		n.log.OpenGroup(newGroupID(1)).Append(newEntryWrite(2, 3000), nil)
		n.simulator.RunFor(3 * endSyncDelay)
		require.False(t, n.log.writer.endFile.isDirty)
		n.host.LosePower()
		n.zeroLastFrame()
		n.requireCorrupt()
	}
}

// With free files at hand, nothing else syncs the directory.
func TestNewEndFileSurvivesAPowerLoss(t *testing.T) {
	for seed := range uint64(powerLossCount) {
		n := newTestNode(t, seed)
		n.recycleSegments()
		n.killWithoutEndFile()
		require.NoError(t, durable.SyncDirectory(n.host.Disk().FS(), testDirectory))
		require.NoError(t, n.open())
		n.appendAndWait(newGroupID(1), newEntryWrite(1, 3000))
		n.appendAndWait(newGroupID(1), newEntryWrite(2, 3000))
		n.simulator.RunFor(2 * endSyncDelay)
		n.host.LosePower()
		n.zeroLastFrame()
		n.requireCorrupt()
	}
}

func TestAcceptLossFileOutlastsItsDeletion(t *testing.T) {
	for seed := range uint64(powerLossCount) {
		n := newSeededNodeWithEntries(t, seed, 12)
		n.simulator.RunFor(2 * endSyncDelay)
		n.host.Kill()
		n.host.Disk().Truncate(n.log.segments[len(n.log.segments)-1].file.path, 0)
		require.NoError(t, durable.ReplaceFile(n.host.Disk().FS(), n.log.getAcceptLossPath(), nil))
		require.NoError(t, n.open())

		n.restartAfterPowerLoss()
		require.Len(t, readAllEntries(t, n.log.OpenGroup(newGroupID(1))), 8)
		require.NoError(t, n.log.CheckGroupList())
	}
}

// It would otherwise accept the next loss too.
func TestAcceptLossFileStaysDeletedAfterAPowerLoss(t *testing.T) {
	for seed := range uint64(powerLossCount) {
		n := newSeededNodeWithEntries(t, seed, 3)
		n.host.Kill()
		require.NoError(t, durable.ReplaceFile(n.host.Disk().FS(), n.log.getAcceptLossPath(), nil))
		require.NoError(t, n.open())
		n.host.LosePower()
		_, err := n.host.Disk().FS().Stat(n.log.getAcceptLossPath())
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}
