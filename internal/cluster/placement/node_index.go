package placement

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// NodeIndex holds nodes by their address.
type NodeIndex map[keyspace.Address]*Node

// IndexNodes points into nodes.
func IndexNodes(nodes []Node) NodeIndex {
	index := make(NodeIndex, len(nodes))
	for i := range nodes {
		index[nodes[i].Address] = &nodes[i]
	}
	return index
}

// FindFault applies Node.FindFault. A node that the index lacks does not answer.
func (index NodeIndex) FindFault(address keyspace.Address, voters []keyspace.Replica) string {
	return cmp.Or(index[address], &Node{}).FindFault(index.listNodes(voters))
}

func (index NodeIndex) listNodes(voters []keyspace.Replica) (voterNodes []*Node) {
	for _, voter := range voters {
		if node := index[voter.Address]; node != nil {
			voterNodes = append(voterNodes, node)
		}
	}
	return voterNodes
}

// ExplainMove says what the move of shard's member at source waits for.
func (index NodeIndex) ExplainMove(shard keyspace.Descriptor, leader, source keyspace.Address, lastStep Step) string {
	var reason string
	for _, member := range shard.Replicas {
		switch fault := index.FindFault(member.Address, shard.ListVoters()); {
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
		faults = append(faults, fmt.Sprintf("; %s %s", address, index.FindFault(address, shard.ListVoters())))
	}
	slices.Sort(faults)
	return "no other server can take a replica, so add or repair one" + strings.Join(faults, "")
}
