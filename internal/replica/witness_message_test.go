package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/recovery"
	"github.com/jorvik-market/jorvik/internal/simenv"
)

// Node 1 is an old copy, and has no replica of the idle shard. Node 3 lags there, and has none of the first shard.
func TestEveryServerNamesTheVoterThatIsNoWitness(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	current, restored := c.nodes[0], c.nodes[1]
	c.splitShard(idlePosition, idleShard)
	c.changeMemberAt(idlePosition, AddLearner, c.nodes[3])
	c.changeMemberAt(idlePosition, Promote, c.nodes[3])
	c.changeMemberAt(idlePosition, Remove, restored)
	c.changeMember(Demote, c.nodes[2])
	c.RunFor(time.Second)
	old := restored.copyDisk()
	lagging := map[keyspace.ShardID]keyspace.Address{firstShard: c.nodes[2].Address(), idleShard: c.nodes[3].Address()}
	c.Intercept(func(message simenv.Message) bool {
		e, _ := decode(message.Data, readEnvelope)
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
	for _, n := range c.nodes {
		err := n.host.CheckReadiness()
		require.ErrorIs(t, err, recovery.ErrNoWitness, "%s", n.Address())
		require.ErrorContains(t, err, string(current.Address())+" has commits since a restart of all voters, and [node-1] have none of them")
		require.ErrorContains(t, err, "only copy of confirmed orders")
	}
	restored.eraseDisk()
	restored.start()
	c.writeMany(positionCount)
}
