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
