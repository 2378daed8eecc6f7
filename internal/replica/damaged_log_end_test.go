package replica

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The recovery is expected to fail. See journal/bug-damaged-last-frame-stops-single-server.md.
func TestKnownBugDamagedLogEndStopsTheOnlyReplica(t *testing.T) {
	c := newCluster(t, clusterOptions{voterCount: 1})
	c.write(0)
	c.RunFor(time.Second)
	n := c.nodes[0]
	n.Kill()
	for _, path := range n.Disk().ListFiles("/data/log") {
		if size := len(bytes.TrimRight(n.Disk().ReadFile(path), "\x00")); size > 0 && strings.HasSuffix(path, ".segment") {
			n.Disk().Truncate(path, size-1)
		}
	}
	n.start()
	require.False(t, c.tryWrite(0, 30*time.Second))
	require.ErrorContains(t, n.host.CheckReadiness(), "restore a backup")
}
