package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const (
	lostChild         = keyspace.ShardID(3)
	lostChildPosition = keyspace.Position(4)
)

// splitBeforeNode2 leaves node 2 with a store of the child, while its parent hears of no Raft message.
func splitBeforeNode2(t *testing.T) (*cluster, *testNode) {
	c := newCluster(t, clusterOptions{nodeCount: 4, tune: func(config *Config) {
		config.Engine = storage.NewEngine(storage.Config{FS: config.FS, Logger: config.Logger, IsSynchronous: true, GenerateSalt: config.Runtime.Uint64})
	}})
	n := c.nodes[2]
	c.writeMany(positionCount)
	c.waitForConvergence()
	c.Intercept(func(message simenv.Message) bool {
		e, _ := codec.Decode(message.Data, readEnvelope)
		return message.Channel != transport.ChannelRaft || e.shard != firstShard || message.To != n.Address()
	})
	c.splitShard(lostChildPosition, lostChild)
	c.listInDirectory(lostChildPosition)
	c.nodes[0].host.postToReplica(firstShard, func(r *replica) { r.announceChildren(r.membership.Replicas[2]) })
	c.waitUntil("the child's store", func() bool { return n.machines[lostChild] != nil })
	require.True(t, n.getStatus(firstShard).Descriptor.Range.Contains(lostChildPosition))
	return c, n
}

// corruptManifest spares the segments, which a split shares between stores.
func (n *testNode) corruptManifest(directory string) {
	n.Disk().Overwrite(directory+"/MANIFEST", []byte("bad block"), 0)
}

// corruptChild damages the files of the node's child, which then fails with cause.
func (n *testNode) corruptChild(cause error) {
	n.corruptManifest(n.host.registry.GetStoreDirectory(lostChild, n.getStatus(lostChild).ReplicaID))
	n.failMachine(lostChild, cause)
	n.cluster.waitUntil("the loss of the child", func() bool { return n.getStatus(lostChild).IsCorrupt })
}

func (c *cluster) deliverSplit(n *testNode) {
	c.Intercept(nil)
	c.waitUntil("the split", func() bool { return !n.getStatus(firstShard).Descriptor.Range.Contains(lostChildPosition) })
}

func (c *cluster) eraseFirstNodes() {
	for _, n := range c.nodes[:2] {
		n.eraseDisk()
		n.start()
	}
}

func TestLostChildContinuesFromTheRowsOfItsSplit(t *testing.T) {
	for name, test := range map[string]struct {
		cause    error
		restarts bool
	}{
		"corrupt store":      {cause: storage.ErrCorrupt},
		"unreadable log":     {cause: raftlog.ErrCorrupt},
		"after a power loss": {cause: storage.ErrCorrupt, restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, n := splitBeforeNode2(t)
			for _, other := range c.nodes[:2] {
				other.corruptChild(raftlog.ErrCorrupt)
			}
			n.corruptChild(test.cause)
			c.deliverSplit(n)
			c.eraseFirstNodes()
			if test.restarts {
				n.LosePower()
				n.start()
			}
			require.False(t, c.tryWrite(lostChildPosition, 10*time.Second))
			progress, err := c.tryDeclareLost(false)
			require.ErrorIs(t, err, recovery.ErrIncomplete)
			require.ErrorIs(t, progress.Results[1].Err, recovery.ErrOnlySplitRows)

			progress, err = c.tryDeclareLost(true)
			require.NoError(t, err, "%+v", progress.Results)
			c.requireShards([...]keyspace.ShardID{2, 2, 2, 2, 3, 3, 3, 3})
			retired, err := n.host.config.Engine.ListRetired(n.host.registry.GetStoresDirectory())
			require.NoError(t, err)
			require.Contains(t, retired, n.host.registry.GetStoreDirectory(lostChild, 3))
			c.waitUntil("the deletion of the rows", func() bool { return !n.host.registry.HasSplitRows(lostChild, 3) })
		})
	}
}

func TestDamagedSplitRowsRetireNoStore(t *testing.T) {
	c, n := splitBeforeNode2(t)
	n.corruptChild(storage.ErrCorrupt)
	c.deliverSplit(n)
	n.corruptManifest(n.host.registry.GetSplitRowsDirectory(lostChild, 3))
	c.eraseFirstNodes()
	progress, _ := c.tryDeclareLost(true)
	require.ErrorIs(t, progress.Results[len(progress.Results)-1].Err, recovery.ErrNoSurvivor)
	retired, err := n.host.config.Engine.ListRetired(n.host.registry.GetStoresDirectory())
	require.NoError(t, err)
	require.Empty(t, retired)
}

// Every store of the child is corrupt, and so are the parent's stores that have the split.
func TestAcceptedLossOfASplitReplacesTheSparesLostChild(t *testing.T) {
	c, n := splitBeforeNode2(t)
	for _, member := range c.nodes[:3] {
		member.corruptChild(storage.ErrCorrupt)
	}
	for _, other := range c.nodes[:2] {
		other.failMachine(firstShard, raftlog.ErrCorrupt)
	}
	c.RunFor(time.Second)
	c.Intercept(nil)
	progress, err := c.tryDeclareLost(true)
	require.NoError(t, err, "%+v", progress.Results)
	c.requireShards([...]keyspace.ShardID{2, 2, 2, 2, 3, 3, 3, 3})
	require.Contains(t, n.host.ListRetiredShards(), lostChild)
}

func TestSplitRowsAreDeletedWithTheLostReplica(t *testing.T) {
	c, n := splitBeforeNode2(t)
	n.corruptChild(storage.ErrCorrupt)
	c.deliverSplit(n)
	require.True(t, n.host.registry.HasSplitRows(lostChild, 3))
	c.changeMemberAt(lostChildPosition, reconfig.Remove, n)
	c.waitUntil("the deletion of the rows", func() bool { return !n.host.registry.HasSplitRows(lostChild, 3) })
}

// The parent's log lacks the split, so the accepted loss creates the child again, on a server that has used its replica ID.
func TestAcceptedLossOfASplitReplacesAUsedReplicaID(t *testing.T) {
	for name, loseChild := range map[string]func(*cluster, *testNode){
		"corrupt store":  func(_ *cluster, n *testNode) { n.corruptChild(storage.ErrCorrupt) },
		"unreadable log": func(_ *cluster, n *testNode) { n.corruptChild(raftlog.ErrCorrupt) },
		"removed": func(c *cluster, n *testNode) {
			c.changeMemberAt(lostChildPosition, reconfig.Remove, n)
			c.waitUntil("the tombstone", func() bool { return n.host.registry.GetTombstone(lostChild).ID != 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, n := splitBeforeNode2(t)
			loseChild(c, n)
			c.eraseFirstNodes()
			c.Intercept(nil)
			progress, err := c.tryDeclareLost(true)
			require.NoError(t, err, "%+v", progress.Results)
			c.requireShards([...]keyspace.ShardID{2, 2, 2, 2, 3, 3, 3, 3})
		})
	}
}
