package simenv

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

func createDurableFiles(t *testing.T, contents map[string]string) *Disk {
	t.Helper()
	disk := NewDisk()
	for name, content := range contents {
		require.NoError(t, durable.CreateDirectory(disk.FS(), disk.FS().PathDir(name)))
		require.NoError(t, durable.ReplaceFile(disk.FS(), name, []byte(content)))
	}
	return disk
}

func readFiles(disk *Disk, directory string) map[string]string {
	contents := make(map[string]string)
	for _, name := range disk.ListFiles(directory) {
		contents[name] = string(disk.ReadFile(name))
	}
	return contents
}

func TestDamageSurvivesPowerLossAndCanBeUndone(t *testing.T) {
	other := createDurableFiles(t, map[string]string{"store/a": "foreign", "store/c": "extra"})
	for name, testCase := range map[string]struct {
		damage   func(*Disk)
		expected map[string]string
	}{
		"overwrite":      {func(d *Disk) { d.Overwrite("store/a", []byte("XY"), 1) }, map[string]string{"store/a": "fXYst", "store/b": "second"}},
		"truncate":       {func(d *Disk) { d.Truncate("store/a", 2) }, map[string]string{"store/a": "fi", "store/b": "second"}},
		"delete":         {func(d *Disk) { d.Delete("store/a") }, map[string]string{"store/b": "second"}},
		"copy file":      {func(d *Disk) { d.CopyFrom("store/a", d, "store/b") }, map[string]string{"store/a": "second", "store/b": "second"}},
		"copy directory": {func(d *Disk) { d.CopyFrom("store", other, "store") }, map[string]string{"store/a": "foreign", "store/c": "extra"}},
	} {
		t.Run(name, func(t *testing.T) {
			disk := createDurableFiles(t, map[string]string{"store/a": "first", "store/b": "second", "other/a": "third"})
			testCase.damage(disk)
			disk = disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(1, 0)))
			require.Equal(t, testCase.expected, readFiles(disk, "store"))
			require.True(t, disk.IsDamaged("store"))
			require.True(t, disk.IsDamaged("store/a"))
			require.False(t, disk.IsDamaged("other"))

			disk.UndoDamage("store")
			require.Equal(t, "first", string(disk.ReadFile("store/a")))
			require.Equal(t, "second", string(disk.ReadFile("store/b")))
			require.False(t, disk.IsDamaged("store"))
		})
	}
	require.False(t, other.IsDamaged("store"))
}

func TestDamageFollowsHardLinksAndSparesEarlierCopies(t *testing.T) {
	disk := createDurableFiles(t, map[string]string{"parent/a": "data", "child/b": "data"})
	require.NoError(t, disk.FS().Link("parent/a", "child/a"))
	earlier := disk.Clone()
	disk.Overwrite("parent/a", []byte("D"), 0)
	require.Equal(t, "Data", string(disk.ReadFile("child/a")))
	require.True(t, disk.IsDamaged("child"))
	require.Equal(t, "data", string(earlier.ReadFile("child/a")))
	require.False(t, earlier.IsDamaged("/"))
}

func TestWriteAfterTruncationLeavesZeros(t *testing.T) {
	disk := NewDisk()
	log := createFile(t, disk.FS(), "log", []byte("abcd"))
	disk.Truncate("log", 1)
	_, err := log.Write([]byte("e"))
	require.NoError(t, err)
	require.Equal(t, "a\x00\x00\x00e", string(disk.ReadFile("log")))
	disk.UndoDamage("log")
	require.Equal(t, "abcde", string(disk.ReadFile("log")))
}

func TestDeletedFileStaysOpen(t *testing.T) {
	disk := NewDisk()
	log := createFile(t, disk.FS(), "log", []byte("data"))
	disk.Delete("log")
	_, err := disk.FS().Open("log")
	require.ErrorIs(t, err, fs.ErrNotExist)
	_, err = log.ReadAt(make([]byte, 4), 0)
	require.NoError(t, err)
}

func TestUndoRestoresTheNewestDeletedFile(t *testing.T) {
	disk := NewDisk()
	require.NoError(t, disk.FS().MkdirAll("store", 0o755))
	for _, data := range []string{"older", "newer"} {
		createFile(t, disk.FS(), "store/checkpoint", []byte(data))
		disk.Delete("store/checkpoint")
	}
	disk.UndoDamage("store")
	require.Equal(t, []byte("newer"), disk.ReadFile("store/checkpoint"))
}

func TestUnreadableSectorFailsUntilItIsRewritten(t *testing.T) {
	disk, sector := NewDisk(), make([]byte, sectorSize)
	log := createFile(t, disk.FS(), "log", bytes.Repeat([]byte{1}, 3*sectorSize))
	disk.MakeUnreadable("log", sectorSize+10, 1)
	for offset, expected := range map[int64]error{0: nil, 1: syscall.EIO, 2*sectorSize - 1: syscall.EIO, 2 * sectorSize: nil} {
		_, err := log.ReadAt(sector, offset)
		require.ErrorIs(t, err, expected, "offset=%d", offset)
	}
	_, err := log.WriteAt(sector, sectorSize)
	require.NoError(t, err)
	_, err = log.ReadAt(sector, sectorSize)
	require.NoError(t, err)
	require.False(t, disk.IsDamaged("log"))
}

func TestUnwritableFileStaysReadable(t *testing.T) {
	disk := NewDisk()
	log := createFile(t, disk.FS(), "log", []byte("data"))
	disk.MakeUnwritable("log")
	_, err := log.Write([]byte("more"))
	require.ErrorIs(t, err, syscall.EIO)
	require.Equal(t, "data", string(readFile(t, disk, "log")))
}

func TestTransientReadFailuresEnd(t *testing.T) {
	simulator := New(1, Config{})
	host := simulator.AddHost("a")
	log := createFile(t, host.Start().FS(), "log", []byte("data"))
	host.FailReads(1, time.Second)
	_, err := log.ReadAt(make([]byte, 4), 0)
	require.ErrorIs(t, err, syscall.EIO)
	simulator.RunFor(time.Second)
	_, err = log.ReadAt(make([]byte, 4), 0)
	require.NoError(t, err)
}
