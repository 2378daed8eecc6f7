package recovery

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// ErrSourceGone reports commits since a cold start that intact voters have only heard of, from a server that no longer
// has them. They may be those of a copy that has run (S28). It wraps ErrCommitsMissing.
var ErrSourceGone = fmt.Errorf("%w that a server has reported", ErrCommitsMissing)

// RelayedCommits describes a replica that has heard of commits which its log lacks.
type RelayedCommits struct {
	// ColdStartTerm is the term of the last cold start among those commits, or zero if the log has reached that term.
	ColdStartTerm uint64 `json:",omitzero"`
	// LastEntry ends the replica's own log, and Descriptors holds the committed and the pending ones
	// of that log. Both are zero unless its store is intact.
	LastEntry   EntryID               `json:",omitzero"`
	Descriptors []keyspace.Descriptor `json:",omitzero"`
}

// getOwnLogEnd returns the fields of RelayedCommits that describe the disk, also of a replica that has heard of nothing else.
func (r *ReplicaReport) getOwnLogEnd() (EntryID, []keyspace.Descriptor) {
	switch {
	case r.RelayedCommits != nil:
		return r.RelayedCommits.LastEntry, r.RelayedCommits.Descriptors
	case r.Condition == ConditionIntact:
		return r.Log.GetLast(), append([]keyspace.Descriptor{r.Membership.Descriptor}, r.Pending...)
	default:
		return EntryID{}, nil
	}
}

func (r *ReplicaReport) getColdStartTerm() uint64 {
	if r.RelayedCommits != nil && r.RelayedCommits.ColdStartTerm != 0 {
		return r.RelayedCommits.ColdStartTerm
	}
	return r.History.FindColdStartTerm(r.Membership)
}

// missedColdStart is a cold start that no quorum of the preceding voters can have committed, by what their disks
// show. Either it has happened in a copy of the cluster, or one of those disks is an old copy or was declared lost.
type missedColdStart struct {
	// lagging holds the intact replicas that lack its term.
	lagging []keyspace.Replica
	// sources have it on their disks, and listeners have only heard of it.
	sources, listeners []keyspace.Address
	// silent holds the voters that must answer or be named, because the cold start is missed only if they lack it too.
	silent []keyspace.Address
	// followsRecovery reports that a forced membership may have left the lagging replicas before any cold start did.
	followsRecovery bool
}

// findSkipAfter returns the first number of terms, of at least minSkip, that h skips after term, or zero.
func (h History) findSkipAfter(term, minSkip uint64) uint64 {
	previous := h.Start.Term
	for _, end := range h.TermEnds {
		if end.Term > term && end.Term-previous >= minSkip {
			return end.Term - previous
		}
		previous = end.Term
	}
	return 0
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
			// It has had a confirming peer, and every voter of its membership has responded.
			return missed, false
		case report.RelayedCommits != nil && report.RelayedCommits.ColdStartTerm != 0:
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
	isLagging := func(voter keyspace.Replica) bool {
		return slices.ContainsFunc(missed.lagging, func(replica keyspace.Replica) bool { return replica.ID == voter.ID && replica.NodeID == voter.NodeID })
	}
	mayLag := func(voter keyspace.Replica) bool {
		return isLagging(voter) || slices.Contains(missed.silent, voter.Address)
	}
	isMissed := func() bool {
		// If each quorum of these descriptors has a lagging voter, the group has committed nothing in term, unless a recovery has left them.
		hasOtherQuorum := func(d keyspace.Descriptor) bool {
			return d.HasQuorum(func(voter keyspace.Replica) bool { return !mayLag(voter) })
		}
		// One old copy from a time with two voters must not keep a command from recovering the group (R5).
		return len(newest) > 0 && !slices.ContainsFunc(newest, hasOtherQuorum) && (len(missed.sources) == 0 || len(missed.lagging)+len(missed.silent) > 1)
	}
	if !isMissed() && len(missed.sources) == 1 {
		missed.silent = s.listSilentVoters(shard, newest, authority)
	}
	// A declaration needs no accepted loss to leave half of the voters, and its entry then skips no term.
	mayBeDeclared := slices.ContainsFunc(newest, func(d keyspace.Descriptor) bool { return !d.HasQuorum(mayLag) })
	missed.followsRecovery = slices.ContainsFunc(holders, func(holder Member) bool {
		history := holder.Report.History
		firstSkip := history.findSkipAfter(newestEntry.Term, 1)
		return history.findSkipAfter(newestEntry.Term, ColdStartTermSkip) >= keyspace.UnseenTermCount || mayBeDeclared && firstSkip > 0 && firstSkip < ColdStartTermSkip
	})
	return missed, isMissed()
}

// listSilentVoters returns the voters of descriptors that have not reported their log of shard, and that authority does not name.
func (s *Survey) listSilentVoters(shard keyspace.ShardID, descriptors []keyspace.Descriptor, authority Authority) (addresses []keyspace.Address) {
	for _, descriptor := range descriptors {
		for _, voter := range descriptor.ListVoters() {
			// The directory exempts no voter, because it may have been recovered from the copy too.
			isSilent := true
			if server := s.findServer(voter.Address); server != nil {
				report := server.findReplica(shard)
				isSilent = report != nil && report.Condition == ConditionUnavailable
			}
			if isSilent && !slices.Contains(authority.Named, voter.NodeID) && !slices.Contains(slices.Concat(addresses, authority.NamedSeeds), voter.Address) {
				addresses = append(addresses, voter.Address)
			}
		}
	}
	return addresses
}

// checkColdStarts keeps every recovery, an operator's too, from superseding the intact voters with a copy that has run.
func (g *group) checkColdStarts() error {
	missed, isFound := g.survey.findMissedColdStart(g.shard, g.authority)
	// An accepted loss may not compare the log of a removed replica.
	isSkipped := func(replica keyspace.Replica) bool { return g.known.HasRemoved(replica.ID) }
	switch {
	case isFound && len(missed.sources) > 0:
		return g.checkSources(g.shard, missed)
	case isFound && (!g.authority.AcceptsLoss || slices.ContainsFunc(missed.lagging, isSkipped)):
		return fmt.Errorf("%w: %v have heard of commits since a restart of all voters, and the intact replicas at %v have none of them",
			ErrSourceGone, missed.listeners, keyspace.ListAddresses(missed.lagging))
	default:
		return g.checkOtherShards()
	}
}

// checkSources returns why g must not continue from the sources of a cold start that shard has missed, or nil.
func (g *group) checkSources(shard keyspace.ShardID, missed missedColdStart) error {
	switch {
	case missed.followsRecovery && !g.isMajorityMissing():
		// The declared servers have returned on their former disks.
		return nil
	case len(missed.silent) > 0:
		return g.newSilenceError(missed.silent)
	default:
		return fmt.Errorf("%w: in shard %d, %v have commits since a restart of all voters, and the earlier voters at %v have none of them",
			ErrNoConfirmingPeer, shard, missed.sources, keyspace.ListAddresses(missed.lagging))
	}
}

// checkOtherShards finds a shard that only a copy has split off. Its other voters look lost, and no log contradicts it.
func (g *group) checkOtherShards() error {
	holders := slices.DeleteFunc(slices.Clone(g.members), func(m Member) bool { return m.getLastEntry().Index == 0 })
	if len(g.missing) == 0 || len(holders) > 1 && !g.isMajorityMissing() {
		return nil
	}
	for _, m := range holders {
		if m.Report.HasRejoined || m.Report.WasCurrent {
			continue
		}
		if len(holders) == 1 && m.Report.Conflict != nil {
			return &conflictError{*m.Report.Conflict, m.Address}
		}
		for _, report := range g.survey.findServer(m.Address).Replicas {
			shard := report.Membership.ID
			if report.HasRejoined || g.survey.HasLeader(shard) {
				continue
			}
			if missed, isFound := g.survey.findMissedColdStart(shard, g.authority); isFound && slices.Contains(missed.sources, m.Address) {
				if err := g.checkSources(shard, missed); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
