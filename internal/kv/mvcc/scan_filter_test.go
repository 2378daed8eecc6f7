package mvcc

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func (h *harness) putValue(key []byte, value string, commitTS keyspace.Timestamp) {
	require.Equal(h.t, kv.StatusOK, h.evaluate(newPrewrite(commitTS-1, kv.Mutation{Kind: kv.Put, Key: key, Value: []byte(value)})).Status)
	require.Equal(h.t, kv.StatusCommitted, h.evaluate(newCommit(kv.OpCommitPrimary, key, commitTS-1, commitTS)).Status)
}

func (h *harness) scanFiltered(snapshotTS keyspace.Timestamp, filter kv.ScanFilter) (pages []kv.Page) {
	h.apply()
	end := testTable.Range().End.Key()
	for start := testTable.Range().Start.Key(); string(start) < string(end); start = pages[len(pages)-1].Resume {
		page, err := decodePage(h.state.NewScanner(start, kv.ScanBounds{End: end, Limit: 50, Filter: filter}).Scan(snapshotTS))
		require.NoError(h.t, err)
		pages = append(pages, page)
	}
	return pages
}

func concatenateRows(pages []kv.Page) []kv.Row {
	rows := []kv.Row{}
	for _, page := range pages {
		rows = append(rows, page.Rows...)
	}
	return rows
}

func TestScanForChangesEqualsAFilteredScan(t *testing.T) {
	const keyCount, spacing = 3 * commitBoundSpacing, 2000
	h := newHarnessOnEngine(t, newRunEngine(vfs.NewMem()))
	// Two rounds are stored, one is frozen and one is active. Within each, commits apply out of timestamp order.
	for round := range 4 {
		for index := round; index < keyCount; index += 1 + round%2 {
			h.putValue(makeKey(fmt.Sprint(index)), fmt.Sprint(round), keyspace.Timestamp(2+round*spacing+index+index*7919%200))
		}
		fence := newCommand(kv.OpFence, makeKey(fmt.Sprint("fenced", round)), 0)
		fence.Value = []byte("fence")
		h.evaluate(fence)
		if h.apply(); round < 2 {
			h.checkpoint()
		} else if round == 2 {
			h.beginCheckpoint()
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		timestamps := rapid.Uint64Range(1, 4*spacing)
		snapshotTS, afterTS := keyspace.Timestamp(timestamps.Draw(t, "snapshot")), keyspace.Timestamp(timestamps.Draw(t, "after"))
		expected := slices.DeleteFunc(concatenateRows(h.scanFiltered(snapshotTS, kv.ScanFilter{})), func(row kv.Row) bool { return row.CommitTS <= afterTS })
		filter := kv.ScanFilter{ChangedAfter: afterTS, MaxBytes: rapid.SampledFrom([]int{0, 100}).Draw(t, "max_bytes")}
		require.Equal(t, expected, concatenateRows(h.scanFiltered(snapshotTS, filter)))
	})
}

func TestScanForChangesVisitsOnlyTheEndOfTheBuffer(t *testing.T) {
	const keyCount = 20 * commitBoundSpacing
	h := newHarness(t)
	for index := range keyCount {
		h.putValue(makeKey(fmt.Sprint(index)), "", keyspace.Timestamp(2+index))
	}
	// A page covers a window of the visited records.
	pages := h.scanFiltered(2*keyCount, kv.ScanFilter{ChangedAfter: keyCount})
	require.Len(t, pages, 1)
	require.Len(t, pages[0].Rows, 1)
}

// getTestExpiry reads a value that is its expiry in decimal, negative once it is no longer pending.
func getTestExpiry(_, value []byte, _ keyspace.Timestamp) (keyspace.Timestamp, bool) {
	number, _ := strconv.Atoi(string(value))
	return keyspace.Timestamp(max(number, -number)), number > 0
}

func TestScanByExpirySelectsPendingRowsAboveTheCursor(t *testing.T) {
	const keyCount = 2*maxSkippedKeys + 100 // The later ones fill pages.
	h := newHarnessOnEngine(t, storage.NewEngine(storage.Config{FS: vfs.NewMem(), IsSynchronous: true, GetExpiry: NewCellExpiryFunc(getTestExpiry)}))
	h.state.GetExpiry = getTestExpiry
	require.False(t, h.state.HasPendingExpiry())
	for expiry := 1; expiry <= keyCount; expiry++ {
		h.putValue(makeKey(fmt.Sprint(expiry)), fmt.Sprint(expiry), 2)
	}
	h.putValue(makeKey("12"), "-12", 4)
	h.evaluator.SetExpiryCursor(10)
	h.restart()
	h.state.GetExpiry = getTestExpiry
	h.putValue(makeKey("13"), "-13", 4)
	h.putValue(makeKey("14"), "-14", 6)

	pages := h.scanFiltered(5, kv.ScanFilter{ExpiresBy: 15})
	var values []string
	nextExpiry := keyspace.Timestamp(keyCount)
	for _, page := range pages {
		for _, row := range page.Rows {
			values = append(values, string(row.Value))
		}
		nextExpiry = min(nextExpiry, cmp.Or(page.NextExpiry, nextExpiry))
	}
	require.ElementsMatch(t, []string{"11", "14", "15"}, values)
	require.EqualValues(t, 16, nextExpiry)
	require.Greater(t, len(pages), 1)

	require.True(t, h.state.HasPendingExpiry())
	h.evaluator.SetExpiryCursor(keyCount)
	h.evaluator.SetExpiryCursor(1)
	h.apply()
	require.False(t, h.state.HasPendingExpiry())
}

func TestFirstScanByExpirySkipsSettledHistory(t *testing.T) {
	h := newHarnessOnEngine(t, storage.NewEngine(storage.Config{FS: vfs.NewMem(), IsSynchronous: true, GetExpiry: NewCellExpiryFunc(getTestExpiry)}))
	h.state.GetExpiry = getTestExpiry
	for expiry := 1; expiry <= 2*maxSkippedKeys; expiry++ {
		h.putValue(makeKey(fmt.Sprint(expiry)), fmt.Sprint(-expiry), 2)
	}
	h.putValue(makeKey("later"), "1000001", 4)
	h.putValue(makeKey("earlier"), "1000000", 4)
	h.restart()
	h.state.GetExpiry = getTestExpiry

	pages := h.scanFiltered(5, kv.ScanFilter{ExpiresBy: 2000000})
	require.Len(t, pages, 1)
	require.Len(t, pages[0].Rows, 2)
}

func TestScanByExpiryPassesAKeyWithManyVersions(t *testing.T) {
	builder := pageBuilder{bounds: kv.ScanBounds{Limit: 1, Filter: kv.ScanFilter{ExpiresBy: 5}}, getExpiry: getTestExpiry}
	h := newHarness(t)
	h.putValue(makeKey("refunded"), "-9", 2)
	h.checkpoint()
	require.NoError(t, h.state.view.Scan(nil, []byte{255}, func(cell storage.Cell) bool {
		for range 2 * maxSkippedKeys {
			require.True(t, builder.add(cell))
		}
		return true
	}))
	require.EqualValues(t, 9, builder.nextExpiry)
}

func TestScanForChangesEndsItsPageAmongCellsThatTheStoreFilters(t *testing.T) {
	const keyCount, changeSpacing = maxFilteredCells + 20_000, 100
	h := newHarness(t)
	for index := range keyCount {
		h.putValue(makeKey(fmt.Sprint(index)), "old", 2)
	}
	h.checkpoint()
	scanChanges := func() (pages []kv.Page) {
		bounds := kv.ScanBounds{End: testTable.Range().End.Key(), Limit: keyCount, Filter: kv.ScanFilter{ChangedAfter: 2}}
		for start := testTable.Range().Start.Key(); string(start) < string(bounds.End); start = pages[len(pages)-1].Resume {
			page, err := decodePage(h.state.NewScanner(start, bounds).Scan(9))
			require.NoError(t, err)
			pages = append(pages, page)
		}
		return pages
	}
	require.Len(t, scanChanges(), 2)

	for index := 0; index < keyCount; index += changeSpacing {
		if h.putValue(makeKey(fmt.Sprint(index)), "new", 4); index == keyCount/2/changeSpacing*changeSpacing {
			h.checkpoint()
		}
	}
	h.apply()
	require.Len(t, concatenateRows(scanChanges()), (keyCount+changeSpacing-1)/changeSpacing)
}
