package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const dataShardID = keyspace.MetaShardID + 1

var (
	replicaA = keyspace.Replica{ID: 1, NodeID: 1, Address: "a"}
	replicaB = keyspace.Replica{ID: 2, NodeID: 2, Address: "b"}
	replicaC = keyspace.Replica{ID: 3, NodeID: 3, Address: "c"}
	learnerC = keyspace.Replica{ID: 3, NodeID: 3, Address: "c", IsLearner: true}

	wholeRange, parentRange, childRange = keyspace.Range{End: 20}, keyspace.Range{End: 10}, keyspace.Range{Start: 10, End: 20}
)

// newState returns a replica's state whose log ends with the entry of its membership.
func newState(shard keyspace.ShardID, members ...keyspace.Replica) State {
	entry := EntryID{Index: 5, Term: 1}
	descriptor := keyspace.Descriptor{ID: shard, Epoch: 2, Replicas: members, NextReplicaID: 4}
	if shard != keyspace.MetaShardID {
		descriptor.Range = wholeRange
	}
	return State{Term: 1, Log: Log{Start: entry}, Commit: entry, Membership: Membership{Descriptor: descriptor, Entry: entry}}
}

func newServerReport(member keyspace.Replica, condition Condition, state State) ServerReport {
	return ServerReport{
		Address: member.Address, NodeID: member.NodeID, Process: 1,
		Replicas: []ReplicaReport{{ID: member.ID, Condition: condition, State: state, CommittedRange: state.Membership.Range}},
	}
}

// newErasedReport returns the member's server after an empty disk has joined.
func newErasedReport(member keyspace.Replica) ServerReport {
	return ServerReport{Address: member.Address, NodeID: member.NodeID + 100, Process: 1}
}

// The survivor may be an old copy from before the lost voter's replacement, whoever starts the run.
func TestOperatorNeedsEveryServerForALostVoterThatIsNotNamed(t *testing.T) {
	state := newState(dataShardID, replicaA, replicaB, replicaC)
	survey := &Survey{Servers: []ServerReport{newServerReport(replicaA, ConditionIntact, state), newErasedReport(replicaB), newServerReport(replicaC, ConditionIntact, state)}}
	_, err := NewPlan(dataShardID, survey, Authority{IsOperator: true, Named: []keyspace.NodeID{9}})
	require.ErrorIs(t, err, ErrNeedsDirectory)
	survey.Directory = &Directory{Servers: []Identity{{Address: "silent", NodeID: 8}}}
	_, err = NewPlan(dataShardID, survey, Authority{IsOperator: true, Named: []keyspace.NodeID{9}})
	require.ErrorIs(t, err, ErrSilentServers)
	_, err = NewPlan(dataShardID, survey, Authority{IsOperator: true, Named: []keyspace.NodeID{replicaB.NodeID}})
	require.NoError(t, err)
}

func TestJoinedEpochDoesNotHideTheMetadataGroupsNextReplicaID(t *testing.T) {
	state, erased := newState(keyspace.MetaShardID, replicaA, replicaB, replicaC), newErasedReport(replicaA)
	erased.MetadataEpoch = state.Membership.Epoch
	survey := &Survey{Servers: []ServerReport{erased, newServerReport(replicaB, ConditionIntact, state), newServerReport(replicaC, ConditionIntact, state)}}
	plan, err := NewPlan(keyspace.MetaShardID, survey, Authority{})
	require.NoError(t, err)
	assert.Equal(t, state.Membership.NextReplicaID, plan.Force.Membership.NextReplicaID)

	survey.Servers[0].MetadataEpoch++
	_, err = NewPlan(keyspace.MetaShardID, survey, Authority{})
	require.ErrorIs(t, err, ErrCommitsMissing)
}

// An earlier recovery may have made the learner a voter, without the damaged replica hearing of it.
func TestMetadataGroupWithADamagedVoterAwaitsItsLearners(t *testing.T) {
	committed, pending := newState(keyspace.MetaShardID, replicaA, replicaB, learnerC), newState(keyspace.MetaShardID, replicaA, replicaB)
	pending.Log.TermEnds, pending.Pending = []EntryID{{Index: 6, Term: 1}}, []keyspace.Descriptor{committed.Membership.Descriptor}
	pending.Pending[0].Epoch++
	for name, state := range map[string]State{"committed": committed, "pending": pending} {
		t.Run(name, func(t *testing.T) {
			survey := &Survey{Servers: []ServerReport{newServerReport(replicaA, ConditionIntact, state), newServerReport(replicaB, ConditionDamaged, state)}}
			_, err := NewPlan(keyspace.MetaShardID, survey, Authority{})
			require.Equal(t, &SilenceError{Addresses: []keyspace.Address{learnerC.Address}}, err)
			_, err = NewPlan(keyspace.MetaShardID, survey, Authority{IsOperator: true, Named: []keyspace.NodeID{learnerC.NodeID}})
			require.NoError(t, err)

			survey.Servers = append(survey.Servers, newServerReport(learnerC, ConditionIntact, state))
			_, err = NewPlan(keyspace.MetaShardID, survey, Authority{})
			require.NoError(t, err)
		})
	}
}

func TestCopiedLogKeepsASplitThatItsOwnerHasTruncated(t *testing.T) {
	intact, damaged := newState(dataShardID, replicaA, replicaB), newState(dataShardID, replicaA, replicaB)
	splitEntry, split := EntryID{Index: 6, Term: 1}, intact.Membership.Descriptor
	split.Epoch, split.Range = split.Epoch+1, parentRange
	intact.Log.TermEnds, intact.Pending = []EntryID{splitEntry}, []keyspace.Descriptor{split}
	damaged.Log, damaged.Commit = Log{Start: splitEntry, TermEnds: []EntryID{{Index: 8, Term: 2}}}, splitEntry
	survey := &Survey{Directory: &Directory{}, Servers: []ServerReport{newServerReport(replicaA, ConditionIntact, intact), newServerReport(replicaB, ConditionDamaged, damaged)}}
	plan, err := NewPlan(dataShardID, survey, Authority{})
	require.NoError(t, err)
	assert.Equal(t, replicaB, plan.Force.Source)
	assert.Equal(t, parentRange, plan.Force.Membership.Range)

	// With a further entry that the damaged log has replaced, the split could be either.
	survey.Servers[0].Replicas[0].Log.TermEnds = []EntryID{{Index: 7, Term: 1}}
	_, err = NewPlan(dataShardID, survey, Authority{})
	require.ErrorIs(t, err, ErrCommitsMissing)
}

func TestParentDoesNotTakeBackTheRangeOfItsChild(t *testing.T) {
	state := newState(dataShardID, replicaA, replicaB)
	survey := &Survey{Directory: &Directory{}, Servers: []ServerReport{newServerReport(replicaA, ConditionIntact, state), newServerReport(replicaB, ConditionDamaged, state)}}
	survey.Servers[0].HeldRanges, survey.Servers[1].HeldRanges = []HeldRange{{Range: wholeRange}}, []HeldRange{{Range: keyspace.Range{Start: 20, End: 30}}}
	_, err := NewPlan(dataShardID, survey, Authority{})
	require.NoError(t, err)

	survey.Servers[1].HeldRanges = []HeldRange{{Range: childRange}}
	_, err = NewPlan(dataShardID, survey, Authority{})
	require.ErrorIs(t, err, ErrCommitsMissing)

	survey.Directory.Shards = []keyspace.Descriptor{{ID: dataShardID + 1, Range: childRange, Epoch: 3}}
	plan, err := NewPlan(dataShardID, survey, Authority{IsOperator: true, AcceptsLoss: true})
	require.NoError(t, err)
	assert.Equal(t, parentRange, plan.Force.Membership.Range)
}

func TestForcedMembershipKeepsASupersededSplitOfItsLog(t *testing.T) {
	state := newState(dataShardID, replicaA, replicaB)
	split := state.Membership.Descriptor
	split.Epoch, split.Range = split.Epoch+1, parentRange
	state.Log.TermEnds, state.Pending = []EntryID{{Index: 6, Term: 1}}, []keyspace.Descriptor{split}
	state.Membership.Epoch, state.Membership.Entry = split.Epoch+1, EntryID{Index: 7, Term: 3}
	survey := &Survey{Directory: &Directory{}, Servers: []ServerReport{newServerReport(replicaA, ConditionIntact, state), newErasedReport(replicaB)}}
	plan, err := NewPlan(dataShardID, survey, Authority{IsOperator: true, AcceptsLoss: true, Named: []keyspace.NodeID{replicaB.NodeID}})
	require.NoError(t, err)
	assert.Equal(t, parentRange, plan.Force.Membership.Range)
}

func TestAcceptedLossContinuesFromALearnerWithANewerLog(t *testing.T) {
	voter, learner := newState(dataShardID, replicaA, replicaB, learnerC), newState(dataShardID, replicaA, replicaB, learnerC)
	learner.Log.TermEnds = []EntryID{{Index: 9, Term: 1}}
	survey := &Survey{Directory: &Directory{}, Servers: []ServerReport{
		newServerReport(replicaA, ConditionIntact, voter), newErasedReport(replicaB), newServerReport(learnerC, ConditionIntact, learner),
	}}
	authority := Authority{IsOperator: true, AcceptsLoss: true}
	plan, err := NewPlan(dataShardID, survey, authority)
	require.NoError(t, err)
	assert.Equal(t, replicaA, plan.Survivor.Replica, "the voter has every reported commit")

	survey.Servers[2].Replicas[0].Commit = EntryID{Index: 8, Term: 1}
	plan, err = NewPlan(dataShardID, survey, Authority{IsOperator: true})
	require.ErrorIs(t, err, ErrCommitsMissing)
	assert.Equal(t, learnerC, plan.Survivor.Replica, "the refusal shows what AcceptsLoss would do")

	for _, condition := range []Condition{ConditionIntact, ConditionDamaged} {
		survey.Servers[0].Replicas[0].Condition = condition
		plan, err = NewPlan(dataShardID, survey, authority)
		require.NoError(t, err)
		assert.Equal(t, learnerC, plan.Survivor.Replica)
		assert.Equal(t, uint64(10), plan.Force.Membership.Entry.Index)
		assert.True(t, plan.Force.Membership.HasVoter(learnerC.ID) && plan.Force.Membership.HasRemoved(replicaA.ID))
	}
}

// The survivor has heard of a split that its log lacks.
func TestAcceptedLossAwaitsTheServersThatMayHoldAChild(t *testing.T) {
	state := newState(dataShardID, replicaA, replicaB)
	survey := &Survey{Servers: []ServerReport{newServerReport(replicaA, ConditionIntact, state), newErasedReport(replicaB)}}
	heard := &survey.Servers[0].Replicas[0].Membership
	heard.Epoch, heard.Range, heard.Entry = heard.Epoch+1, parentRange, EntryID{Index: 7, Term: 1}
	authority := Authority{IsOperator: true, AcceptsLoss: true, Named: []keyspace.NodeID{replicaB.NodeID}}
	_, err := NewPlan(dataShardID, survey, authority)
	require.ErrorIs(t, err, ErrNeedsDirectory)

	for _, directory := range []*Directory{
		{Servers: []Identity{{replicaC.Address, replicaC.NodeID}}},
		{Shards: []keyspace.Descriptor{{ID: dataShardID + 1, Range: childRange, Epoch: 9, Replicas: []keyspace.Replica{replicaC}}}},
	} {
		survey.Directory = directory
		_, err = NewPlan(dataShardID, survey, authority)
		require.Equal(t, &SilenceError{Addresses: []keyspace.Address{replicaC.Address}}, err)
	}
}
