package meta

import (
	"fmt"
	"maps"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
)

func (l *leader) describeNodes() []placement.Node {
	now := l.runtime.Now()
	// A report that names a node which has just returned may be older than the return.
	isRecent := func(address keyspace.Address) bool {
		s := l.sessions[address]
		return s == nil || now-s.liveSince < l.config.getLivenessTimeout()
	}
	nodes := make([]placement.Node, len(l.state.Nodes))
	for i, record := range l.state.Nodes {
		node, s := record.ToPlacement(), l.getSession(record.Address)
		node.Health, node.IsInBackoff, node.IsRateLimited = l.getHealth(record), l.isInBackoff(record.Address), now < s.nextBalancingAt
		node.HasDiskFault, node.SilentPeers = s.report.HasDiskFault, slices.DeleteFunc(slices.Clone(s.report.SilentPeers), isRecent)
		node.CPUPercent, node.StolenCPUPercent = s.report.Health.CPUPercent, s.report.Health.StolenCPUPercent
		node.HasDamagedReplica = slices.ContainsFunc(s.report.Replicas, ReplicaReport.hasDamage)
		node.UsableBytes, node.HasFailedDisk = s.report.UsableBytes, s.report.HasFailedDisk
		if node.IsInBackoff {
			node.IsDegraded, node.IsSilent = l.isDegraded(record.Address), l.isSilent(record.Address)
		}
		nodes[i] = node
	}
	return nodes
}

// listDecommissionWaits says why the shards that have a member at address still have it.
func (l *leader) listDecommissionWaits(address keyspace.Address, nodes placement.NodeIndex) (waits []string) {
	shardsByReason := map[string][]keyspace.ShardID{}
	for i := range l.state.Shards {
		if record := &l.state.Shards[i]; slices.Contains(keyspace.ListAddresses(record.Replicas), address) {
			reason := "no leader"
			if l.findLeadership(record) != nil {
				reason = nodes.ExplainMove(record.Descriptor, record.Leader, address, l.executor.sent[record.ID].Step)
			}
			shardsByReason[reason] = append(shardsByReason[reason], record.ID)
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(shardsByReason)) {
		waits = append(waits, fmt.Sprintf("shards %v: %s", shardsByReason[reason], reason))
	}
	return waits
}
