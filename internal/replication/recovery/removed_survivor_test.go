package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// An accepted loss has replaced A and C by B and a spare on server a. B's disk is erased, and only C has heard of it.
func newRemovedSurvivorSurvey() (survey *Survey, forced State) {
	forced = newState(keyspace.MetaShardID, replicaB, keyspace.Replica{ID: 4, NodeID: replicaA.NodeID, Address: replicaA.Address})
	forced.Membership.Epoch, forced.Membership.NextReplicaID, forced.Membership.Entry = 3, 5, EntryID{Index: 6, Term: 2 + keyspace.UnseenTermCount}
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

// A has been removed at index 6, and B and C, which have one more entry, are damaged.
func newReturnedDiskSurvey(shard keyspace.ShardID) *Survey {
	own, current := newState(shard, replicaA, replicaB, replicaC), newState(shard, replicaB, replicaC)
	current.Membership.Epoch, current.Membership.Entry = 3, EntryID{Index: 6, Term: 1}
	current.Commit = EntryID{Index: 7, Term: 1}
	current.Log.TermEnds = []EntryID{current.Commit}
	returned := newServerReport(replicaA, ConditionLost, State{Membership: current.Membership})
	returned.Replicas[0].Excluded = &own
	return &Survey{Directory: &Directory{}, Servers: []ServerReport{
		returned, newServerReport(replicaB, ConditionDamaged, current), newServerReport(replicaC, ConditionDamaged, current),
	}}
}

func TestRemovedReplicaSurvivesOnlyWithEveryCommit(t *testing.T) {
	changeReports := func(change func(*ReplicaReport)) func(*Survey) {
		return func(survey *Survey) {
			for _, server := range survey.Servers {
				change(&server.Replicas[0])
			}
		}
	}
	for name, test := range map[string]struct {
		shard    keyspace.ShardID
		change   func(*Survey)
		expected error
	}{
		"it can copy the log": {dataShardID, func(*Survey) {}, nil},
		"the metadata group":  {keyspace.MetaShardID, func(*Survey) {}, ErrCommitsMissing},
		"truncated logs": {
			dataShardID, changeReports(func(r *ReplicaReport) { r.Log.Start = r.Membership.Entry }), ErrCommitsMissing,
		},
		"a split in the logs": {
			dataShardID, changeReports(func(r *ReplicaReport) { r.Membership.Range = parentRange }), ErrCommitsMissing,
		},
		"a later recorded commit": {
			dataShardID, func(s *Survey) { s.Directory.Commits = CommitRecords{dataShardID: {Index: 8, Term: 1}} }, ErrCommitsMissing,
		},
	} {
		survey := newReturnedDiskSurvey(test.shard)
		test.change(survey)
		plan, err := NewPlan(test.shard, survey, Authority{})
		require.ErrorIs(t, err, test.expected, name)
		require.Equal(t, replicaA, plan.Survivor.Replica, name)

		plan, err = NewPlan(test.shard, survey, Authority{IsOperator: true, AcceptsLoss: true})
		require.NoError(t, err, name)
		require.Equal(t, replicaA, plan.Force.Membership.Replicas[0], name)
	}
}

func TestMemberWithAStorePrecedesARemovedReplica(t *testing.T) {
	survey := newReturnedDiskSurvey(dataShardID)
	survey.Servers[1].Replicas[0].Condition = ConditionRepaired
	plan, err := NewPlan(dataShardID, survey, Authority{})
	require.NoError(t, err)
	require.Equal(t, replicaB, plan.Survivor.Replica)
	require.Len(t, plan.Members, 3, "the removed replica must be stopped too")
	require.True(t, plan.Force.Membership.HasRemoved(replicaA.ID))
}

// The removal follows a split that the returned disk lacks, so its store also has the child's keys.
func TestExcludedReplicaCountsAsAStoreOfItsOwnRange(t *testing.T) {
	survey := newReturnedDiskSurvey(dataShardID)
	report := &survey.Servers[0].Replicas[0]
	report.Membership.Range, report.Excluded.Membership.Range = parentRange, parentRange
	keys, hasStore := report.getStoredRange()
	require.True(t, hasStore)
	require.Equal(t, wholeRange, keys)
	require.True(t, survey.mayHaveStore(dataShardID))
}

// A has been removed at index 9. B has a store and has heard of the later membership of epoch 4, and C is declared lost.
func TestAcceptedLossPrefersARemovedReplicaOnlyForItsCommits(t *testing.T) {
	const laterTerm = 2 + keyspace.UnseenTermCount
	removedCommit := EntryID{Index: 8, Term: 1}
	for name, test := range map[string]struct {
		memberLog, history []EntryID
		expected           keyspace.Replica
	}{
		"the member lacks them": {nil, []EntryID{{Index: 12, Term: 1}}, replicaA},
		"the member has them":   {[]EntryID{removedCommit}, []EntryID{{Index: 12, Term: 1}}, replicaB},
		"a loss has given them up": {
			[]EntryID{{Index: 12, Term: laterTerm}}, []EntryID{{Index: 12, Term: laterTerm}}, replicaB,
		},
	} {
		own, current := newState(dataShardID, replicaA, replicaB, replicaC), newState(dataShardID, replicaB, replicaC)
		own.Commit, own.Log.TermEnds = removedCommit, []EntryID{removedCommit}
		current.Membership.Epoch, current.Membership.Entry = 3, EntryID{Index: 9, Term: 1}
		removed := newServerReport(replicaA, ConditionLost, State{Membership: current.Membership})
		removed.Replicas[0].Excluded = &own
		current.Membership.Epoch, current.Membership.Entry, current.Log.TermEnds = 4, test.history[0], test.memberLog
		member := newServerReport(replicaB, ConditionRepaired, current)
		member.Replicas[0].History = History{Log: Log{Start: current.Log.Start, TermEnds: test.history}}

		survey := &Survey{Directory: &Directory{}, Servers: []ServerReport{removed, member}}
		plan, err := NewPlan(dataShardID, survey, Authority{IsOperator: true, AcceptsLoss: true, Named: []keyspace.NodeID{replicaC.NodeID}})
		require.NoError(t, err, name)
		require.Equal(t, test.expected, plan.Survivor.Replica, name)
	}
}
