package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestVersion1SegmentOutsideRangeIsCorrupt(t *testing.T) {
	store := openTestStore(t, NewEngine(Config{IsSynchronous: true}), copyFixture(t, "version1")).(*runStore)
	first := store.view.runs[0]
	otherKeys := keyspace.Range{Start: 200 << 32, End: 201 << 32}
	require.NoError(t, store.CheckRange(allPositions))
	require.ErrorIs(t, store.CheckRange(otherKeys), ErrCorrupt)
	_, err := openRun(&store.segmentDirectory, runRecord{keys: otherKeys, segments: first.getRecord().segments})
	require.ErrorIs(t, err, ErrCorrupt)

	// After a split, a segment has keys on both sides of the range's start.
	upperKeys := keyspace.Range{Start: first.partitions[0].firstPosition + 1, End: allPositions.End}
	view, err := store.Restrict(upperKeys, nil)
	require.NoError(t, err)
	view.Release()
	require.NoError(t, store.CheckRange(upperKeys))
}
