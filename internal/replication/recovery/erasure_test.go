package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestErasureAwaitsAPendingMembershipThatListsTheDisk(t *testing.T) {
	state, pending := newState(dataShardID, replicaA, replicaB), newState(dataShardID, replicaA, replicaB, learnerC).Membership.Descriptor
	directory := Directory{Shards: []keyspace.Descriptor{state.Membership.Descriptor}}
	require.True(t, AllowsErasure(newServerReport(replicaA, ConditionIntact, state), directory, learnerC.Address))
	pending.Epoch++
	state.Pending = []keyspace.Descriptor{pending}
	require.False(t, AllowsErasure(newServerReport(replicaA, ConditionIntact, state), directory, learnerC.Address))
}
