package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// recordDamage fails the node's replica, and stops it as a recovery would. Its files stay intact.
func (n *testNode) recordDamage() {
	r, token := n.host.replicas[firstShard], uint64(0)
	n.failMachine(firstShard, storage.ErrCorrupt)
	n.cluster.RunFor(time.Millisecond)
	stop := &recovery.StopRequest{Shard: firstShard, Replica: r.id, Process: n.host.process, LastEntry: r.log.GetLastEntry()}
	n.host.HandleRecovery(recovery.Request{Stop: stop}, func(response recovery.Response) { token = response.Token })
	n.cluster.waitUntil("the stop", func() bool { return token != 0 })
}

func TestRepairedReplicaIsReplacedIfAnIntactOneExists(t *testing.T) {
	for repaired := range 2 {
		c := newCluster(t, clusterOptions{voterCount: 2})
		n := c.nodes[repaired]
		n.recordDamage()
		n.LosePower()
		n.start()
		require.False(t, c.tryWrite(0, time.Second))
		require.True(t, n.getStatus(firstShard).IsCorrupt)
		c.write(0)
		require.EqualValues(t, 3, n.getStatus(firstShard).ReplicaID)
	}
}

func TestRepairedStoreRecoversAShardWithoutAnIntactOne(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeMany(positionCount)
	repaired := c.nodes[2]
	c.partition(repaired)
	c.write(0) // The survivor has to copy this entry.
	for _, n := range c.nodes {
		n.recordDamage()
	}
	c.Heal()
	require.False(t, c.tryWrite(0, 10*time.Second))
	require.ErrorIs(t, repaired.host.CheckReadiness(), recovery.ErrNoSurvivor)

	repaired.Kill()
	repaired.start()
	c.write(0)
	c.requireVoters(repaired, c.nodes[0])

	// The record of the damage is gone, so the next start needs no recovery.
	getForceCount := watchPath("recovery_membership_forced")
	repaired.LosePower()
	repaired.start()
	c.write(0)
	c.waitForConvergence()
	require.Zero(t, getForceCount())
}

// A recovery has dropped node 1 without telling it, and only the silent node 2 knows that.
func TestRepairedStoreDoesNotReviveAnObsoleteMembership(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 3, voterCount: 2})
	image := c.nodes[0].copyDisk()
	c.nodes[1].recordDamage()
	c.nodes[1].Kill()
	c.declareWithAcceptedLoss(c.nodes[1])
	c.write(0)
	c.nodes[2].Pause()
	c.nodes[0].restoreDisk(image)
	c.nodes[0].start()
	c.nodes[1].start()
	require.False(t, c.tryWrite(0, 20*time.Second))
	c.nodes[2].Resume()
	c.write(0)
}

func TestStoreWithABadBlockIsNotTakenForRepaired(t *testing.T) {
	c := newCluster(t, clusterOptions{voterCount: 2, tune: func(config *Config) {
		config.Engine = storage.NewEngine(storage.Config{FS: config.FS, Logger: config.Logger, IsSynchronous: true, GenerateSalt: config.Runtime.Uint64})
	}})
	c.writeMany(100 * positionCount)
	c.RunFor(15 * time.Second)
	n := c.nodes[1]
	n.recordDamage()
	n.Kill()
	c.nodes[0].Kill()
	files := n.Disk().ListFiles(n.host.registry.GetStoreDirectory(firstShard, 2))
	segment := files[slices.IndexFunc(files, func(name string) bool { return !strings.HasSuffix(name, "MANIFEST") })]
	n.Disk().Overwrite(segment, []byte("bad block"), 100)
	n.start()
	c.RunFor(time.Second)
	require.Equal(t, recovery.ConditionDamaged, n.host.replicas[firstShard].getCondition())
}
