package node

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const testLogDirectory = testDirectory + "/" + hostDirectory + "/log"

// unreadableFS fails every attempt to open one file.
type unreadableFS struct {
	vfs.FS
	path string
	err  error
}

func (f unreadableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if name == f.path {
		return nil, &fs.PathError{Op: "open", Path: name, Err: f.err}
	}
	return f.FS.Open(name, options...)
}

func (f unreadableFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if name == f.path {
		return nil, &fs.PathError{Op: "open", Path: name, Err: f.err}
	}
	return f.FS.OpenReadWrite(name, category, options...)
}

// openDamagedCopy restarts s on a copy of disk that damage has changed. damage returns the file system to use.
func (c *cluster) openDamagedCopy(s *server, disk *simenv.Disk, damage func(vfs.FS) vfs.FS) (err error) {
	s.Kill()
	s.ReplaceDisk(disk.Clone())
	process := s.Start()
	fileSystem := damage(process.FS())
	s.node, err = Open(Config{
		Runtime: process, Network: process, FS: fileSystem, Engine: storage.NewMemoryEngine(fileSystem), Directory: testDirectory,
		ClusterID: c.clusterID, Seeds: c.seeds, MemoryBudget: MinMemoryBudget,
	})
	return err
}

func listLogFiles(t *testing.T, fileSystem vfs.FS) (paths []string) {
	names, err := fileSystem.List(testLogDirectory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, path.Join(testLogDirectory, name))
	}
	return paths
}

func TestEveryRefusalNamesTheFileAndTheRemedy(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		s := c.servers[0]
		intact, other := s.Disk().Clone(), c.servers[1].Disk().Clone().FS()
		refusalCount := 0
		for _, file := range append(listLogFiles(t, intact.FS()), path.Join(testDirectory, identityFile)) {
			content, err := durable.ReadFile(intact.FS(), file)
			require.NoError(t, err)
			foreign, _ := durable.ReadFile(other, file)
			replaceWith := func(replacement []byte) func(vfs.FS) vfs.FS {
				return func(fileSystem vfs.FS) vfs.FS {
					require.NoError(t, durable.ReplaceFile(fileSystem, file, replacement))
					return fileSystem
				}
			}
			flipBit := func(offset int) func(vfs.FS) vfs.FS {
				flipped := bytes.Clone(content)
				flipped[offset%len(flipped)] ^= 1
				return replaceWith(flipped)
			}
			damages := map[string]func(vfs.FS) vfs.FS{
				"first bit": flipBit(0), "log version": flipBit(16), "identity version": flipBit(22), "later bit": flipBit(2*4096 + 70),
				"zeroed": replaceWith(make([]byte, len(content))), "truncated": replaceWith(content[:len(content)/2]),
				"empty": replaceWith(nil), "from another server": replaceWith(foreign),
				"unreadable": func(fileSystem vfs.FS) vfs.FS { return unreadableFS{fileSystem, file, syscall.EIO} },
				"forbidden":  func(fileSystem vfs.FS) vfs.FS { return unreadableFS{fileSystem, file, syscall.EACCES} },
				"deleted": func(fileSystem vfs.FS) vfs.FS {
					require.NoError(t, fileSystem.Remove(file))
					return fileSystem
				},
			}
			for _, name := range slices.Sorted(maps.Keys(damages)) {
				err := c.openDamagedCopy(s, intact, damages[name])
				if err == nil {
					require.NotEqual(t, identityFile, path.Base(file), name)
					continue
				}
				refusalCount++
				require.Regexp(t, path.Base(file)+"|segment files", err.Error(), name)
				require.Regexp(t, "healthy .* only then empty|readable and writable|--advertise$", err.Error(), name)
			}
		}
		require.Greater(t, refusalCount, 11)
	})
}

func TestMissingOrForeignLogBesideStoresIsRefused(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		s := c.servers[0]
		intact, other := s.Disk().Clone(), c.servers[1].Disk().Clone().FS()
		removeLog := func(fileSystem vfs.FS) vfs.FS {
			require.NoError(t, fileSystem.RemoveAll(testLogDirectory))
			return fileSystem
		}
		err := c.openDamagedCopy(s, intact, removeLog)
		require.ErrorIs(t, err, raftlog.ErrCorrupt)
		require.ErrorContains(t, err, testLogDirectory)
		require.ErrorContains(t, err, rebuildRemedy)

		err = c.openDamagedCopy(s, intact, func(fileSystem vfs.FS) vfs.FS {
			require.NoError(t, removeLog(fileSystem).MkdirAll(testLogDirectory, 0o700))
			for _, file := range listLogFiles(t, other) {
				require.NoError(t, vfs.CopyAcrossFS(other, file, fileSystem, file))
			}
			return fileSystem
		})
		require.ErrorIs(t, err, raftlog.ErrForeign)
		require.ErrorContains(t, err, testLogDirectory)
		require.ErrorContains(t, err, rebuildRemedy)
	})
}

func TestRefusalOfAnUnregisteredStoreSaysToMoveIt(t *testing.T) {
	require.Contains(t, getRemedy(errors.Join(raftlog.ErrCorrupt, registry.ErrUnregisteredStore)), "move it out of the data directory and keep it")
}
