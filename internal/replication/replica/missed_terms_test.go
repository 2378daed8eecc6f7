package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// It passes only while the bug exists. docs/known-issues.md lists it.
// Node 0 cannot compare its history of the idle shard with the cluster's, so it may be a copy that has run.
func TestKnownBugServerThatMissedManyTermsCannotRecoverItsOtherShards(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 5})
	returning := c.nodes[0]
	c.writeMany(positionCount)
	c.splitShard(idlePosition, idleShard)
	for i, n := range c.nodes[3:] {
		c.changeMemberAt(idlePosition, reconfig.AddLearner, n)
		c.changeMemberAt(idlePosition, reconfig.Promote, n)
		c.changeMemberAt(idlePosition, reconfig.Remove, c.nodes[1+i])
	}
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	for _, n := range c.nodes[:3] {
		n.Kill()
	}
	c.changeMemberAt(idlePosition, reconfig.Remove, returning)
	for i := range maxHistoryTerms + 2 {
		c.changeMemberAt(idlePosition, reconfig.TransferLeadership, c.nodes[3+i%2])
		c.write(idlePosition)
	}
	returning.start()
	c.RunFor(5 * time.Second)
	require.ErrorIs(t, returning.host.CheckReadiness(), recovery.ErrDiverged)

	progress, err := c.tryDeclareLost(true, c.nodes[1:3]...)
	require.Error(t, err)
	require.Len(t, progress.Results, 1)
	require.ErrorContains(t, progress.Results[0].Err, "node-0 shares no later commits while its shard 3 waits")
	require.False(t, c.tryWrite(0, 10*time.Second))
	c.requireFirstStores(returning)
}
