// Package placement decides where replicas and leaders go. It is pure: Plan maps
// a view of the cluster to the next steps, and remembers nothing. A move that
// takes several steps is continued from the shard's descriptor alone, so a new
// metadata leader finishes what its predecessor began.
//
// Keys are hashed, so a shard's load is taken to be the width of its range. Every
// balancing step improves, in this order, a shard's zone count, the sum of squared
// loads in one table, or the sum of squared counts. A large cluster instead gathers its leaders on
// fewer nodes, which raises that sum up to a limit. Balancing therefore ends.
package placement

import (
	"math"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

const (
	// ReplicationFactor is the number of voters of a data shard.
	ReplicationFactor = 3
	// largeClusterNodeCount is the size from which the metadata group has largeMetaVoterCount voters.
	largeClusterNodeCount = 9
	largeMetaVoterCount   = 5
	// maxShardsForNodeCount caps the shards that a table gets for the node count
	// alone. That many carry millions of orders a second, and more would only shrink
	// the batches (journal/scale.md). Splits by size go beyond it.
	maxShardsForNodeCount = 96
)

// TableSpec says how finely a table is split.
type TableSpec struct {
	Table keyspace.Table
	// ShardsPerNode times the node count is the table's shard count in a small cluster, at least one.
	ShardsPerNode float64
}

func (t TableSpec) getShardCount(nodeCount int) int {
	count := max(int(math.Round(t.ShardsPerNode*float64(nodeCount))), 1)
	if count >= minGatheringNodeCount {
		// Each copyset gets one shard of every busy table, and so an equal share of the data and of the load.
		count /= ReplicationFactor
	}
	return min(count, maxShardsForNodeCount)
}

// GetVoterCount returns the number of voters that a shard should have. keptMetaVoterCount is Cluster.KeptMetaVoterCount.
func GetVoterCount(id keyspace.ShardID, nodeCount, keptMetaVoterCount int) int {
	if id == keyspace.MetaShardID && (nodeCount >= largeClusterNodeCount || keptMetaVoterCount == largeMetaVoterCount) {
		return largeMetaVoterCount
	}
	return ReplicationFactor
}

// GetKeptMetaVoterCount returns the size that a metadata group of voterCount voters keeps on nodes after a decommission.
// It shrinks only if nodes cannot hold that many voters with a minority in each zone, because a shrinking group
// passes through four voters, which in three zones do not survive every zone's failure.
func GetKeptMetaVoterCount(voterCount int, nodes []Node) int {
	capacity, zoneCounts := 0, map[string]int{}
	for _, node := range nodes {
		if !node.IsDecommissioning && zoneCounts[node.Zone] < voterCount/2 {
			zoneCounts[node.Zone]++
			capacity++
		}
	}
	if capacity < voterCount {
		return ReplicationFactor
	}
	return voterCount
}

// MustShrinkMetaGroup reports whether so many nodes have failed that the others cannot hold c.KeptMetaVoterCount voters.
// Without a spare, the demotion of a failed voter would leave the group at four.
func (c *Cluster) MustShrinkMetaGroup() bool {
	if c.KeptMetaVoterCount <= ReplicationFactor {
		return false
	}
	remaining := slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool { return node.mustBeReplaced() })
	return GetKeptMetaVoterCount(c.KeptMetaVoterCount, remaining) < c.KeptMetaVoterCount
}

// Health is how far a node can be relied on. Higher is better.
type Health uint8

const (
	// Dead nodes have been silent for so long that their replicas are rebuilt.
	Dead Health = iota
	// Down nodes are silent, and expected back.
	Down
	// Live nodes send heartbeats. They receive replicas only for repairs.
	Live
	// Stable nodes have been ready for a while, and take part in balancing.
	Stable
)

// Node is the current identity at one address.
type Node struct {
	ID                keyspace.NodeID
	Address           keyspace.Address
	Zone              string
	Health            Health
	IsDecommissioning bool
	// IsRateLimited excludes a node from balancing because it recently took part.
	IsRateLimited bool
	// IsInBackoff marks a node that is degraded, or recently was. It gets leaderships only while
	// the other voters are overloaded, and takes over no faster node's replica merely for load.
	IsInBackoff bool
	// IsSilent marks a degraded node that does not answer most of its observers.
	IsDegraded, IsSilent bool
	CPUPercent           health.CPUPercent
	// StolenCPUPercent is the part of the machine's cores that its host has recently withheld.
	StolenCPUPercent health.CPUPercent
	HasDiskFault     bool
	// HasFailedDisk reports a disk fault that has prevented writes for the dead node delay. The node's voters are replaced, like a dead one's.
	HasFailedDisk bool
	// HasDamagedReplica reports a replica that is corrupt, or in which scrubbing has found damage.
	HasDamagedReplica bool
	// UsableBytes is the disk space that new replicas may take, or nil if that is unknown.
	UsableBytes *int64
	// SilentPeers share a shard with the node, and their heartbeats do not reach it.
	SilentPeers []keyspace.Address
	// StalledAt is when a new replica on the node last made no progress, or zero if that was not recently.
	StalledAt time.Duration
}

// Shard is a descriptor with its leader's report.
type Shard struct {
	keyspace.Descriptor
	// Leader is empty if no live leader has reported this epoch.
	Leader    keyspace.Address
	SizeBytes int64
	// Lost members never return. Lagging members are unreachable or behind.
	Lost, Lagging []keyspace.ReplicaID
	// Stalled are the lagging learners that are not expected to catch up.
	Stalled []keyspace.ReplicaID
	// StalledTargets are the nodes on which the leader has repeatedly failed to add a learner.
	StalledTargets []keyspace.NodeID
	// IsChanging reports a step that has been sent and has not shown its effect.
	IsChanging bool
}

// Cluster is the input of Plan.
type Cluster struct {
	Nodes  []Node
	Shards []Shard
	Tables []TableSpec
	// SplitSizeBytes is the size above which a shard splits.
	SplitSizeBytes int64
	// KeptMetaVoterCount is the result of GetKeptMetaVoterCount at the last decommission, or zero. It falls to three after MustShrinkMetaGroup.
	KeptMetaVoterCount int
}

// Step is a change and the node that must run it. The ChildID of a split is left
// to the caller.
type Step struct {
	reconfig.Change
	Leader keyspace.Address
	// IsBalancing marks the first step of optional work, which the caller paces.
	IsBalancing bool
}

var stepNames = map[reconfig.ChangeKind]string{
	reconfig.AddLearner: "add_learner", reconfig.Promote: "promote", reconfig.Demote: "demote",
	reconfig.Remove: "remove", reconfig.TransferLeadership: "transfer_leadership", reconfig.Split: "split",
	reconfig.Replace: "replace",
}

// GetStepName returns the name of kind in logs and metrics.
func GetStepName(kind reconfig.ChangeKind) string { return stepNames[kind] }
