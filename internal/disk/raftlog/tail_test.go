package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

// requireCorrupt opens the stopped node, and expects the verdict to survive another restart.
func (n *testNode) requireCorrupt() {
	require.NoError(n.t, n.open())
	require.ErrorIs(n.t, n.log.OpenGroup(newGroupID(1)).CheckIntegrity(), ErrCorrupt)
	n.restartAfterPowerLoss()
	require.ErrorIs(n.t, n.log.OpenGroup(newGroupID(1)).CheckIntegrity(), ErrCorrupt)
}

// killWithOldEndFile leaves only the segments to show what was synced.
func (n *testNode) killWithOldEndFile() {
	n.host.Kill()
	n.writeFile(n.log.getEndFilePath(), logEnd{}.encode(n.log.logID))
}

func TestZeroedLogEndIsDamage(t *testing.T) {
	for _, losesPower := range []bool{false, true} {
		for _, keptCount := range []int{2, 8, 10} {
			n := newNodeWithEntries(t, 12)
			if losesPower {
				n.host.LosePower()
			} else {
				n.host.Kill()
			}
			for _, frame := range n.listFrames()[keptCount:] {
				n.modifyRange(frame.path, frame.start, int64(len(n.readFile(frame.path)))-frame.start, clearBytes)
			}
			n.requireCorrupt()
		}
	}
}

func TestEmptyNewestSegmentIsALostEnd(t *testing.T) {
	n, id := newNodeWithEntries(t, 12), newGroupID(1)
	n.host.Kill()
	n.host.Disk().Truncate(n.log.segments[len(n.log.segments)-1].file.path, 0)
	damaged := n.host.Disk().Clone()
	require.NoError(t, n.open())
	require.True(t, n.log.HasLostEnd())
	n.host.Kill()

	n.host.ReplaceDisk(damaged)
	require.NoError(t, durable.ReplaceFile(damaged.FS(), n.log.getAcceptLossPath(), nil))
	for entryCount := uint64(8); entryCount < 11; entryCount++ {
		require.NoError(t, n.open())
		require.NoError(t, n.log.OpenGroup(id).CheckIntegrity())
		require.Len(t, readAllEntries(t, n.log.OpenGroup(id)), int(entryCount))
		n.appendAndWait(id, newEntryWrite(entryCount+1, 3000))
		n.host.LosePower()
	}
}

func TestFlippedBitInOneCopyOfEndIsIgnored(t *testing.T) {
	for offset := range int64(len(logEnd{}.encode(0))) {
		n := newNodeWithEntries(t, 3)
		n.host.Kill()
		n.modifyRange(n.log.getEndFilePath(), offset, 1, flipBit)
		require.NoError(t, n.open())
		require.Len(t, readAllEntries(t, n.log.OpenGroup(newGroupID(1))), 3)
	}
}

func TestInvalidLastFrameWithinOneSectorIsDamage(t *testing.T) {
	// The ninth entry starts a segment.
	for _, entryCount := range []uint64{3, 8} {
		n := newNodeWithEntries(t, entryCount)
		n.appendAndWait(newGroupID(1), newEntryWrite(entryCount+1, 50))
		n.killWithOldEndFile()
		frameDamages["payload bit"](n, n.listFrames()[entryCount])
		n.requireCorrupt()
	}
}

func TestAnyDamageToAcknowledgedLastFrameIsDetected(t *testing.T) {
	for _, entryCount := range []uint64{3, 8, 9} {
		n := newNodeWithEntries(t, entryCount)
		n.host.Kill()
		n.forEachDamage(n.listFrames()[entryCount-1], func(description string) {
			require.ErrorIs(t, n.log.OpenGroup(newGroupID(1)).CheckIntegrity(), ErrCorrupt, description)
		})
	}
}

func TestTruncatedNewestSegmentIsDamage(t *testing.T) {
	for _, size := range []int{blockSize, 2*blockSize + 100, 3 * blockSize} {
		n := newNodeWithEntries(t, 4)
		n.killWithOldEndFile()
		n.host.Disk().Truncate(n.listFrames()[0].path, size)
		n.requireCorrupt()
	}
}

func TestTruncationAfterTheEndOfTheLogIsNoDamage(t *testing.T) {
	n := newNodeWithEntries(t, 4)
	n.host.Kill()
	n.host.Disk().Truncate(n.listFrames()[0].path, 5*blockSize)
	require.NoError(t, n.open())
	require.Len(t, readAllEntries(t, n.log.OpenGroup(newGroupID(1))), 4)
}
