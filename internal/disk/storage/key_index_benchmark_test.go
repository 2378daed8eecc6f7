package storage

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// generateSpreadCells yields count cells with new keys, spread over the first quarter of table 1.
func generateSpreadCells(random *rand.Rand, count int) Cells {
	return func(yield func(Cell) bool) {
		key, step := make([]byte, 0, 16), 1<<30/count
		for index := range count {
			position := keyspace.Table(1).Range().Start + keyspace.Position(index*step+random.IntN(step))
			if !yield(Cell{Key: fmt.Append(append(key, position.Key()...), uint16(random.Uint32())), Version: firstLargeVersion}) {
				return
			}
		}
	}
}

// BenchmarkKeyIndex reports the memory of an index of 30 million keys, and the time in which a restart loads it.
func BenchmarkKeyIndex(b *testing.B) {
	const keyCount = 30_000_000
	for _, runCount := range []int{4, 200} {
		b.Run(fmt.Sprint(runCount, "_runs"), func(b *testing.B) {
			for b.Loop() {
				config, directory := newUnmergedConfig(nil), filepath.Join(b.TempDir(), "store")
				config.CacheBytes = 1 << 30
				store, err := NewEngine(config).Open(directory, testOwner)
				require.NoError(b, err)
				for run := range uint64(runCount) {
					view, err := store.Commit(Checkpoint{Cells: generateSpreadCells(rand.New(rand.NewPCG(run, 1)), keyCount/runCount)})
					require.NoError(b, err)
					view.Release()
				}
				b.ReportMetric(float64(store.(*runStore).index.size.Load())/keyCount, "B/key")
				require.NoError(b, store.Close())
				startTime := time.Now()
				store, err = NewEngine(config).Open(directory, testOwner)
				require.NoError(b, err)
				b.ReportMetric(float64(time.Since(startTime))/keyCount, "load-ns/key")
				require.NoError(b, store.Close())
			}
		})
	}
}
