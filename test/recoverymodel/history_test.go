package recoverymodel

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// getHistory returns the history that a replica or a tombstone reports.
func (m *model) getHistory(commit, known entryID) recovery.History {
	if !m.hasEntry(commit, known) {
		commit = known
	}
	return recovery.History{Log: m.get(commit).log}
}

// refusesMembership reports whether server i's intact replica has commits that contradict membership (S28).
func (m *model) refusesMembership(g *group, i int, membership entryID) bool {
	r := &g.replicas[i]
	return r.isIntact() && !r.disk.isRetired && m.getHistory(r.commit, r.commit).Compare(m.getHistory(membership, membership)) == recovery.RelationDiverged
}

// hasDivergedReplicas reports whether S28 would make two replicas of g refuse each other.
func (m *model) hasDivergedReplicas(g *group) bool {
	for i := range m.serverCount {
		for j := range i {
			a, b := &g.replicas[i], &g.replicas[j]
			if m.getHistory(a.commit, a.known).Compare(m.getHistory(b.commit, b.known)) == recovery.RelationDiverged {
				return true
			}
		}
	}
	return false
}

// Two old copies elect a leader without the third disk, which R1 does not cover.
func TestHistoriesDivergeAfterTwoOldDisks(t *testing.T) {
	bounds := newScenario("two_old_voters_and_a_learner", 2, 1, 3, 3, counts{entries: 4, restores: 2}, withTwoFaults|withCommitIndexes)
	bounds.walkCount = 10_000
	require.Equal(t, propertyOneHistory, newModel(bounds, noWeakening, propertyOneHistory).search(longStateCount).violated)
}
