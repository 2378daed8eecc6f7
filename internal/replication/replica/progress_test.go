package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderWhoseLoopRunsNothingIsReplaced(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.write(0)
	blocked := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.getStatus(firstShard).IsLeader })]
	term := blocked.getStatus(firstShard).Term
	hasSuccessor := func() bool {
		return slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.getStatus(firstShard).IsLeader && n.getStatus(firstShard).Term > term })
	}
	require.False(t, c.RunUntil(hasSuccessor, time.Minute), "an idle leader has been replaced")
	blocked.host.sortedReplicas[0].loop.Close()
	require.True(t, c.RunUntil(hasSuccessor, 10*time.Second))
}
