package replica

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/durable"
	"github.com/jorvik-market/jorvik/internal/raftlog"
	"github.com/jorvik-market/jorvik/internal/storage"
)

// killAndTruncateLog cuts the last frame of the node's log.
func (n *testNode) killAndTruncateLog() {
	n.Kill()
	for _, path := range n.Disk().ListFiles("/data/log") {
		if size := len(bytes.TrimRight(n.Disk().ReadFile(path), "\x00")); size > 0 && strings.HasSuffix(path, ".segment") {
			n.Disk().Truncate(path, size-1)
		}
	}
}

func TestOnlyServerContinuesOnceItsLostLogEndIsAccepted(t *testing.T) {
	const acceptLossPath = "/data/log/" + raftlog.AcceptLossFileName
	c := newCluster(t, clusterOptions{voterCount: 1})
	c.writeMany(positionCount)
	n := c.nodes[0]
	// The last frame holds no entry, so every write must survive.
	n.host.log.Probe(0)
	c.RunFor(100 * time.Millisecond)
	n.killAndTruncateLog()
	for range 2 {
		process := n.Start()
		_, err := Open(Config{
			Runtime: process, Network: process, Logger: process.Logger(), FS: process.FS(), Directory: "/data",
			Engine: storage.NewMemoryEngine(process.FS()), NodeID: n.id,
		})
		require.ErrorIs(t, err, raftlog.ErrLostEnd)
		n.Kill()
	}

	require.NoError(t, durable.ReplaceFile(n.Disk().FS(), acceptLossPath, nil))
	for range 2 {
		n.start()
		c.write(0)
		c.waitForConvergence()
		_, err := n.Disk().FS().Stat(acceptLossPath)
		require.Error(t, err)
		n.LosePower()
	}
}

// The recovery is expected to fail. See journal/bug-damaged-last-frame-stops-single-server.md.
func TestKnownBugDamagedLogEndsOfAllVotersNeedABackup(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.write(0)
	c.waitForConvergence()
	for _, n := range c.nodes {
		n.killAndTruncateLog()
		n.start()
	}
	require.False(t, c.tryWrite(0, 30*time.Second))
	_, err := c.tryDeclareLost(true)
	require.Error(t, err)
	require.False(t, c.tryWrite(0, 10*time.Second))
}
