package fault

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// newCouponOrder returns an order that needs the only coupon of createCatalog.
func newCouponOrder(prefix string, number int) *jorvikv1.PlaceOrderRequest {
	order := newOrder(prefix, number)
	order.CouponCode = prefix + "-coupon"
	return order
}

func (c *testCluster) replaceDisk(name string) {
	require.NoError(c.t, c.EraseDisk(name))
	c.restart(name)
}

// The disk of server-1 is copied just after server-2 was declared lost. When that copy returns,
// server-2 has been rebuilt at the same address, and has the only other copy of an order (R3).
func TestOldDiskRevivesNoDeclaration(t *testing.T) {
	for _, killsServer2 := range []bool{true, false} {
		t.Run(fmt.Sprintf("killsServer2=%t", killsServer2), func(t *testing.T) {
			network := newNetwork(t)
			c := startCluster(t, localcluster.Config{NodeCount: 3, Advertise: network.startProxy, ServerFlags: []string{"--dead-node-delay=5s"}})
			c.createCatalog("lamp", 1)
			c.kill("server-2")
			c.runNodeCommand("declare-lost", c.getAddress("server-2"))
			c.waitUntilDemoted("server-2")
			copyDirectory := filepath.Join(t.TempDir(), "server-1")
			c.kill("server-1")
			require.NoError(t, c.CopyDisk("server-1", copyDirectory))
			c.restart("server-1")
			c.replaceDisk("server-2")
			c.waitUntilReady()
			c.waitUntilReplicated()

			// On its current disk, server-1 waits for the rebuilt server-2.
			c.kill("server-1", "server-2")
			c.restart("server-1")
			c.waitUntilUnready("server-1", c.getAddress("server-2"))
			c.restart("server-2")
			c.waitUntilReady()
			c.waitUntilReplicated()

			network.disconnect(func(from, to string) bool { return partitionKinds["isolated"]("server-3", from, to) })
			expected := c.requireCommit(newCouponOrder("lamp", 1))
			c.kill("server-1")
			if killsServer2 {
				c.kill("server-2")
			}
			require.NoError(t, c.RestoreDisk("server-1", copyDirectory))
			c.restart("server-1")
			network.heal()
			assert.NotEqual(t, client.StatusCommitted, c.placeOrder(newCouponOrder("lamp", 2), 15*time.Second).Status, "the only unit and the coupon were sold twice")

			if killsServer2 {
				c.restart("server-2")
			}
			c.waitUntilReady()
			assert.Equal(t, expected.CommitTs, c.requireCommit(newCouponOrder("lamp", 1)).CommitTs)
			c.checkAudit()
		})
	}
}

// Only server-1 has the commits, and server-3 never returns with its disk. One command is enough (R5).
func TestDiskLossWhileThirdVoterIsDead(t *testing.T) {
	for _, restartsSurvivor := range []bool{false, true} {
		t.Run(fmt.Sprintf("restartsSurvivor=%t", restartsSurvivor), func(t *testing.T) {
			c := startCluster(t, localcluster.Config{NodeCount: 3, ServerFlags: []string{"--dead-node-delay=5s"}})
			c.createCatalog("lamp", 100)
			c.kill("server-3")
			c.waitUntilDemoted("server-3")
			expected := c.requireCommit(newOrder("lamp", 0))
			orderCount := 1
			requireService := func() {
				assert.Equal(t, expected.CommitTs, c.requireCommit(newOrder("lamp", 0)).CommitTs)
				c.requireCommit(newOrder("lamp", orderCount))
				orderCount++
				assert.EqualValues(t, 100-orderCount, c.readStock("lamp"))
			}

			// An earlier declaration has no effect on a later fault.
			c.runNodeCommand("declare-lost", c.getAddress("server-3"))
			c.kill("server-2")
			if restartsSurvivor {
				c.restart("server-1")
			}
			c.replaceDisk("server-2")
			// The groups may recover by themselves. One that does not must ask for the command.
			if c.placeOrder(newOrder("lamp", 0), 10*time.Second).Status != client.StatusCommitted {
				c.waitUntilUnready("server-1", "declare-lost")
			}
			c.runNodeCommand("declare-lost", c.getAddress("server-3"))
			requireService()

			c.replaceDisk("server-3")
			requireService()
			c.restart("server-1")
			requireService()
			c.waitUntilReady()
			c.waitUntilReplicated()
			c.checkAudit()
		})
	}
}

func TestDeclareLostFailsWithoutPausedServer(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.createCatalog("lamp", 1)
	lost := c.getAddress("server-1")
	c.kill("server-1", "server-2")
	c.restart("server-2")
	c.waitUntilUnready("server-2", lost)

	c.pause("server-2")
	c.requireNodeCommandFailure(c.getAddress("server-2"), "declare-lost", lost)
	c.requireNodeCommandFailure("no server knows a node at "+c.GatewayAddresses()[0], "declare-lost", c.GatewayAddresses()[0])
	c.resume("server-2")
	c.runNodeCommand("declare-lost", lost)
	c.requireCommit(newOrder("lamp", 0))
}

// Server-3 hears of commits that it lacks, and then both disks that have them are lost (R4).
func TestKnownLossNeedsAcceptLoss(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.createCatalog("lamp", 100)
	// With server-2 paused, every quorum of this order includes server-3.
	c.pause("server-2")
	retained := c.requireCommit(newOrder("lamp", 0))
	c.waitUntilUnlocked()
	c.resume("server-2")
	c.waitUntilStoppable("server-3")
	c.kill("server-3")
	c.waitUntilDemoted("server-3")
	lost := c.requireCommit(newOrder("lamp", 1))

	// Without a leader, server-1 answers server-3 and sends it no entry.
	c.kill("server-1", "server-2")
	c.restart("server-1", "server-3")
	c.waitUntilUnready("server-3", "shard 1 waits for the voters at ["+c.getAddress("server-2")+"]")
	c.kill("server-1")
	c.replaceDisk("server-1")
	c.replaceDisk("server-2")

	c.requireNodeCommandFailure("--accept-loss", "declare-lost", c.getAddress("server-1"), c.getAddress("server-2"))
	assert.NotEqual(t, client.StatusCommitted, c.placeOrder(newOrder("lamp", 2), 3*time.Second).Status)
	c.waitUntilUnready("server-3", "declare-lost")

	c.acceptLoss()
	assert.Equal(t, retained.CommitTs, c.requireCommit(newOrder("lamp", 0)).CommitTs)
	assert.Greater(t, c.requireCommit(newOrder("lamp", 2)).CommitTs, lost.CommitTs)
	assert.EqualValues(t, 98, c.readStock("lamp"))
	c.waitUntilReady()
	c.waitUntilReplicated()
	c.checkAudit()
}
