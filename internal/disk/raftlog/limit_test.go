package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This is a limit of docs/guarantees.md, because the copy equals the disk after an earlier crash.
// See journal/bugs/bug-two-lost-log-ends-lose-orders.md.
func TestLimitOldCopyOfLogIsUndetected(t *testing.T) {
	n, id := newNodeWithEntries(t, 3), newGroupID(1)
	oldCopy := n.host.Disk().Clone()
	n.appendAndWait(id, newEntryWrite(4, 3000))
	n.host.Kill()
	n.host.ReplaceDisk(oldCopy)

	require.NoError(t, n.open())
	require.NoError(t, n.log.OpenGroup(id).CheckIntegrity())
	require.Len(t, readAllEntries(t, n.log.OpenGroup(id)), 3)
}
