package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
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
		c.changeMember(reconfig.Demote, c.nodes[2])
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
	c.changeMember(reconfig.Demote, c.nodes[2])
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
	c.nodes[0].host.ApplyChange(reconfig.Change{Kind: reconfig.Remove, ShardID: firstShard, Epoch: 1, NodeID: c.nodes[2].id}, ignoreResult)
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
	c.changeMember(reconfig.AddLearner, c.nodes[2])
	c.waitForConvergence()
	c.Intercept(func(message simenv.Message) bool { return decodeRaftMessage(message).GetType() != raftpb.MsgAppResp })
	c.nodes[0].host.ApplyChange(reconfig.Change{Kind: reconfig.Promote, ShardID: firstShard, Epoch: 2, NodeID: c.nodes[2].id}, ignoreResult)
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
	c.changeMember(reconfig.Remove, c.nodes[1])
	c.write(0)
	c.nodes[1].eraseDisk()
	c.nodes[1].start()
	c.nodes[0].restoreDisk(image)
	c.partition(c.nodes[:2]...)
	c.nodes[0].start()
	c.startLoad(10*time.Millisecond, 0)
	c.RunFor(5 * time.Second)
	require.Error(t, c.nodes[0].host.CheckReadiness())
	c.Heal()
	c.changeMember(reconfig.Promote, c.nodes[0])
	c.waitUntil("the old disk to rejoin", func() bool { return c.nodes[0].host.CheckReadiness() == nil })
	require.Len(t, c.nodes[0].getStatus(firstShard).Descriptor.Replicas, 3)
}

// Node 2 is replaced while it is cut off. Node 0 is erased and rebuilt elsewhere. Only then is node 1 restored.
func TestNewIdentityDoesNotCompleteObsoleteMembership(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 5})
	image := c.nodes[1].copyDisk()
	c.partition(c.nodes[2])
	c.addVoter(c.nodes[3])
	c.changeMember(reconfig.Remove, c.nodes[2])
	c.changeMember(reconfig.Remove, c.nodes[0])
	c.nodes[0].eraseDisk()
	c.nodes[0].start()
	c.addVoter(c.nodes[4])
	c.write(0)
	c.nodes[1].restoreDisk(image)
	c.Heal()
	c.partition(c.nodes[:3]...)
	c.nodes[1].start()
	c.startLoad(10*time.Millisecond, 0)
	c.RunFor(10 * time.Second)
	require.Error(t, c.nodes[1].host.CheckReadiness())
}

// The copy of node 1's disk is taken while node 0 is declared lost. Node 0 is then rebuilt, and
// node 1 must wait for it after it starts on that copy (R3).
func TestOldDiskDoesNotRestoreADeclaration(t *testing.T) {
	for seed := range uint64(40) {
		c := newCluster(t, clusterOptions{seed: seed})
		c.nodes[0].Kill()
		c.nodes[1].Kill()
		c.nodes[1].start()
		c.declareLost(c.nodes[0])
		image := c.nodes[1].copyDisk()
		c.nodes[0].eraseDisk()
		c.nodes[0].start()
		c.addVoter(c.nodes[0])
		c.waitForConvergence()

		c.writeWithoutNode2(image)
		isRebuiltNodeDown := seed%2 == 0
		if isRebuiltNodeDown {
			c.nodes[0].Kill()
		}
		c.RunFor(c.DrawDuration(0, 2*time.Second))
		c.Heal()
		c.nodes[1].start()
		if isRebuiltNodeDown {
			require.False(t, c.tryWrite(0, 10*time.Second), "nodes 1 and 2 commit without an acknowledged write")
			c.nodes[0].start()
		}
		c.writeMany(positionCount)
		c.waitForConvergence()
	}
}

// Node 3 shares no group with node 0 when that is declared lost, and is copied much later.
func TestNonMembersDiskHoldsNoDeclaration(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	c.nodes[0].Kill()
	c.nodes[1].Kill()
	c.nodes[1].start()
	c.declareLost(c.nodes[0])
	c.nodes[0].eraseDisk()
	c.nodes[0].start()
	c.addVoter(c.nodes[0])
	c.addVoter(c.nodes[3])
	c.waitForConvergence()
	image := c.nodes[3].copyDisk()
	c.requireWaitForNode0(image)
	c.nodes[0].start()
	c.waitForConvergence()
}

func TestOpenDeletesTheDeclarationsOfFormatVersion1(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	n, isDurable := c.nodes[1], false
	n.host.log.OpenGroup(registry.DeclarationsGroupID).Append(raftlog.Write{Metadata: []byte("\x01\x01\x06node-0")}, func() { isDurable = true })
	c.waitUntil("the declaration", func() bool { return isDurable })
	c.nodes[0].Kill()
	n.Kill()
	n.start()
	require.False(t, c.tryWrite(0, 5*time.Second))
	require.NotContains(t, n.host.log.ListGroups(), registry.DeclarationsGroupID)
}

func TestSurvivorAwaitsADeclarationWhileDemotedLearnerIsDead(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.nodes[2].Kill()
	c.changeMember(reconfig.Demote, c.nodes[2])
	c.writeMany(positionCount)
	c.nodes[1].eraseDisk()
	c.nodes[1].start()
	require.False(t, c.tryWrite(0, 15*time.Second))
	require.ErrorContains(t, c.nodes[0].host.CheckReadiness(), "the servers at [node-2] do not answer")
	c.declareLost(c.nodes[2])
	c.write(0)
	c.requireVoters(c.nodes[:2]...)
}

func TestDeclarationFailsAfterMissingAPausedVoter(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.nodes[0].Kill()
	c.nodes[1].Pause()
	progress, err := c.tryDeclareLost(false, c.nodes[0])
	require.ErrorIs(t, err, recovery.ErrIncomplete)
	require.ErrorContains(t, progress.Results[0].Err, "node-1")
	c.nodes[1].Resume()
	c.write(0)
}

// loseQuorumAndCommit leaves node 2 without an acknowledged write, of which it has heard.
func (c *cluster) loseQuorumAndCommit(commit func()) {
	c.partition(c.nodes[2])
	commit()
	c.blockRaft(c.nodes[2])
	c.Heal()
	c.nodes[2].Kill()
	c.nodes[2].start()
	c.RunFor(300 * time.Millisecond)
	c.nodes[0].Kill()
	c.nodes[1].Kill()
	c.Intercept(nil)
}

func TestLossOfAReportedCommitNeedsTheOperatorsConsent(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	retained := c.history
	c.loseQuorumAndCommit(func() { c.write(0) })
	progress, err := c.tryDeclareLost(false, c.nodes[:2]...)
	require.ErrorIs(t, err, recovery.ErrIncomplete)
	require.ErrorIs(t, progress.Results[0].Err, recovery.ErrCommitsMissing)
	require.False(t, c.tryWrite(0, 5*time.Second))

	c.history = retained
	_, err = c.tryDeclareLost(true, c.nodes[:2]...)
	require.NoError(t, err)
	c.write(0)
	c.requireVoters(c.nodes[2:]...)
}

func TestStopEndsByItselfAndVoidsItsPlan(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.nodes[2].eraseDisk()
	c.nodes[1].Kill()
	var delayed []simenv.Message
	c.Intercept(func(message simenv.Message) bool {
		isForce := message.Channel == transport.ChannelMetaRequest && c.decodeCall(message.Data).Request.Force != nil
		if isForce {
			delayed = append(delayed, message)
		}
		return !isForce
	})
	getTimeoutCount, getStaleCount := watchPath("recovery_stop_timeout"), watchPath("recovery_stale_plan")
	c.nodes[1].start()
	c.nodes[2].start()
	c.waitUntil("the stops to time out", func() bool { return getTimeoutCount() == 2 })
	c.Intercept(nil)
	c.Deliver(delayed[0])
	c.RunFor(10 * time.Millisecond)
	require.EqualValues(t, 1, getStaleCount())
	c.write(0)
}

// The command's second survey and its requests to resume are lost, so the stops end by their timeout.
func TestAbandonedDeclarationLeavesNoWaitForTheDeadVoter(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.listInDirectory(0)
	getStopCount := watchPath("recovery_stop")
	c.Intercept(func(message simenv.Message) bool {
		return decodeRaftMessage(message) == nil && (message.Channel != transport.ChannelMetaRequest || getStopCount() < 2)
	})
	c.nodes[0].Kill()
	_, err := c.tryDeclareLost(false, c.nodes[0])
	require.ErrorIs(t, err, recovery.ErrIncomplete)
	require.EqualValues(t, 2, getStopCount())
	c.Intercept(nil)
	c.write(0)
}
