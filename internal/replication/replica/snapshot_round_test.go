package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const paddingBytes = 2 << 20

// paddingEngine adds paddingBytes of cells, which listMachine does not read, to the first checkpoint of a small store.
type paddingEngine struct{ storage.Engine }

type paddingStore struct{ storage.Store }

func (e paddingEngine) Open(directory string, owner storage.Owner) (storage.Store, error) {
	store, err := e.Engine.Open(directory, owner)
	return paddingStore{store}, err
}

func (s paddingStore) Commit(checkpoint storage.Checkpoint) (storage.View, error) {
	const valueSize = 1 << 10
	if cells := checkpoint.Cells; cells != nil && s.Size() < paddingBytes {
		checkpoint.CellCount += paddingBytes / valueSize
		checkpoint.Cells = func(yield func(storage.Cell) bool) {
			cells(yield)
			random := rand.NewChaCha8([32]byte{})
			for index := range paddingBytes / valueSize {
				cell := storage.Cell{Key: keyspace.Position(positionCount + index).Key(), Value: make([]byte, valueSize)}
				_, _ = random.Read(cell.Value) // It never fails.
				yield(cell)
			}
		}
	}
	return s.Store.Commit(checkpoint)
}

// usePaddedStores makes a store take 10 s to send.
func usePaddedStores(config *Config) {
	useSmallLimits(config)
	config.CheckpointBytes, config.SnapshotChunkBytes, config.SnapshotBytesPerSecond = 0, 8<<10, paddingBytes/10
	config.Engine = paddingEngine{storage.NewEngine(storage.Config{
		FS: config.FS, Logger: config.Logger, IsSynchronous: true, GenerateSalt: config.Runtime.Uint64,
	})}
}

// The store takes 10 s to send, and the log is truncated after less than 2 s.
func TestRebuildConvergesAfterTheLogHasPassedItsSnapshot(t *testing.T) {
	for seed := range uint64(4) {
		c := newCluster(t, clusterOptions{seed: seed, nodeCount: 4, tune: usePaddedStores})
		stopLoad := c.startLoad(4*time.Millisecond, 2000)
		c.RunFor(2 * time.Second)
		getRoundCount, getInstallCount := watchPath("replica_snapshot_round"), watchPath("replica_snapshot_installed")
		sentBytes := 0
		c.Intercept(func(message simenv.Message) bool {
			if getKind(message) == kindChunk {
				sentBytes += len(message.Data)
			}
			return true
		})
		c.SetNetworkConditions(simenv.NetworkConditions{ReorderRate: 0.1, DuplicateRate: 0.1, DropRate: 0.005 * float64(seed)})
		c.changeMember(reconfig.AddLearner, c.nodes[3])
		c.waitUntil("the learner to catch up", func() bool { return c.findFollowerStatus(0, c.nodes[3]).IsCaughtUp })
		c.changeMember(reconfig.Promote, c.nodes[3])
		require.Positive(t, getRoundCount())
		require.EqualValues(t, 1, getInstallCount())
		require.Less(t, sentBytes, paddingBytes*3/2)
		stopLoad()
		c.waitForConvergence()
	}
}

// The outage starts after the first round with files, and outlasts the sender's transfer.
func TestInterruptedTransferKeepsItsFiles(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4, tune: usePaddedStores})
	stopLoad := c.startLoad(4*time.Millisecond, 2000)
	c.RunFor(2 * time.Second)
	getRoundCount, getAbandonedCount := watchPath("replica_snapshot_round"), watchPath("replica_snapshot_abandoned")
	c.changeMember(reconfig.AddLearner, c.nodes[3])
	c.waitUntil("the second round", func() bool { return getRoundCount() > 0 })
	stopLoad()
	c.partition(c.nodes[3])
	c.RunFor(time.Minute)
	require.Positive(t, getAbandonedCount())

	sentBytes := 0
	c.Intercept(func(message simenv.Message) bool {
		if getKind(message) == kindChunk {
			sentBytes += len(message.Data)
		}
		return true
	})
	c.Heal()
	c.waitUntil("the learner to catch up", func() bool { return c.findFollowerStatus(0, c.nodes[3]).IsCaughtUp })
	require.Positive(t, sentBytes)
	require.Less(t, sentBytes, paddingBytes/2)
	c.waitForConvergence()
}
