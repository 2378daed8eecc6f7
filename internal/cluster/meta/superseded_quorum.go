package meta

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/directory"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
)

// supersedesQuorum reports whether reported has removed a majority of the voters that the directory lists for
// its keys, although these may still have intact replicas. Its leader may then run on a copy of the cluster (S28).
// A removal by the shard itself deletes those replicas, which ends the condition.
func (l *leader) supersedesQuorum(reported keyspace.Descriptor) bool {
	return slices.ContainsFunc(l.state.Shards, func(known directory.Record) bool {
		return (known.ID == reported.ID || known.Range.Overlaps(reported.Range)) && known.HasQuorum(func(voter keyspace.Replica) bool {
			member, _ := reported.FindMember(voter.ID)
			return member.NodeID != voter.NodeID && l.mayHoldReplica(known.ID, voter)
		})
	})
}

// mayHoldReplica is false once the member's node is dead or replaced, or has reported the replica as absent or corrupt.
func (l *leader) mayHoldReplica(shard keyspace.ShardID, member keyspace.Replica) bool {
	node := l.state.findNode(member.Address)
	if node == nil || node.ID != member.NodeID || l.getHealth(*node) == placement.Dead {
		return false
	}
	s := l.getSession(node.Address)
	hosted := s.findReplica(shard)
	return s.reportVersion == 0 || hosted != nil && hosted.ReplicaID == member.ID && !hosted.IsCorrupt
}
