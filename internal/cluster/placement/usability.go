package placement

import (
	"fmt"
	"slices"
)

// FindFault returns why a shard whose voters are on voterNodes cannot rely on the node, as the predicate of a
// sentence, or an empty string. Placement, check-stop and the progress of a decommission share this definition.
// A shard's leader applies the same conditions to each step, as far as its own heartbeats show them.
func (n *Node) FindFault(voterNodes []*Node) string {
	if n.Health < Live {
		return "does not answer"
	}
	if n.HasDiskFault {
		return "has a full or faulty disk"
	}
	for _, other := range voterNodes {
		if other.isStaying() && !n.hasLinkTo(other) {
			return fmt.Sprintf("has no working link to %s", other.Address)
		}
	}
	return ""
}

// CanRepair reports whether the node will do as a repair's last resort. It may lack links to
// some voters, provided that one which stays reaches every member, and so can lead.
func (n *Node) CanRepair(voterNodes []*Node) bool {
	return n.FindFault(voterNodes) == "" || n.FindFault(nil) == "" && slices.ContainsFunc(voterNodes, func(voter *Node) bool {
		return voter.canLeadRepair(voterNodes, n)
	})
}

func (n *Node) canLeadRepair(voterNodes []*Node, spare *Node) bool {
	return n.isStaying() && n.FindFault(voterNodes) == "" && n.hasLinkTo(spare)
}

func (n *Node) isStaying() bool { return n.Health >= Live && !n.IsDecommissioning }

// hasLinkTo is also true of nodes that share no shard, and so know nothing of their link.
func (n *Node) hasLinkTo(other *Node) bool {
	return !slices.Contains(n.SilentPeers, other.Address) && !slices.Contains(other.SilentPeers, n.Address)
}

func (s *shardState) canUse(node *nodeState) bool { return node.FindFault(s.voterNodes) == "" }

// canMoveTo is stricter than canUse, because a move is optional.
func (s *shardState) canMoveTo(node *nodeState) bool {
	return node.Health == Stable && !node.IsDecommissioning && node.StalledAt == 0 && s.canUse(node)
}
