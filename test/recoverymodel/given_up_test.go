package recoverymodel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// recoversAbandonedChild lets a command continue the parent from before its split on the running servers. It reports whether
// a second command can then recover the child, after any other servers have returned and the parent's voters have or have not stopped.
func (m *model) recoversAbandonedChild(running serverSet) bool {
	parent, child := &m.groups[parentGroup], &m.groups[childGroup]
	if m.findNewestKnown(child, m.getServers()&^running) == 0 || !m.recoverByCommand(parent, running) {
		return false
	}
	forced := m.findNewestKnown(parent, running)
	if m.get(forced).isSplit {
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

// The steps declare one of two voters lost, whose disk would later continue the parent beside its child. S33 refuses
// that command. See journal/bugs/bug-second-accepted-loss-recovers-given-up-child.md.
func TestDeclaredDiskContinuesNoParentBesideItsChild(t *testing.T) {
	c := weakenedCase{"child_beside_obsolete_parent", noWeakening, abandonedChildWalks, propertyNoPanic}
	taken, violated := c.replayTrace(noWeakening, c.loadTrace(t))
	require.Zero(t, violated)
	m := newModel(c.scenario, noWeakening, c.checked)
	for _, next := range taken {
		m.takeStep(next)
	}
	require.NotContains(t, formatTrace(taken), "names {C}")
	require.False(t, m.recoversAbandonedChild(serverB|serverD))
}
