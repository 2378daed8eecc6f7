package recovery

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// ErrSourceGone reports commits since a cold start that intact voters have only heard of, from a server that no longer
// has them. They may be those of a copy that has run (S28). It wraps ErrCommitsMissing.
var ErrSourceGone = fmt.Errorf("%w that a server has reported", ErrCommitsMissing)

// Hearsay describes a replica that has heard of commits which its log lacks.
type Hearsay struct {
	// ColdStartTerm is the term of the last cold start among those commits, or zero if the log has reached that term.
	ColdStartTerm uint64 `json:",omitzero"`
	// LastEntry ends the replica's own log, and Descriptors holds the committed and the pending ones
	// of that log. Both are zero unless its store is intact.
	LastEntry   EntryID               `json:",omitzero"`
	Descriptors []keyspace.Descriptor `json:",omitzero"`
}

// getOwnLogEnd returns the fields of Hearsay that describe the disk, also of a replica that has heard of nothing else.
func (r *ReplicaReport) getOwnLogEnd() (EntryID, []keyspace.Descriptor) {
	switch {
	case r.Hearsay != nil:
		return r.Hearsay.LastEntry, r.Hearsay.Descriptors
	case r.Condition == ConditionIntact:
		return r.Log.GetLast(), append([]keyspace.Descriptor{r.Membership.Descriptor}, r.Pending...)
	default:
		return EntryID{}, nil
	}
}

func (r *ReplicaReport) getColdStartTerm() uint64 {
	if r.Hearsay != nil && r.Hearsay.ColdStartTerm != 0 {
		return r.Hearsay.ColdStartTerm
	}
	return r.History.FindWitnessTerm(r.Membership)
}

// missedColdStart is a cold start that no quorum of the preceding voters can have committed, by what their disks
// show. Either it has happened in a copy of the cluster, or one of those disks is an old copy or was declared lost.
type missedColdStart struct {
	// lagging holds the intact replicas that lack its term.
	lagging []keyspace.Replica
	// sources have it on their disks, and listeners have only heard of it.
	sources, listeners []keyspace.Address
	// followsAcceptedLoss reports that an accepted loss has left the lagging replicas before any cold start did.
	followsAcceptedLoss bool
}

// acceptsLossAfter reports whether an accepted loss is the first of h, after term, to skip as many terms as a cold start.
func (h History) acceptsLossAfter(term uint64) bool {
	previous := h.Start.Term
	for _, end := range h.TermEnds {
		if end.Term > term && end.Term-previous >= ColdStartTermSkip {
			return end.Term-previous >= UnseenTermCount
		}
		previous = end.Term
	}
	return false
}

// findMissedColdStart ignores the servers that authority names.
func (s *Survey) findMissedColdStart(shard keyspace.ShardID, authority Authority) (missed missedColdStart, isFound bool) {
	var holders []Member
	var term uint64
	for i := range s.Servers {
		server := &s.Servers[i]
		if report := server.findReplica(shard); report != nil && !slices.Contains(authority.Named, server.NodeID) {
			holders = append(holders, Member{Replica: keyspace.Replica{ID: report.ID, NodeID: server.NodeID, Address: server.Address}, Report: *report})
			term = max(term, report.getColdStartTerm())
		}
	}
	var newestEntry EntryID
	var newest []keyspace.Descriptor
	for _, holder := range holders {
		switch report := &holder.Report; {
		case holder.isDamaged() && holder.getLastEntry().Term >= term:
			// R6 recovers a damaged log's commits beside an old copy.
			return missed, false
		case (report.HasRejoined || report.WasCurrent) && holder.getLastEntry().Term >= term:
			// It has had a witness, and every voter of its membership has responded.
			return missed, false
		case report.Hearsay != nil && report.Hearsay.ColdStartTerm != 0:
			missed.listeners = append(missed.listeners, holder.Address)
		case report.getColdStartTerm() == term || holder.getLastEntry().Term >= term:
			missed.sources = append(missed.sources, holder.Address)
		}
		if last, descriptors := holder.Report.getOwnLogEnd(); last.Index > 0 && last.Term < term {
			if missed.lagging = append(missed.lagging, holder.Replica); CompareEntries(last, newestEntry) > 0 {
				newestEntry, newest = last, descriptors
			}
		}
	}
	missed.followsAcceptedLoss = slices.ContainsFunc(holders, func(holder Member) bool { return holder.Report.History.acceptsLossAfter(newestEntry.Term) })
	// One old copy from a time with two voters must not keep a command from recovering the group (R5).
	if len(missed.sources) > 0 && len(missed.lagging) < 2 {
		return missed, false
	}
	// If each quorum of these descriptors has a lagging voter, the group has neither left them nor committed in term.
	mayHaveTerm := func(voter keyspace.Replica) bool {
		return !slices.ContainsFunc(missed.lagging, func(replica keyspace.Replica) bool { return replica.ID == voter.ID && replica.NodeID == voter.NodeID })
	}
	return missed, len(newest) > 0 && !slices.ContainsFunc(newest, func(descriptor keyspace.Descriptor) bool { return descriptor.HasQuorum(mayHaveTerm) })
}

// checkColdStarts keeps every recovery, an operator's too, from overruling the intact voters with a copy that has run.
func (g *group) checkColdStarts() error {
	missed, isFound := g.survey.findMissedColdStart(g.shard, g.authority)
	// An accepted loss compares the logs of the members only.
	isPassedOver := func(replica keyspace.Replica) bool { return g.known.HasRemoved(replica.ID) }
	switch {
	case isFound && len(missed.sources) > 0 && missed.followsAcceptedLoss && !g.isMajorityMissing():
		// The declared servers have returned on their former disks.
		return nil
	case isFound && len(missed.sources) > 0:
		return fmt.Errorf("%w: %v have commits since a restart of all voters, and the earlier voters at %v have none of them",
			ErrNoWitness, missed.sources, keyspace.ListAddresses(missed.lagging))
	case isFound && (!g.authority.AcceptsLoss || slices.ContainsFunc(missed.lagging, isPassedOver)):
		return fmt.Errorf("%w: %v have heard of commits since a restart of all voters, and the intact replicas at %v have none of them",
			ErrSourceGone, missed.listeners, keyspace.ListAddresses(missed.lagging))
	case g.isMajorityMissing():
		return g.checkColdStartsOfOtherShards()
	default:
		return nil
	}
}

// checkColdStartsOfOtherShards finds a shard that only a copy has split off, whose other voters look lost.
func (g *group) checkColdStartsOfOtherShards() error {
	for _, m := range g.members {
		for _, report := range g.survey.findServer(m.Address).Replicas {
			shard := report.Membership.ID
			if report.HasRejoined || g.survey.HasLeader(shard) {
				continue
			}
			if missed, isFound := g.survey.findMissedColdStart(shard, g.authority); isFound && slices.Contains(missed.sources, m.Address) {
				return fmt.Errorf("%w: in shard %d, %s has commits since a restart of all voters, and the earlier voters at %v have none of them",
					ErrNoWitness, shard, m.Address, keyspace.ListAddresses(missed.lagging))
			}
		}
	}
	return nil
}
