package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/storage"
)

// commitDeltas creates a counter, decrements it at deltaCount distinct timestamps,
// and returns a timestamp above them all.
func commitDeltas(h *harness, key []byte, deltaCount int) keyspace.Timestamp {
	timestamp := keyspace.Timestamp(1 << 58)
	commit := func(mutation kv.Mutation) {
		require.Equal(h.t, kv.StatusOK, h.evaluate(newPrewrite(timestamp, mutation)).Status)
		h.evaluate(newCommit(kv.OpCommitSecondary, key, timestamp, timestamp+1))
		timestamp += 1 << keyspace.LogicalBits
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

// Every read of a counter decodes its newest cell, so that cell must not keep the
// deltas below the safe point (S10, S13).
func TestGarbageCollectionFoldsDeltasOfNewestCell(t *testing.T) {
	const maxFoldedSize = 64
	for _, deltaCount := range []int{1, 10_000, 100_000} {
		t.Run(fmt.Sprint(deltaCount, " deltas"), func(t *testing.T) {
			h, key := newHarnessOnEngine(t, newRunEngine(vfs.NewMem())), makeKey("item")
			safePoint := commitDeltas(h, key, deltaCount)
			collectGarbage(h, safePoint)
			require.Equal(t, kv.Row{Kind: kv.RowCounter}, h.read(key, safePoint))

			var newestSize int
			require.NoError(t, h.state.view.Lookup([][]byte{key}, func(_ int, cell storage.Cell) bool {
				newestSize = len(cell.Value)
				return false
			}))
			require.LessOrEqual(t, newestSize, maxFoldedSize, "bytes in the newest cell after garbage collection")
		})
	}
}

func BenchmarkReadIdleCounter(b *testing.B) {
	for _, deltaCount := range []int{1, 10_000, 100_000} {
		b.Run(fmt.Sprint(deltaCount, " deltas"), func(b *testing.B) {
			h, key := newHarnessOnEngine(b, newRunEngine(vfs.NewMem())), makeKey("item")
			safePoint := commitDeltas(h, key, deltaCount)
			collectGarbage(h, safePoint)
			b.ReportAllocs()
			for b.Loop() {
				h.read(key, safePoint)
			}
		})
	}
}
