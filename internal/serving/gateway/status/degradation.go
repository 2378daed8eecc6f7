package status

import (
	"fmt"
	"maps"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/network/health"
)

// listDegradationWarnings names the degraded servers, and the bad links between healthy ones.
// ownSuspects are those of this gateway.
func listDegradationWarnings(cluster meta.Status, ownSuspects []health.Suspect) (warnings []warning) {
	isHealthy := map[keyspace.Address]bool{}
	for _, node := range cluster.Nodes {
		if isHealthy[node.Address] = node.IsLive && !node.IsDegraded; node.IsDegraded {
			warnings = append(warnings, newNodeWarning(runbook.NodeDegraded, string(node.Address),
				"is degraded: it answers much later than the others, so they take over its leaderships; check its network and its disk",
				"are degraded: they answer much later than the others, which take over their leaderships; check their networks and disks"))
		}
	}
	addLink := func(from string, to keyspace.Address) {
		if isHealthy[to] {
			warnings = append(warnings, warning{
				code:    runbook.LinkDegraded,
				text:    fmt.Sprintf("the link from %s to node %s is slow or broken", from, to),
				subject: fmt.Sprintf("from %s to node %s", from, to), cause: cause{noun: "the links", predicate: "are slow or broken"},
			})
		}
	}
	for _, node := range cluster.Nodes {
		for _, suspect := range node.Suspects {
			if isHealthy[node.Address] {
				addLink("node "+string(node.Address), suspect)
			}
		}
	}
	for _, suspect := range ownSuspects {
		addLink("this gateway", suspect.Address)
	}
	return warnings
}

// listZoneWarnings names the zones whose loss would stop a shard.
func listZoneWarnings(cluster meta.Status) (warnings []warning) {
	zones := map[keyspace.Address]string{}
	for _, node := range cluster.Nodes {
		zones[node.Address] = node.Zone
	}
	shardCounts := map[string]int{}
	for _, shard := range append([]meta.ShardStatus{{Route: cluster.Meta}}, cluster.Shards...) {
		if zone, isFound := meta.FindMajorityZone(shard.Descriptor, zones); isFound {
			shardCounts[zone]++
		}
	}
	const remedy = "keep live nodes in three zones"
	for _, zone := range slices.Sorted(maps.Keys(shardCounts)) {
		warnings = append(warnings, warning{
			code:    runbook.ZoneMajority,
			text:    fmt.Sprintf("zone %s holds the majority of %d shards, so its loss would stop them; %s", zone, shardCounts[zone], remedy),
			subject: zone, cause: cause{"zones", "each hold the majority of some shards, which their loss would stop", remedy},
		})
	}
	return warnings
}
