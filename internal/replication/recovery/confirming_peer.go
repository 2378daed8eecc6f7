package recovery

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// ErrNoConfirmingPeer reports commits since a cold start that only one restarted replica has (S28). It wraps ErrDiverged.
var ErrNoConfirmingPeer = fmt.Errorf("%w, or another server runs on an old copy and needs a new directory", ErrDiverged)

// FindColdStartTerm returns the term of the last cold start in h, or zero if there is none or h ends with the forced entry of m.
// Another member's log must reach that term (R2), unless h is that of a copy that has run, or a disk is faulty.
func (h History) FindColdStartTerm(m Membership) (term uint64) {
	previous, beforeLast := h.Start, h.Start
	for _, end := range h.TermEnds {
		if end.Term-previous.Term >= ColdStartTermSkip {
			term = end.Term
		}
		beforeLast, previous = previous, end
	}
	// A leader's first entry is never a membership, and only an accepted loss forces several entries in one term.
	if previous == m.Entry && (beforeLast.Term < previous.Term && beforeLast.Index+1 == previous.Index || previous.Term-beforeLast.Term >= keyspace.UnseenTermCount) {
		return 0
	}
	return term
}

// FindRejoinColdStartTerm is FindColdStartTerm for a replica in S15. splitEntry has created its group, or is zero.
func (h History) FindRejoinColdStartTerm(m Membership, splitEntry EntryID) uint64 {
	// A child without commits of its own may have its second copy in a replica of its parent.
	if len(m.ListVoters()) < minVoterCount || h.GetLast() == splitEntry {
		return 0
	}
	return h.FindColdStartTerm(m)
}

// checkConfirmingPeers keeps an automatic recovery from passing a member without a confirming peer, unless a missing voter's disk is empty or corrupt.
// A copy that has moved a replica lists a voter that is absent from the cluster's disks, and so looks lost.
func (g *group) checkConfirmingPeers() error {
	if g.authority.IsOperator || len(g.missing) != 1 {
		return nil
	}
	voter := g.missing[0]
	server := g.survey.findServer(voter.Address)
	report := server.findReplica(g.shard)
	if isOlderState := report == nil && server.NodeID == voter.NodeID || report != nil && report.ID < voter.ID; !isOlderState {
		return nil
	}
	for _, m := range g.members {
		term := m.Report.History.FindColdStartTerm(m.Report.Membership)
		isConfirmingPeer := func(other Member) bool { return other.ID != m.ID && other.getLastEntry().Term >= term }
		hasOtherLog := slices.ContainsFunc(g.members, func(other Member) bool { return other.ID != m.ID && other.getLastEntry().Index > 0 })
		// A new child has only its parent's commits, and a voter that has skipped the split is absent too.
		mayBeNewChild := !hasOtherLog && m.Report.Commit == m.Report.Membership.Entry
		if term != 0 && m.getLastEntry().Term >= term && !m.Report.HasRejoined && !mayBeNewChild && !slices.ContainsFunc(g.members, isConfirmingPeer) {
			return fmt.Errorf("%w: only %s has the commits since a restart of all voters, and %s lacks replica %d", ErrNoConfirmingPeer, m.Address, voter.Address, voter.ID)
		}
	}
	return nil
}
