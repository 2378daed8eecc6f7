package recovery

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// ErrNoConfirmingPeer reports commits since a cold start that only one restarted replica has (S28). It wraps ErrDiverged.
var ErrNoConfirmingPeer = fmt.Errorf("%w, or its peers are old copies, lag or are lost", ErrDiverged)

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

// checkConfirmingPeers keeps an automatic recovery from passing a member without a confirming peer. An empty or corrupt
// disk confirms nothing, because a copy that has run looks the same beside it. Only an operator can tell the two apart.
func (g *group) checkConfirmingPeers() error {
	if g.authority.IsOperator || len(g.missing) > 1 {
		return nil
	}
	failed := keyspace.ListAddresses(g.missing)
	for _, m := range g.members {
		if m.isDamaged() && g.isRequired(m.ID) {
			failed = append(failed, m.Address)
		}
	}
	if address := g.findUnconfirmedMember(); address != "" && len(failed) > 0 {
		return fmt.Errorf("%w: only %s has the commits since a restart of all voters, and the replicas at %v are lost or damaged", ErrNoConfirmingPeer, address, failed)
	}
	return nil
}

// findUnconfirmedMember returns the address of a restarted member whose last cold start no other member has, or an empty one.
func (g *group) findUnconfirmedMember() keyspace.Address {
	for _, m := range g.members {
		term := m.Report.History.FindColdStartTerm(m.Report.Membership)
		isConfirmingPeer := func(other Member) bool { return other.ID != m.ID && other.getLastEntry().Term >= term }
		hasOtherLog := slices.ContainsFunc(g.members, func(other Member) bool { return other.ID != m.ID && other.getLastEntry().Index > 0 })
		// A new child has only its parent's commits, and a voter that has skipped the split is absent too.
		mayBeNewChild := !hasOtherLog && m.Report.IsAtSplit
		hasRunInCluster := m.Report.HasRejoined || m.Report.WasCurrent
		if term != 0 && m.getLastEntry().Term >= term && !hasRunInCluster && !mayBeNewChild && !slices.ContainsFunc(g.members, isConfirmingPeer) {
			return m.Address
		}
	}
	return ""
}
