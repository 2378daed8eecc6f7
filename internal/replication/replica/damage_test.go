package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func (n *testNode) listRetiredStores() []string {
	directories, err := n.host.config.Engine.ListRetired(n.host.registry.GetStoresDirectory())
	require.NoError(n.cluster.t, err)
	return directories
}

// Node 2 misses the writes, node 1's disk forgets them, and node 0's store is corrupt (R6).
func TestSurvivorCopiesTheOnlyLogOfACommitFromADamagedReplica(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	getCopyCount := watchPath("recovery_log_copied")
	image := c.nodes[1].copyDisk()
	c.partition(c.nodes[2])
	for range 3 {
		c.nodes[0].machines[firstShard].write(0, maxMessageBytes, func() {})
	}
	c.write(0)
	c.nodes[0].failMachine(firstShard, storage.ErrCorrupt)
	c.nodes[1].restoreDisk(image)
	c.nodes[1].start()
	c.Heal()
	c.write(0)
	require.Greater(t, getCopyCount(), uint64(2))
	c.requireVoters(c.nodes[1:]...)
}

func TestDamagedLogThatCannotBeCopiedBlocksTheRecovery(t *testing.T) {
	c := newCluster(t, clusterOptions{tune: useSmallLimits})
	image := c.nodes[1].copyDisk()
	c.nodes[2].Pause()
	stopLoad := c.startLoad(2*time.Millisecond, 2000)
	c.waitUntil("a truncation", func() bool { return c.nodes[0].getLog().GetTruncatedIndex() > c.nodes[2].getLog().GetLastIndex() })
	stopLoad()
	c.nodes[0].failMachine(firstShard, storage.ErrCorrupt)
	c.nodes[1].restoreDisk(image)
	c.nodes[1].start()
	c.nodes[2].Kill()
	c.nodes[2].start()
	require.False(t, c.tryWrite(0, 20*time.Second))
	require.ErrorIs(t, c.nodes[1].host.CheckReadiness(), recovery.ErrCommitsMissing)

	// The damage was not recorded, so a repaired store runs again.
	c.nodes[0].Kill()
	c.nodes[0].start()
	c.write(0)
	c.waitForConvergence()
}

func TestTwoDamagedStoresAreRebuiltFromTheThird(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeMany(positionCount)
	for _, n := range c.nodes[:2] {
		n.failMachine(firstShard, storage.ErrCorrupt)
	}
	c.RunFor(time.Millisecond)
	c.write(0)
	c.requireVoters(c.nodes[2], c.nodes[0])
	observeDirectory := func() {
		for _, n := range c.nodes {
			n.host.ObserveDescriptor(c.waitForLeader(0).group.Descriptor())
		}
		c.RunFor(100 * time.Millisecond)
	}
	observeDirectory()
	c.nodes[1].Kill()
	c.nodes[1].start()
	c.nodes[2].host.peers.Contact(c.nodes[1].Address())
	observeDirectory()
	for _, n := range c.nodes[:2] {
		require.Len(t, n.listRetiredStores(), 1)
		require.Equal(t, []keyspace.ShardID{firstShard}, n.host.ListRetiredShards())
	}

	c.addVoter(c.nodes[1])
	c.waitForConvergence()
	observeDirectory()
	for _, n := range c.nodes[:2] {
		require.Empty(t, n.listRetiredStores())
		require.Empty(t, n.host.ListRetiredShards())
	}
}

func TestOnlyALastingReadErrorLosesTheReplica(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	n := c.nodes[1]
	failAndRestart := func(count int) {
		for range count {
			machine := n.machines[firstShard]
			n.failMachine(firstShard, storage.ErrUnreadable)
			c.waitUntil("the restart", func() bool { return n.machines[firstShard] != nil && n.machines[firstShard] != machine })
			c.write(0)
		}
	}
	failAndRestart(maxReadFailureCount - 1)
	c.RunFor(readFailureExpiry + time.Second)
	failAndRestart(maxReadFailureCount - 1)
	n.failMachine(firstShard, storage.ErrUnreadable)
	c.rebuildLostMember(n)
}

func TestStateRecordOfAnotherReplicaIsCorruption(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	r := c.nodes[1].host.replicas[firstShard]
	own := codec.StateRecord{Applied: r.applied, Membership: r.copyMembership()}
	require.NoError(t, r.checkStateRecord(own))

	ofOtherShard := own
	ofOtherShard.Membership.ID++
	require.ErrorIs(t, r.checkStateRecord(ofOtherShard), storage.ErrCorrupt)
	ofOtherCluster := codec.StateRecord{Applied: r.applied, Membership: r.copyMembership()}
	ofOtherCluster.Membership.Replicas[1].NodeID++
	require.ErrorIs(t, r.checkStateRecord(ofOtherCluster), storage.ErrCorrupt)
}

// Node 2's disk is a copy from before the bootstrap, and no intact replica is left to ask it for its state.
func TestDamagedReplicasMakeAnOldDiskCreateItsInitialReplica(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeMany(positionCount)
	c.nodes[2].restoreDisk(diskImage{c.nodes[2].id, simenv.NewDisk()})
	for _, n := range c.nodes[:2] {
		n.failMachine(firstShard, storage.ErrCorrupt)
	}
	c.RunFor(time.Second)
	c.nodes[2].start()
	c.writeMany(positionCount)
	c.waitForConvergence()
}
