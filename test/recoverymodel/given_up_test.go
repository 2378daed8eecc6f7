package recoverymodel

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/recovery"
)

// recoversGivenUpChild lets a command continue the parent from before its split on the running servers. It reports whether
// a second command can then recover the child, after any other servers have returned and the parent's voters have or have not stopped.
// After a recovery that has seen no loss, the parent gets no request until it has a leader, which the directory then lists.
func (m *model) recoversGivenUpChild(running serverSet) bool {
	parent, child := &m.groups[parentGroup], &m.groups[childGroup]
	if m.findNewestKnown(child, m.getServers()&^running) == 0 || !m.recoverByCommand(parent, running) {
		return false
	}
	forced := m.findNewestKnown(parent, running)
	entry := m.get(forced)
	if entry.isSplit {
		return false
	}
	if entry.id.Term-m.get(entry.parent).id.Term < recovery.UnseenTermCount {
		if parent.acknowledged = forced; !m.commitAgain(parent, running) {
			return false
		}
		m.listedParent = forced
		defer func() { m.listedParent = 0 }()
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

// replayObsoleteParent returns the state in which B has been declared lost, and the parent has
// split since. B's membership has only A beside it, so a declaration of A and C continues from B without seeing a loss.
func replayObsoleteParent(t *testing.T) *model {
	return replaySplit(t, "known_child_beside_obsolete_parent")
}

func replaySplit(t *testing.T, name string) *model {
	c := weakenedCase{name, noWeakening, givenUpChildWalks, propertyOneOwner}
	trace := c.loadTrace(t)
	taken, _ := c.replayTrace(noWeakening, trace)
	require.Equal(t, trace, formatTrace(taken), "every step must be enabled")
	m := newModel(c.scenario, noWeakening, c.checked)
	for _, next := range taken {
		m.takeStep(next)
	}
	return m
}

func TestNoCommandRecoversAChildBesideAParentFromADeclaredDisk(t *testing.T) {
	m := replayObsoleteParent(t)
	require.False(t, m.recoversGivenUpChild(serverB|serverD))
	forced := m.get(m.findNewestKnown(&m.groups[parentGroup], serverB|serverD))
	require.True(t, forced.isForced && !forced.isSplit && forced.voters == serverB|serverD, "the parent must continue from B")
}

// The entry that a declaration forces on C has the index and the term of the one that has removed C.
func TestNoCommandRecoversAChildBesideAParentWithAnEqualForcedEntry(t *testing.T) {
	m := replaySplit(t, "child_beside_equal_forced_entry")
	require.False(t, m.recoversGivenUpChild(serverC|serverD))
	require.False(t, m.get(m.findNewestKnown(&m.groups[parentGroup], serverC|serverD)).isSplit)
}

// It passes only while the bug exists. See journal/bug-second-accepted-loss-recovers-given-up-child.md.
func TestKnownBugDeclaredDiskContinuesAShardWithoutNotice(t *testing.T) {
	m := replayObsoleteParent(t)
	parent, running := &m.groups[parentGroup], serverB|serverD
	r := m.newRun(parent, running, true, m.getServers()&^running)
	_, err := m.planRun(&r, true)
	require.NoError(t, err)
	require.NoError(t, m.executeRun(&r))
	require.False(t, m.hasEntry(m.findNewestKnown(parent, running), parent.acknowledged))
}
