package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplayReadsOnlyWhatRecoveryDidNotKeep(t *testing.T) {
	const groupCount, entryCount, entrySize = 5, 20, 300
	n := newTestNode(t, 1)
	for index := range uint64(entryCount) {
		for shard := range groupCount {
			n.appendAndWait(newGroupID(shard), newEntryWrite(index+1, entrySize))
		}
	}
	expected := readModel(t, n.log)
	countReadBytes := func() float64 {
		n.faults.readByteCount = 0
		require.True(t, expected.equals(readModel(t, n.log)))
		return float64(n.faults.readByteCount)
	}
	n.restartAfterPowerLoss()
	uncachedBytes := countReadBytes()

	n.replayCacheSize = groupCount * entryCount * entrySize / 2
	n.restartAfterPowerLoss()
	require.LessOrEqual(t, n.log.replayCache.size, n.replayCacheSize)
	require.InDelta(t, 0.5, countReadBytes()/uncachedBytes, 0.2)

	n.replayCacheSize = 1 << 20
	n.restartAfterPowerLoss()
	require.Zero(t, countReadBytes())

	n.simulator.RunFor(2 * replayCacheLifetime)
	require.Equal(t, uncachedBytes, countReadBytes())
}
