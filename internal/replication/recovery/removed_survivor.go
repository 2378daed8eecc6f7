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

// listRemovedReplicas returns the replicas that the known membership has removed, and that still have a log. Each
// counts as damaged, since it may only be a survivor or the source of one.
func (g *group) listRemovedReplicas() (removed []Member) {
	for _, server := range g.survey.Servers {
		found := server.findReplica(g.shard)
		if found == nil || !g.known.HasRemoved(found.ID) {
			continue
		}
		report := *found
		if report.Excluded != nil {
			report.State, report.Condition, report.History = *report.Excluded, ConditionIntact, History{}
		}
		if report.Condition == ConditionIntact {
			report.Condition = ConditionRepaired
		}
		if replica := (keyspace.Replica{ID: report.ID, NodeID: server.NodeID, Address: server.Address}); report.Condition.HasLog() {
			removed = append(removed, Member{Replica: replica, Process: server.Process, Report: report})
		}
	}
	return removed
}

// listRemovedCandidates returns the removed replicas that the operator has not named. It returns nil unless one of them
// has a store, and no member has one with commit, which may be zero. A replaced disk may return beside damaged or lagging voters.
func (g *group) listRemovedCandidates(commit EntryID) []Member {
	hasStore := func(replica keyspace.Replica) bool {
		_, report := g.findReport(replica)
		return report != nil && (report.canSurvive() || report.getPrefix().canSurvive()) && report.hasCommit(commit)
	}
	removed := slices.DeleteFunc(g.listRemovedReplicas(), func(m Member) bool { return g.isNamed(m.Replica) })
	if slices.ContainsFunc(g.known.Replicas, hasStore) || !slices.ContainsFunc(removed, Member.canSurvive) {
		return nil
	}
	return removed
}

// listRemovedStores returns the removed replicas with a store, if a member is damaged. Any plan must stop them,
// because another may have chosen one as its survivor, and no member asks a removed replica whether that plan lasts.
func (g *group) listRemovedStores() []Member {
	if !slices.ContainsFunc(g.members, Member.isDamaged) {
		return nil
	}
	return slices.DeleteFunc(g.listRemovedReplicas(), func(m Member) bool { return !m.canSurvive() })
}

// checkRemovedStores returns a SilenceError if a removed replica may be carrying out another plan: its store is being
// opened, or this plan has failed to stop it.
func (g *group) checkRemovedStores() error {
	var addresses []keyspace.Address
	for _, m := range g.listRemovedStores() {
		if g.isStoppedOnly && m.Report.Token == 0 {
			addresses = append(addresses, m.Address)
		}
	}
	for _, server := range g.survey.Servers {
		report := server.findReplica(g.shard)
		isOpening := report != nil && report.Condition == ConditionUnavailable && g.known.HasRemoved(report.ID)
		if isOpening && slices.ContainsFunc(g.members, Member.isDamaged) {
			addresses = append(addresses, server.Address)
		}
	}
	if len(addresses) > 0 {
		return &SilenceError{Addresses: addresses}
	}
	return nil
}

// chooseRemovedSurvivor is chooseSurvivor for a data shard whose only stores are on removed replicas. The source is one
// of candidates. The metadata group cannot use it, because its surveys may miss the server of a removed replica.
func (g *group) chooseRemovedSurvivor(candidates []Member) (survivor, source Member, isFound bool) {
	if g.shard == keyspace.MetaShardID {
		return survivor, source, false
	}
	stores := slices.DeleteFunc(g.listRemovedCandidates(EntryID{}), func(m Member) bool { return !m.canSurvive() })
	survivor, source, isFound = g.chooseSurvivor(slices.Concat(candidates, stores))
	return survivor, source, isFound && !g.known.HasRemoved(source.ID)
}
