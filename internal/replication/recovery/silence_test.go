package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// In each case the server of replicaB has failed, and so have those of learnerC, replicaD and replicaE, if the survey knows them.
func TestSilenceErrorNamesExactlyTheServersThatOneDeclarationNeeds(t *testing.T) {
	type replicas = []keyspace.Replica
	third := keyspace.Replica{ID: 6, NodeID: 6, Address: "f"}
	learnerD := replicaD
	learnerD.IsLearner = true
	for name, test := range map[string]struct {
		hasRejoined, hasPendingLearner bool
		thirdCondition                 Condition
		expected                       replicas
	}{
		"a voter has rejoined":      {hasRejoined: true, thirdCondition: ConditionIntact, expected: replicas{replicaB}},
		"every voter has restarted": {thirdCondition: ConditionIntact, expected: replicas{replicaB, learnerC}},
		"a learner is being added":  {hasPendingLearner: true, thirdCondition: ConditionIntact, expected: replicas{replicaB, learnerC, learnerD}},
		"a voter is damaged":        {hasRejoined: true, thirdCondition: ConditionDamaged, expected: replicas{replicaB, learnerC, replicaE}},
	} {
		t.Run(name, func(t *testing.T) {
			state := newState(dataShardID, replicaA, replicaB, learnerC, third)
			survey := &Survey{
				Servers:   []ServerReport{newServerReport(replicaA, ConditionIntact, state), newServerReport(third, test.thirdCondition, state)},
				Failures:  map[keyspace.Address]error{"b": assert.AnError, "c": assert.AnError, "d": assert.AnError, "e": assert.AnError},
				Directory: &Directory{Servers: []Identity{{replicaB.Address, replicaB.NodeID}, {replicaE.Address, replicaE.NodeID}}},
			}
			survivor := &survey.Servers[0].Replicas[0]
			if survivor.HasRejoined = test.hasRejoined; test.hasPendingLearner {
				pending := newState(dataShardID, replicaA, replicaB, learnerC, third, learnerD).Membership.Descriptor
				pending.Epoch++
				survivor.Pending = []keyspace.Descriptor{pending}
			}
			_, err := NewPlan(dataShardID, survey, Authority{})
			require.Equal(t, &SilenceError{Addresses: keyspace.ListAddresses(test.expected), Cause: assert.AnError}, err)
			_, err = NewPlan(dataShardID, survey, newOperator(test.expected...))
			require.NoError(t, err)
			_, err = NewPlan(dataShardID, survey, newOperator(test.expected[:len(test.expected)-1]...))
			require.ErrorIs(t, err, ErrSilentServers)
		})
	}
}

// Replicas B and C are a majority, so the recovery accepts a loss. The servers at d and e are no members of the group.
func TestSilenceErrorNamesEveryServerThatAnAcceptedLossNeeds(t *testing.T) {
	spare := keyspace.Replica{NodeID: 6, Address: "f"}
	expected := []keyspace.Replica{replicaB, replicaC, replicaD, replicaE}
	for _, shard := range []keyspace.ShardID{keyspace.MetaShardID, dataShardID} {
		survey := &Survey{
			Servers:  []ServerReport{newServerReport(replicaA, ConditionIntact, newState(shard, replicaA, replicaB, replicaC)), newErasedReport(spare)},
			Failures: map[keyspace.Address]error{"b": assert.AnError, "c": assert.AnError, "d": assert.AnError, "e": assert.AnError},
		}
		if shard == dataShardID {
			survey.Directory = &Directory{Servers: []Identity{{replicaD.Address, replicaD.NodeID}, {replicaE.Address, replicaE.NodeID}}}
		}
		for _, acceptsLoss := range []bool{false, true} {
			_, err := NewPlan(shard, survey, Authority{IsOperator: true, AcceptsLoss: acceptsLoss})
			require.Equal(t, &SilenceError{Addresses: keyspace.ListAddresses(expected), Cause: assert.AnError}, err, "shard %d, acceptsLoss=%t", shard, acceptsLoss)
		}
		authority := newOperator(expected...)
		authority.AcceptsLoss, authority.NamedSeeds = true, keyspace.ListAddresses(expected)
		_, err := NewPlan(shard, survey, authority)
		require.NoError(t, err, "shard %d", shard)
	}
}
