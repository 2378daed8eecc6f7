package storage

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// coldLookupCount is one second of a sale of 250,000 orders/s on one of 22 shards.
const coldLookupCount = 250_000 / 22

// coldTable describes a store with cellsPerPosition cells at each of positionCount positions in each run.
type coldTable struct {
	runCount, positionCount, cellsPerPosition, valueSize int
	// isKeyPresent is set if the lookups ask for the first cell of a position.
	isKeyPresent bool
}

func (c coldTable) getKey(index int) []byte {
	return binary.BigEndian.AppendUint32(keyspace.Position(1<<32+index<<32/c.positionCount).Key(), uint32(index))
}

func (c coldTable) generateCells(random *rand.ChaCha8, run int) Cells {
	return func(yield func(Cell) bool) {
		value, suffix := make([]byte, c.valueSize), make([]byte, 12)
		for index := range c.positionCount * c.cellsPerPosition {
			key, rank := c.getKey(index/c.cellsPerPosition), index%c.cellsPerPosition
			if rank > 0 || !c.isKeyPresent {
				_, _ = random.Read(suffix) // It cannot fail.
				key = append(append(key, byte(rank)), suffix...)
			}
			_, _ = random.Read(value)
			if !yield(Cell{key, loadTimestamp + uint64(run)<<32 + random.Uint64()>>32, value}) {
				return
			}
		}
	}
}

func dropPageCache(b *testing.B, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, file.Close())
	}
}

func (c coldTable) measureStart(b *testing.B) {
	config, directory := Config{CacheBytes: 1 << 30, IsSynchronous: true, tuning: defaultTuning}, filepath.Join(b.TempDir(), "store")
	config.tuning.mergeFanIn = c.runCount + 1
	source := rand.NewChaCha8([32]byte{})
	store, err := NewEngine(config).Open(directory, testOwner)
	require.NoError(b, err)
	for run := range c.runCount {
		view, err := store.Commit(Checkpoint{Cells: c.generateCells(source, run)})
		require.NoError(b, err)
		view.Release()
	}
	require.NoError(b, store.Close())
	dropPageCache(b, directory)

	startTime := time.Now()
	store, err = NewEngine(config).Open(directory, testOwner)
	require.NoError(b, err)
	b.ReportMetric(time.Since(startTime).Seconds()*1e3, "open-ms")
	_, view, err := store.Load()
	require.NoError(b, err)
	for second := range 3 {
		keys, foundCount := make([][]byte, coldLookupCount), 0
		for index := range keys {
			keys[index] = c.getKey(rand.New(source).IntN(c.positionCount))
		}
		startTime = time.Now()
		require.NoError(b, view.Lookup(keys, func(int, Cell) bool {
			foundCount++
			return false
		}))
		b.ReportMetric(time.Since(startTime).Seconds()*1e3, fmt.Sprintf("second%d-ms", second+1))
		require.Equal(b, c.isKeyPresent, foundCount == coldLookupCount)
	}
	view.Release()
	require.NoError(b, store.Close())
}

// BenchmarkColdStart opens a store with an empty page cache, and reports how long
// the lookups of each of a sale's first seconds take. It needs 1.5 GB under TMPDIR.
func BenchmarkColdStart(b *testing.B) {
	for name, table := range map[string]coldTable{
		"order":           {runCount: 20, positionCount: 1_000_000, cellsPerPosition: 1, valueSize: 30},
		"coupon":          {runCount: 1, positionCount: 5_000_000, cellsPerPosition: 1, valueSize: 30, isKeyPresent: true},
		"balance":         {runCount: 1, positionCount: 140_000, cellsPerPosition: 68, valueSize: 14, isKeyPresent: true},
		"balance_no_hold": {runCount: 1, positionCount: 140_000, cellsPerPosition: 1, valueSize: 14, isKeyPresent: true},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				table.measureStart(b)
			}
		})
	}
}
