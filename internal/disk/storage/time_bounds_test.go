package storage

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// newCountingDisk returns a disk that adds its reads to readCount.
func newCountingDisk(readCount *atomic.Int64) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))
}

func TestCompactAgeIsACloseLowerBound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	ages := []uint64{0, 1<<ageMantissaBits - 1, 1 << ageMantissaBits, math.MaxUint64}
	for range 10_000 {
		ages = append(ages, random.Uint64()>>random.IntN(64))
	}
	for _, age := range ages {
		bound := newCompactAge(age).getLowerBound()
		require.LessOrEqual(t, bound, age)
		require.LessOrEqual(t, age-bound, age>>(ageMantissaBits-1))
	}
}

// An import leaves one run in the order of hashes, so only its blocks' bounds can prune it.
func TestScanAfterReadsOnlyBlocksWithSelectedCells(t *testing.T) {
	const cellCount, selectedCount, firstTime, interval = 60_000, 50, 1 << 58, 1 << 18
	getExpiry := func(cell Cell) uint64 { return binary.LittleEndian.Uint64(cell.Value) }
	cells, random := generateRows(cellCount, 0), rand.New(rand.NewPCG(1, 2))
	expiryRanks := random.Perm(cellCount)
	for index, rank := range random.Perm(cellCount) {
		cells[index].Version = firstTime + uint64(rank)*interval
		binary.LittleEndian.PutUint64(cells[index].Value, firstTime+uint64(expiryRanks[index])*interval)
		if index%10 == 0 {
			// A fence, which neither changes nor expires.
			cells[index].Version, cells[index].Value = cells[index].Version|FirstUncommittedVersion, make([]byte, 8)
		}
	}
	var readCount atomic.Int64
	engine := NewEngine(Config{FS: newCountingDisk(&readCount), IsSynchronous: true, GetExpiry: getExpiry})
	require.NoError(t, importStream(engine, "/store", encodeMemoryStore(nil, cells), 1<<16))
	_, view, err := openTestStore(t, engine, "/store").Load()
	require.NoError(t, err)
	defer view.Release()

	for field := range timeFieldCount {
		scanAfter := func(afterTime uint64) (scanned []Cell) {
			readCount.Store(0)
			require.NoError(t, view.ScanAfter(nil, []byte{255}, field, afterTime, func(cell Cell) bool {
				scanned = append(scanned, cloneCell(cell))
				return true
			}))
			return scanned
		}
		for _, rank := range []uint64{0, cellCount / 2, cellCount - selectedCount} {
			afterTime := firstTime + rank*interval
			requireCells(t, slices.DeleteFunc(slices.Clone(cells), func(cell Cell) bool {
				return cell.Version >= FirstUncommittedVersion || []uint64{CommitTime: cell.Version, ExpiryTime: getExpiry(cell)}[field] <= afterTime
			}), scanAfter(afterTime))
		}
		require.LessOrEqual(t, readCount.Load(), int64(2*selectedCount), "one block and one index page for each cell, field %d", field)
		require.Empty(t, scanAfter(firstTime+cellCount*interval))
		require.Zero(t, readCount.Load())
		require.Empty(t, scanAfter(math.MaxUint64))
	}
}
