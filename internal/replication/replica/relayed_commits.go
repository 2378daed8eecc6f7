package replica

import (
	"maps"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// A replica that lacks a reported cold start cannot tell the cluster's later commits from those of a copy that has
// run. It keeps the report while its process lasts (R4), but no other such replica takes it from there (S28).

// lacksTerm is false for an empty log, which has no history of its own.
func (r *replica) lacksTerm(term uint64) bool {
	last := r.log.getLastEntry()
	return last.Index > 0 && last.Term < term
}

// getMissedColdStartTerm returns the term of the last cold start among the reported commits, or zero if the log has reached it.
func (r *replica) getMissedColdStartTerm() (term uint64) {
	if !r.summarizeLog().Contains(r.membership.Entry) {
		term = r.reportedHistory.FindColdStartTerm(r.membership)
	}
	if r.rejoin.MissingCommit.Term >= r.reportedColdStartTerm {
		term = max(term, r.reportedColdStartTerm)
	}
	if r.log.getLastEntry().Term >= term {
		return 0
	}
	return term
}

// isRelayedMembership reports a newer membership from after a cold start that both this replica and the sender lack.
// The two would otherwise pass a stopped copy's membership to each other across their restarts.
func (r *replica) isRelayedMembership(m membership, e historyMetadata) bool {
	return e.hasMissedColdStart && m.Epoch > r.membership.Epoch && r.lacksTerm(e.history.FindColdStartTerm(m))
}

// requestDirectReport asks the members of m, which this replica has refused to take from a relay. The relay may wait for
// this replica, and a member that has m in its log sends it only once. A reply may be another relay, so the requests are paced.
func (r *replica) requestDirectReport(m membership) {
	if now := r.config.Runtime.Now(); m.Epoch > r.membership.Epoch && now >= r.nextReportRequestTime {
		r.nextReportRequestTime = now + r.config.HeartbeatInterval
		r.requestMembership(m.Replicas...)
	}
}

// describeRelayedCommits returns nil unless the log lacks the membership's entry or a reported cold start.
func (r *replica) describeRelayedCommits() (*recovery.RelayedCommits, error) {
	relayed := &recovery.RelayedCommits{ColdStartTerm: r.getMissedColdStartTerm()}
	if relayed.ColdStartTerm == 0 && r.summarizeLog().Contains(r.membership.Entry) {
		return nil, nil
	}
	if r.getCondition() != recovery.ConditionIntact && r.phase != phaseExcluded && !r.hasExcludedStore() || !r.isInitialized() {
		return relayed, nil
	}
	logged, err := r.log.listMemberships(r.applied.Index)
	relayed.LastEntry, relayed.Descriptors = r.log.getLastEntry(), []keyspace.Descriptor{r.appliedMembership.Descriptor}
	for _, m := range logged {
		if m.Entry.Index <= r.getCommitIndex() {
			relayed.Descriptors = nil
		}
		relayed.Descriptors = append(relayed.Descriptors, m.Descriptor)
	}
	return relayed, err
}

// listFormerMembers returns the running servers outside r.membership that have contacted this replica in S15,
// and those that its own log lists if it has missed a cold start.
func (r *replica) listFormerMembers(relayed *recovery.RelayedCommits) (addresses []keyspace.Address) {
	if r.node == nil {
		// A server that has long been gone would only delay each survey.
		addresses = slices.DeleteFunc(slices.Collect(maps.Keys(r.heardPeers)), func(address keyspace.Address) bool {
			return r.host.peers.GetStatus(keyspace.Replica{Address: address}).SilentTicks > r.host.clock.CountTicks(r.config.FailureTimeout)
		})
	}
	if relayed != nil && relayed.ColdStartTerm != 0 {
		for _, descriptor := range relayed.Descriptors {
			addresses = append(addresses, keyspace.ListAddresses(descriptor.Replicas)...)
		}
	}
	members := keyspace.ListAddresses(r.membership.Replicas)
	addresses = slices.DeleteFunc(addresses, func(address keyspace.Address) bool { return slices.Contains(members, address) })
	slices.Sort(addresses)
	return slices.Compact(addresses)
}
