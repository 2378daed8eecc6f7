package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// The leader's apply is paused by its write buffer while it removes node 2, so node 2 still counts
// toward the quorum of later entries. Then only the leader's disk is lost.
func TestCommitAfterRemovalDoesNotDependOnRemovedVoter(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	leader := c.nodes[0]
	r := leader.host.replicas[firstShard]
	c.write(0)
	commandIndex := leader.getLog().GetLastIndex() + 1
	c.Intercept(func(message simenv.Message) bool {
		m := decodeRaftMessage(message)
		if message.To != c.nodes[1].Address() || m.GetType() != raftpb.MsgApp || len(m.Entries) == 0 {
			return true
		}
		return m.Entries[len(m.Entries)-1].GetIndex() <= commandIndex
	})
	require.Greater(t, r.applied.Index, r.checkpoint.index)
	bufferedBytes := r.bufferedBytes
	r.bufferedBytes += 1 << 40
	leader.host.bufferedBytes.Add(1 << 40)
	leader.host.ApplyChange(reconfig.Change{Kind: reconfig.Remove, ShardID: firstShard, Epoch: 1, NodeID: c.nodes[2].id}, ignoreResult)
	c.RunUntil(func() bool { return leader.getLog().GetLastIndex() == commandIndex }, time.Second)
	c.RunUntil(func() bool { return r.commitIndex == commandIndex }, time.Second)
	c.RunFor(time.Millisecond)
	require.True(t, r.isApplyPaused)
	isAcknowledged := false
	leader.machines[firstShard].write(0, 0, func() { isAcknowledged = true })
	c.RunUntil(func() bool { return r.commitIndex > commandIndex }, time.Second)
	require.Equal(t, commandIndex, r.commitIndex, "an entry has committed on the leader and the removed voter")
	leader.host.bufferedBytes.Add(int64(bufferedBytes - r.bufferedBytes))
	r.bufferedBytes = bufferedBytes
	r.loop.Post(r.scheduleFlush)
	c.RunUntil(func() bool { return isAcknowledged }, 500*time.Millisecond)
	require.False(t, isAcknowledged)
	leader.eraseDisk()
	leader.start()
	c.Intercept(nil)
	c.write(0)
}

func TestSilentVoterIsDemotedSoThatAnotherCanRestart(t *testing.T) {
	for dead := range 3 {
		c := newCluster(t, clusterOptions{seed: uint64(dead)})
		restarted, other := c.nodes[(dead+1)%3], c.nodes[(dead+2)%3]
		c.nodes[dead].LosePower()
		c.RunFor(2500 * time.Millisecond)
		c.requireVoters(c.nodes...)
		c.RunFor(1500 * time.Millisecond)
		c.requireVoters(restarted, other)
		restarted.Kill()
		c.RunFor(3 * time.Second)
		require.ErrorContains(t, other.host.CheckReadiness(), string(restarted.Address()))
		restarted.start()
		require.True(t, c.tryWrite(0, time.Second))

		c.nodes[dead].start()
		c.waitForConvergence()
		require.ErrorIs(t, c.nodes[dead].host.CheckReadiness(), errAwaitsPromotion)
		c.changeMember(reconfig.Promote, c.nodes[dead])
		c.waitUntil("readiness", func() bool { return c.nodes[dead].host.CheckReadiness() == nil })
	}
}

func TestLeaderThatWasCutOffDemotesNoHealthyVoter(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(t, clusterOptions{seed: seed})
		for _, n := range c.nodes {
			c.partition(n)
		}
		c.RunFor(10 * time.Second)
		c.Heal()
		c.write(0)
		c.RunFor(2 * time.Second)
		c.requireVoters(c.nodes...)
	}
}

func TestDemotedVoterGetsNoMessageUntilTheDemotionApplies(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	leader, staying, leaving := c.nodes[0], c.nodes[1], c.nodes[2]
	staying.Pause()
	leader.host.ApplyChange(reconfig.Change{Kind: reconfig.Demote, ShardID: firstShard, Epoch: 1, NodeID: leaving.id}, ignoreResult)
	c.RunFor(time.Millisecond)
	c.Intercept(func(message simenv.Message) bool {
		// It may answer the leaving voter's own requests.
		if m := decodeRaftMessage(message); m != nil && message.From == leader.Address() && message.To == leaving.Address() {
			require.Contains(t, []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp}, m.GetType())
		}
		return true
	})
	require.False(t, c.tryWrite(0, 10*time.Second))
	c.Intercept(nil)
	staying.Resume()
	c.write(0)
	c.waitForConvergence()
}
