package node

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/disk/durable"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

var testIdentity = identity{FormatVersion: formatVersion, NodeID: 12345, Address: "server", ClusterIdentity: meta.ClusterIdentity{ClusterID: 7}}

func TestUnusableDirectoriesAreRefusedWithTheReason(t *testing.T) {
	const identityPath = testDirectory + "/" + identityFile
	replaceText := func(old, replacement string) func(vfs.FS) error {
		return func(fileSystem vfs.FS) error {
			contents, err := durable.ReadFile(fileSystem, identityPath)
			require.NoError(t, err)
			return durable.ReplaceFile(fileSystem, identityPath, bytes.Replace(contents, []byte(old), []byte(replacement), 1))
		}
	}
	for _, test := range []struct {
		expected string
		damage   func(vfs.FS) error
	}{
		{"format version 6", replaceText(`"format_version": 5`, `"format_version": 6`)},
		{"is corrupt", replaceText("12345", "12346")},
		{"in use", func(fileSystem vfs.FS) error {
			_, err := lockDirectory(fileSystem, testDirectory)
			return err
		}},
		{"belongs to the node at other", func(fileSystem vfs.FS) error {
			moved := testIdentity
			moved.Address = "other"
			return saveIdentity(fileSystem, testDirectory, moved)
		}},
		{"but no " + identityFile, func(fileSystem vfs.FS) error { return fileSystem.Remove(identityPath) }},
	} {
		t.Run(test.expected, func(t *testing.T) {
			fileSystem := vfs.NewMem()
			require.NoError(t, fileSystem.MkdirAll(testDirectory+"/"+hostDirectory, 0o700))
			require.NoError(t, saveIdentity(fileSystem, testDirectory, testIdentity))
			require.NoError(t, test.damage(fileSystem))
			process := simenv.New(1, simenv.Config{}).AddHost("server").Start()
			_, err := Open(Config{Runtime: process, Network: process, FS: fileSystem, Engine: storage.NewMemoryEngine(fileSystem), Directory: testDirectory})
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestEveryFlippedBitOfTheIdentityIsRefused(t *testing.T) {
	valid := testIdentity
	valid.InitialGroup = &keyspace.Descriptor{ID: keyspace.MetaShardID, Epoch: 1, Replicas: []keyspace.Replica{{ID: 1, NodeID: valid.NodeID}}}
	valid.Checksum = valid.computeChecksum()
	for _, lineEnd := range []string{"\n", "\r\n"} {
		_, err := decodeIdentity(bytes.ReplaceAll(valid.encode(), []byte("\n"), []byte(lineEnd)))
		require.NoError(t, err)
	}
	for bitIndex := range 8 * len(valid.encode()) {
		damaged := valid.encode()
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		_, err := decodeIdentity(damaged)
		require.Error(t, err, "%s", damaged)
	}
}

func TestVersion1DirectoryIsDurablyMarkedBeforeTheStoreOpens(t *testing.T) {
	disk := simenv.NewDisk()
	fileSystem := disk.FS()
	version1 := testIdentity
	version1.FormatVersion = 1
	require.NoError(t, durable.CreateDirectory(fileSystem, testDirectory))
	require.NoError(t, saveIdentity(fileSystem, testDirectory, version1))

	var survivor vfs.FS
	process := simenv.New(1, simenv.Config{}).AddHost("server").Start()
	_, err := Open(Config{
		Runtime: process, Network: process, FS: fileSystem, Engine: storage.NewMemoryEngine(fileSystem), Directory: testDirectory,
		TuneHost: func(*replica.Config) { survivor = disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(1, 0))).FS() },
	})
	require.NoError(t, err)
	encoded, err := durable.ReadFile(survivor, testDirectory+"/"+identityFile)
	require.NoError(t, err)
	actual, err := decodeIdentity(encoded)
	require.NoError(t, err)
	actual.Checksum = 0
	require.Equal(t, testIdentity, actual)
}

func TestDirectoryThatHasNotJoinedKeepsItsNodeIDOnlyAtItsAddress(t *testing.T) {
	fileSystem, simulator := vfs.NewMem(), simenv.New(1, simenv.Config{})
	require.NoError(t, fileSystem.MkdirAll(testDirectory, 0o700))
	loadNodeID := func(process *simenv.Process) keyspace.NodeID {
		loaded, err := loadIdentity(&Config{Runtime: process, Network: process, FS: fileSystem, Directory: testDirectory})
		require.NoError(t, err)
		return loaded.NodeID
	}
	original, other := simulator.AddHost("original").Start(), simulator.AddHost("other").Start()
	originalID := loadNodeID(original)
	require.Equal(t, originalID, loadNodeID(original))
	otherID := loadNodeID(other)
	require.NotEqual(t, originalID, otherID)
	require.Equal(t, otherID, loadNodeID(other))
}

// An interrupted init leaves replicas in directories that have not joined, which no new node ID could open.
func TestUnjoinedDirectoryWithAReplicaIsRefusedUnchanged(t *testing.T) {
	for expected, former := range map[string]identity{
		"as after an interrupted `jorvik init`": {FormatVersion: 1, NodeID: 12345},
		"correct --data-dir or --advertise":     {FormatVersion: 2, NodeID: 12345, Address: "other"},
	} {
		fileSystem := vfs.NewMem()
		require.NoError(t, fileSystem.MkdirAll(testDirectory+"/"+hostDirectory+"/stores/1-3", 0o700))
		require.NoError(t, saveIdentity(fileSystem, testDirectory, former))
		process := simenv.New(1, simenv.Config{}).AddHost("server").Start()
		_, err := Open(Config{Runtime: process, Network: process, FS: fileSystem, Engine: storage.NewMemoryEngine(fileSystem), Directory: testDirectory})
		require.ErrorContains(t, err, expected)
		encoded, err := durable.ReadFile(fileSystem, testDirectory+"/"+identityFile)
		require.NoError(t, err)
		former.Checksum = former.computeChecksum()
		require.Equal(t, former.encode(), encoded)
	}
}

func TestMemoryPlanFitsItsBudget(t *testing.T) {
	for budget, expected := range map[int64]int64{MinMemoryBudget: MinMemoryBudget / 2, 1 << 30: 1 << 29, 8 << 30: 5 << 30, 64 << 30: 47 << 30} {
		plan := PlanMemory(budget)
		total := int64(plan.WriteBufferBytes) + plan.StoreCacheBytes + plan.Log.CacheSize
		require.InEpsilon(t, expected, total, 0.1)
		require.Less(t, plan.ResidentBytes+plan.BlockCacheBytes, plan.StoreCacheBytes+budget/32)
		require.LessOrEqual(t, plan.CheckpointBytes, plan.WriteBufferBytes/4)
		require.LessOrEqual(t, 8*plan.Log.SegmentSize, plan.Log.SizeBudget)
	}
}

func FuzzDecodeIdentity(f *testing.F) {
	valid := testIdentity
	valid.Checksum = valid.computeChecksum()
	version1 := valid
	version1.FormatVersion = 1
	version1.Checksum = version1.computeChecksum()
	f.Add(valid.encode())
	f.Add(version1.encode())
	f.Add(valid.encode()[:40])
	f.Add([]byte(`{"format_version": 6, "node_id": "of another type"}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeIdentity(encoded); err == nil {
			require.Contains(t, []identity{valid, version1}, decoded)
		}
	})
}
