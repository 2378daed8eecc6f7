package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/network/health"
)

func TestWarningsBlameALinkOnlyBetweenHealthyNodes(t *testing.T) {
	warnings := listDegradationWarnings(meta.Status{Nodes: []meta.NodeStatus{
		{Address: "slow", IsLive: true, IsDegraded: true, Suspects: []keyspace.Address{"x"}},
		{Address: "down"},
		{Address: "x", IsLive: true, Suspects: []keyspace.Address{"down", "slow", "y"}},
		{Address: "y", IsLive: true},
	}}, []health.Suspect{{Address: "slow"}, {Address: "x"}})
	require.Len(t, warnings, 3)
	require.Contains(t, warnings[0].text, "node slow is degraded")
	require.Contains(t, warnings[1].text, "from node x to node y")
	require.Contains(t, warnings[2].text, "from this gateway to node x")
}

func TestWarningNamesAZoneWithAMajority(t *testing.T) {
	for zones, expectedCount := range map[string]int{"abca": 0, "aaaa": 0, "abbc": 1, "bbba": 1} {
		var cluster meta.Status
		for i, zone := range zones {
			address := keyspace.Address(zones[:i+1])
			cluster.Nodes = append(cluster.Nodes, meta.NodeStatus{Address: address, Zone: string(zone)})
			cluster.Meta.Replicas = append(cluster.Meta.Replicas, keyspace.Replica{Address: address, IsLearner: i == 3})
		}
		warnings := listZoneWarnings(cluster)
		require.Len(t, warnings, expectedCount, zones)
		for _, warning := range warnings {
			require.Contains(t, warning.text, "zone b holds the majority of 1 shards")
		}
	}
}

func TestWarningNamesRangesWithoutAShard(t *testing.T) {
	require.Empty(t, listRepairWarnings(meta.Status{}))
	missing := keyspace.Table(1).Range()
	warnings := listRepairWarnings(meta.Status{MissingRanges: []keyspace.Range{missing}})
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0].text, missing.String())
}

func TestUnlistedShardsRemedyPrecedesTheMissingRange(t *testing.T) {
	warnings := listRepairWarnings(meta.Status{
		MissingRanges:          []keyspace.Range{{Start: 1, End: 2}},
		UnlistedBlockingErrors: map[keyspace.ShardID]string{7: "the reason; the remedy"},
	})
	require.Len(t, warnings, 2)
	require.Equal(t, "shard 7 has no leader: the reason; the remedy", warnings[0].text)
}
