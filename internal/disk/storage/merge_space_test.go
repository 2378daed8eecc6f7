package storage

import (
	"math"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// limitedDisk refuses the writes that would take the directories in its root above capacity.
type limitedDisk struct {
	vfs.FS
	capacity, refusedWriteCount atomic.Int64
	// hidesCapacity makes the limit a quota, which the reported usage ignores.
	hidesCapacity bool
}

func newLimitedDisk() *limitedDisk {
	disk := &limitedDisk{FS: vfs.NewMem()}
	disk.setFreeBytes(1 << 40)
	return disk
}

func (d *limitedDisk) getUsedBytes() (size int64) {
	names, _ := d.List("/")
	for _, name := range names {
		size += sumFileSizes(d, "/"+name)
	}
	return size
}

func (d *limitedDisk) setFreeBytes(byteCount int64) { d.capacity.Store(d.getUsedBytes() + byteCount) }

func (d *limitedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.hidesCapacity {
		return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(d.capacity.Load()-d.getUsedBytes(), 0))}, nil
}

func (d *limitedDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(path, category)
	return &limitedFile{File: file, disk: d}, err
}

type limitedFile struct {
	vfs.File
	disk *limitedDisk
}

// WriteAt writes the part of data that fits, like a real file system.
func (f *limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	freeBytes := max(f.disk.capacity.Load()-f.disk.getUsedBytes(), 0)
	size, err := f.File.WriteAt(data[:min(int64(len(data)), freeBytes)], offset)
	if err == nil && size < len(data) {
		f.disk.refusedWriteCount.Add(1)
		err = syscall.ENOSPC
	}
	return size, err
}

const spaceTestFanIn = 12

// openStoreBeforeMerge returns a store in which one more large checkpoint makes a
// merge due. The disk then has freeFraction times the store's size left.
func openStoreBeforeMerge(t *testing.T, disk *limitedDisk, freeFraction float64) (Engine, Store) {
	config := newSmallConfig(disk, true)
	config.tuning.mergeFanIn, config.tuning.majorRunSize, config.tuning.pieceSize = spaceTestFanIn, 1<<30, 1<<30
	engine := NewEngine(config)
	store := openTestStore(t, engine, "/store")
	retireRows(t, engine, "/retired", 10)
	for version := range uint64(spaceTestFanIn - 1) {
		commitCells(t, store, nil, generateRows(2000, 1+version))
	}
	disk.setFreeBytes(int64(float64(store.Size()) * freeFraction))
	return engine, store
}

// A merge must not take the space that checkpoints and the Raft log need.
func TestMergeWaitsForFreeSpace(t *testing.T) {
	for freeFraction, expectedRunCount := range map[float64]int{0.5: spaceTestFanIn, 1.3: spaceTestFanIn, 2.5: 1} {
		disk := newLimitedDisk()
		engine, store := openStoreBeforeMerge(t, disk, freeFraction)
		commitCells(t, store, nil, generateRows(2000, 100))
		require.Equal(t, expectedRunCount, countRuns(store), "freeFraction %v", freeFraction)

		// The merge of a tier that fits does not wait behind the one that does not.
		for version := range uint64(spaceTestFanIn) {
			commitCells(t, store, nil, generateRows(1, 200+version))
		}
		require.Equal(t, expectedRunCount+1, countRuns(store), "freeFraction %v", freeFraction)
		require.Zero(t, disk.refusedWriteCount.Load())

		disk.setFreeBytes(1 << 40)
		commitCells(t, store, nil, nil)
		require.Equal(t, 2, countRuns(store))
		require.Zero(t, engine.(*runEngine).reservedBytes.Load())
		requireRetired(t, engine, "/retired")
	}
}

func TestGarbageMergeNeedsSpaceOnlyForLiveCells(t *testing.T) {
	for freeFraction, expectedRunCount := range map[float64]int{0.05: spaceTestFanIn - 1, 0.5: 1} {
		disk := newLimitedDisk()
		_, store := openStoreBeforeMerge(t, disk, freeFraction)
		view, err := store.Commit(Checkpoint{NewFilter: newSafePointFilter(100), FilterVersion: 1})
		require.NoError(t, err)
		view.Release()
		require.Equal(t, expectedRunCount, countRuns(store), "freeFraction %v", freeFraction)
		require.Zero(t, disk.refusedWriteCount.Load())

		disk.setFreeBytes(1 << 40)
		commitCells(t, store, nil, nil)
		require.Equal(t, 1, countRuns(store))
	}
}

func TestMergeThatExceedsAQuotaBacksOff(t *testing.T) {
	disk := newLimitedDisk()
	disk.hidesCapacity = true
	engine, store := openStoreBeforeMerge(t, disk, 0.2)
	commitCells(t, store, nil, generateRows(2000, 100))
	for range maxMergeBackoff {
		commitCells(t, store, nil, nil)
	}
	require.EqualValues(t, 7, disk.refusedWriteCount.Load(), "attempts after 0, 1, 3, 7, 15, 31 and 63 checkpoints")
	requireRetired(t, engine, "/retired")

	disk.setFreeBytes(1 << 40)
	for range maxMergeBackoff {
		commitCells(t, store, nil, nil)
	}
	require.Equal(t, 1, countRuns(store))
}

func TestMergeLimitExcludesRunningMerges(t *testing.T) {
	disk := newLimitedDisk()
	disk.setFreeBytes(1280 << 20)
	engine := NewEngine(Config{FS: disk}).(*runEngine)
	require.EqualValues(t, math.MaxInt64, engine.getMergeLimit("/"))
	reservation := engine.reserveSpace(256 << 20)
	require.EqualValues(t, 512<<20, engine.getMergeLimit("/"))
	reservation.releaseBytes(20 << 30)
	require.EqualValues(t, math.MaxInt64, engine.getMergeLimit("/"))
}

// Runs of one segment are freed only at the end of their merge, however many pieces that has.
func TestMergeOfManySmallRunsFinishesOnADiskWithoutRoomForAll(t *testing.T) {
	const fanIn = 40
	disk := newLimitedDisk()
	config := newSmallConfig(disk, true)
	config.tuning.mergeFanIn, config.tuning.pieceSize, config.tuning.minTierSize = fanIn, 2000, 1<<20
	store := openTestStore(t, NewEngine(config), "/store")
	for version := range uint64(fanIn - 1) {
		commitCells(t, store, nil, generateRows(300, 1+version))
	}
	freeBytes := disk.getUsedBytes() / 2
	require.Greater(t, freeBytes, 2*(1+headroomPieceCount)*config.tuning.pieceSize)
	disk.setFreeBytes(freeBytes)
	commitCells(t, store, nil, generateRows(300, 100))
	require.Empty(t, findInterruptedMerges(store.(*runStore).view.runs))
	require.Less(t, countRuns(store), fanIn)
	require.Greater(t, disk.capacity.Load()-disk.getUsedBytes(), freeBytes*3/4)
}
