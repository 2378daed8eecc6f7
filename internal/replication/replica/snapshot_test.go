package replica

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const smallLogBudget = 512 << 10

func useSmallLimits(config *Config) {
	config.CheckpointBytes, config.SnapshotChunkBytes = 3000, 256
	config.Log.SizeBudget, config.Log.CacheSize = smallLogBudget, 4<<10
}

// crashAtEveryDiskOperation repeats a scenario with a power loss of target at
// its first, second, ... disk operation after prepare, until run outlasts it.
func crashAtEveryDiskOperation(t *testing.T, target int, prepare, run func(*cluster)) {
	for operationCount := 1; ; operationCount++ {
		c := newCluster(t, clusterOptions{seed: uint64(operationCount), nodeCount: 4, tune: useSmallLimits})
		prepare(c)
		n, hasCrashed, expectedID := c.nodes[target], false, keyspace.ReplicaID(target+1)
		n.CrashAtDiskOperation(operationCount, simenv.CrashMode{LosesPower: true}, func() {
			hasCrashed = true
			if n.start(); len(n.host.listReplicas()) == 0 {
				// Only the process that the entry names creates a replica (S14).
				expectedID++
			}
		})
		run(c)
		if !hasCrashed {
			require.Greater(t, operationCount, 5, "the scenario hardly uses the disk")
			return
		}
		c.writeMany(positionCount)
		c.waitForConvergence()
		require.Equal(t, expectedID, n.getStatus(firstShard).ReplicaID)
	}
}

func TestCheckpointAndTruncationSurvivePowerLoss(t *testing.T) {
	crashAtEveryDiskOperation(t, 1, func(c *cluster) { c.writeMany(18) }, func(c *cluster) {
		for range 15 {
			c.waitForLeader(0).write(0, 0, func() {})
		}
		c.waitUntil("a truncation", func() bool { return c.nodes[1].getLog().GetTruncatedIndex() > 1 })
		c.write(0)
	})
}

func TestSnapshotSurvivesPowerLoss(t *testing.T) {
	crashAtEveryDiskOperation(t, 3, func(c *cluster) { c.writeMany(40) }, func(c *cluster) {
		c.changeMember(reconfig.AddLearner, c.nodes[3])
		c.waitUntil("the learner to catch up", func() bool {
			learner := c.findFollowerStatus(0, c.nodes[3])
			if learner.IsLost {
				c.changeMember(reconfig.Remove, c.nodes[3])
				c.changeMember(reconfig.AddLearner, c.nodes[3])
			}
			return learner.IsCaughtUp
		})
		c.changeMember(reconfig.Promote, c.nodes[3])
		c.waitForConvergence()
	})
}

func TestSplitSurvivesPowerLoss(t *testing.T) {
	for target := range 2 {
		crashAtEveryDiskOperation(t, target, func(c *cluster) { c.writeMany(10) }, func(c *cluster) {
			c.waitUntil("the split", func() bool {
				leader := c.waitForLeader(0)
				if leader.keys.End == positionCount {
					leader.node.host.ApplyChange(reconfig.Change{Kind: reconfig.Split, ShardID: firstShard, Epoch: 1, SplitPosition: 4, ChildID: 3}, ignoreResult)
				}
				return leader.keys.End == 4
			})
			c.waitForConvergence()
		})
	}
}

func TestUnusableStoreIsReportedLost(t *testing.T) {
	const directory = "/data/stores/2-2"
	for name, damage := range map[string]func(t *testing.T, fs, older vfs.FS){
		"corrupt": func(t *testing.T, fs, _ vfs.FS) {
			file, err := fs.OpenReadWrite(directory+"/checkpoint", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damaged"), 30)
			require.NoError(t, err)
		},
		"older than the log": func(t *testing.T, fs, older vfs.FS) {
			require.NoError(t, vfs.CopyAcrossFS(older, directory+"/checkpoint", fs, directory+"/checkpoint"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{tune: useSmallLimits})
			n := c.nodes[1]
			older := n.copyDisk()
			c.writeMany(50)
			c.waitUntil("a truncation", func() bool { return n.getLog().GetTruncatedIndex() > 1 })
			c.write(0)
			c.waitForConvergence()
			n.Kill()
			damage(t, n.Disk().FS(), older.disk.FS())
			n.start()
			c.rebuildLostMember(n)
			_, err := n.Disk().FS().Stat(directory)
			require.Error(t, err, "the removed store remains")
		})
	}
}

func TestSlowSnapshotKeepsItsLog(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4, tune: func(config *Config) {
		useSmallLimits(config)
		config.SnapshotBytesPerSecond = 2000
		config.Log.SizeBudget = 64 << 20
	}})
	c.writeMany(300)
	getInstallCount := watchPath("replica_snapshot_installed")
	c.startLoad(5*time.Millisecond, 0)
	c.SetNetworkConditions(simenv.NetworkConditions{DropRate: 0.02, ReorderRate: 0.1, DuplicateRate: 0.1})
	startTime := c.Now()
	c.addVoter(c.nodes[3])
	require.EqualValues(t, 1, getInstallCount())
	require.Greater(t, c.Now()-startTime, 2*time.Second, "the rate limit had no effect")
}

func TestStalledSnapshotDoesNotBlockTruncation(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4, tune: useSmallLimits})
	c.writeMany(100)
	c.Intercept(func(message simenv.Message) bool { return getKind(message) != kindChunk })
	c.changeMember(reconfig.AddLearner, c.nodes[3])
	c.startLoad(5*time.Millisecond, 2000)
	for range 15 {
		c.RunFor(time.Second)
		require.Less(t, c.nodes[0].getLog().Size(), int64(smallLogBudget))
	}
	c.Intercept(nil)
	c.changeMember(reconfig.Promote, c.nodes[3])
}

func TestRestartedFollowerCatchesUpUnderLoad(t *testing.T) {
	for _, test := range []struct {
		logBudget int64
		path      string
	}{{64 << 20, "replica_log_fetch"}, {smallLogBudget, "replica_snapshot_installed"}} {
		c := newCluster(t, clusterOptions{tune: func(config *Config) {
			useSmallLimits(config)
			config.Log.SizeBudget = test.logBudget
		}})
		getPathCount := watchPath(test.path)
		c.startLoad(4*time.Millisecond, 2000)
		c.nodes[1].Kill()
		c.RunFor(5 * time.Second)
		c.nodes[1].start()
		c.waitUntil("the follower to catch up", func() bool { return c.nodes[0].getStatus(firstShard).Followers[0].IsCaughtUp })
		require.NotZero(t, getPathCount(), test.path)
	}
}

func TestCatchUpLeavesRoomInThePeerQueue(t *testing.T) {
	const entrySize, backlogBytes, maxUnacknowledgedBytes = 128 << 10, 24 << 20, 4 << 20
	c := newCluster(t, clusterOptions{tune: func(config *Config) { config.Log.SizeBudget = 4 * backlogBytes }})
	c.write(0)
	leader, follower := c.nodes[0], c.nodes[1]
	follower.Kill()
	for range backlogBytes / entrySize {
		isApplied := false
		c.listLeaders(0)[0].write(0, entrySize, func() { isApplied = true })
		c.waitUntil("the write", func() bool { return isApplied })
	}
	getLag := func() uint64 { return leader.getStatus(firstShard).Followers[0].LagEntries }
	follower.start()
	c.waitUntil("the catch-up to start", func() bool { return getLag() < backlogBytes/entrySize })

	sentBytes := 0
	c.Intercept(func(message simenv.Message) bool {
		if message.Channel != transport.ChannelRaft || message.To != follower.Address() {
			return true
		}
		sentBytes += len(message.Data)
		return false
	})
	c.RunFor(500 * time.Millisecond)
	require.NotZero(t, getLag())
	require.Less(t, sentBytes, maxUnacknowledgedBytes)
	c.Intercept(nil)
	c.waitUntil("the follower to catch up", func() bool { return getLag() == 0 })
}

func TestWriteBufferStaysNearBudget(t *testing.T) {
	const budget = 50 * bufferedValueBytes
	c := newCluster(t, clusterOptions{tune: func(config *Config) { config.WriteBufferBytes, config.MaxUncommittedBytes = budget, 200 }})
	getPauseCount := watchPath("replica_apply_paused")
	c.startLoad(time.Millisecond, 0)
	for range 2000 {
		c.RunFor(time.Millisecond)
		require.Less(t, c.nodes[0].host.bufferedBytes.Load(), int64(2*budget))
	}
	require.NotZero(t, getPauseCount())
	c.write(0)
}
