package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

var (
	replicaD = keyspace.Replica{ID: 4, NodeID: 4, Address: "d"}
	replicaE = keyspace.Replica{ID: 5, NodeID: 5, Address: "e"}
)

func newOperator(named ...keyspace.Replica) Authority {
	authority := Authority{IsOperator: true}
	for _, replica := range named {
		authority.Named = append(authority.Named, replica.NodeID)
	}
	return authority
}

// The survivor may be an old copy or a declared disk, and the learner a voter of a newer membership.
func TestLostVoterAwaitsASilentLearner(t *testing.T) {
	for _, shard := range []keyspace.ShardID{keyspace.MetaShardID, dataShardID} {
		state, erased := newState(shard, replicaA, replicaB, learnerC), newErasedReport(replicaB)
		survey := &Survey{Directory: &Directory{}, Servers: []ServerReport{newServerReport(replicaA, ConditionIntact, state), erased}}
		expected := &SilenceError{Addresses: []keyspace.Address{learnerC.Address}}
		for _, authority := range []Authority{{}, newOperator(replicaD), newOperator(replicaB)} {
			_, err := NewPlan(shard, survey, authority)
			require.Equal(t, expected, err, "shard %d, %+v", shard, authority)
		}
		_, err := NewPlan(shard, survey, newOperator(learnerC))
		require.NoError(t, err)

		survey.Servers = append(survey.Servers, newServerReport(learnerC, ConditionUnavailable, state))
		_, err = NewPlan(shard, survey, Authority{})
		require.Equal(t, expected, err, "a store that is being opened may have a newer membership")
		survey.Servers[2].Replicas[0].Condition = ConditionIntact
		_, err = NewPlan(shard, survey, Authority{})
		require.NoError(t, err)
	}
}

func TestEmptyDiskThatHasNotJoinedNeedsTheDirectory(t *testing.T) {
	erased := newErasedReport(replicaB)
	survey := &Survey{Servers: []ServerReport{newServerReport(replicaA, ConditionIntact, newState(dataShardID, replicaA, replicaB)), erased}}
	_, err := NewPlan(dataShardID, survey, Authority{})
	require.ErrorIs(t, err, ErrNeedsDirectory)
}

func TestSilentSeedIsAwaitedAlthoughAnotherGroupListsIt(t *testing.T) {
	survivor, erased := newServerReport(replicaA, ConditionIntact, newState(keyspace.MetaShardID, replicaA, replicaB)), newErasedReport(replicaB)
	survivor.Replicas = append(survivor.Replicas, newServerReport(replicaA, ConditionIntact, newState(dataShardID, replicaA, replicaC)).Replicas...)
	erased.Seeds = []keyspace.Address{replicaC.Address}
	survey := &Survey{Servers: []ServerReport{survivor, erased}, Failures: map[keyspace.Address]error{replicaC.Address: assert.AnError}}
	_, err := NewPlan(keyspace.MetaShardID, survey, Authority{})
	require.Equal(t, &SilenceError{Addresses: erased.Seeds, Cause: assert.AnError}, err)
}

func TestMissingMajorityNeedsAnAcceptedLoss(t *testing.T) {
	type replicas = []keyspace.Replica
	for name, test := range map[string]struct {
		members, pending, intact, erased, named replicas
		expected                                error
	}{
		"one of two":          {members: replicas{replicaA, replicaB}, named: replicas{replicaB}, expected: ErrHalfDeclared},
		"two of three":        {members: replicas{replicaA, replicaB, replicaC}, named: replicas{replicaB, replicaC}, expected: ErrMajorityMissing},
		"erased and declared": {members: replicas{replicaA, replicaB, replicaC}, erased: replicas{replicaB}, named: replicas{replicaC}, expected: ErrMajorityMissing},
		"two erased":          {members: replicas{replicaA, replicaB, replicaC}, erased: replicas{replicaB, replicaC}, expected: ErrMajorityMissing},
		"two of five":         {members: replicas{replicaA, replicaB, replicaC, replicaD, replicaE}, intact: replicas{replicaB, replicaC}, named: replicas{replicaD, replicaE}},
		"two of three pending": {
			members: replicas{replicaA, replicaB, learnerC}, pending: replicas{replicaA, replicaB, replicaC}, named: replicas{replicaB, replicaC}, expected: ErrMajorityMissing,
		},
	} {
		t.Run(name, func(t *testing.T) {
			state := newState(dataShardID, test.members...)
			if test.pending != nil {
				state.Log.TermEnds, state.Pending = []EntryID{{Index: 6, Term: 1}}, []keyspace.Descriptor{newState(dataShardID, test.pending...).Membership.Descriptor}
				state.Pending[0].Epoch++
			}
			survey := &Survey{Directory: &Directory{}, Servers: []ServerReport{newServerReport(replicaA, ConditionIntact, state), {Address: "spare", NodeID: 9}}}
			for _, member := range test.intact {
				survey.Servers = append(survey.Servers, newServerReport(member, ConditionIntact, state))
			}
			for _, member := range test.erased {
				survey.Servers = append(survey.Servers, newErasedReport(member))
			}
			authority := newOperator(test.named...)
			plan, err := NewPlan(dataShardID, survey, authority)
			require.ErrorIs(t, err, test.expected)
			assert.Equal(t, replicaA, plan.Survivor.Replica)
			if test.expected != nil {
				assert.Contains(t, GetRemedy(err), "--accept-loss")
			}
			authority.AcceptsLoss = true
			plan, err = NewPlan(dataShardID, survey, authority)
			require.NoError(t, err)
			assert.Equal(t, test.expected != nil, plan.LosesCommits)
		})
	}
}

// A disk that has skipped the child's split looks like a copy from before it.
func TestAbsentVoterOfAChildIsASecondLoss(t *testing.T) {
	child, parent := newState(dataShardID+1, replicaA, replicaB, replicaC), newState(dataShardID, replicaA, replicaB)
	child.Membership.Range, parent.Membership.Range = childRange, parentRange
	survey := &Survey{Directory: &Directory{}, Servers: []ServerReport{
		newServerReport(replicaA, ConditionIntact, child), newErasedReport(replicaB), newServerReport(replicaC, ConditionLost, parent),
	}}
	_, err := NewPlan(child.Membership.ID, survey, Authority{})
	require.ErrorIs(t, err, ErrNeedsOperator)
	_, err = NewPlan(child.Membership.ID, survey, newOperator(replicaB))
	require.ErrorIs(t, err, ErrMajorityMissing)

	survey.Servers[2].HeldRanges = []HeldRange{{Range: wholeRange, Replica: replicaC.ID}}
	_, err = NewPlan(child.Membership.ID, survey, Authority{})
	require.ErrorIs(t, err, ErrSilentServers, "the split is yet to apply")
}

func TestUnreportedShardNamesItsSilentServers(t *testing.T) {
	descriptor := newState(dataShardID, replicaB, learnerC).Membership.Descriptor
	survey := &Survey{
		Servers: []ServerReport{newErasedReport(replicaA)}, Failures: map[keyspace.Address]error{replicaB.Address: assert.AnError, learnerC.Address: assert.AnError},
	}
	for _, directory := range []*Directory{nil, {Shards: []keyspace.Descriptor{descriptor}}} {
		survey.Directory = directory
		_, err := NewPlan(dataShardID, survey, newOperator())
		require.Equal(t, &SilenceError{Addresses: []keyspace.Address{replicaB.Address, learnerC.Address}, Cause: assert.AnError}, err)
	}
	_, err := NewPlan(dataShardID, survey, newOperator(replicaB, learnerC))
	require.ErrorIs(t, err, ErrNoSurvivor)
}

// The operator has been told that the disk of a decommissioned server may be erased.
func TestSpareIsNoDecommissionedServer(t *testing.T) {
	departed, active := newErasedReport(replicaC), newErasedReport(replicaD)
	active.HeldRanges = []HeldRange{{Range: keyspace.Range{Start: 20, End: 30}}}
	for shard, directory := range map[keyspace.ShardID]*Directory{keyspace.MetaShardID: nil, dataShardID: {Decommissioning: []keyspace.NodeID{departed.NodeID}}} {
		survey := &Survey{Directory: directory, Servers: []ServerReport{newServerReport(replicaA, ConditionIntact, newState(shard, replicaA, replicaB)), departed, active}}
		authority := newOperator(replicaB)
		authority.AcceptsLoss = true
		plan, err := NewPlan(shard, survey, authority)
		require.NoError(t, err)
		assert.Equal(t, []keyspace.Address{replicaA.Address, active.Address}, keyspace.ListAddresses(plan.Force.Membership.Replicas))
	}
}

// The named voter may have been decommissioned since the survivor's disk was copied.
func TestDeclarationAwaitsASilentLearnerUnlessAVoterHasRejoined(t *testing.T) {
	state := newState(dataShardID, replicaA, replicaB, replicaE, learnerC)
	survey := &Survey{Directory: &Directory{}, Servers: []ServerReport{newServerReport(replicaA, ConditionIntact, state), newErasedReport(replicaD)}}
	survey.Servers = append(survey.Servers, newServerReport(replicaE, ConditionIntact, state))
	_, err := NewPlan(dataShardID, survey, newOperator(replicaB))
	require.Equal(t, &SilenceError{Addresses: []keyspace.Address{learnerC.Address}}, err)
	_, err = NewPlan(dataShardID, survey, newOperator(replicaB, learnerC))
	require.NoError(t, err)
	survey.Servers[0].Replicas[0].HasRejoined = true
	_, err = NewPlan(dataShardID, survey, newOperator(replicaB))
	require.NoError(t, err)
}
