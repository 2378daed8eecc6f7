package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

func TestReplicaRemovedOnFullDiskFreesItsSpace(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		c := newCluster(t, clusterOptions{voterCount: 4})
		c.writeMany(positionCount)
		c.waitForConvergence()
		full := c.nodes[3]
		directory := full.host.registry.GetStoresDirectory()
		require.NotEmpty(t, full.Disk().ListFiles(directory))
		full.SetDiskFull(true)
		c.waitUntil("a failing log", func() bool {
			full.host.log.Probe(0)
			return full.host.log.GetHealth().Err != nil
		})
		c.changeMember(reconfig.Remove, full)
		c.waitUntil("the deletion of the cells", func() bool { return len(full.Disk().ListFiles(directory)) == 0 })

		full.SetDiskFull(false)
		if crashes {
			full.Kill()
			full.start()
			// A corrupt replica learns of its removal from the directory.
			descriptor := c.waitForLeader(0).group.Descriptor()
			c.repeat(time.Second, func() { full.host.ObserveDescriptor(descriptor) })
		}
		c.waitUntil("the removal", func() bool { return len(full.host.listReplicas()) == 0 })
		c.write(0)
		c.waitForConvergence()
	}
}
