package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/storage"
)

// One store and every log are intact, so neither shard needs an operator.
func TestChildRecoversIfTwoParentsAreDamagedBeforeTheyApplyTheSplit(t *testing.T) {
	const child, childPosition = keyspace.ShardID(3), keyspace.Position(4)
	c := newCluster(t, clusterOptions{})
	c.writeMany(positionCount)
	c.waitForConvergence()
	leader := c.nodes[0]
	splitIndex := leader.getLog().getLastIndex() + 2
	leader.host.ApplyChange(Change{Kind: Split, ShardID: firstShard, Epoch: 1, SplitPosition: childPosition, ChildID: child}, ignoreResult)
	require.True(t, c.RunUntil(func() bool { return leader.host.replicas[firstShard].commitIndex == splitIndex }, waitTimeout))
	for _, n := range c.nodes[1:] {
		require.Nil(t, n.host.replicas[child])
		n.failMachine(firstShard, storage.ErrCorrupt)
	}
	c.write(childPosition)
	c.write(0)
}
