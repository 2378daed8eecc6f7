package simenv

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func createFile(t *testing.T, fileSystem vfs.FS, name string, content []byte) vfs.File {
	t.Helper()
	created, err := fileSystem.Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = created.Write(content)
	require.NoError(t, err)
	return created
}

func syncRoot(t *testing.T, fileSystem vfs.FS) {
	t.Helper()
	root, err := fileSystem.OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, root.Sync())
}

func readFile(t *testing.T, disk *Disk, name string) []byte {
	t.Helper()
	opened, err := disk.FS().Open(name)
	require.NoError(t, err)
	content, err := io.ReadAll(opened)
	require.NoError(t, err)
	return content
}

func TestPowerLossKeepsSyncedDataAndTearsTheRest(t *testing.T) {
	disk := NewDisk()
	synced, unsynced := bytes.Repeat([]byte{1}, 700), bytes.Repeat([]byte{2}, 5000)
	log := createFile(t, disk.FS(), "log", synced)
	require.NoError(t, log.Sync())
	syncRoot(t, disk.FS())
	_, err := log.Write(unsynced)
	require.NoError(t, err)

	discardedCount, tornCount := 0, 0
	for seed := range uint64(100) {
		content := readFile(t, disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(seed, 0))), "log")
		require.Equal(t, content, readFile(t, disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(seed, 0))), "log"))
		require.Equal(t, synced, content[:len(synced)])
		if len(content) == len(synced) {
			discardedCount++
		} else if bytes.IndexByte(content, 0) >= 0 {
			tornCount++
		}
	}
	require.Positive(t, discardedCount)
	require.Positive(t, tornCount)
	require.Len(t, readFile(t, disk.Clone(), "log"), len(synced)+len(unsynced))
}

func TestRenameIsAtomicAndDurableOnlyAfterDirectorySync(t *testing.T) {
	disk, random := NewDisk(), rand.New(rand.NewPCG(1, 0))
	require.NoError(t, createFile(t, disk.FS(), "state", []byte("old")).Sync())
	syncRoot(t, disk.FS())
	require.NoError(t, createFile(t, disk.FS(), "state.tmp", []byte("new")).Sync())
	require.NoError(t, disk.FS().Rename("state.tmp", "state"))

	collectContents := func() map[string]bool {
		contents := make(map[string]bool)
		for range 100 {
			contents[string(readFile(t, disk.CloneAfterPowerLoss(random), "state"))] = true
		}
		return contents
	}
	require.Equal(t, map[string]bool{"old": true, "new": true}, collectContents())
	syncRoot(t, disk.FS())
	require.Equal(t, map[string]bool{"new": true}, collectContents())
}

func TestCrashInTaskHidesLaterWrites(t *testing.T) {
	host := New(1, Config{}).AddHost("a")
	process := host.Start()
	log := createFile(t, process.FS(), "log", nil)
	host.CrashAtDiskOperation(2, CrashMode{}, nil)
	for _, record := range []string{"first", "second", "third"} {
		_, err := log.Write([]byte(record))
		require.NoError(t, err)
	}
	require.False(t, process.IsAlive())
	require.Equal(t, "first", string(readFile(t, host.Disk(), "log")))
}

func TestFullDiskRefusesGrowthOnly(t *testing.T) {
	host := New(1, Config{}).AddHost("a")
	log := createFile(t, host.Start().FS(), "log", []byte("data"))
	host.SetDiskFull(true)
	_, err := log.Write([]byte("more"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	_, err = log.WriteAt([]byte("DATA"), 0)
	require.NoError(t, err)
}

func TestDirectoryOperations(t *testing.T) {
	disk := NewDisk()
	fileSystem := disk.FS()
	require.NoError(t, fileSystem.MkdirAll("data/shard", 0o700))
	createFile(t, fileSystem, "data/shard/b", []byte("content"))
	require.NoError(t, fileSystem.Link("data/shard/b", "data/a"))
	require.ErrorIs(t, fileSystem.Link("data/shard/b", "data/a"), fs.ErrExist)
	names, err := fileSystem.List("/data")
	require.NoError(t, err)
	require.Equal(t, []string{"a", "shard"}, names)

	require.ErrorIs(t, fileSystem.Remove("data/shard"), syscall.ENOTEMPTY)
	require.NoError(t, fileSystem.RemoveAll("data/shard"))
	_, err = fileSystem.Stat("data/shard/b")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.Equal(t, "content", string(readFile(t, disk, "data/a")))
}
