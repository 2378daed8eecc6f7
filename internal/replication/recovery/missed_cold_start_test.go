package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// newColdStartReport returns the server of a member that has committed an entry after a cold start.
func newColdStartReport(member keyspace.Replica, state State) ServerReport {
	state.Commit = EntryID{Index: 7, Term: state.Term + ColdStartTermSkip}
	state.Log.TermEnds = []EntryID{state.Commit}
	server := newServerReport(member, ConditionIntact, state)
	server.Replicas[0].History = History{Log: state.Log}
	return server
}

// C has proposed the demotion of B as its last act. A and B have committed without that entry.
func TestUncommittedDemotionShowsNoMissedColdStart(t *testing.T) {
	state := newState(dataShardID, replicaA, replicaB, replicaC)
	proposed := state
	proposed.Log.TermEnds = []EntryID{{Index: 6, Term: 1}}
	proposed.Pending = []keyspace.Descriptor{newState(dataShardID, replicaA, replicaC).Membership.Descriptor}
	proposed.Pending[0].Epoch++
	survey := &Survey{Servers: []ServerReport{newColdStartReport(replicaA, state), newColdStartReport(replicaB, state), newServerReport(replicaC, ConditionIntact, proposed)}}
	_, err := NewPlan(dataShardID, survey, Authority{})
	require.ErrorIs(t, err, ErrNotNeeded)

	survey.Servers[1] = newServerReport(replicaB, ConditionIntact, state)
	_, err = NewPlan(dataShardID, survey, Authority{IsOperator: true, AcceptsLoss: true})
	require.ErrorIs(t, err, ErrNoConfirmingPeer)
}

func TestDamagedLogWithAColdStartIsCopiedBesideAnOldCopy(t *testing.T) {
	state := newState(keyspace.MetaShardID, replicaA, replicaB, replicaC)
	damaged := newColdStartReport(replicaA, state)
	damaged.Replicas[0].Condition = ConditionDamaged
	survey := &Survey{Servers: []ServerReport{damaged, newServerReport(replicaB, ConditionIntact, state), newServerReport(replicaC, ConditionIntact, state)}}
	// The damaged disk may be a copy that has run.
	_, err := NewPlan(keyspace.MetaShardID, survey, Authority{})
	require.ErrorIs(t, err, ErrNoConfirmingPeer)

	plan, err := NewPlan(keyspace.MetaShardID, survey, Authority{IsOperator: true})
	require.NoError(t, err)
	require.Equal(t, replicaA, plan.Force.Source)
	require.Equal(t, replicaA.Address, plan.UnconfirmedMember)
}

func TestWaitForAnotherShardSaysSo(t *testing.T) {
	idle := newState(dataShardID, replicaA, replicaB, replicaC)
	survey := &Survey{Servers: []ServerReport{newColdStartReport(replicaA, idle), newServerReport(replicaB, ConditionIntact, idle), newColdStartReport(replicaC, idle)}}
	survey.Servers[0].Replicas[0].Conflict = &Conflict{Shard: 7, Reason: "d has none of them", LacksConfirmingPeer: true}
	_, err := NewPlan(dataShardID, survey, Authority{})
	require.ErrorIs(t, err, ErrNoConfirmingPeer)
	require.EqualError(t, err, "a shares no later commits while its shard 7 waits: d has none of them")

	for i, history := range []History{buildHistory(1, 3), buildHistory(1, 4)} {
		busy := ReplicaReport{Condition: ConditionIntact, State: newState(keyspace.MetaShardID), History: history}
		survey.Servers[i].Replicas = append(survey.Servers[i].Replicas, busy)
	}
	_, err = NewPlan(dataShardID, survey, Authority{})
	require.ErrorContains(t, err, "in shard 1, the commits at a contradict those at b")
}

// An abandoned recovery has stopped A, whose process has not restarted since it led.
func TestStoppedVoterNeedsNoConfirmingPeer(t *testing.T) {
	state := newState(keyspace.MetaShardID, replicaA, replicaB)
	erased := ServerReport{Address: replicaB.Address, NodeID: replicaB.NodeID + 100}
	survey := &Survey{Servers: []ServerReport{newColdStartReport(replicaA, state), erased}}
	_, err := NewPlan(keyspace.MetaShardID, survey, Authority{})
	require.ErrorIs(t, err, ErrNoConfirmingPeer)

	survey.Servers[0].Replicas[0].WasCurrent = true
	_, err = NewPlan(keyspace.MetaShardID, survey, Authority{})
	require.NoError(t, err)
}
