package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// ErrIncompleteLogs reports a group that can only continue with Authority.AcceptsLoss, because logs have lost entries.
var ErrIncompleteLogs = errors.New("damage has destroyed entries of the Raft logs, so commits may be missing")

// MarkIncomplete turns r into the report of a replica whose log may have lost acknowledged entries.
// Such a replica is lost to every rule, except that an accepted loss may continue from it.
func (r *ReplicaReport) MarkIncomplete() {
	if r.Condition == ConditionIntact {
		r.Condition = ConditionRepaired
	}
	if r.Condition.HasLog() {
		r.Condition, r.PrefixCondition = ConditionLost, r.Condition
	}
}

// getPrefix returns the report of what remains of an incomplete replica. Any other has no log in it.
func (r *ReplicaReport) getPrefix() *ReplicaReport {
	prefix := *r
	prefix.Condition = r.PrefixCondition
	return &prefix
}

// listPrefixes returns the incomplete replicas that the operator has not named.
func (g *group) listPrefixes() (prefixes []Member) {
	for _, replica := range g.known.Replicas {
		if server, report := g.findReport(replica); report != nil && report.PrefixCondition.HasLog() && !g.isNamed(replica) {
			prefixes = append(prefixes, Member{Replica: replica, Process: server.Process, Report: *report.getPrefix()})
		}
	}
	return prefixes
}

// listFallbackReplicas returns the replicas that take part only in a plan that loses commits.
func (g *group) listFallbackReplicas() []Member {
	return slices.Concat(g.listPrefixes(), g.listRemovedCandidates(g.findNewestIntactCommit()))
}

// admitFallbackReplicas makes them members of such a plan. The incomplete ones remain missing voters.
func (g *group) admitFallbackReplicas() error {
	replicas := g.listFallbackReplicas()
	if len(replicas) == 0 {
		return nil
	}
	// Passing over a replica whose stop has failed could lose more than is necessary.
	if index := slices.IndexFunc(replicas, func(m Member) bool { return g.isStoppedOnly && m.Report.Token == 0 }); index >= 0 {
		return &SilenceError{Addresses: []keyspace.Address{replicas[index].Address}}
	}
	g.members = slices.Concat(g.members, replicas)
	// Their logs may list further members.
	return g.checkSurvey()
}

// explainIncompleteLogs returns an ErrIncompleteLogs if a replica is incomplete and a majority is missing, and otherwise fallback.
func (g *group) explainIncompleteLogs(fallback error) error {
	var addresses []keyspace.Address
	for _, m := range g.listPrefixes() {
		addresses = append(addresses, m.Address)
	}
	if len(addresses) == 0 || !g.isMajorityMissing() {
		return fallback
	}
	return fmt.Errorf("%w: those at %v", ErrIncompleteLogs, addresses)
}
