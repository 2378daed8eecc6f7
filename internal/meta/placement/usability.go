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
		if other.Health >= Live && (slices.Contains(n.SilentPeers, other.Address) || slices.Contains(other.SilentPeers, n.Address)) {
			return fmt.Sprintf("has no working link to %s", other.Address)
		}
	}
	return ""
}

func (s *shardState) canUse(node *nodeState) bool { return node.FindFault(s.voterNodes) == "" }

// canMoveTo is stricter than canUse, because a move is optional.
func (s *shardState) canMoveTo(node *nodeState) bool {
	return node.Health == Stable && !node.IsDecommissioning && node.StalledAt == 0 && s.canUse(node)
}
