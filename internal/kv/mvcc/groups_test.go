package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func getValueAsGroup(_, value []byte) []byte { return value }

func TestScanOfAGroupSkipsTheRowsBeforeItsFirst(t *testing.T) {
	h := newHarness(t)
	h.state.GetGroup = getValueAsGroup
	// Commits apply in any order of their timestamps.
	for index, commitTS := range []keyspace.Timestamp{10, 40, 30, 50, 20, 60} {
		h.putValue(keyspace.AppendPrefix(nil, testTable, string(rune('a'+index))), []string{"old", "new", "new", "old", "", "new"}[index], commitTS)
	}
	for group, expectedCount := range map[string]int{"old": 6, "new": 4, "absent": 0} {
		require.Len(t, concatenateRows(h.scanFiltered(100, kv.ScanFilter{SummaryGroup: group})), expectedCount, group)
	}

	reopened := &State{}
	reopened.firstCommits = map[uint64]keyspace.Timestamp{}
	require.NoError(t, reopened.decodeRecord(h.state.encodeRecord()))
	require.EqualValues(t, 29, reopened.findGroupStart("new"))
}

func TestStoreOfAnEarlierReleaseMayHaveAnyGroup(t *testing.T) {
	record := []byte{stateFormatWithoutExpiry}
	for range 3 {
		record = wire.AppendUint64(record, keyspace.Timestamp(5))
	}
	for range 2 { // The second record is of the current format.
		state := &State{}
		state.GetGroup, state.firstCommits = getValueAsGroup, map[uint64]keyspace.Timestamp{}
		require.NoError(t, state.decodeRecord(record))
		state.observeGroup(nil, []byte("sale"), 10)
		require.Zero(t, state.findGroupStart("sale"))
		require.Zero(t, state.findGroupStart("absent"))
		record = state.encodeRecord()
	}
}
