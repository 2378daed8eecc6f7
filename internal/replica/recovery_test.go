package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/simenv"
)

func (c *cluster) requireVoters(expected ...*testNode) {
	c.t.Helper()
	var addresses []keyspace.Address
	for _, n := range expected {
		addresses = append(addresses, n.Address())
	}
	require.ElementsMatch(c.t, addresses, keyspace.ListAddresses(c.waitForLeader(0).group.Descriptor().ListVoters()))
}

func TestOneOfTwoVotersReplacesTheLostOther(t *testing.T) {
	for erased := range 2 {
		c := newCluster(t, clusterOptions{})
		c.changeMember(Demote, c.nodes[2])
		c.writeMany(positionCount)
		c.nodes[erased].eraseDisk()
		c.nodes[erased].start()
		c.write(0)
		c.requireVoters(c.nodes[1-erased], c.nodes[2])
		c.addVoter(c.nodes[erased])
		c.waitForConvergence()
	}
}

func TestOneOfTwoVotersNamesTheSilentOther(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	survivor, silent := c.nodes[0], c.nodes[1]
	c.changeMember(Demote, c.nodes[2])
	silent.LosePower()
	require.False(t, c.tryWrite(0, 5*time.Second))
	require.Equal(t, []keyspace.Address{silent.Address()}, keyspace.ListAddresses(survivor.getStatus(firstShard).AwaitedVoters))
	require.ErrorContains(t, survivor.host.CheckReadiness(), "declare-lost")
	c.declareLost(silent)
	c.write(0)
	require.NoError(t, survivor.host.CheckReadiness())
}

func TestRemovalDoesNotCommitOnTheRemovedVotersCopy(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.Intercept(func(message simenv.Message) bool {
		return message.To != c.nodes[1].Address() || decodeRaftMessage(message).GetType() != raftpb.MsgApp
	})
	c.nodes[0].host.ApplyChange(Change{Kind: Remove, ShardID: firstShard, Epoch: 1, NodeID: c.nodes[2].id}, ignoreResult)
	c.RunFor(time.Millisecond)
	c.nodes[0].machines[firstShard].write(0, 0, func() {})
	c.RunFor(200 * time.Millisecond)
	c.nodes[0].eraseDisk()
	c.nodes[0].start()
	c.Intercept(nil)
	c.write(0)
}

func TestRestartedOneOfTwoVotersRebuildsTheErasedOther(t *testing.T) {
	c := newCluster(t, clusterOptions{voterCount: 2})
	c.nodes[0].Kill()
	c.nodes[1].eraseDisk()
	c.nodes[1].start()
	c.nodes[0].start()
	c.write(0)
	c.requireVoters(c.nodes[:2]...)
	require.EqualValues(t, 3, c.nodes[1].getStatus(firstShard).ReplicaID)
}

func TestSurvivorCommitsPendingPromotion(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 3, voterCount: 2})
	c.changeMember(AddLearner, c.nodes[2])
	c.waitForConvergence()
	c.Intercept(func(message simenv.Message) bool { return decodeRaftMessage(message).GetType() != raftpb.MsgAppResp })
	c.nodes[0].host.ApplyChange(Change{Kind: Promote, ShardID: firstShard, Epoch: 2, NodeID: c.nodes[2].id}, ignoreResult)
	c.RunFor(10 * time.Millisecond)
	c.nodes[0].eraseDisk()
	c.nodes[0].start()
	c.Intercept(nil)
	c.write(0)
	c.requireVoters(c.nodes[1], c.nodes[2])
}

// The old disk lists two voters, and the other one's address has a new identity.
func TestOldDiskDoesNotReviveObsoleteMembership(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4, voterCount: 2})
	image := c.nodes[0].copyDisk()
	c.addVoter(c.nodes[2])
	c.addVoter(c.nodes[3])
	c.changeMember(Remove, c.nodes[1])
	c.write(0)
	c.nodes[1].eraseDisk()
	c.nodes[1].start()
	c.registerNodes()
	c.nodes[0].restoreDisk(image)
	c.partition(c.nodes[:2]...)
	c.nodes[0].start()
	c.startLoad(10*time.Millisecond, 0)
	c.RunFor(5 * time.Second)
	require.Error(t, c.nodes[0].host.CheckReadiness())
	c.Heal()
	c.changeMember(Promote, c.nodes[0])
	c.waitUntil("the old disk to rejoin", func() bool { return c.nodes[0].host.CheckReadiness() == nil })
	require.Len(t, c.nodes[0].getStatus(firstShard).Descriptor.Replicas, 3)
}
