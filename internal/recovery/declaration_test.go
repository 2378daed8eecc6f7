package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

func TestUnknownAddressDoesNotBlockRecoveryOfTheDirectory(t *testing.T) {
	report := ReplicaReport{ID: 1, Condition: ConditionIntact}
	report.Membership.Descriptor = keyspace.Descriptor{ID: keyspace.MetaShardID, Epoch: 2, Replicas: []keyspace.Replica{
		{ID: 1, NodeID: 11, Address: "survivor"}, {ID: 2, NodeID: 12, Address: "dead"},
	}}
	survey := &Survey{Servers: []ServerReport{{Address: "survivor", NodeID: 11, Replicas: []ReplicaReport{report}}}}
	both := Declaration{Addresses: []keyspace.Address{"unknown", "dead"}}
	require.NoError(t, both.resolveAddresses(survey))
	require.Equal(t, []Identity{{"dead", 12}}, both.progress.Named)

	onlyUnknown := Declaration{Addresses: []keyspace.Address{"unknown"}}
	require.ErrorIs(t, onlyUnknown.resolveAddresses(survey), ErrInvalidDeclaration)
	survey.Directory = &Directory{}
	require.ErrorIs(t, both.resolveAddresses(survey), ErrInvalidDeclaration)
}
