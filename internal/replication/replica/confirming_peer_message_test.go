package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// startBesideOldCopyWithoutConfirmingPeer starts node 1 on an old copy. It has no replica of the idle shard.
// Node 3 has missed the last cold start there, and node 2 in the first shard.
func startBesideOldCopyWithoutConfirmingPeer(t *testing.T) *cluster {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	restored := c.nodes[1]
	c.splitShard(idlePosition, idleShard)
	c.changeMemberAt(idlePosition, reconfig.AddLearner, c.nodes[3])
	c.changeMemberAt(idlePosition, reconfig.Promote, c.nodes[3])
	c.changeMemberAt(idlePosition, reconfig.Remove, restored)
	c.changeMember(reconfig.Demote, c.nodes[2])
	c.RunFor(time.Second)
	old := restored.copyDisk()
	lagging := map[keyspace.ShardID]keyspace.Address{firstShard: c.nodes[2].Address(), idleShard: c.nodes[3].Address()}
	c.Intercept(func(message simenv.Message) bool {
		e, _ := codec.Decode(message.Data, readEnvelope)
		return getKind(message) != kindRaft || message.To != lagging[e.shard] && message.From != lagging[e.shard]
	})
	c.restartTogether(c.nodes...)

	for _, n := range c.nodes {
		n.Kill()
	}
	c.Intercept(nil)
	restored.restoreDisk(old)
	for _, n := range c.nodes {
		n.start()
	}
	c.RunFor(15 * time.Second)
	return c
}

func TestEveryServerNamesTheVoterThatIsNoConfirmingPeer(t *testing.T) {
	c := startBesideOldCopyWithoutConfirmingPeer(t)
	for _, n := range c.nodes {
		err := n.host.CheckReadiness()
		require.ErrorIs(t, err, recovery.ErrNoConfirmingPeer, "%s", n.Address())
		require.ErrorContains(t, err, "node-0 has commits since a restart of all voters, and [node-1] have none of them")
		require.ErrorContains(t, err, "only copy of confirmed orders")
	}
}

// This test passes while the limit exists. The disks are those of a cluster whose node 0 runs on a copy. The machines require every commit.
func TestKnownBugOldCopyBesideALaggingServerNeedsAnOperator(t *testing.T) {
	c := startBesideOldCopyWithoutConfirmingPeer(t)
	for _, position := range []keyspace.Position{0, idlePosition} {
		require.False(t, c.tryWrite(position, 15*time.Second), "the limit is gone; update docs/known-issues.md and internal/replication/README.md")
	}
	c.nodes[1].eraseDisk()
	c.nodes[1].start()
	c.confirmHistory(c.nodes[0], c.nodes[1])
	c.writeMany(positionCount)
}
