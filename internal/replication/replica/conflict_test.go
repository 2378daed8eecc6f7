package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const (
	idleShard    keyspace.ShardID  = 3
	idlePosition keyspace.Position = 4
)

// delayFirstShard drops the messages of the first shard for duration.
func (c *cluster) delayFirstShard(duration time.Duration) {
	endTime := c.Now() + duration
	c.Intercept(func(message simenv.Message) bool {
		e, _ := codec.Decode(message.Data, readEnvelope)
		return getKind(message) == kindHeartbeat || e.shard != firstShard || c.Now() > endTime
	})
}

// The running replicas of the idle shard take the copy's membership before the first shard has shown its other history.
func TestIdleShardDropsTheReportsOfAServerWithAConflict(t *testing.T) {
	for name, change := range map[string]reconfig.ChangeKind{"demotion": reconfig.Demote, "removal": reconfig.Remove} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{})
			c.splitShard(idlePosition, idleShard)
			c.changeMemberAt(idlePosition, reconfig.TransferLeadership, c.nodes[1])
			c.RunFor(time.Second)
			copied := c.forkIdleCluster(func() { c.changeMemberAt(idlePosition, change, c.nodes[1]) })
			c.write(0)
			c.RunFor(time.Second)
			diverged := c.nodes[0]
			own := diverged.copyDisk()
			diverged.Kill()
			c.partition(c.nodes[1])
			c.RunFor(2 * time.Second)
			c.delayFirstShard(500 * time.Millisecond)
			diverged.hasOtherHistory = true
			diverged.restartOn(copied)
			c.RunFor(300 * time.Millisecond)
			c.nodes[2].host.postToReplica(idleShard, func(r *replica) { r.requestMembership(r.membership.Replicas...) })
			c.requireNoNewValue(6 * time.Second)
			c.Heal()
			c.requireNoNewValue(6 * time.Second)

			diverged.hasOtherHistory = false
			diverged.restartOn(own)
			c.writeMany(positionCount)
			c.waitForConvergence()
		})
	}
}

// The other members of the idle shard have no replica of the first one, so only the copy's server sees the two histories.
func TestDivergenceFromOtherServersProtectsAnIdleShard(t *testing.T) {
	for name, isDiskErased := range map[string]bool{"election": false, "recovery": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{nodeCount: 5})
			c.splitShard(idlePosition, idleShard)
			for i, n := range c.nodes[3:] {
				c.changeMemberAt(idlePosition, reconfig.AddLearner, n)
				c.changeMemberAt(idlePosition, reconfig.Promote, n)
				c.changeMemberAt(idlePosition, reconfig.Remove, c.nodes[1+i])
			}
			c.RunFor(time.Second)
			copied := c.forkIdleCluster(func() {})
			c.write(0)
			c.RunFor(time.Second)
			diverged := c.nodes[0]
			own := diverged.copyDisk()
			diverged.hasOtherHistory = true
			diverged.restartOn(copied)
			c.nodes[3].restartOn(c.nodes[3].copyDisk())
			if c.nodes[4].Kill(); isDiskErased {
				c.nodes[4].eraseDisk()
			}
			c.nodes[4].start()
			c.requireNoNewValue(15 * time.Second)

			diverged.hasOtherHistory = false
			diverged.restartOn(own)
			c.writeMany(positionCount)
		})
	}
}

func TestDirectoryAloneDeletesNoRetiredStore(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeMany(positionCount)
	n := c.nodes[2]
	n.failMachine(firstShard, storage.ErrCorrupt)
	c.changeMember(reconfig.Remove, n)
	c.RunFor(time.Second)
	require.Len(t, n.listRetiredStores(), 1)

	foreign := c.waitForLeader(0).group.Descriptor()
	foreign.Replicas = append(foreign.ListVoters(), keyspace.Replica{ID: foreign.NextReplicaID, NodeID: 99, Address: "copy"})
	foreign.Epoch, foreign.NextReplicaID = foreign.Epoch+2, foreign.NextReplicaID+1
	n.host.ObserveDescriptor(foreign)
	c.RunFor(10 * time.Second)
	require.Len(t, n.listRetiredStores(), 1)
}

// Without any sign of two histories, a restart of each server in turn ends what the copy has reported.
func TestRestartsInTurnDropTheMembershipOfAStoppedCopy(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	own := c.copyDisks()
	copies := c.runCopy(own, func() { c.changeMember(reconfig.Remove, c.nodes[1]) })
	// Node 0 gets no rejoin response, from which it would learn that it has no confirming peer.
	c.Intercept(func(message simenv.Message) bool {
		return getKind(message) != kindRaft && (getKind(message) != kindRejoinResponse || message.To != c.nodes[0].Address())
	})
	c.nodes[0].hasOtherHistory = true
	c.nodes[0].restoreDisk(copies[0])
	for _, n := range c.nodes {
		n.start()
	}
	c.RunFor(5 * time.Second)
	c.nodes[0].hasOtherHistory = false
	c.nodes[0].eraseDisk()
	c.nodes[0].start()
	c.Intercept(nil)
	c.RunFor(10 * time.Second)
	require.ErrorContains(t, c.nodes[1].host.CheckReadiness(), "restart this one")
	for _, n := range c.nodes[1:] {
		n.restartOn(n.copyDisk())
		c.RunFor(5 * time.Second)
	}
	c.writeMany(positionCount)
}
