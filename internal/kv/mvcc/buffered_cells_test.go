package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func (h *harness) addBufferedDelta(key []byte, value int64, commitTS keyspace.Timestamp) {
	state := counterState{value: value, maxCommitTS: commitTS}
	h.state.active.add(key, 0, state.appendDelta(state.appendHeader(nil), delta{commitTS: commitTS, amount: 1}))
}

func TestPageOfCountersIsFullHoweverManyDeltasAreBuffered(t *testing.T) {
	const counterCount, deltaCount, snapshotTS = 200, 1000, 995
	h := newHarness(t)
	for value := int64(1); value <= deltaCount; value++ {
		for index := range counterCount {
			h.addBufferedDelta(makeKey(fmt.Sprint("item", index)), value, keyspace.Timestamp(value))
		}
	}
	pages := h.scanFiltered(snapshotTS, kv.ScanFilter{})
	require.Less(t, len(pages), 8, "pages of 50 rows")
	rows := concatenateRows(pages)
	require.Len(t, rows, counterCount)
	for _, row := range rows {
		require.EqualValues(t, snapshotTS, row.Counter)
	}
}

func TestPagesOfOnePositionSortOnlyTheirOwnCells(t *testing.T) {
	const keyCount, hotIndex, hotVersionCount = 10_000, 3000, 5000
	h, prefix := newHarness(t), makeKey("bot")
	getKey := func(index int) []byte { return fmt.Appendf(prefix[:len(prefix):len(prefix)], "%05d", index) }
	for version := range keyspace.Timestamp(2) {
		for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(keyCount) {
			h.state.active.addVersion(getKey(index), 1, 2+version, fmt.Append(nil, version))
		}
	}
	for version := range keyspace.Timestamp(hotVersionCount) {
		h.state.active.addVersion(getKey(hotIndex), 1, 10+version, []byte("later"))
	}
	buffers := [2]records{h.state.active.records}
	cells := bufferedCells{buffers: &buffers, isNeeded: new(pageBuilder).needsBuffered, start: prefix, maxCount: 100}
	cells.selectWindow(testTable.Range(), getKey(keyCount))
	require.LessOrEqual(t, len(cells.ranks), 200+groupSize)

	rows := h.scan(5, 500)
	require.Len(t, rows, keyCount)
	for index, row := range rows {
		require.Equal(t, kv.Row{Key: getKey(index), Kind: kv.RowValue, CommitTS: 3, Value: []byte("1")}, row)
	}
}

// BenchmarkScanOfChanges reports the time for each change of a feed's pass.
func BenchmarkScanOfChanges(b *testing.B) {
	const passCount, changeCount = 400, 2500
	h := newHarness(b)
	var buffers []records
	for index := range keyspace.Timestamp(passCount * changeCount) {
		h.state.active.addVersion(makeKey(fmt.Sprintf("order-%012d", index)), 1, 2+index, make([]byte, 60))
		if (index+1)%changeCount == 0 {
			buffers = append(buffers, h.state.active.records)
		}
	}
	b.ResetTimer()
	for count := 0; count < b.N; count += changeCount {
		pass := count / changeCount % passCount
		h.state.active.records = buffers[pass]
		afterTS := keyspace.Timestamp(1 + pass*changeCount)
		bounds := kv.ScanBounds{End: testTable.Range().End.Key(), Limit: 2 * changeCount, Filter: kv.ScanFilter{ChangedAfter: afterTS}}
		page, err := decodePage(h.state.NewScanner(testTable.Range().Start.Key(), bounds).Scan(afterTS + changeCount))
		require.NoError(b, err)
		require.Equal(b, changeCount, len(page.Rows))
	}
}
