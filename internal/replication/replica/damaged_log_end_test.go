package replica

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/durable"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// killAndTruncateLog cuts the last frame of the node's log.
func (n *testNode) killAndTruncateLog() {
	n.Kill()
	for _, path := range n.Disk().ListFiles("/data/log") {
		if size := len(bytes.TrimRight(n.Disk().ReadFile(path), "\x00")); size > 0 && strings.HasSuffix(path, ".segment") {
			n.Disk().Truncate(path, size-1)
		}
	}
}

func TestOnlyServerContinuesOnceItsLostLogEndIsAccepted(t *testing.T) {
	const acceptLossPath = "/data/log/" + raftlog.AcceptLossFileName
	c := newCluster(t, clusterOptions{voterCount: 1})
	c.writeMany(positionCount)
	n := c.nodes[0]
	// The last frame holds no entry, so every write must survive.
	n.host.log.Probe(0)
	c.RunFor(100 * time.Millisecond)
	n.killAndTruncateLog()
	for range 2 {
		process := n.Start()
		_, err := Open(Config{
			Runtime: process, Network: process, Logger: process.Logger(), FS: process.FS(), Directory: "/data",
			Engine: storage.NewMemoryEngine(process.FS()), NodeID: n.id,
		})
		require.ErrorIs(t, err, raftlog.ErrLostEnd)
		n.Kill()
	}

	require.NoError(t, durable.ReplaceFile(n.Disk().FS(), acceptLossPath, nil))
	for range 2 {
		n.start()
		c.write(0)
		c.waitForConvergence()
		_, err := n.Disk().FS().Stat(acceptLossPath)
		require.Error(t, err)
		n.LosePower()
	}
}

// useOneSegment keeps a short test's log in one file, so that killAndTruncateLog cuts one frame.
func useOneSegment(config *Config) { config.Log.SegmentSize = 1 << 20 }

// requireWaitForAcceptedLoss restarts every node several times. The group must wait, and say why.
func (c *cluster) requireWaitForAcceptedLoss() {
	c.t.Helper()
	for range 3 {
		require.False(c.t, c.tryWrite(0, 15*time.Second))
		for _, n := range c.nodes {
			require.ErrorIs(c.t, n.host.CheckReadiness(), recovery.ErrIncompleteLogs)
		}
		_, err := c.tryDeclareLost(false)
		require.ErrorIs(c.t, err, recovery.ErrIncomplete)
		for _, n := range c.nodes {
			n.LosePower()
			n.start()
		}
	}
}

// acceptLoss requires that the group continues with every value of cluster.history, also after a restart.
func (c *cluster) acceptLoss(named ...*testNode) {
	c.t.Helper()
	c.declareWithAcceptedLoss(named...)
	c.writeMany(positionCount)
	for _, n := range c.nodes {
		n.LosePower()
		n.start()
	}
	c.writeMany(positionCount)
	c.waitForConvergence()
}

// killAndTruncateEmptyFrame loses the end of the log, but no entry.
func (n *testNode) killAndTruncateEmptyFrame() {
	n.host.log.Probe(0)
	n.cluster.RunFor(20 * time.Millisecond)
	n.killAndTruncateLog()
}

func TestAcceptedLossContinuesFromTheNewestOfThreeLostLogEnds(t *testing.T) {
	for name, test := range map[string]struct{ namesNodes, corruptsStore bool }{
		"no node is named": {}, "every node is named": {namesNodes: true}, "the newest logs have no store": {corruptsStore: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{tune: useOneSegment})
			c.nodes[0].killAndTruncateEmptyFrame()
			c.writeMany(positionCount)
			c.RunFor(100 * time.Millisecond)
			for _, n := range c.nodes[1:] {
				directory := n.host.registry.GetStoreDirectory(firstShard, n.host.replicas[firstShard].id)
				if n.killAndTruncateEmptyFrame(); test.corruptsStore {
					n.Disk().Delete(directory)
				}
			}
			for _, n := range c.nodes {
				n.start()
			}
			c.requireWaitForAcceptedLoss()
			if test.namesNodes {
				c.acceptLoss(c.nodes...)
			} else {
				c.acceptLoss()
			}
		})
	}
}

func TestAcceptedLossPrefersALostLogEndToALaggingIntactLog(t *testing.T) {
	c := newCluster(t, clusterOptions{tune: useOneSegment})
	c.nodes[2].Kill()
	c.writeMany(positionCount)
	for _, n := range c.nodes[:2] {
		n.killAndTruncateEmptyFrame()
	}
	for _, n := range c.nodes {
		n.start()
	}
	require.False(t, c.tryWrite(0, 15*time.Second))
	c.acceptLoss()
}

// killAndRestoreSegments destroys the frames that were written after image. The END file and the stores stay.
func (n *testNode) killAndRestoreSegments(image diskImage) {
	n.Kill()
	for _, path := range n.Disk().ListFiles("/data/log") {
		if strings.HasSuffix(path, ".segment") {
			n.Disk().Truncate(path, 0)
			n.Disk().Overwrite(path, image.disk.ReadFile(path), 0)
		}
	}
}

// Checkpoints do not follow the log's fsyncs, so a store can have entries that no log has left.
func TestAcceptedLossContinuesFromAStoreThatIsAheadOfItsLog(t *testing.T) {
	c := newCluster(t, clusterOptions{tune: useOneSegment})
	var images []diskImage
	for _, n := range c.nodes {
		images = append(images, n.copyDisk())
	}
	c.writeMany(positionCount)
	c.RunFor(2 * c.nodes[0].host.config.IdleCheckpointDelay)
	for i, n := range c.nodes {
		n.killAndRestoreSegments(images[i])
		n.start()
	}
	c.requireWaitForAcceptedLoss()
	c.acceptLoss()
}

func TestAcceptedLossContinuesFromTheEntriesBeforeDamageInEveryLog(t *testing.T) {
	c := newCluster(t, clusterOptions{tune: useOneSegment})
	c.lastValue = 0x1122334455667700
	c.writeMany(positionCount)
	kept := c.history
	c.write(0)
	c.waitForConvergence()
	// The leader is last, so that no election appends an entry.
	for _, n := range slices.Backward(c.nodes) {
		n.flipBitInLastEntry()
	}
	c.history = kept
	for _, n := range c.nodes {
		n.start()
	}
	c.requireWaitForAcceptedLoss()
	c.acceptLoss()
}

func TestAcceptedLossKeepsAnIncompleteChildItsRows(t *testing.T) {
	c := newCluster(t, clusterOptions{tune: useOneSegment})
	c.splitShard(4, 3)
	c.writeMany(2 * positionCount)
	c.waitForConvergence()
	for _, n := range c.nodes {
		n.killAndTruncateEmptyFrame()
	}
	for _, n := range c.nodes {
		n.start()
	}
	c.requireWaitForAcceptedLoss()
	c.acceptLoss()
	c.requireShards([...]keyspace.ShardID{2, 2, 2, 2, 3, 3, 3, 3})
}

// The parent's stores have given up the child's rows, and no log has the split or the child's registration.
func TestAcceptedLossContinuesFromAStoreWithoutARegistration(t *testing.T) {
	c := newCluster(t, clusterOptions{tune: useOneSegment})
	var images []diskImage
	for _, n := range c.nodes {
		images = append(images, n.copyDisk())
	}
	c.splitShard(4, 3)
	c.writeMany(positionCount)
	c.RunFor(2 * c.nodes[0].host.config.IdleCheckpointDelay)
	for i, n := range c.nodes {
		n.killAndRestoreSegments(images[i])
	}
	for _, n := range c.nodes {
		n.start()
	}
	require.False(t, c.tryWrite(4, 15*time.Second))
	c.requireWaitForAcceptedLoss()
	c.acceptLoss()
	c.requireShards([...]keyspace.ShardID{2, 2, 2, 2, 3, 3, 3, 3})
}

// Node 2 was rebuilt under a new ID. Its log has lost the old replica's tombstone, and the new one's registration.
func TestStoreWithoutARegistrationReplacesItsPredecessor(t *testing.T) {
	c := newCluster(t, clusterOptions{tune: useOneSegment})
	n := c.nodes[2]
	image := n.copyDisk()
	c.changeMember(reconfig.Remove, n)
	c.addVoter(n)
	c.waitForConvergence()
	id := n.getStatus(firstShard).ReplicaID
	n.killAndRestoreSegments(image)
	for range 2 {
		n.start()
		c.RunFor(100 * time.Millisecond)
		require.Equal(t, id, n.getStatus(firstShard).ReplicaID)
		require.True(t, n.getStatus(firstShard).IsCorrupt)
		n.LosePower()
	}
	n.start()
	c.waitUntil("the leader to hear the new process, which a learner must name", func() bool {
		return c.waitForLeader(0).node.host.peers.GetStatus(keyspace.Replica{NodeID: n.id, Address: n.Address()}).Process == n.host.process
	})
	c.changeMember(reconfig.Remove, n)
	c.addVoter(n)
	c.waitForConvergence()
}

// Each entry is intact on two disks. The longest prefix reaches the entries after another log's damage.
func TestAcceptedLossJoinsLogsThatAreDamagedAtDifferentEntries(t *testing.T) {
	c := newCluster(t, clusterOptions{tune: useOneSegment})
	c.lastValue = 0x1122334455667700
	c.writeMany(3 * positionCount)
	c.waitForConvergence()
	lastIndex := c.nodes[0].getLog().GetLastIndex()
	for i, n := range slices.Backward(c.nodes) {
		n.flipBitInEntry(lastIndex - 5*uint64(i+1))
	}
	for _, n := range c.nodes {
		n.start()
	}
	c.requireWaitForAcceptedLoss()
	c.acceptLoss()
	c.waitUntil("the deletion of the damaged logs", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return len(n.host.registry.ListRetainedLogs()) > 0 })
	})
}

func TestFramesDestroyedRightAfterAPowerLossStopTheGroup(t *testing.T) {
	for _, losesEndFile := range []bool{false, true} {
		c := newCluster(t, clusterOptions{tune: useOneSegment})
		c.nodes[2].Kill()
		c.write(0)
		c.RunFor(time.Second)
		images := []diskImage{c.nodes[0].copyDisk(), c.nodes[1].copyDisk()}
		c.write(1)
		for i, n := range c.nodes[:2] {
			n.LosePower()
			if n.killAndRestoreSegments(images[i]); losesEndFile {
				n.Disk().Delete("/data/log/END")
			}
		}
		for _, n := range c.nodes {
			n.start()
		}
		require.False(t, c.tryWrite(0, 15*time.Second))
		_, err := c.tryDeclareLost(false)
		require.ErrorIs(t, err, recovery.ErrIncomplete)
	}
}
