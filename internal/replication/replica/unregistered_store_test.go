package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/registry"
)

// No log has the child's registration, and one server's store of the child is corrupt too.
func TestServerStartsOnceItsCorruptStoreWithoutARegistrationIsMovedAway(t *testing.T) {
	c := newCluster(t, clusterOptions{tune: useOneSegment})
	images := c.copyDisks()
	c.splitShard(4, 3)
	c.writeMany(positionCount)
	c.RunFor(2 * c.nodes[0].host.config.IdleCheckpointDelay)
	for i, n := range c.nodes {
		n.killAndRestoreSegments(images[i])
	}
	n := c.nodes[2]
	directory := n.host.registry.GetStoreDirectory(3, 3)
	n.Disk().Overwrite(directory+"/checkpoint", []byte("damaged"), 30)
	_, err := Open(n.newConfig(n.Start()))
	require.ErrorIs(t, err, registry.ErrUnregisteredStore)
	require.ErrorContains(t, err, directory)
	require.NoError(t, n.Process().FS().Rename(directory, "/kept"))
	n.Kill()

	for _, n := range c.nodes {
		n.start()
	}
	require.False(t, c.tryWrite(4, 15*time.Second))
	c.acceptLoss()
}
