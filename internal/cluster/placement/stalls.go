package placement

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

// Each duration is in heartbeat intervals, and doubles with each stall up to maxStallDoublingCount
// times. A shard therefore ends up waiting long enough for the slowest of its candidates.
const (
	// A lagging learner has stalled once its node has had a fault for faultyLearnerHeartbeats,
	// or after laggingLearnerHeartbeats for any cause.
	faultyLearnerHeartbeats  = 10
	laggingLearnerHeartbeats = 600
	// avoidanceHeartbeats is how long a node is the last choice after a stall.
	avoidanceHeartbeats   = 30
	maxStallDoublingCount = 5
	// maxAdditionCount is how often a leader is asked to add one learner before that counts as a stall.
	maxAdditionCount = 3
)

// StallDetector remembers for the planner, which has no memory, which steps make no progress.
type StallDetector struct {
	shards map[keyspace.ShardID]*shardProgress
	nodes  map[keyspace.NodeID]nodeStalls
}

type shardProgress struct {
	// additionCounts has the requests at epoch to add a learner on each node, since the last leadership transfer.
	epoch          uint64
	additionCounts map[keyspace.NodeID]int
	learners       map[keyspace.ReplicaID]learnerProgress
	// stallCount is the number of learners that have stalled since the last promotion.
	stallCount int
}

type learnerProgress struct {
	laggingSince, faultlessAt time.Duration
	isStalled                 bool
}

type nodeStalls struct {
	count                   int
	stalledAt, avoidedUntil time.Duration
}

func (d *StallDetector) getShard(id keyspace.ShardID) *shardProgress {
	if d.shards == nil {
		d.shards, d.nodes = map[keyspace.ShardID]*shardProgress{}, map[keyspace.NodeID]nodeStalls{}
	}
	if d.shards[id] == nil {
		d.shards[id] = &shardProgress{}
	}
	return d.shards[id]
}

// RecordStep reports whether step is the first repetition that counts as a stall.
func (d *StallDetector) RecordStep(now, interval time.Duration, step reconfig.Change) (isNewStall bool) {
	shard := d.getShard(step.ShardID)
	if step.Kind == reconfig.Promote || step.Kind == reconfig.Replace {
		shard.stallCount = 0
	}
	if step.Kind == reconfig.TransferLeadership {
		clear(shard.additionCounts)
	}
	if step.Kind != reconfig.AddLearner {
		return false
	}
	if shard.epoch != step.Epoch {
		shard.epoch, shard.additionCounts = step.Epoch, map[keyspace.NodeID]int{}
	}
	if shard.additionCounts[step.NodeID]++; shard.additionCounts[step.NodeID] <= maxAdditionCount {
		return false
	}
	d.avoidNode(now, interval, step.NodeID)
	return shard.additionCounts[step.NodeID] == maxAdditionCount+1
}

func (d *StallDetector) avoidNode(now, interval time.Duration, id keyspace.NodeID) {
	node := d.nodes[id]
	if now >= node.avoidedUntil {
		node.count++
	}
	node.stalledAt, node.avoidedUntil = now, now+avoidanceHeartbeats*interval<<min(node.count-1, maxStallDoublingCount)
	d.nodes[id] = node
}

// MarkStalls sets Shard.Stalled, Shard.StalledTargets and Node.StalledAt. It must run at least once per interval.
func (d *StallDetector) MarkStalls(now, interval time.Duration, cluster Cluster) {
	nodes := IndexNodes(cluster.Nodes)
	for i := range cluster.Shards {
		// Without a leader's report, nothing is known of the learners.
		if shard := &cluster.Shards[i]; shard.Leader != "" {
			d.markLearners(now, interval, shard, nodes)
			shard.StalledTargets = d.getShard(shard.ID).listStalledTargets(shard.Epoch)
		}
	}
	for i := range cluster.Nodes {
		if stalls := d.nodes[cluster.Nodes[i].ID]; now < stalls.avoidedUntil {
			cluster.Nodes[i].StalledAt = stalls.stalledAt
		}
	}
}

func (p *shardProgress) listStalledTargets(epoch uint64) (targets []keyspace.NodeID) {
	for id, count := range p.additionCounts {
		if p.epoch == epoch && count > maxAdditionCount {
			targets = append(targets, id)
		}
	}
	slices.Sort(targets)
	return targets
}

func (d *StallDetector) markLearners(now, interval time.Duration, shard *Shard, nodes NodeIndex) {
	progress := d.getShard(shard.ID)
	former, unit := progress.learners, interval<<min(progress.stallCount, maxStallDoublingCount)
	progress.learners = map[keyspace.ReplicaID]learnerProgress{}
	for _, member := range shard.Replicas {
		// A node that is down has DeadNodeDelay to return.
		node := nodes[member.Address]
		if !member.IsLearner || !slices.Contains(shard.Lagging, member.ID) || node == nil || node.Health < Live {
			continue
		}
		learner, isKnown := former[member.ID]
		if !isKnown {
			learner.laggingSince = now
		}
		if !isKnown || nodes.FindFault(member.Address, shard.ListVoters()) == "" {
			learner.faultlessAt = now
		}
		if !learner.isStalled && (now-learner.faultlessAt > faultyLearnerHeartbeats*unit || now-learner.laggingSince > laggingLearnerHeartbeats*unit) {
			learner.isStalled = true
			progress.stallCount++
		}
		if progress.learners[member.ID] = learner; learner.isStalled {
			shard.Stalled = append(shard.Stalled, member.ID)
			d.avoidNode(now, interval, member.NodeID)
		}
	}
}
