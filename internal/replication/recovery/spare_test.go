package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestSpareHasAWorkingDiskAndLinkUnlessTheMetadataGroupWouldLeaveItsServers(t *testing.T) {
	for name, injectFault := range map[string]func(survivor, spare *ServerReport){
		"disk":                   func(_, spare *ServerReport) { spare.HasDiskFault = true },
		"link to the survivor":   func(survivor, spare *ServerReport) { survivor.SilentPeers = []keyspace.Address{spare.Address} },
		"link from the survivor": func(survivor, spare *ServerReport) { spare.SilentPeers = []keyspace.Address{survivor.Address} },
	} {
		for _, test := range []struct {
			shard    keyspace.ShardID
			voters   []keyspace.Replica
			expected keyspace.Replica
		}{
			{dataShardID, []keyspace.Replica{replicaA, replicaB}, replicaC},
			{keyspace.MetaShardID, []keyspace.Replica{replicaA, replicaB}, replicaB},
			{keyspace.MetaShardID, []keyspace.Replica{replicaA, replicaB, replicaD}, replicaD},
		} {
			survey := &Survey{Directory: &Directory{}, Servers: []ServerReport{
				newServerReport(replicaA, ConditionIntact, newState(test.shard, test.voters...)), newErasedReport(replicaB), newErasedReport(replicaC), newErasedReport(replicaD),
			}}
			injectFault(&survey.Servers[0], &survey.Servers[1])
			plan, err := NewPlan(test.shard, survey, Authority{IsOperator: true, AcceptsLoss: true})
			require.NoError(t, err)
			require.Equal(t, []keyspace.Address{replicaA.Address, test.expected.Address}, keyspace.ListAddresses(plan.Force.Membership.Replicas), "%s: %+v", name, test)
		}
	}
}
