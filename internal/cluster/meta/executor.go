package meta

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

const (
	// planDelay gathers the reports that arrive together into one plan.
	planDelay = 50 * time.Millisecond
	// stepTimeoutHeartbeats is how many heartbeat intervals a step may take to show
	// its effect before the shard is planned again.
	stepTimeoutHeartbeats = 2
)

// executor sends the planner's steps to the shards' leaders. It expects no reply:
// a step applies only at its epoch, and its effect arrives in a heartbeat.
type executor struct {
	isPlanning, isRequested bool
	sent                    map[keyspace.ShardID]sentStep
	nextShardID             keyspace.ShardID
	stalls                  placement.StallDetector
}

type sentStep struct {
	placement.Step
	sentAt time.Duration
}

func (l *leader) requestPlan() {
	e := &l.executor
	e.isRequested = true
	if e.isPlanning {
		return
	}
	e.isPlanning = true
	l.group.Loop().After(planDelay, l.whileLeading(func() {
		e.isRequested = false
		cluster := l.observeCluster()
		if cluster.MustShrinkMetaGroup() {
			// The size is stored, so that neither a new leader nor a node's return makes the group grow through four voters.
			l.propose(command{MetaVoterCount: placement.ReplicationFactor})
		}
		var steps []placement.Step
		// Planning a large cluster takes milliseconds, which the oracle cannot spare.
		l.group.Loop().Background(func() { steps = placement.Plan(cluster) }, l.whileLeading(func() {
			l.executeSteps(steps)
			e.isPlanning = false
			if e.isRequested {
				l.requestPlan()
			}
		}))
	}))
}

// observeCluster is describeCluster with the stalls. It also updates the stall detector and the metrics.
func (l *leader) observeCluster() placement.Cluster {
	cluster := l.describeCluster()
	l.executor.stalls.MarkStalls(l.runtime.Now(), l.config.HeartbeatInterval, cluster)
	updateLeaderMetrics(cluster, l.state.SafePoint, len(l.listMissingRanges()))
	return cluster
}

func (l *leader) describeCluster() placement.Cluster {
	now := l.runtime.Now()
	cluster := placement.Cluster{
		Nodes: l.describeNodes(), Shards: make([]placement.Shard, len(l.state.Shards)),
		Tables: l.state.Tables, SplitSizeBytes: l.config.SplitSizeBytes, KeptMetaVoterCount: l.state.KeptMetaVoterCount,
	}
	for i := range l.state.Shards {
		record, shard := &l.state.Shards[i], &cluster.Shards[i]
		shard.Descriptor = record.Descriptor
		if led := l.findLeadership(record); led != nil && led.Descriptor.Epoch == record.Epoch {
			shard.Leader, shard.SizeBytes, shard.Lost, shard.Lagging = record.Leader, led.SizeBytes, led.Lost, led.Lagging
		}
		if sent, isSent := l.executor.sent[record.ID]; isSent {
			shard.IsChanging = sent.Epoch == record.Epoch && sent.Leader == record.Leader &&
				now-sent.sentAt < stepTimeoutHeartbeats*l.config.HeartbeatInterval
		}
	}
	return cluster
}

func (l *leader) executeSteps(steps []placement.Step) {
	if len(steps) == 0 {
		return
	}
	e, now := &l.executor, l.runtime.Now()
	for i := range steps {
		step := &steps[i]
		if step.Kind == reconfig.Split {
			_, term := l.group.Leader()
			step.ChildID = l.allocateShardID(term)
			l.propose(command{NextShardID: e.nextShardID})
		}
		if step.IsBalancing {
			l.limitRate(step, now)
		}
		previous := e.sent[step.ShardID]
		if previous.Kind != step.Kind || previous.Epoch != step.Epoch || previous.Address != step.Address {
			l.logger.Info("placement step", "kind", placement.GetStepName(step.Kind), "shard", step.ShardID, "epoch", step.Epoch, "target", step.Address)
		}
		if e.stalls.RecordStep(now, l.config.HeartbeatInterval, step.Change) {
			l.logger.Warn("a shard's leader does not add a replica; preferring other targets", "shard", step.ShardID, "leader", step.Leader, "target", step.Address)
		}
		e.sent[step.ShardID] = sentStep{Step: *step, sentAt: now}
	}
	// A child's ID must be durable before any shard uses it.
	l.group.Confirm(func() {
		for _, step := range steps {
			placementSteps.WithLabelValues(placement.GetStepName(step.Kind)).Inc()
			message := encode(request{ClusterID: l.clusterID, Change: &step.Change})
			l.server.config.Network.Send(step.Leader, transport.ChannelMetaRequest, message)
		}
	})
}

// limitRate keeps the step's nodes out of balancing for a while. A split pauses its
// shard, so it counts for more than a transfer, or a move, whose copying has its own limit.
func (l *leader) limitRate(step *placement.Step, now time.Duration) {
	delay := l.config.BalanceInterval
	if step.Kind != reconfig.Split {
		delay /= 4
		l.getSession(step.Address).nextBalancingAt = now + delay
	}
	for _, member := range l.state.FindShard(step.ShardID).Replicas {
		l.getSession(member.Address).nextBalancingAt = now + delay
	}
	l.group.Loop().After(delay, l.whileLeading(l.requestPlan))
}
