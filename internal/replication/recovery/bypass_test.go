package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Replica a has the lowest ID, so it is the survivor unless a newer membership may lack it. Two of five voters are missing.
func TestNamedVoterNeedsASurvivorThatEveryMemberMustAsk(t *testing.T) {
	voterD, voterE := keyspace.Replica{ID: 4, NodeID: 4, Address: "d"}, keyspace.Replica{ID: 5, NodeID: 5, Address: "e"}
	voterF := keyspace.Replica{ID: 6, NodeID: 6, Address: "f"}
	for name, changeReport := range map[string]func(*ReplicaReport){
		"planned removal": func(report *ReplicaReport) { report.MayBeRemoved = report.ID == replicaA.ID },
		"learner":         func(report *ReplicaReport) { report.Membership.Replicas[0].IsLearner = true },
		"pending removal": func(report *ReplicaReport) {
			pending := report.Membership.Descriptor
			pending.Epoch, pending.Replicas = pending.Epoch+1, pending.Replicas[1:]
			report.Log.TermEnds, report.Pending = []EntryID{{Index: 6, Term: 1}}, []keyspace.Descriptor{pending}
		},
	} {
		t.Run(name, func(t *testing.T) {
			members := []keyspace.Replica{replicaA, replicaB, replicaC, voterD, voterE, voterF}
			survey := &Survey{Directory: &Directory{}}
			for _, member := range members[:4] {
				state := newState(dataShardID, slices.Clone(members)...)
				state.Membership.NextReplicaID = 7
				server := newServerReport(member, ConditionIntact, state)
				changeReport(&server.Replicas[0])
				survey.Servers = append(survey.Servers, server)
			}
			authority := Authority{IsOperator: true, Named: []keyspace.NodeID{voterE.NodeID, voterF.NodeID}}
			plan, err := NewPlan(dataShardID, survey, authority)
			require.NoError(t, err)
			require.Equal(t, replicaB, plan.Survivor.Replica)

			survey.Servers[0].Replicas[0].Log.TermEnds = []EntryID{{Index: 7, Term: 1}}
			_, err = NewPlan(dataShardID, survey, authority)
			require.ErrorIs(t, err, ErrSurvivorMayBeRemoved)
			require.Contains(t, GetRemedy(err), "--accept-loss")

			authority.AcceptsLoss = true
			plan, err = NewPlan(dataShardID, survey, authority)
			require.NoError(t, err)
			require.Equal(t, replicaA.ID, plan.Survivor.ID)
			require.True(t, plan.LosesCommits)

			// An erased disk has no membership that the survey lacks.
			survey.Servers, authority.AcceptsLoss = append(survey.Servers, newErasedReport(voterE), newErasedReport(voterF)), false
			plan, err = NewPlan(dataShardID, survey, authority)
			require.NoError(t, err)
			require.Equal(t, replicaA.ID, plan.Survivor.ID)
		})
	}
}

func TestConfirmedPlanRemovesOnlyMembersWhoseStopsRecordedThat(t *testing.T) {
	state := newState(dataShardID, replicaA, replicaB, replicaD, replicaC)
	pending := state.Membership.Descriptor
	pending.Epoch, pending.Replicas = pending.Epoch+1, pending.Replicas[:3]
	removing := state
	removing.Log.TermEnds, removing.Pending = []EntryID{{Index: 6, Term: 1}}, []keyspace.Descriptor{pending}
	survey := &Survey{Directory: &Directory{}, Servers: []ServerReport{newServerReport(replicaB, ConditionIntact, removing), newServerReport(replicaC, ConditionIntact, state)}}
	survey.Servers = append(survey.Servers, newServerReport(replicaD, ConditionIntact, state))
	plan, err := NewPlan(dataShardID, survey, Authority{IsOperator: true, Named: []keyspace.NodeID{replicaA.NodeID}})
	require.NoError(t, err)
	require.Equal(t, []keyspace.ReplicaID{replicaC.ID}, plan.ListRemoved())
	require.NoError(t, plan.CheckRemovals(plan.ListRemoved()))
	require.ErrorIs(t, plan.CheckRemovals(nil), ErrPlanChanged)
}
