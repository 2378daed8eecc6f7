package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// An empty disk that sorts first knows the metadata group's epoch, but not its descriptor.
func TestMetadataEpochDoesNotResetTheNextReplicaID(t *testing.T) {
	entry := EntryID{Index: 1, Term: 1}
	membership := Membership{Entry: entry, Descriptor: keyspace.Descriptor{
		ID: keyspace.MetaShardID, Epoch: 1, NextReplicaID: 3,
		Replicas: []keyspace.Replica{{ID: 1, NodeID: 11, Address: "a"}, {ID: 2, NodeID: 12, Address: "b"}},
	}}
	survivor := ReplicaReport{ID: 2, Condition: ConditionIntact, State: State{Term: 1, Log: Log{Start: entry}, Commit: entry, Membership: membership}}
	plan, err := NewPlan(keyspace.MetaShardID, &Survey{Servers: []ServerReport{
		{Address: "a", NodeID: 13, Process: 1, MetadataEpoch: 1},
		{Address: "b", NodeID: 12, Process: 2, MetadataEpoch: 1, Replicas: []ReplicaReport{survivor}},
	}}, Authority{})
	require.NoError(t, err)
	require.Equal(t, []keyspace.Replica{membership.Replicas[1], {ID: 3, NodeID: 13, Address: "a"}}, plan.Force.Membership.Replicas)
	require.Equal(t, keyspace.ReplicaID(4), plan.Force.Membership.NextReplicaID)
}
