package meta

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
)

type nodeIndex map[keyspace.Address]*placement.Node

func indexNodes(nodes []placement.Node) nodeIndex {
	index := make(nodeIndex, len(nodes))
	for i := range nodes {
		index[nodes[i].Address] = &nodes[i]
	}
	return index
}

// findFault applies placement.Node.FindFault. A node that the index lacks does not answer.
func (index nodeIndex) findFault(address keyspace.Address, voters []keyspace.Replica) string {
	return cmp.Or(index[address], &placement.Node{}).FindFault(index.listNodes(voters))
}

func (index nodeIndex) listNodes(voters []keyspace.Replica) (voterNodes []*placement.Node) {
	for _, voter := range voters {
		if node := index[voter.Address]; node != nil {
			voterNodes = append(voterNodes, node)
		}
	}
	return voterNodes
}

func (l *leader) describeNodes() []placement.Node {
	now := l.runtime.Now()
	// A report that names a node which has just returned may be older than the return.
	isRecent := func(address keyspace.Address) bool {
		s := l.sessions[address]
		return s == nil || now-s.liveSince < l.config.getLivenessTimeout()
	}
	nodes := make([]placement.Node, len(l.state.Nodes))
	for i, record := range l.state.Nodes {
		node, s := record.toPlacement(), l.getSession(record.Address)
		node.Health, node.IsInBackoff, node.IsRateLimited = l.getHealth(record), l.isInBackoff(record.Address), now < s.nextBalancingAt
		node.HasDiskFault, node.SilentPeers = s.report.HasDiskFault, slices.DeleteFunc(slices.Clone(s.report.SilentPeers), isRecent)
		nodes[i] = node
	}
	return nodes
}

// listDecommissionWaits says why the shards that have a member at address still have it.
func (l *leader) listDecommissionWaits(address keyspace.Address, nodes nodeIndex) (waits []string) {
	shardsByReason := map[string][]keyspace.ShardID{}
	for i := range l.state.Shards {
		if record := &l.state.Shards[i]; slices.Contains(keyspace.ListAddresses(record.Replicas), address) {
			reason := "no leader"
			if l.findLeadership(record) != nil {
				reason = nodes.explainMove(record.Descriptor, record.Leader, address, l.executor.sent[record.ID].Step)
			}
			shardsByReason[reason] = append(shardsByReason[reason], record.ID)
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(shardsByReason)) {
		waits = append(waits, fmt.Sprintf("shards %v: %s", shardsByReason[reason], reason))
	}
	return waits
}

// explainMove says what the move of shard's member at source waits for.
func (index nodeIndex) explainMove(shard keyspace.Descriptor, leader, source keyspace.Address, lastStep placement.Step) string {
	var reason string
	for _, member := range shard.Replicas {
		switch fault := index.findFault(member.Address, shard.ListVoters()); {
		case member.Address == source:
		case fault != "":
			return fmt.Sprintf("the member at %s %s", member.Address, fault)
		case member.IsLearner:
			reason = fmt.Sprintf("the replica at %s is catching up", member.Address)
		}
	}
	if reason != "" {
		return reason
	}
	// A leadership transfer keeps the epoch.
	if lastStep.Epoch == shard.Epoch && lastStep.Leader == leader && lastStep.Address != "" {
		return fmt.Sprintf("the leader at %s has yet to finish the step %s for %s", lastStep.Leader, stepNames[lastStep.Kind], lastStep.Address)
	}
	var faults []string
	for address, node := range index {
		if node.IsDecommissioning || slices.Contains(keyspace.ListAddresses(shard.Replicas), address) {
			continue
		}
		if node.CanRepair(index.listNodes(shard.ListVoters())) {
			return "queued behind other moves"
		}
		faults = append(faults, fmt.Sprintf("; %s %s", address, index.findFault(address, shard.ListVoters())))
	}
	slices.Sort(faults)
	return "no other server can take a replica, so add or repair one" + strings.Join(faults, "")
}
