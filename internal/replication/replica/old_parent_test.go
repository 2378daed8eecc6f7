package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

var unsplitShards = [positionCount]keyspace.ShardID{2, 2, 2, 2, 2, 2, 2, 2}

// Only the metadata group is current. The old copies elect a leader, and no server has the child.
func TestAcceptedLossCreatesTheChildOfALeadingOldParentAgain(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	beforeSplit, retained := c.copyDisks(), c.history
	c.splitShard(4, 4)
	c.write(4)
	c.listInDirectory(0)
	c.listInDirectory(4)
	for i, n := range c.nodes {
		n.restoreDisk(beforeSplit[i])
	}
	c.history = retained
	for _, n := range c.nodes {
		n.start()
	}
	c.write(0)

	progress, err := c.tryDeclareLost(false)
	require.ErrorIs(t, err, recovery.ErrIncomplete)
	require.ErrorIs(t, progress.Results[0].Err, recovery.ErrCommitsMissing)
	c.write(0)

	stopLoad := c.repeat(200*time.Microsecond, func() {
		for _, leader := range c.listLeaders(0) {
			leader.write(0, 0, func() {})
		}
	})
	_, err = c.tryDeclareLost(true)
	stopLoad()
	require.NoError(t, err)
	c.requireShards([...]keyspace.ShardID{2, 2, 2, 2, 4, 4, 4, 4})
}
