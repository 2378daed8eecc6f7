package fault

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// diskFaults prepare a fault on a running server, and return the function that applies it once the
// server is dead.
var diskFaults = map[string]func(s *scenario, name string) (apply func()){
	"empty": func(s *scenario, name string) func() {
		return func() { require.NoError(s.t, s.EraseDisk(name)) }
	},
	"old": func(s *scenario, name string) func() {
		copyDirectory := filepath.Join(s.t.TempDir(), name)
		s.kill(name)
		require.NoError(s.t, s.CopyDisk(name, copyDirectory))
		s.restartAndWait(name)
		return func() { require.NoError(s.t, s.RestoreDisk(name, copyDirectory)) }
	},
}

func TestReplaceDisksOfLeaders(t *testing.T) {
	for kind, prepare := range diskFaults {
		t.Run(kind, func(t *testing.T) {
			runScenario(t, localcluster.Config{}, 2, func(s *scenario) {
				s.forEachLeader(func(name string) {
					apply := prepare(s, name)
					s.kill(name)
					apply()
					s.restartAndWait(name)
					s.waitUntilReplicated()
				})
			})
		})
	}
}

// Orders commit on servers 1 and 2 while server 3 is cut off. Then server 1 loses them with its disk,
// and server 2 is paused. Servers 1 and 3 are a majority without those orders, and must not serve.
func TestReplacedDiskFormsNoMajorityWithLaggingReplica(t *testing.T) {
	for kind, prepare := range diskFaults {
		t.Run(kind, func(t *testing.T) {
			network := newNetwork(t)
			runScenario(t, localcluster.Config{NodeCount: 3, Advertise: network.startProxy}, 2, func(s *scenario) {
				apply := prepare(s, "server-1")
				network.partition(func(from, to string) bool { return partitionKinds["isolated"]("server-3", from, to) })
				s.waitUntilAvailable()
				s.pause("server-2")
				s.kill("server-1", "server-3")
				network.heal()
				apply()
				s.restart("server-1", "server-3")
				s.runTraffic()
				s.runTraffic()
				s.resume("server-2")
				s.waitUntilReady()
				s.waitUntilReplicated()
			})
		})
	}
}

// A server with corrupted files may exit or repair them, but no answer may be wrong.
func TestCorruptedFilesAreNeverServed(t *testing.T) {
	for _, subdirectory := range []string{"log", "stores"} {
		t.Run(subdirectory, func(t *testing.T) {
			runScenario(t, localcluster.Config{NodeCount: 3}, 1, func(s *scenario) {
				directory := filepath.Join(s.getServer("server-1").DataDirectory, "store", subdirectory)
				s.loadUntilCorruptible(directory)
				s.kill("server-1")
				s.corruptFiles(directory)
				s.restart("server-1")
				// The server gets leaderships back, and then reads its files, unless it exits first.
				s.waitForStatus("server-1 leads a shard or has exited", "", func(status *jorvikv1.GetStatusResponse) bool {
					return !s.IsRunning("server-1") || slices.ContainsFunc(status.Shards, func(shard *jorvikv1.ShardStatus) bool {
						return shard.Table == "coupon" && shard.Error == "" && s.findName(shard.Leader) == "server-1"
					})
				})
				s.checkAudit()
				s.waitUntilAvailable()
				s.logf("server-1 is running: %t", s.IsRunning("server-1"))

				// The operator replaces the disk.
				require.NoError(t, s.Kill("server-1"))
				require.NoError(t, s.EraseDisk("server-1"))
				s.restartAndWait("server-1")
				s.waitUntilReplicated()
			})
		})
	}
}

// corruptionOffset leaves headers and small files intact, so that the damage is found late.
const corruptionOffset = 8 << 10

func listCorruptibleFiles(directory string) (paths []string) {
	// A file that disappears during the walk is skipped.
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 4*corruptionOffset {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// loadUntilCorruptible creates coupons until checkpoints have written files under directory.
func (s *scenario) loadUntilCorruptible(directory string) {
	for batch := 0; len(listCorruptibleFiles(directory)) < 3; batch++ {
		require.Less(s.t, batch, 500, "%s has no large files", directory)
		codes := make([]string, 10_000)
		for index := range codes {
			codes[index] = fmt.Sprintf("filler-%d-%0100d", batch, index)
		}
		_, err := s.store.CreateCoupons(s.t.Context(), codes)
		require.NoError(s.t, err)
	}
}

// corruptFiles inverts one byte in every 1,000 of the first half of each large file.
func (s *scenario) corruptFiles(directory string) {
	paths := listCorruptibleFiles(directory)
	require.NotEmpty(s.t, paths)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(s.t, err)
		for offset := corruptionOffset; offset < len(data)/2; offset += 1000 {
			data[offset] ^= 0xff
		}
		require.NoError(s.t, os.WriteFile(path, data, 0o600))
	}
	s.logf("corrupted %d files", len(paths))
}
