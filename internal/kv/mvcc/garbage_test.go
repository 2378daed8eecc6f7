package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// commitDeltas creates a counter, decrements it at deltaCount distinct timestamps,
// and returns a timestamp above them all.
func commitDeltas(h *harness, key []byte, deltaCount int) keyspace.Timestamp {
	timestamp := keyspace.Timestamp(1 << 58)
	commit := func(mutation kv.Mutation) {
		require.Equal(h.t, kv.StatusOK, h.evaluate(newPrewrite(timestamp, mutation)).Status)
		h.evaluate(newCommit(kv.OpCommitSecondary, key, timestamp, timestamp+1))
		if timestamp += 1 << keyspace.LogicalBits; timestamp>>keyspace.LogicalBits%100 == 0 {
			h.propose()
		}
	}
	commit(kv.Mutation{Kind: kv.CreateCounter, Key: key, Delta: int64(deltaCount)})
	for range deltaCount {
		commit(kv.Mutation{Kind: kv.Add, Key: key, Delta: -1})
	}
	h.checkpoint()
	return timestamp
}

func collectGarbage(h *harness, safePoint keyspace.Timestamp) {
	h.evaluator.SetSafePoint(safePoint)
	h.evaluator.CollectGarbage(safePoint)
	h.checkpoint()
}

// A counter must not keep the deltas below the safe point, in any of its cells (S10, S13).
func TestGarbageCollectionFoldsDeltas(t *testing.T) {
	const maxFoldedSize = 64
	for _, deltaCount := range []int{1, 10_000, 100_000} {
		t.Run(fmt.Sprint(deltaCount, " deltas"), func(t *testing.T) {
			h, key := newHarnessOnEngine(t, newRunEngine(vfs.NewMem())), makeKey("item")
			safePoint := commitDeltas(h, key, deltaCount)
			collectGarbage(h, safePoint)
			require.Equal(t, kv.Row{Kind: kv.RowCounter}, h.read(key, safePoint))

			var totalSize int
			require.NoError(t, h.state.view.Lookup([][]byte{key}, func(_ int, cell storage.Cell) bool {
				totalSize += len(cell.Value)
				return true
			}))
			require.LessOrEqual(t, totalSize, maxFoldedSize, "bytes in the counter's cells after garbage collection")
		})
	}
}

// measuredDisk counts the bytes that are read from its files.
type measuredDisk struct {
	vfs.FS
	readSize int
}

type measuredFile struct {
	vfs.File
	disk *measuredDisk
}

func (d *measuredDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return measuredFile{file, d}, err
}

func (f measuredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.readSize += len(buffer)
	return f.File.ReadAt(buffer, offset)
}

// An item that has stopped selling keeps its deltas until a merge, which may never come (S10).
func TestReadOfIdleCounterSkipsItsDeltas(t *testing.T) {
	for _, deltaCount := range []int{1, 2000, 100_000} {
		disk := &measuredDisk{FS: vfs.NewMem()}
		h, key := newHarnessOnEngine(t, newRunEngine(disk)), makeKey("item")
		endTS := commitDeltas(h, key, deltaCount)
		disk.readSize = 0
		require.Equal(t, kv.Row{Kind: kv.RowCounter}, h.read(key, endTS))
		require.Positive(t, disk.readSize)
		require.Less(t, disk.readSize, 100, "bytes read with %d deltas", deltaCount)
		for undoneCount := 1; undoneCount <= deltaCount; undoneCount *= 10 {
			require.Equal(t, kv.Row{Kind: kv.RowCounter, Counter: int64(undoneCount)}, h.read(key, endTS-keyspace.Timestamp(undoneCount)<<keyspace.LogicalBits))
		}
	}
}

// The store keeps only one of two cells with equal versions.
func TestDeltasNeverTakeTheIndexOfThePreviousCheckpoint(t *testing.T) {
	for entryCount, expected := range map[int][]uint64{1: {11}, 2: {12, 11}} {
		h, key := newHarness(t), makeKey("item")
		for timestamp := keyspace.Timestamp(10); timestamp < 10_000; timestamp += 10 {
			require.Equal(t, kv.StatusOK, h.evaluate(newPrewrite(timestamp, kv.Mutation{Kind: kv.AddOrCreate, Key: key, Delta: 1, Bound: 1 << 40})).Status)
			h.evaluate(newCommit(kv.OpCommitSecondary, key, timestamp, timestamp+1))
			if timestamp == 10 && entryCount == 2 {
				h.propose()
			}
		}
		h.apply()
		var actual []uint64
		for cell := range h.state.BeginCheckpoint(10+h.index, 0).Cells {
			actual = append(actual, cell.Version)
		}
		require.Equal(t, expected, actual)
	}
}

func BenchmarkReadIdleCounter(b *testing.B) {
	for _, deltaCount := range []int{1, 10_000, 100_000} {
		b.Run(fmt.Sprint(deltaCount, " deltas"), func(b *testing.B) {
			h, key := newHarnessOnEngine(b, newRunEngine(vfs.NewMem())), makeKey("item")
			safePoint := commitDeltas(h, key, deltaCount)
			b.ReportAllocs()
			for b.Loop() {
				h.read(key, safePoint)
			}
		})
	}
}
