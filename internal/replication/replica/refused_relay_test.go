package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

// restartVotersBesideCutOffLearner demotes node 2 behind a partition, lets the voters change their term, and restarts them, node 0 on old.
func (c *cluster) restartVotersBesideCutOffLearner(old diskImage, changeTerm func()) {
	restored, current, learner := c.nodes[0], c.nodes[1], c.nodes[2]
	c.partition(learner)
	c.changeMember(reconfig.Demote, learner)
	c.RunFor(time.Second)
	changeTerm()
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	current.Kill()
	restored.restartOn(old)
	c.RunFor(3 * time.Second)
	current.start()
	c.RunFor(time.Second)
	c.Heal()
}

func (c *cluster) restartTogether(nodes ...*testNode) {
	for _, n := range nodes {
		n.Kill()
	}
	for _, n := range nodes {
		n.start()
	}
	c.writeMany(positionCount)
	c.RunFor(time.Second)
}

// Node 1 has a conflict until node 2 has answered as its confirming peer in both shards. Node 0 needs that learner's response under the newest membership.
func TestLearnerTakesAMembershipWhoseConflictHasEnded(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newCluster(t, clusterOptions{seed: seed})
			c.splitShard(idlePosition, idleShard)
			c.RunFor(time.Second)
			old := c.nodes[0].copyDisk()
			c.restartTogether(c.nodes...)
			c.changeMember(reconfig.TransferLeadership, c.nodes[0])
			c.RunFor(time.Second)
			c.restartVotersBesideCutOffLearner(old, func() {
				c.changeMemberAt(idlePosition, reconfig.Demote, c.nodes[2])
				c.changeMember(reconfig.TransferLeadership, c.nodes[1])
			})
			c.writeMany(positionCount)
		})
	}
}

// Node 3 is node 1's confirming peer. Nodes 0 and 2 both lack the cold start, so neither takes the membership from the other.
func TestLearnerThatMissedAColdStartBlocksNoOldCopy(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newCluster(t, clusterOptions{seed: seed, nodeCount: 4})
			c.changeMember(reconfig.AddLearner, c.nodes[3])
			c.changeMember(reconfig.TransferLeadership, c.nodes[0])
			c.RunFor(time.Second)
			c.restartVotersBesideCutOffLearner(c.nodes[0].copyDisk(), func() { c.restartTogether(c.nodes[0], c.nodes[1], c.nodes[3]) })
			c.writeMany(positionCount)
		})
	}
}
