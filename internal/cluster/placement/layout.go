package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

// maxLayoutRounds bounds the planning for a new cluster. Only very uneven zones
// reach it, and the running cluster then continues.
const maxLayoutRounds = 500

// NewMetaDescriptor returns the metadata group of a new cluster. Its first voter
// is nodes[0]; the others spread over the zones and otherwise follow nodes' order.
func NewMetaDescriptor(nodes []Node) keyspace.Descriptor {
	remaining := slices.Clone(nodes)
	var voters []Node
	zoneCounts := map[string]int{}
	for len(remaining) > 0 && len(voters) < GetVoterCount(keyspace.MetaShardID, len(nodes), 0) {
		next := slices.MinFunc(remaining, func(a, b Node) int { return cmp.Compare(zoneCounts[a.Zone], zoneCounts[b.Zone]) })
		remaining = slices.DeleteFunc(remaining, func(node Node) bool { return node.ID == next.ID })
		voters = append(voters, next)
		zoneCounts[next.Zone]++
	}
	return newDescriptor(keyspace.MetaShardID, keyspace.Range{}, voters)
}

// NewLayout returns the data shards of a new cluster, with consecutive IDs and
// each leader first. Nodes form copysets of three across zones, so most have two
// Raft peers at any cluster size.
func NewLayout(nodes []Node, tables []TableSpec) []keyspace.Descriptor {
	cluster := Cluster{Nodes: orderByCopyset(nodes), Tables: tables, SplitSizeBytes: math.MaxInt64}
	for i := range cluster.Nodes {
		cluster.Nodes[i].Health = Stable
	}
	metaGroup := NewMetaDescriptor(nodes)
	cluster.Shards = []Shard{{Descriptor: metaGroup, Leader: metaGroup.Replicas[0].Address}}
	for _, spec := range tables {
		alike := slices.DeleteFunc(slices.Clone(tables), func(other TableSpec) bool { return other.ShardsPerNode != spec.ShardsPerNode })
		shardCount, keys := spec.getShardCount(len(nodes)), spec.Table.Range()
		getBoundary := func(index int) keyspace.Position {
			return keys.Start + (keys.End-keys.Start)*keyspace.Position(index)/keyspace.Position(shardCount)
		}
		for i := range shardCount {
			// The offset per table interleaves tables that have fewer shards than nodes.
			leaderIndex := (i*len(alike) + slices.Index(alike, spec)) * len(nodes) / (shardCount * len(alike))
			if len(nodes) >= minGatheringNodeCount {
				// Leaders gather where most start, so successive copysets start in different zones.
				copysetStart := leaderIndex - leaderIndex%ReplicationFactor
				leaderIndex = min(copysetStart+copysetStart/ReplicationFactor%ReplicationFactor, len(nodes)-1)
			}
			id := keyspace.MetaShardID + keyspace.ShardID(len(cluster.Shards))
			descriptor := newDescriptor(id, keyspace.Range{Start: getBoundary(i), End: getBoundary(i + 1)}, getCopyset(cluster.Nodes, leaderIndex))
			cluster.Shards = append(cluster.Shards, Shard{Descriptor: descriptor, Leader: descriptor.Replicas[0].Address})
		}
	}
	cluster.converge(maxLayoutRounds)

	descriptors := make([]keyspace.Descriptor, len(cluster.Shards)-1)
	for i, shard := range cluster.Shards[1:] {
		var members []Node
		for _, r := range shard.Replicas {
			members = append(members, Node{ID: r.NodeID, Address: r.Address})
		}
		leaderIndex := slices.IndexFunc(members, func(node Node) bool { return node.Address == shard.Leader })
		members[0], members[leaderIndex] = members[leaderIndex], members[0]
		descriptors[i] = newDescriptor(shard.ID, shard.Range, members)
	}
	return descriptors
}

func newDescriptor(id keyspace.ShardID, keys keyspace.Range, voters []Node) keyspace.Descriptor {
	descriptor := keyspace.Descriptor{ID: id, Range: keys, Epoch: 1, NextReplicaID: keyspace.ReplicaID(len(voters) + 1)}
	for i, node := range voters {
		descriptor.Replicas = append(descriptor.Replicas, keyspace.Replica{ID: keyspace.ReplicaID(i + 1), NodeID: node.ID, Address: node.Address})
	}
	return descriptor
}

// orderByCopyset orders nodes so that each three in a row come from the zones
// with the most nodes left.
func orderByCopyset(nodes []Node) []Node {
	var zones [][]Node
	for _, node := range nodes {
		index := slices.IndexFunc(zones, func(zone []Node) bool { return zone[0].Zone == node.Zone })
		if index < 0 {
			index, zones = len(zones), append(zones, nil)
		}
		zones[index] = append(zones[index], node)
	}
	ordered := make([]Node, 0, len(nodes))
	for len(ordered) < len(nodes) {
		slices.SortStableFunc(zones, func(a, b []Node) int { return cmp.Compare(len(b), len(a)) })
		for i := 0; i < min(ReplicationFactor, len(zones)) && len(zones[i]) > 0; i++ {
			ordered, zones[i] = append(ordered, zones[i][0]), zones[i][1:]
		}
	}
	return ordered
}

// getCopyset returns the members of a shard led by nodes[leaderIndex]. The last
// copyset also takes the one or two nodes left over, and rotates through them.
func getCopyset(nodes []Node, leaderIndex int) []Node {
	lastStart := max(len(nodes)/ReplicationFactor-1, 0) * ReplicationFactor
	start := min(leaderIndex-leaderIndex%ReplicationFactor, lastStart)
	copyset := nodes[start:]
	if start < lastStart {
		copyset = copyset[:ReplicationFactor]
	}
	members := make([]Node, min(ReplicationFactor, len(copyset)))
	for i := range members {
		members[i] = copyset[(leaderIndex-start+i)%len(copyset)]
	}
	return members
}

// converge applies plans as if every step succeeded at once, and reports whether
// it reached an empty plan. Past maxRounds it only completes the moves begun.
func (c *Cluster) converge(maxRounds int) bool {
	for round := 0; ; round++ {
		steps := Plan(*c)
		if len(steps) == 0 {
			return true
		}
		if round >= maxRounds {
			if steps = slices.DeleteFunc(steps, func(step Step) bool { return step.IsBalancing }); len(steps) == 0 {
				return false
			}
		}
		for _, step := range steps {
			c.applyStep(step)
		}
	}
}

func (c *Cluster) applyStep(step Step) {
	shard := &c.Shards[slices.IndexFunc(c.Shards, func(shard Shard) bool { return shard.ID == step.ShardID })]
	shard.Replicas = slices.Clone(shard.Replicas)
	index := slices.IndexFunc(shard.Replicas, func(r keyspace.Replica) bool { return r.NodeID == step.NodeID })
	switch step.Kind {
	case reconfig.AddLearner:
		shard.Replicas = append(shard.Replicas, keyspace.Replica{ID: shard.NextReplicaID, NodeID: step.NodeID, Address: step.Address, IsLearner: true})
		shard.NextReplicaID++
	case reconfig.Promote, reconfig.Demote:
		shard.Replicas[index].IsLearner = step.Kind == reconfig.Demote
	case reconfig.Replace:
		shard.Replicas[index].IsLearner = false
		replaced, _ := shard.FindMemberOnNode(step.ReplacedNodeID)
		c.applyStep(Step{Change: reconfig.Change{Kind: reconfig.Remove, ShardID: shard.ID, NodeID: replaced.NodeID, Address: replaced.Address}})
	case reconfig.Remove:
		shard.Replicas = slices.Delete(shard.Replicas, index, index+1)
		if shard.Leader == step.Address {
			shard.Leader = shard.Replicas[0].Address
		}
	case reconfig.TransferLeadership:
		shard.Leader = step.Address
	case reconfig.Split:
		shard.SizeBytes /= 2
		child := *shard
		child.ID = c.Shards[len(c.Shards)-1].ID + 1
		child.Range.Start, shard.Range.End = step.SplitPosition, step.SplitPosition
		c.Shards = append(c.Shards, child)
	}
}
