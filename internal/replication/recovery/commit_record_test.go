package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestDeclarationKeepsTheRecordedCommit(t *testing.T) {
	state := newState(dataShardID, replicaA, replicaB, replicaC)
	survey := &Survey{Servers: []ServerReport{
		newServerReport(replicaA, ConditionIntact, state), newServerReport(replicaB, ConditionIntact, state),
	}}
	authority := newOperator(replicaC)
	_, err := NewPlan(dataShardID, survey, authority)
	require.ErrorIs(t, err, ErrNeedsDirectory)

	survey.Directory = &Directory{Commits: CommitRecords{dataShardID: state.Commit}}
	_, err = NewPlan(dataShardID, survey, authority)
	require.NoError(t, err)

	// The record follows an earlier accepted loss, of which neither replica has heard.
	recorded := EntryID{Index: 6, Term: 3 * keyspace.UnseenTermCount}
	survey.Directory.Commits[dataShardID] = recorded
	_, err = NewPlan(dataShardID, survey, authority)
	require.ErrorIs(t, err, ErrCommitsMissing)

	authority.AcceptsLoss = true
	plan, err := NewPlan(dataShardID, survey, authority)
	require.NoError(t, err)
	require.True(t, plan.LacksKnownCommits)
	require.Greater(t, plan.Force.Membership.Entry.Term, recorded.Term)
}
