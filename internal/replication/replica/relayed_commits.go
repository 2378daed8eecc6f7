package replica

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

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
	relayed := &recovery.RelayedCommits{ColdStartTerm: r.histories.GetMissedColdStartTerm()}
	if relayed.ColdStartTerm == 0 && r.summarizeLog().Contains(r.membership.Entry) {
		return nil, nil
	}
	if r.getCondition() != recovery.ConditionIntact && r.phase != phaseExcluded && !r.hasExcludedStore() || !r.isInitialized() {
		return relayed, nil
	}
	logged, err := r.log.ListMemberships(r.applied.Index)
	relayed.LastEntry, relayed.Descriptors = r.log.GetLastEntry(), []keyspace.Descriptor{r.appliedMembership.Descriptor}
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
		addresses = slices.DeleteFunc(r.histories.ListHeardPeers(), func(address keyspace.Address) bool {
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
