package storage

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanByTimePrunesVersion1PartitionsWithFences(t *testing.T) {
	_, view, err := openTestStore(t, NewEngine(Config{}), copyFixture(t, "version1")).Load()
	require.NoError(t, err)
	defer view.Release()
	runs := view.(*runView).runs
	for _, run := range runs { // These are the bounds of a footer whose partitions each have a fence.
		run.timeBounds[CommitTime] = math.MaxUint64
		for index := range run.partitions {
			run.partitions[index].timeBounds[CommitTime] = math.MaxUint64
		}
	}
	for minTime, expectedCount := range map[uint64]int{firstLargeVersion + 1: 10, firstLargeVersion + 2: 0} {
		readCount := 0
		require.NoError(t, scanRuns(runs, nil, timeFilter{CommitTime, minTime}, func(Cell) bool {
			readCount++
			return true
		}))
		require.Equal(t, expectedCount, readCount)
	}
}
