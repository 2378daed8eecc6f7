package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// It passes only while the bug exists. The parent's plan waits for the survivor's replica of the child, which only the
// lost split would create. See journal/bugs/bug-accepted-loss-awaits-the-survivors-absent-child.md.
func TestKnownBugAcceptedLossAwaitsTheAbsentChildOfItsSurvivor(t *testing.T) {
	const child, childPosition = keyspace.ShardID(3), keyspace.Position(4)
	c := newCluster(t, clusterOptions{nodeCount: 4})
	dead, restored, damaged := c.nodes[0], c.nodes[1], c.nodes[2]
	c.RunFor(time.Second)
	image := restored.copyDisk()
	c.writeMany(positionCount)
	c.splitShard(childPosition, child)
	c.write(childPosition)
	c.listInDirectory(childPosition)
	c.RunFor(time.Second)

	dead.Kill()
	restored.restoreDisk(image)
	damaged.failMachines(storage.ErrCorrupt)
	restored.start()
	c.RunFor(5 * time.Second)
	progress, err := c.tryDeclareLost(true, dead)
	require.ErrorIs(t, err, recovery.ErrIncomplete)
	require.Equal(t, &recovery.SilenceError{Addresses: []keyspace.Address{restored.Address()}}, progress.Results[0].Err)

	damaged.Kill()
	c.declareWithAcceptedLoss(dead, damaged)
	require.Equal(t, child, c.waitForLeader(childPosition).group.Descriptor().ID)
}
