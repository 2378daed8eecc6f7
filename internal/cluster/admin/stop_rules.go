package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// StopBlocker is a reason why a stop could leave a shard unavailable.
type StopBlocker struct {
	Shard  keyspace.ShardID
	Reason string
}

// stopCheck is what the servers have said about a stop.
type stopCheck struct {
	stopping []keyspace.Address
	isZone   bool
	survey   *recovery.Survey
	// inspections were taken after the survey, which silent servers may have prolonged.
	inspections map[keyspace.Address]meta.Inspection
}

// listBlockers returns nothing only if every shard stays available while the
// servers stop and restart.
func (c stopCheck) listBlockers() (blockers []StopBlocker) {
	if c.survey.Directory == nil {
		blockers = append(blockers, StopBlocker{keyspace.MetaShardID, "no leader lists the cluster's nodes and shards"})
	}
	for _, shard := range c.survey.ListShards() {
		for _, reason := range c.checkShard(shard) {
			blockers = append(blockers, StopBlocker{shard, reason})
		}
	}
	return blockers
}

func (c stopCheck) isStopping(member keyspace.Replica) bool {
	return slices.Contains(c.stopping, member.Address)
}

// mayBeStopping also holds for a member that has not joined, because its zone is unknown.
func (c stopCheck) mayBeStopping(member keyspace.Replica) bool {
	isMember := func(server recovery.Identity) bool { return server.Address == member.Address }
	return c.isStopping(member) || c.isZone && c.survey.Directory != nil && !slices.ContainsFunc(c.survey.Directory.Servers, isMember)
}

func (c stopCheck) checkShard(shard keyspace.ShardID) (reasons []string) {
	membership := c.survey.FindMembership(shard)
	address, confirmed := c.findLeader(shard)
	if confirmed == nil {
		reasons = []string{"no leader"}
		for _, voter := range membership.ListVoters() {
			if c.survey.Failures[voter.Address] != nil {
				reasons[0] = "no leader among the servers that answer"
				reasons = append(reasons, fmt.Sprintf("the voter at %s does not answer", voter.Address))
			}
		}
		return reasons
	}
	led := c.inspections[address].Report.FindLeadership(shard)
	if led == nil || led.Term != confirmed.Term {
		return []string{fmt.Sprintf("the leadership of %s has just ended", address)}
	}
	// A change that the survey shows may have been applied since.
	unapplied := slices.DeleteFunc(append([]keyspace.Descriptor{membership.Descriptor}, confirmed.Pending...), func(d keyspace.Descriptor) bool {
		return d.Epoch <= led.Descriptor.Epoch
	})
	// A stopping learner counts too, since it may be promoted before it stops.
	isAffected := func(d keyspace.Descriptor) bool { return slices.ContainsFunc(d.Replicas, c.mayBeStopping) }
	if !isAffected(led.Descriptor) && !slices.ContainsFunc(unapplied, isAffected) {
		return c.checkDecommissions(led.Descriptor)
	}
	if len(unapplied) > 0 {
		// An uncommitted demotion needs both other voters (S26).
		reasons = append(reasons, fmt.Sprintf("the leader at %s is changing the members", address))
	}
	return slices.Concat(reasons, c.checkVoters(led), c.checkDecommissions(led.Descriptor))
}

// checkDecommissions refuses to stop several servers before a move that is due, since it may end on any of them.
func (c stopCheck) checkDecommissions(shard keyspace.Descriptor) (reasons []string) {
	for _, voter := range shard.ListVoters() {
		if len(c.stopping) > 1 && c.survey.Directory != nil && slices.Contains(c.survey.Directory.Decommissioning, voter.NodeID) {
			reasons = append(reasons, fmt.Sprintf("the voter at %s is being decommissioned", voter.Address))
		}
	}
	return reasons
}

func (c stopCheck) checkVoters(led *meta.LeadershipReport) (reasons []string) {
	voters := led.Descriptor.ListVoters()
	remaining := slices.DeleteFunc(slices.Clone(voters), c.isStopping)
	if len(remaining) < len(voters) && 2*len(remaining) <= len(voters) {
		reason := fmt.Sprintf("%d of %d voters would remain", len(remaining), len(voters))
		if learners := slices.DeleteFunc(slices.Clone(led.Descriptor.Replicas), func(r keyspace.Replica) bool { return !r.IsLearner }); len(learners) > 0 {
			reason += fmt.Sprintf(", and the replicas at %v do not vote yet", keyspace.ListAddresses(learners))
		}
		reasons = append(reasons, reason)
	} else if stopping := slices.DeleteFunc(slices.Clone(led.Descriptor.Replicas), func(r keyspace.Replica) bool { return !c.isStopping(r) }); len(stopping) >= len(remaining) {
		reasons = append(reasons, fmt.Sprintf("a move is unfinished, during which the replicas at %v may be %d of %d voters",
			keyspace.ListAddresses(stopping), len(stopping), len(stopping)+len(remaining)))
	}
	// A majority is not enough, because a restarted voter waits for every other one (S15).
	nodes := c.describeNodes(voters)
	for _, voter := range remaining {
		if fault := cmp.Or(c.findFault(voter, led), nodes.FindFault(voter.Address, voters), c.findSlowLink(voter, remaining)); fault != "" {
			reasons = append(reasons, fmt.Sprintf("the voter at %s %s", voter.Address, fault))
		} else if c.mayBeStopping(voter) {
			reasons = append(reasons, fmt.Sprintf("the voter at %s had not joined when the check began, and may be in the zone", voter.Address))
		}
	}
	return reasons
}

// findSlowLink describes a slow link from voter to another remaining voter that answers, or returns
// an empty string. The links of a stopping voter do not count, because it can rejoin across a slow one.
func (c stopCheck) findSlowLink(voter keyspace.Replica, remaining []keyspace.Replica) string {
	for _, other := range remaining {
		if _, isInspected := c.inspections[other.Address]; isInspected && slices.Contains(c.inspections[voter.Address].SlowPeers, other.Address) {
			return fmt.Sprintf("has a slow link to %s: a round trip takes %v or more", other.Address, health.SlowLinkDelay)
		}
	}
	return ""
}

// describeNodes leaves out the voters' servers that do not answer.
func (c stopCheck) describeNodes(voters []keyspace.Replica) placement.NodeIndex {
	nodes := placement.NodeIndex{}
	for _, voter := range voters {
		inspected, isInspected := c.inspections[voter.Address]
		if !isInspected {
			continue
		}
		nodes[voter.Address] = &placement.Node{Address: voter.Address, Health: placement.Live, HasDiskFault: inspected.Report.HasDiskFault, SilentPeers: inspected.Report.SilentPeers}
	}
	return nodes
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
func (c stopCheck) findFault(voter keyspace.Replica, led *meta.LeadershipReport) string {
	inspected, isInspected := c.inspections[voter.Address]
	index := slices.IndexFunc(inspected.Report.Replicas, func(r meta.ReplicaReport) bool {
		return r.ShardID == led.Descriptor.ID && r.ReplicaID == voter.ID
	})
	switch {
	case !isInspected:
		return "does not answer"
	case inspected.NodeID != voter.NodeID || index < 0 || slices.Contains(led.Lost, voter.ID):
		return "is lost, and waits to be rebuilt"
	case inspected.Report.Replicas[index].IsDamaged:
		return "has a damaged store, and waits to be rebuilt"
	case inspected.UnreadyReason != "":
		return "is not ready: " + inspected.UnreadyReason
	case slices.Contains(led.Lagging, voter.ID):
		return "lags behind the leader"
	default:
		return ""
	}
}
