package recovery

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// ErrOnlyRetiredStores is an ErrNoSurvivor of a group whose damaged replicas have all recorded their removal. No server opens their stores again.
var ErrOnlyRetiredStores = fmt.Errorf("%w, and the damaged ones have been removed", ErrNoSurvivor)

// checkRetiredStores returns an ErrOnlyRetiredStores if removed replicas have left logs, and no other has files that a repair could make usable.
func (g *group) checkRetiredStores() error {
	var absent []keyspace.Replica
	for _, replica := range g.known.Replicas {
		_, report := g.findReport(replica)
		if report != nil && (report.Condition != ConditionIntact || report.canSurvive()) {
			return nil
		}
		if report == nil && !replica.IsLearner {
			absent = append(absent, replica)
		}
	}
	isRepairable := func(server ServerReport) bool {
		report := server.findReplica(g.shard)
		return report != nil && report.Condition == ConditionDamaged
	}
	if len(g.listRetainedLogs()) == 0 || slices.ContainsFunc(g.survey.Servers, isRepairable) {
		return nil
	}
	return fmt.Errorf("%w; the voters that replaced them are missing at %v", ErrOnlyRetiredStores, keyspace.ListAddresses(absent))
}

// listRemovedReplicas returns the damaged and repaired replicas that the known membership has removed, and that have not heard of it.
// It returns nil unless one of them has a store and no member has any data, as when the disk with the only copy of a forced entry is erased.
//
// Their logs lack the known membership's entry, so only Authority.AcceptsLoss continues from them.
func (g *group) listRemovedReplicas() (removed []Member) {
	hasData := func(replica keyspace.Replica) bool {
		_, report := g.findReport(replica)
		return report != nil && (report.Log.GetLast().Index > 0 || report.HasSplitRows)
	}
	if slices.ContainsFunc(g.known.Replicas, hasData) {
		return nil
	}
	for _, server := range g.survey.Servers {
		report := server.findReplica(g.shard)
		if report == nil || !report.Condition.HasLog() || !g.known.HasRemoved(report.ID) {
			continue
		}
		m := Member{Replica: keyspace.Replica{ID: report.ID, NodeID: server.NodeID, Address: server.Address}, Process: server.Process, Report: *report}
		if m.isDamaged() && !g.isNamed(m.Replica) {
			removed = append(removed, m)
		}
	}
	if !slices.ContainsFunc(removed, func(m Member) bool { return m.Report.canSurvive() }) {
		return nil
	}
	return removed
}
