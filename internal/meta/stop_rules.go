package meta

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/recovery"
)

// StopObstacle is a reason why a stop could leave a shard unavailable.
type StopObstacle struct {
	Shard  keyspace.ShardID
	Reason string
}

// inspection is a server's present state. A heartbeat's may be seconds old.
type inspection struct {
	NodeID keyspace.NodeID
	// UnreadyReason is the body of a failing /readyz.
	UnreadyReason string `json:",omitzero"`
	Report        nodeReport
}

// stopCheck is what the servers have said about a stop.
type stopCheck struct {
	stopping []keyspace.Address
	survey   *recovery.Survey
	// inspections were taken after the survey, which silent servers may have prolonged.
	inspections map[keyspace.Address]inspection
}

// listObstacles returns nothing only if every shard stays available while the
// servers stop and restart.
func (c stopCheck) listObstacles() (obstacles []StopObstacle) {
	if c.survey.Directory == nil {
		obstacles = append(obstacles, StopObstacle{keyspace.MetaShardID, "no leader lists the cluster's nodes and shards"})
	}
	for _, shard := range c.survey.ListShards() {
		for _, reason := range c.checkShard(shard) {
			obstacles = append(obstacles, StopObstacle{shard, reason})
		}
	}
	return obstacles
}

func (c stopCheck) isStopping(member keyspace.Replica) bool {
	return slices.Contains(c.stopping, member.Address)
}

func (c stopCheck) checkShard(shard keyspace.ShardID) (reasons []string) {
	membership := c.survey.FindMembership(shard)
	address, confirmed := c.findLeader(shard)
	if confirmed == nil {
		reasons = []string{"no leader"}
		for _, voter := range membership.ListVoters() {
			if c.survey.Failures[voter.Address] != nil {
				reasons = append(reasons, fmt.Sprintf("the voter at %s does not answer", voter.Address))
			}
		}
		return reasons
	}
	led := c.inspections[address].Report.findLeadership(shard)
	if led == nil || led.Term != confirmed.Term {
		return []string{fmt.Sprintf("the leadership of %s has just ended", address)}
	}
	// A change that the survey shows may have been applied since.
	unapplied := slices.DeleteFunc(append([]keyspace.Descriptor{membership.Descriptor}, confirmed.Pending...), func(d keyspace.Descriptor) bool {
		return d.Epoch <= led.Descriptor.Epoch
	})
	// A stopping learner counts too, since it may be promoted before it stops.
	isAffected := func(d keyspace.Descriptor) bool { return slices.ContainsFunc(d.Replicas, c.isStopping) }
	if !isAffected(led.Descriptor) && !slices.ContainsFunc(unapplied, isAffected) {
		return nil
	}
	if len(unapplied) > 0 {
		// An uncommitted demotion needs both other voters (S26).
		reasons = append(reasons, fmt.Sprintf("the leader at %s is changing the members", address))
	}
	return append(reasons, c.checkVoters(led)...)
}

func (c stopCheck) checkVoters(led *leadershipReport) (reasons []string) {
	voters := led.Descriptor.ListVoters()
	remaining := slices.DeleteFunc(slices.Clone(voters), c.isStopping)
	if len(remaining) < len(voters) && 2*len(remaining) <= len(voters) {
		reason := fmt.Sprintf("%d of %d voters would remain", len(remaining), len(voters))
		if learners := slices.DeleteFunc(slices.Clone(led.Descriptor.Replicas), func(r keyspace.Replica) bool { return !r.IsLearner }); len(learners) > 0 {
			reason += fmt.Sprintf(", and the replicas at %v do not vote yet", keyspace.ListAddresses(learners))
		}
		reasons = append(reasons, reason)
	}
	// A majority is not enough, because a restarted voter waits for every other one (S15).
	for _, voter := range remaining {
		if fault := c.findFault(voter, led); fault != "" {
			reasons = append(reasons, fmt.Sprintf("the voter at %s %s", voter.Address, fault))
		}
	}
	return reasons
}

// findLeader returns the replica whose leadership a quorum has confirmed in the newest term, or nil.
func (c stopCheck) findLeader(shard keyspace.ShardID) (address keyspace.Address, leader *recovery.ReplicaReport) {
	for _, server := range c.survey.Servers {
		for _, report := range server.Replicas {
			if report.Membership.ID == shard && report.IsLeading && (leader == nil || report.Term > leader.Term) {
				address, leader = server.Address, &report
			}
		}
	}
	return address, leader
}

// findFault returns why the shard cannot rely on voter, or an empty string.
func (c stopCheck) findFault(voter keyspace.Replica, led *leadershipReport) string {
	inspected, isInspected := c.inspections[voter.Address]
	isHosted := slices.ContainsFunc(inspected.Report.Replicas, func(r replicaReport) bool {
		return r.ShardID == led.Descriptor.ID && r.ReplicaID == voter.ID
	})
	switch {
	case !isInspected:
		return "does not answer"
	case inspected.NodeID != voter.NodeID || !isHosted || slices.Contains(led.Lost, voter.ID):
		return "is lost, and waits to be rebuilt"
	case inspected.UnreadyReason != "":
		return "is not ready: " + inspected.UnreadyReason
	case slices.Contains(led.Lagging, voter.ID):
		return "lags behind the leader"
	default:
		return ""
	}
}

// findLeadership returns nil unless the node leads shard.
func (r nodeReport) findLeadership(shard keyspace.ShardID) *leadershipReport {
	if index := slices.IndexFunc(r.Replicas, func(hosted replicaReport) bool { return hosted.ShardID == shard }); index >= 0 {
		return r.Replicas[index].Leadership
	}
	return nil
}
