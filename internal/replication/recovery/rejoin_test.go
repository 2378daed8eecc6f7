package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A voter that a recovery has added reports an empty log, so the floor does not cover the split.
func TestChildOfASplitBeforeTheMembershipRejoins(t *testing.T) {
	state := newState(dataShardID, replicaA, replicaB)
	state.Log, state.Commit = Log{Start: EntryID{Index: 1, Term: 1}}, EntryID{Index: 1, Term: 1}
	var rejoin Rejoin
	require.True(t, rejoin.Receive(replicaB.ID, RejoinResponse{Sequence: rejoin.NextSequence(), Membership: state.Membership}, state))
	rejoin.Evaluate(replicaA.ID, state)
	require.Equal(t, StageRejoined, rejoin.Stage)

	assert.Equal(t, StageWaiting, rejoin.StartChild(EntryID{Index: 4, Term: 1}, EntryID{}).Stage)
	assert.Equal(t, StageRejoined, rejoin.StartChild(EntryID{Index: 6, Term: 1}, EntryID{}).Stage)
}
