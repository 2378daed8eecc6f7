package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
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
	require.ErrorContains(t, both.resolveAddresses(survey), "correct unknown if it is mistyped, or else repeat the command without that address")
}

// The second survey covers only the groups without a leader, so it lacks the membership that gave the declared server's identity.
func TestDeclaredSeedIsNotAwaitedByAGroupThatDoesNotListIt(t *testing.T) {
	declared := keyspace.Replica{ID: 4, NodeID: 4, Address: "declared"}
	state, erased := newState(keyspace.MetaShardID, replicaA, replicaB, replicaC), newErasedReport(replicaC)
	erased.Seeds = []keyspace.Address{declared.Address}
	second := &Survey{
		Servers:  []ServerReport{newServerReport(replicaA, ConditionIntact, state), newServerReport(replicaB, ConditionIntact, state), erased},
		Failures: map[keyspace.Address]error{declared.Address: ErrSilentServers},
	}
	_, err := NewPlan(keyspace.MetaShardID, second, Authority{IsOperator: true})
	require.ErrorIs(t, err, ErrSilentServers)

	other := keyspace.Replica{ID: 5, NodeID: 5, Address: "other"}
	first := &Survey{Servers: append(slices.Clone(second.Servers), newServerReport(other, ConditionIntact, newState(dataShardID, other, declared))), Failures: second.Failures}
	declaration := Declaration{Addresses: []keyspace.Address{declared.Address}}
	require.NoError(t, declaration.resolveAddresses(first))
	_, err = NewPlan(keyspace.MetaShardID, second, declaration.run.Authority)
	require.NoError(t, err)
}

func TestFormerMemberMayBeDeclaredAgain(t *testing.T) {
	obsolete, current := newState(dataShardID, replicaA, replicaB, replicaC), newState(dataShardID, replicaA, replicaB)
	current.Membership.Epoch++
	survey := &Survey{Directory: &Directory{}, Servers: []ServerReport{newServerReport(replicaA, ConditionIntact, current), newServerReport(replicaB, ConditionLost, obsolete)}}
	declaration := Declaration{Addresses: []keyspace.Address{replicaC.Address}}
	require.NoError(t, declaration.resolveAddresses(survey))
	require.Zero(t, declaration.run.Authority)
}

func TestAddressResolvesToAPendingMember(t *testing.T) {
	state := newState(dataShardID, replicaA, replicaB)
	obsolete, pending := newState(dataShardID, replicaA, replicaB, replicaD).Membership.Descriptor, newState(dataShardID, replicaA, replicaB, learnerC).Membership.Descriptor
	pending.Epoch++
	state.Pending = []keyspace.Descriptor{obsolete, pending}
	for _, condition := range []Condition{ConditionIntact, ConditionLost} {
		declaration := Declaration{Addresses: []keyspace.Address{learnerC.Address, replicaD.Address}}
		require.NoError(t, declaration.resolveAddresses(&Survey{Directory: &Directory{}, Servers: []ServerReport{newServerReport(replicaA, condition, state)}}))
		require.Equal(t, []keyspace.NodeID{learnerC.NodeID}, declaration.run.Authority.Named)
	}
}

func TestDirectoryResolvesOnlyAddressesThatHaveNeverAnswered(t *testing.T) {
	survivor := newServerReport(replicaA, ConditionIntact, newState(keyspace.MetaShardID, replicaA, replicaB))
	erased := newErasedReport(replicaB)
	declaration := Declaration{Addresses: []keyspace.Address{replicaB.Address, replicaD.Address}}
	require.NoError(t, declaration.resolveAddresses(&Survey{Servers: []ServerReport{survivor}}))
	declaration.resolveRemainingAddresses(&Survey{Servers: []ServerReport{survivor, erased}})
	directory := &Directory{Servers: []Identity{{erased.Address, erased.NodeID}, {replicaD.Address, replicaD.NodeID}, {replicaE.Address, replicaE.NodeID}}}
	declaration.resolveRemainingAddresses(&Survey{Servers: []ServerReport{survivor}, Directory: directory})
	require.Equal(t, []keyspace.NodeID{replicaB.NodeID, replicaD.NodeID}, declaration.run.Authority.Named)
}

// Only another shard's obsolete membership lists the silent server, which may have become a voter of the metadata group.
func TestAcceptedLossOfTheDirectoryAwaitsEveryServerThatIsNotNamed(t *testing.T) {
	survivor := newServerReport(replicaA, ConditionIntact, newState(keyspace.MetaShardID, replicaA, replicaB, replicaC))
	obsolete, current := newState(dataShardID, replicaA, replicaD), newState(dataShardID, replicaA, replicaE)
	current.Membership.Epoch++
	survivor.Replicas = append(survivor.Replicas, newServerReport(replicaA, ConditionLost, obsolete).Replicas...)
	survey := &Survey{
		Servers:  []ServerReport{survivor, newErasedReport(replicaB), newErasedReport(replicaC), newServerReport(replicaE, ConditionIntact, current)},
		Failures: map[keyspace.Address]error{replicaD.Address: ErrSilentServers},
	}
	declaration := Declaration{Addresses: []keyspace.Address{replicaD.Address}, run: Run{Authority: Authority{IsOperator: true, AcceptsLoss: true}}}
	_, err := NewPlan(keyspace.MetaShardID, survey, declaration.run.Authority)
	require.Equal(t, &SilenceError{Addresses: declaration.Addresses, Cause: ErrSilentServers}, err)

	require.NoError(t, declaration.resolveAddresses(survey))
	_, err = NewPlan(keyspace.MetaShardID, survey, declaration.run.Authority)
	require.NoError(t, err)
}
