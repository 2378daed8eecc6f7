package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// The learner has an entry of a later term than the survivor's log, which a forced entry then commits.
func TestAcceptedLossKeepsTheCommitOfAnIntactMember(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	survivor, restored, erased, learner := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	c.changeMember(reconfig.AddLearner, learner)
	c.waitForConvergence()
	image, leader := restored.copyDisk(), c.waitForLeader(0)

	c.partition(survivor)
	c.Intercept(func(message simenv.Message) bool {
		return decodeRaftMessage(message).GetType() != raftpb.MsgApp || message.To == learner.Address()
	})
	// The entry fills an append, so that a follower receives it without the forced entry.
	leader.write(0, maxMessageBytes, func() {})
	c.RunFor(10 * time.Millisecond)
	expected := survivor.getLog().GetLastEntry()
	c.waitUntil("a later term on the learner", func() bool { return learner.getLog().GetLastEntry().Term > expected.Term })

	restored.restoreDisk(image)
	erased.eraseDisk()
	restored.start()
	erased.start()
	c.Heal()
	c.Intercept(func(message simenv.Message) bool {
		entries := decodeRaftMessage(message).GetEntries()
		hasForcedEntry := slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() > expected.Index })
		return getKind(message) != kindChunk && !hasForcedEntry && (len(entries) == 0 || message.To != learner.Address())
	})
	c.waitUntil("the commit on the restored voter", func() bool {
		r := restored.host.replicas[firstShard]
		return r != nil && r.commitIndex >= expected.Index
	})
	require.Equal(t, expected, restored.getLog().GetLastEntry())
	require.Greater(t, learner.getLog().GetLastEntry().Term, expected.Term)

	survivor.Kill()
	c.RunFor(time.Second)
	c.Intercept(nil)
	c.declareWithAcceptedLoss(survivor)
	c.writeMany(positionCount)
	c.waitForConvergence()
	require.True(t, c.waitForLeader(0).node.host.replicas[firstShard].getHistory().Contains(expected))
}

// The only remaining member has heard of a removal, but lacks commits that the removed replica has.
func TestAcceptedLossKeepsTheCommitOfARemovedReplica(t *testing.T) {
	for name, isExcluded := range map[string]bool{"it has not heard of its removal": false, "it has heard of its removal": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{voterCount: 5})
			leader, lagging, removed := c.nodes[0], c.nodes[1], c.nodes[2]
			lost := []*testNode{leader, c.nodes[3], c.nodes[4]}
			c.blockRaft(lagging)
			c.writeMany(positionCount)
			c.RunFor(200 * time.Millisecond)
			expected := removed.host.replicas[firstShard].getHistory().GetLast()
			c.partition(removed)
			c.changeMember(reconfig.Remove, removed)
			c.RunFor(200 * time.Millisecond)
			lagging.Kill()
			lagging.start()
			c.waitUntil("the membership on the lagging voter", func() bool { return len(lagging.host.replicas[firstShard].membership.Replicas) == 4 })
			require.False(t, lagging.getLog().HasEntry(expected))

			for _, n := range lost[:2] {
				n.Kill()
			}
			if c.RunFor(2 * time.Second); isExcluded {
				c.Heal()
				c.waitUntil("the exclusion", removed.host.replicas[firstShard].isExcluded)
			}
			lost[2].Kill()
			c.RunFor(time.Second)
			c.Heal()
			c.Intercept(nil)
			c.RunFor(time.Second)
			require.Equal(t, isExcluded, removed.host.replicas[firstShard].isExcluded())
			c.declareWithAcceptedLoss(lost...)
			// A write fails the test if an earlier one is lost.
			c.writeMany(positionCount)
			c.waitForConvergence()
			require.True(t, c.waitForLeader(0).node.host.replicas[firstShard].getHistory().Contains(expected))
		})
	}
}
