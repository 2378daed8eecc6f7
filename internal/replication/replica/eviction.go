package replica

import (
	"math"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/health"
)

// A leader that package health finds degraded hands over to a follower that is not. A degraded
// one may never learn of it, or its transfer may be stuck behind its other messages, so its
// followers then replace it. Raft allows an election at any time, and no reply rests on a lease (S5).

const (
	// handoverTimeout is how long a degraded leader has to hand over by itself.
	handoverTimeout = 300 * time.Millisecond
	// minEvictionInterval leaves a group time to serve if the same leader wins again.
	minEvictionInterval = 3 * time.Second
	// preferredAttemptCount is the number of its own election timeouts that a voter awaits before it supports a degraded candidate.
	// The first backoffs are short, so fewer could end before another healthy voter has campaigned once.
	preferredAttemptCount = lastResortAttempt
)

var pathLeaderEvicted = coverage.NewPath("replica_degraded_leader_evicted")

// SetHealthView replaces the host's knowledge of degraded servers and links.
func (h *Host) SetHealthView(view health.View) {
	h.healthView.Store(&view)
	h.notifyReplicas((*replica).checkLeaderHealth)
}

// GetLogDelay returns how long a write to the Raft log takes now.
func (h *Host) GetLogDelay() time.Duration {
	return max(h.log.GetHealth().PendingAge, h.log.GetRecentLatency(health.TickInterval))
}

// GetLastSyncDelay returns the latency of the last write of the Raft log, however old.
func (h *Host) GetLastSyncDelay() time.Duration { return h.log.GetRecentLatency(math.MaxInt64) }

// superviseHealth has the peers watched while a group commits or something is wrong.
// It must precede checkApplyBacklog.
func (h *Host) superviseHealth() {
	hasFaults := h.healthView.Load().HasFaults()
	if hasFaults || h.isUnjoined() {
		h.notifyReplicas((*replica).checkLeaderHealth)
	}
	var addresses []keyspace.Address
	for _, r := range h.listReplicas() {
		state := r.getPublishedState()
		isSilent := func(member keyspace.Replica) bool { return member.ID != r.id && h.peers.GetStatus(member).IsSilent }
		// In an idle cluster the metadata group still commits the oracle's bound and its timers, every few seconds.
		isBusy := state.commitIndex > r.commitAtTick+2 || state.commitIndex > r.commitAtTick && r.shard != keyspace.MetaShardID
		if hasFaults || isBusy || slices.ContainsFunc(state.membership.Replicas, isSilent) {
			addresses = append(addresses, keyspace.ListAddresses(state.membership.Replicas)...)
		}
	}
	if len(addresses) > 0 && h.config.WatchPeers != nil {
		h.config.WatchPeers(addresses)
	}
}

func (h *Host) isDegraded() bool {
	return h.healthView.Load().IsDegraded(h.config.Network.LocalAddress())
}

// isUnjoined is true of a recovery's spare that cannot join. It reports no leadership, so placement would skip the shards that it leads.
func (h *Host) isUnjoined() bool { return h.config.HasJoined != nil && !h.config.HasJoined() }

func (r *replica) isDegradedLeader(address keyspace.Address) bool {
	view := r.host.healthView.Load()
	return view.HasFaults() && view.IsDegradedLeader(address, r.appliedMembership.Replicas)
}

// shouldHandOver is false in a term's first second. Two servers' views may differ for
// a while, and each would return the leadership at once.
func (r *replica) shouldHandOver() bool {
	return (r.isDegradedLeader(r.config.Network.LocalAddress()) || r.host.isUnjoined()) && r.host.clock.HasTimedOut(r.leadership.startTick) && !r.mustFinishSnapshot()
}

// defersCandidate lets the healthy voters campaign first. An evicted leader that has not heard
// of its degradation has the newest log, and would win again whenever the evicting voter loses.
func (r *replica) defersCandidate(id keyspace.ReplicaID) bool {
	candidate, _ := r.findContact(id)
	return r.election.attemptCount < preferredAttemptCount && !r.isReplaying() && r.host.healthView.Load().IsDegraded(candidate.Address)
}

// checkLeaderHealth makes a leader look for a successor, and a follower evict a degraded leader.
func (r *replica) checkLeaderHealth() {
	r.recordDegradedPredecessor()
	if r.leadership != nil {
		r.scheduleFlush()
		return
	}
	leader, _ := r.findContact(r.leaderID)
	degradation, isDegraded := r.host.healthView.Load().FindDegradation(leader.Address)
	now := r.config.Runtime.Now()
	if !isDegraded || r.mayLeaderFinishSnapshot(degradation) || r.node == nil || now < r.nextEvictionTime || !r.canCampaign() || r.isReplaying() {
		return
	}
	voters := r.appliedMembership.ListVoters()
	majority := len(voters)/2 + 1
	candidates := slices.DeleteFunc(voters, func(voter keyspace.Replica) bool {
		if voter.ID == r.id {
			return r.host.isDegraded() || !r.host.getCondition().CanLead()
		}
		return r.host.healthView.Load().IsDegraded(voter.Address) || !r.host.peers.GetStatus(voter).CanLead()
	})
	// A commit without a majority of healthy voters is slow under any leader.
	index := slices.IndexFunc(candidates, func(voter keyspace.Replica) bool { return voter.ID == r.id })
	if index < 0 || len(candidates) < majority || !r.mayReplace(degradation, r.config.GetFitness()) {
		return
	}
	// The candidates take turns, as in startElectionTimer.
	rank := (uint64(index) + uint64(r.shard)) % uint64(len(candidates))
	if now-degradation.Since >= handoverTimeout+time.Duration(rank)*2*r.config.HeartbeatInterval {
		pathLeaderEvicted.Record()
		r.logger.Warn("replacing a degraded leader", "leader", leader.Address, "term", r.term)
		r.nextEvictionTime = now + minEvictionInterval
		r.campaign(r.node.campaignWithoutPreVote)
	}
}
