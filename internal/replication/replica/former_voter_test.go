package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// stopAfterReplacingVoters leaves nodes 0 and 3 as the voters, after a cold start, and stops them. Node 2 has
// missed its own removal, and node 1, which it returns, has been removed too.
func stopAfterReplacingVoters(t *testing.T) (c *cluster, former *testNode) {
	c = newCluster(t, clusterOptions{nodeCount: 5})
	c.RunFor(time.Second)
	former = c.nodes[1]
	c.nodes[2].Kill()
	c.changeMember(reconfig.Demote, c.nodes[2])
	c.moveReplica(c.nodes[2], c.nodes[3])
	c.changeMember(reconfig.Remove, former)
	c.RunFor(time.Second)
	former.Kill()
	c.restartTogether(c.nodes[0], c.nodes[3])
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	c.nodes[0].Kill()
	c.nodes[3].Kill()
	return c, former
}

func TestFirstCommandNamesAFormerVoterOfAStaleReplica(t *testing.T) {
	c, former := stopAfterReplacingVoters(t)
	c.nodes[0].start()
	c.nodes[2].start()
	c.RunFor(10 * time.Second)
	progress, _ := c.tryDeclareLost(false)
	require.ErrorIs(t, progress.Results[0].Err, recovery.ErrSilentServers)
	require.ErrorContains(t, progress.Results[0].Err, "[node-3 node-1]")
	c.declareWithAcceptedLoss(c.nodes[3], former)
	c.writeMany(positionCount)
}

// Node 0 may run on a copy that has decommissioned node 1, and the directory may come from that copy too.
func TestAutomaticRecoveryAwaitsAFormerVoterThatTheDirectoryLacks(t *testing.T) {
	c, former := stopAfterReplacingVoters(t)
	c.nodes[3].eraseDisk()
	c.nodes = slices.DeleteFunc(c.nodes, func(n *testNode) bool { return n == former })
	for _, n := range c.nodes[:3] {
		n.start()
	}
	require.False(t, c.tryWrite(0, 20*time.Second))
	require.ErrorContains(t, c.nodes[0].host.CheckReadiness(), string(former.Address()))
	c.declareLost(former)
	c.writeMany(positionCount)
}
