package replica

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func (n *testNode) isEndpointOf(message simenv.Message) bool {
	return message.From == n.Address() || message.To == n.Address()
}

// isolateAfterForce drops Raft messages until survivor has forced a membership, and all of its messages from then on.
func (c *cluster) isolateAfterForce(survivor *testNode) (forced membership) {
	c.t.Helper()
	getForceCount := watchPath("recovery_membership_forced")
	c.Intercept(func(message simenv.Message) bool {
		if getForceCount() == 0 {
			return decodeRaftMessage(message) == nil
		}
		return !survivor.isEndpointOf(message)
	})
	c.waitUntil("the forced membership", func() bool { return getForceCount() == 1 })
	c.RunFor(time.Second)
	return survivor.host.replicas[firstShard].membership
}

// declareAfterUnseenRemoval lets node 2 force a membership with node 3, because only its log removes node 1. No other node hears of that
// before it is declared lost. It returns the number of memberships that the command forces after node 2 has acknowledged a write.
func (c *cluster) declareAfterUnseenRemoval() uint64 {
	erased, removed, declared, retained := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	c.blockRaft(removed, retained)
	erased.host.ApplyChange(reconfig.Change{Kind: reconfig.Remove, ShardID: firstShard, Epoch: 1, NodeID: removed.id}, ignoreResult)
	c.RunFor(10 * time.Millisecond)
	erased.eraseDisk()
	erased.start()
	require.True(c.t, c.isolateAfterForce(declared).HasRemoved(removed.getStatus(firstShard).ReplicaID))
	removed.LosePower()
	removed.start()
	c.RunFor(time.Second)

	var delayed []simenv.Message
	c.Intercept(func(message simenv.Message) bool {
		if message.Channel == transport.ChannelMetaRequest && c.decodeCall(message.Data).Request.Force != nil {
			delayed = append(delayed, message)
		}
		if len(delayed) == 0 {
			return !declared.isEndpointOf(message)
		}
		return declared.isEndpointOf(message) && retained.isEndpointOf(message)
	})
	c.startDeclaration(false, []*testNode{declared}, func(recovery.Progress, error) {})
	c.waitUntil("the command's plan", func() bool { return len(delayed) > 0 })
	retained.Kill()
	retained.start()
	c.write(0)

	getForceCount := watchPath("recovery_membership_forced")
	c.Deliver(delayed[0])
	c.RunFor(100 * time.Millisecond)
	return getForceCount()
}

func TestDeclarationAvoidsASurvivorThatAnEarlierRecoveryRemoves(t *testing.T) {
	c := newCluster(t, clusterOptions{voterCount: 4})
	require.Zero(t, c.declareAfterUnseenRemoval(), "a membership was forced on a log that lacks an acknowledged write")
	c.Intercept(nil)
	c.writeMany(positionCount)
	c.waitForConvergence()
	c.waitUntil("the deletion of the removed replica", func() bool { return c.nodes[1].host.registry.GetTombstone(firstShard).ID != 0 })
}

// Node 1 replaces the damaged nodes 0 and 2 with a spare on node 3. No other node hears of that before their stores are repaired.
func TestDeclarationBesideRepairedStoresNeedsAcceptedLoss(t *testing.T) {
	for name, isDead := range map[string]bool{"the declared node runs": false, "the declared node is dead": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{nodeCount: 4})
			damaged, declared, spare := []*testNode{c.nodes[0], c.nodes[2]}, c.nodes[1], c.nodes[3]
			c.writeMany(positionCount)
			c.RunFor(time.Second)
			for _, n := range damaged {
				// A recovery prefers a spare on a server that reports no disk fault.
				n.host.storeFailureEndTick.Store(math.MaxInt64)
				n.failMachine(firstShard, storage.ErrCorrupt)
			}
			require.Equal(t, spare.id, c.isolateAfterForce(declared).Replicas[1].NodeID)
			for _, n := range damaged {
				n.Kill()
				n.start()
			}
			c.RunFor(time.Second)
			progress, err := c.tryDeclareLost(false, declared)

			if isDead {
				declared.Kill()
				_, err := c.tryDeclareLost(true, declared)
				require.NoError(t, err)
			} else {
				c.partition(declared, spare)
				c.Intercept(nil)
				c.RunFor(10 * time.Second)
			}
			// A write fails the test if both sides acknowledge one.
			c.writeMany(positionCount)
			require.ErrorIs(t, err, recovery.ErrIncomplete)
			require.ErrorIs(t, progress.Results[0].Err, recovery.ErrSurvivorMayBeRemoved)
			c.Heal()
			c.waitForConvergence()
		})
	}
}

func TestRejoinEndsThePlannedRemovalOfAnAbandonedRecovery(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	n := c.nodes[2]
	c.RunFor(time.Second)
	c.partition(n)
	r, token := n.host.replicas[firstShard], uint64(0)
	stop := &recovery.StopRequest{Shard: firstShard, Replica: r.id, Process: n.host.process, LastEntry: r.log.GetLastEntry(), MayBeRemoved: true}
	n.host.HandleRecovery(recovery.Request{Stop: stop}, func(response recovery.Response) { token = response.Token })
	c.waitUntil("the stop", func() bool { return token != 0 })
	isReportedAfterRestart := func() bool {
		c.partition(n)
		n.LosePower()
		n.start()
		c.RunFor(time.Second)
		return n.host.replicas[firstShard].buildReport().MayBeRemoved
	}
	require.True(t, isReportedAfterRestart())
	c.Heal()
	c.write(0)
	c.waitForConvergence()
	require.False(t, isReportedAfterRestart())
}

// A read of node 0's log fails in one process only, and node 1 replaces it with a spare. Node 0 restarts before it hears of that.
func TestDeclarationBesideAVoterThatWasLostForOneProcessNeedsAcceptedLoss(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4, voterCount: 2})
	lost, declared := c.nodes[0], c.nodes[1]
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	// A recovery prefers a spare on a server that reports no disk fault.
	lost.host.storeFailureEndTick.Store(math.MaxInt64)
	lost.failMachine(firstShard, raftlog.ErrCorrupt)
	require.Equal(t, c.nodes[2].id, c.isolateAfterForce(declared).Replicas[1].NodeID)
	lost.LosePower()
	lost.start()
	c.RunFor(time.Second)
	progress, err := c.tryDeclareLost(false, declared)
	require.ErrorIs(t, err, recovery.ErrIncomplete)
	require.ErrorIs(t, progress.Results[0].Err, recovery.ErrSurvivorMayBeRemoved)

	c.Intercept(nil)
	c.writeMany(positionCount)
	c.waitForConvergence()
}
