package raftlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The detection is expected to fail, because the damaged files equal those of an earlier crash.
// See journal/bug-two-lost-log-ends-lose-orders.md.
func TestKnownBugZeroedLogEndIsUndetected(t *testing.T) {
	n, id := newNodeWithEntries(t, 3), newGroupID(1)
	path := n.listFrames()[0].path
	earlierContent := n.readFile(path)
	n.appendAndWait(id, newEntryWrite(4, 3000))
	n.simulator.RunFor(100 * time.Millisecond)
	n.host.Kill()
	n.modifyRange(path, n.listFrames()[3].start, 2*blockSize, clearBytes)
	require.Equal(t, earlierContent, n.readFile(path))

	require.NoError(t, n.open())
	require.NoError(t, n.log.OpenGroup(id).CheckIntegrity())
	require.Len(t, readAllEntries(t, n.log.OpenGroup(id)), 3)
}
