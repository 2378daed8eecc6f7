package placement

import (
	"fmt"
	"maps"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// ListBalanceWaits returns the reasons for which placement is not final. It is empty if every node and shard is
// healthy, and Plan has no step even without its rate limits.
func ListBalanceWaits(cluster Cluster) []string {
	counts, isMember := map[string]int{}, map[keyspace.Address]bool{}
	p := newPlanner(cluster)
	for _, shard := range p.shards {
		for _, member := range shard.Replicas {
			isMember[member.Address] = true
		}
		switch voterCount := len(shard.ListVoters()); {
		case shard.Leader == "":
			counts["shards without a leader"]++
		case shard.IsChanging || voterCount < len(shard.Replicas):
			counts["shards that are changing"]++
		case len(shard.Lagging) > 0:
			counts["shards with a replica that is behind"]++
		case voterCount < min(shard.expectedVoterCount, p.activeNodeCount):
			counts["shards with too few voters"]++
		}
	}
	var waits []string
	cluster.Nodes = slices.Clone(cluster.Nodes)
	isDistant := findDistantZones(cluster.Nodes)
	for i := range cluster.Nodes {
		node := &cluster.Nodes[i]
		node.IsRateLimited = false
		if reason := explainNodeWait(node, isMember[node.Address], isDistant[node.Zone]); reason != "" {
			waits = append(waits, fmt.Sprintf("node %s %s", node.Address, reason))
		}
	}
	for _, step := range Plan(cluster) {
		counts["next steps of kind "+GetStepName(step.Kind)]++
	}
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		waits = append(waits, fmt.Sprintf("%s: %d", reason, counts[reason]))
	}
	return waits
}

// findDistantZones returns the zones whose live nodes all answer but are degraded, which never ends if distance is the cause.
// It omits a zone with one such node, which looks the same as a slow server, and returns none if every zone is degraded.
func findDistantZones(nodes []Node) map[string]bool {
	degradedCounts, hasOtherNodes := map[string]int{}, map[string]bool{}
	for _, node := range nodes {
		if node.Health >= Live && node.IsDegraded && !node.IsSilent {
			degradedCounts[node.Zone]++
		} else if node.Health >= Live {
			hasOtherNodes[node.Zone] = true
		}
	}
	isDistant := map[string]bool{}
	for zone, count := range degradedCounts {
		isDistant[zone] = count > 1 && !hasOtherNodes[zone] && len(hasOtherNodes) > 0
	}
	return isDistant
}

// explainNodeWait returns why node is not healthy or is left out of balancing, or an empty string if it is neither, or Plan will never use it.
func explainNodeWait(node *Node, hasReplicas, isInDistantZone bool) string {
	switch {
	case !hasReplicas && (node.Health == Dead || node.IsDecommissioning):
		return ""
	case node.Health < Live:
		return "sends no heartbeats"
	case node.IsDecommissioning:
		return "is being decommissioned"
	case node.HasDiskFault:
		return "has a disk fault"
	case node.HasDamagedReplica:
		return "has damaged replicas"
	case node.Health == Live:
		return "is not ready, or has only just become ready"
	case node.IsInBackoff && !isInDistantZone:
		return "is degraded, or recently was"
	case len(node.SilentPeers) > 0:
		return fmt.Sprintf("gets no heartbeats from %v", node.SilentPeers)
	}
	return ""
}
