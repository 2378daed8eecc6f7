package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

// enterReplacement lets node 3 replace node 2 under the leader on node 0, and returns before the second entry.
func (c *cluster) enterReplacement() {
	c.changeMember(reconfig.AddLearner, c.nodes[3])
	c.waitUntil("the replacement", func() bool {
		return c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Replace, NodeID: c.nodes[3].id, ReplacedNodeID: c.nodes[2].id}) == nil
	})
	require.True(c.t, c.nodes[0].getStatus(firstShard).Descriptor.Replacement.IsInProgress())
}

func TestReplacementEndsWithoutAnyOneZone(t *testing.T) {
	for _, zone := range [][]int{{0}, {1}, {2, 3}} {
		t.Run(fmt.Sprint(zone), func(t *testing.T) {
			c := newCluster(t, clusterOptions{nodeCount: 4})
			c.enterReplacement()
			for _, index := range zone {
				c.nodes[index].LosePower()
			}
			c.RunFor(2 * time.Second)
			descriptor := c.waitForLeader(0).group.Descriptor()
			require.Zero(t, descriptor.Replacement)
			expected := []keyspace.Address{c.nodes[0].Address(), c.nodes[1].Address(), c.nodes[3].Address()}
			require.Equal(t, expected, keyspace.ListAddresses(descriptor.Replicas))
		})
	}
}

func TestReplacementAllowsNoOtherChange(t *testing.T) {
	for _, kind := range []reconfig.ChangeKind{reconfig.Demote, reconfig.Remove, reconfig.Split} {
		c := newCluster(t, clusterOptions{nodeCount: 4})
		c.enterReplacement()
		change := reconfig.Change{Kind: kind, NodeID: c.nodes[1].id, SplitPosition: 1, ChildID: 9}
		require.ErrorIs(t, c.tryChange(c.nodes[0], change), ErrChangeInProgress, "kind %d", kind)
	}
}

func TestReplacementNeedsThreeVoters(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	c.changeMember(reconfig.Demote, c.nodes[2])
	change := reconfig.Change{Kind: reconfig.Replace, NodeID: c.nodes[2].id, ReplacedNodeID: c.nodes[1].id}
	require.ErrorIs(t, c.tryChange(c.nodes[0], change), ErrInvalidChange)
}
