package raftlog

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeCacheKeepsOnlyNeededEntries(t *testing.T) {
	const entrySize, entryCount = 1 << 20, 2 * maxUnneededCacheSize >> 20
	n := newTestNode(t, 1)
	n.cacheSize = 4 * maxUnneededCacheSize
	n.restartAfterPowerLoss()
	id := newGroupID(1)
	group, lastIndex := n.log.OpenGroup(id), uint64(0)
	appendEntry := func() {
		lastIndex++
		n.appendAndWait(id, newEntryWrite(lastIndex, entrySize))
	}
	isCached := func(index uint64) bool {
		entries, err := group.CachedEntries(index, index+1, math.MaxUint64)
		require.NoError(t, err)
		return len(entries) == 1
	}
	for range entryCount {
		appendEntry()
	}
	require.True(t, isCached(1), "every entry is needed")

	group.SetNeededAfter(3)
	appendEntry()
	require.False(t, isCached(3))
	require.True(t, isCached(4))

	group.SetNeededAfter(lastIndex)
	appendEntry()
	require.False(t, isCached(entryCount/2))
	require.True(t, isCached(entryCount*3/4), "a small cache keeps unneeded entries")
	entries, err := group.Entries(1, 2, math.MaxUint64)
	require.NoError(t, err)
	require.Equal(t, newEntryWrite(1, entrySize).Entries[0].Data, entries[0].Data)
}
