package fault

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// swapDisks restarts every server on the copy named restored, or on its own disk if that is empty. It first saves the disks as saved.
func (c *testCluster) swapDisks(saved, restored string) {
	c.kill(c.listServers()...)
	for _, name := range c.listServers() {
		require.NoError(c.t, c.CopyDisk(name, filepath.Join(c.directory, saved+"-"+name)))
		if restored != "" {
			require.NoError(c.t, c.RestoreDisk(name, filepath.Join(c.directory, restored+"-"+name)))
		}
	}
	c.restart(c.listServers()...)
}

// The gateway is paused until the old disks have elected leaders. Every process then restarts, as under a supervisor.
func TestRollbackStopsTheClusterUntilTheNewestDisksReturn(t *testing.T) {
	const stock = 10
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	gateways := listNames(c.Gateways())
	c.createCatalog("lamp", stock)
	c.kill(gateways[1])
	c.swapDisks("old", "")
	c.waitUntilReady()
	for index := range stock {
		c.requireCommit(newOrder("lamp", index))
	}

	c.pause(gateways[0])
	c.swapDisks("newest", "old")
	require.NoError(t, c.WaitUntilReady(t.Context(), c.listServers()...))
	c.resume(gateways[0])
	c.waitUntil("the gateway exits", func() (bool, string) { return !c.IsRunning(gateways[0]), "it runs" })
	c.kill(c.listServers()...)
	c.restart(c.listProcesses()...)
	for _, name := range c.listServers() {
		c.waitUntilUnready(name, "[COMMITS_MISSING]")
		c.waitUntil("the metric of "+name, func() (bool, string) {
			return c.sumMetric("jorvik_replica_shards_missing_commits", c.getServer(name)) > 0, "it is 0"
		})
	}
	assert.NotEqual(t, client.StatusCommitted, c.placeOrder(newOrder("lamp", stock), 2*time.Second).Status)

	c.swapDisks("stopped", "newest")
	c.waitUntilReady()
	assert.Zero(t, c.readStock("lamp"))
	c.checkAudit()
}
