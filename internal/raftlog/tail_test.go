package raftlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireCorrupt opens the stopped node, and expects the verdict to survive another restart.
func (n *testNode) requireCorrupt() {
	require.NoError(n.t, n.open())
	require.ErrorIs(n.t, n.log.OpenGroup(newGroupID(1)).CheckIntegrity(), ErrCorrupt)
	n.restartAfterPowerLoss()
	require.ErrorIs(n.t, n.log.OpenGroup(newGroupID(1)).CheckIntegrity(), ErrCorrupt)
}

func TestInvalidLastFrameWithinOneSectorIsDamage(t *testing.T) {
	// The ninth entry starts a segment.
	for _, entryCount := range []uint64{3, 8} {
		n := newNodeWithEntries(t, entryCount)
		n.appendAndWait(newGroupID(1), newEntryWrite(entryCount+1, 50))
		n.host.Kill()
		frameDamages["payload bit"](n, n.listFrames()[entryCount])
		n.requireCorrupt()
	}
}

func TestAnyDamageToMarkedLastFrameIsDetected(t *testing.T) {
	for _, entryCount := range []uint64{3, 8, 9} {
		n := newNodeWithEntries(t, entryCount)
		n.simulator.RunFor(100 * time.Millisecond)
		n.host.Kill()
		n.forEachDamage(n.listFrames()[entryCount-1], func(description string) {
			require.ErrorIs(t, n.log.OpenGroup(newGroupID(1)).CheckIntegrity(), ErrCorrupt, description)
		})
	}
}

func TestTruncatedNewestSegmentIsDamage(t *testing.T) {
	for _, size := range []int{blockSize, 2*blockSize + 100, 3 * blockSize} {
		n := newNodeWithEntries(t, 4)
		n.host.Kill()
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
