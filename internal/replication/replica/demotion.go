package replica

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// Every replica that restarts waits for every other voter (S15), but not for a learner. So a
// leader demotes a voter that is lost, silent or unreachable, without the metadata group (S26). Placement
// promotes it when it returns, or replaces it.

// hasFailingVoter reports whether demoteFailedVoter may soon have work.
func (r *replica) hasFailingVoter() bool {
	return slices.ContainsFunc(r.leadership.followers, func(f *follower) bool {
		status := r.host.peers.GetStatus(f.Replica)
		return !f.IsLearner && (r.goneReplicas[f.ID] || status.IsSilent || status.IsUnreachable)
	})
}

// demoteFailedVoter runs on a leader's retry timer.
func (r *replica) demoteFailedVoter() {
	if r.change != nil {
		return
	}
	// A new leader may have been cut off itself, and not have heard from a healthy voter yet.
	isSettled := r.host.clock.HasTimedOut(r.leadership.startTick)
	for _, f := range r.leadership.followers {
		if !f.IsLearner && (r.isLost(f.Replica) || isSettled && r.hasStoppedAnswering(f)) {
			change := reconfig.Change{Kind: reconfig.Demote, ShardID: r.shard, Epoch: r.appliedMembership.Epoch, NodeID: f.NodeID}
			r.beginChange(change, func(_ keyspace.Descriptor, err error) {
				if err == nil {
					pathVoterDemoted.Record()
				}
			})
			return
		}
	}
}

// hasStoppedAnswering reports whether the node of f has been silent for DemotionDelay, or has heard nothing from this one for as long.
// A follower that still acknowledges entries is only behind a slow link.
func (r *replica) hasStoppedAnswering(f *follower) bool {
	status, delayTicks := r.host.peers.GetStatus(f.Replica), r.host.clock.CountTicks(r.config.DemotionDelay)
	return status.SilentTicks > delayTicks || status.UnechoedTicks > delayTicks && r.isFollowerStalled(f)
}

// isFollowerStalled reports that the retry timer has run for FailureTimeout since f last acknowledged a new entry.
func (r *replica) isFollowerStalled(f *follower) bool {
	return time.Duration(f.stalledRetryCount)*r.config.getRetryInterval() > r.config.FailureTimeout
}

// isSendSuppressed reports whether this replica, as a leader or candidate, sends member id nothing.
func (r *replica) isSendSuppressed(id keyspace.ReplicaID) bool {
	return recovery.IsSendSuppressed(r.appliedMembership.Descriptor, r.logged, id)
}

// readLoggedDescriptor sets r.logged. It reports false if Raft has stopped.
func (r *replica) readLoggedDescriptor() bool {
	memberships, err := r.log.ListMemberships(r.applied.Index)
	if err != nil {
		r.handleStoreFailure(err)
		return false
	}
	if r.logged = r.appliedMembership.Descriptor; len(memberships) > 0 {
		r.logged = memberships[len(memberships)-1].Descriptor
	}
	return true
}
