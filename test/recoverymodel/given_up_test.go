package recoverymodel

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// recoversGivenUpChild lets a command continue the parent from before its split on the running servers. It reports whether
// a second command can then recover the child, after any other servers have returned and the parent's voters have or have not stopped.
// Only a forced entry that skips at least minTermSkip terms counts.
func (m *model) recoversGivenUpChild(running serverSet, minTermSkip uint64) bool {
	parent, child := &m.groups[parentGroup], &m.groups[childGroup]
	if m.findNewestKnown(child, m.getServers()&^running) == 0 || !m.recoverByCommand(parent, running) {
		return false
	}
	forced := m.findNewestKnown(parent, running)
	if entry := m.get(forced); entry.isSplit || entry.id.Term-m.get(entry.parent).id.Term < minTermSkip {
		return false
	}
	recovered := m.state
	for answering := range m.getServers() + 1 {
		// If no server reports the parent's recovery, only the directory can refuse the child.
		if m.state = recovered; m.findNewestKnown(parent, answering&running) == forced && m.recoverByCommand(child, answering) {
			return true
		}
	}
	return false
}

// It passes only while the bug exists. B has been declared lost, and its membership has only A beside it, so a
// declaration of A and C continues from B without seeing a loss. See journal/bugs/bug-second-accepted-loss-recovers-given-up-child.md.
func TestKnownBugDeclaredDiskContinuesAParentBesideItsChild(t *testing.T) {
	c := weakenedCase{"known_child_beside_obsolete_parent", noWeakening, givenUpChildWalks, propertyOneOwner}
	trace := c.loadTrace(t)
	taken, _ := c.replayTrace(noWeakening, trace)
	require.Equal(t, trace, formatTrace(taken), "every step must be enabled")
	m := newModel(c.scenario, noWeakening, c.checked)
	for _, next := range taken {
		m.takeStep(next)
	}
	start := m.state
	require.False(t, m.recoversGivenUpChild(serverB|serverD, recovery.UnseenTermCount))
	m.state = start
	require.True(t, m.recoversGivenUpChild(serverB|serverD, 0))
}
