package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// An accepted loss has replaced A and C by B and a spare on server a. B's disk is erased, and only C has heard of it.
func newRemovedSurvivorSurvey() (survey *Survey, forced State) {
	forced = newState(keyspace.MetaShardID, replicaB, keyspace.Replica{ID: 4, NodeID: replicaA.NodeID, Address: replicaA.Address})
	forced.Membership.Epoch, forced.Membership.NextReplicaID, forced.Membership.Entry = 3, 5, EntryID{Index: 6, Term: 2 + UnseenTermCount}
	return &Survey{Servers: []ServerReport{
		newServerReport(replicaA, ConditionRepaired, newState(keyspace.MetaShardID, replicaA, replicaB, replicaC)),
		newErasedReport(replicaB),
		newServerReport(replicaC, ConditionLost, State{Membership: forced.Membership}),
	}}, forced
}

func TestRemovedSurvivorSupersedesTheLostEntry(t *testing.T) {
	survey, forced := newRemovedSurvivorSurvey()
	for _, authority := range []Authority{{}, {IsOperator: true}} {
		_, err := NewPlan(keyspace.MetaShardID, survey, authority)
		require.ErrorIs(t, err, ErrCommitsMissing)
	}
	plan, err := NewPlan(keyspace.MetaShardID, survey, Authority{IsOperator: true, AcceptsLoss: true})
	require.NoError(t, err)
	require.Equal(t, replicaA, plan.Survivor.Replica)
	require.Greater(t, plan.Force.Membership.Epoch, forced.Membership.Epoch)
	require.Greater(t, plan.Force.Membership.Entry.Term, forced.Membership.Entry.Term)
}

// The repair of B's store would keep every commit.
func TestRemovedReplicaDoesNotReplaceADamagedMember(t *testing.T) {
	survey, forced := newRemovedSurvivorSurvey()
	survey.Servers[1] = newServerReport(replicaB, ConditionDamaged, forced)
	_, err := NewPlan(keyspace.MetaShardID, survey, Authority{IsOperator: true, AcceptsLoss: true})
	require.ErrorIs(t, err, ErrNoSurvivor)
}
