package fault

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// zeroLogFrom destroys the frames of a stopped server that were written after its segments had the contents earlier.
func (c *testCluster) zeroLogFrom(name string, earlier map[string][]byte) {
	for path, content := range c.readSegments(name) {
		for offset := 0; offset+logBlockSize <= len(content); offset += logBlockSize {
			if former := earlier[path]; len(former) < offset+logBlockSize || !bytes.Equal(former[offset:offset+logBlockSize], content[offset:offset+logBlockSize]) {
				clear(content[offset : offset+logBlockSize])
			}
		}
		require.NoError(c.t, os.WriteFile(path, content, 0o600))
	}
}

func (c *testCluster) readSegments(name string) map[string][]byte {
	contents := map[string][]byte{}
	for _, path := range c.findPaths(name, "log/*.segment") {
		contents[path] = c.readFile(path)
	}
	return contents
}

// waitUntilLogEndAdvances waits until the server has recorded another frame as synced. The oracle
// writes to the log also while the cluster is idle.
func (c *testCluster) waitUntilLogEndAdvances(name string) {
	path := c.findPaths(name, "log/END")[0]
	initial := c.readFile(path)
	c.waitUntil(name+" has extended its log", func() (bool, string) {
		return !bytes.Equal(initial, c.readFile(path)), path + " is unchanged"
	})
}

// Every disk loses its last writes, as after a power loss on disks that ignore fsync.
func TestAcceptedLossContinuesAfterEveryLogHasLostItsEnd(t *testing.T) {
	const orderCount = 50
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.createCatalog("lamp", 100)
	var outcomes []*jorvikv1.Outcome
	for index := range orderCount {
		outcomes = append(outcomes, c.requireCommit(newOrder("lamp", index)))
	}
	c.waitUntilUnlocked()
	segments := map[string]map[string][]byte{}
	for _, name := range c.listServers() {
		segments[name] = c.readSegments(name)
	}
	// These records come from the oracle and from an order that has no effect.
	rejected := newOrder("absent", 0)
	require.Equal(t, client.StatusRejected, c.placeOrder(rejected, recoveryTimeout).Status)
	for _, name := range c.listServers() {
		// The first change may record a frame that readSegments has already seen.
		c.waitUntilLogEndAdvances(name)
		c.waitUntilLogEndAdvances(name)
	}
	c.kill(c.listProcesses()...)
	for name, earlier := range segments {
		c.zeroLogFrom(name, earlier)
	}

	for range 2 {
		c.restart(c.listServers()...)
		for _, name := range c.listServers() {
			c.waitUntilUnready(name, "declare-lost --accept-loss")
		}
		c.requireNodeCommandFailure("--accept-loss would continue", "declare-lost", c.getAddress("server-1"))
	}
	c.acceptLoss()
	for index, expected := range outcomes {
		assert.Equal(t, expected.CommitTs, c.requireCommit(newOrder("lamp", index)).CommitTs)
	}
	c.requireCommit(newOrder("lamp", orderCount))
	assert.EqualValues(t, 100-orderCount-1, c.readStock("lamp"))
	c.waitUntilReady()
	c.waitUntilReplicated()
	c.checkAudit()
}
