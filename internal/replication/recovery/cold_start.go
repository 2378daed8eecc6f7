package recovery

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// A copy that has run began with a cold start, whose term no disk of the cluster has. A restarted replica therefore
// stays in S15 until a confirming peer, which is any other member, reports an entry from that term on (S28).
//
// A replica that lacks a reported cold start cannot tell the cluster's later commits from those of such a copy.
// It keeps the report while its process lasts (R4), but no other such replica takes it from there.

// ObserveRaftStart records that the replica has entered Raft, after which this process needs no confirming peer.
func (t *HistoryTracker) ObserveRaftStart() { t.hasConfirmingPeer = true }

// ObserveLeader records that the replica knows a leader, or that a responder in S15 has known one.
func (t *HistoryTracker) ObserveLeader() { t.hasKnownLeader = true }

// HasKnownLeader reports that this replica has known a leader, or a member that has responded to it in S15 reports that.
// Otherwise its next election is a cold start.
func (t *HistoryTracker) HasKnownLeader() bool { return t.hasKnownLeader }

// ObserveResponse takes in a response of S15, received at tick, from a sender whose log ends with lastEntry.
// isAccepted reports whether the replica has accepted the response's membership.
func (t *HistoryTracker) ObserveResponse(sender keyspace.Replica, lastEntry EntryID, isAccepted bool, tick int64) {
	switch term := t.GetUnconfirmedTerm(); {
	case term == 0 || t.FindDivergence(sender.Address) != nil:
	case lastEntry.Term >= term:
		t.hasConfirmingPeer = isAccepted
	default:
		t.lastDenialTicks[sender.ID] = tick
	}
}

// GetUnconfirmedTerm returns the term that a confirming peer must have reached, or zero if none is needed.
func (t *HistoryTracker) GetUnconfirmedTerm() uint64 {
	if t.hasConfirmingPeer || !t.local.IsAwaitingResponses() {
		return 0
	}
	return t.getOwnHistory().FindRejoinColdStartTerm(t.local.GetMembership(), t.config.SplitEntry)
}

// CheckConfirmingPeer returns an ErrNoConfirmingPeer while every other voter responds, and none confirms the last cold start.
func (t *HistoryTracker) CheckConfirmingPeer() error {
	if len(t.lastDenialTicks) == 0 || t.GetUnconfirmedTerm() == 0 {
		return nil
	}
	var addresses []keyspace.Address
	for _, voter := range t.local.GetMembership().ListVoters() {
		if voter.ID == t.config.ID {
			continue
		}
		if tick, hasDenied := t.lastDenialTicks[voter.ID]; !hasDenied || t.local.HasTimedOut(tick) {
			return nil
		}
		addresses = append(addresses, voter.Address)
	}
	return fmt.Errorf("%w: %s has commits since a restart of all voters, and %v have none of them",
		ErrNoConfirmingPeer, t.config.Address, addresses)
}

// LacksTerm reports whether the log ends before term. It is false for an empty log, which has no history of its own.
func (t *HistoryTracker) LacksTerm(term uint64) bool {
	last := t.local.GetLastEntry()
	return last.Index > 0 && last.Term < term
}

// GetMissedColdStartTerm returns the term of the last cold start among the reported commits, or zero if the log has reached it.
func (t *HistoryTracker) GetMissedColdStartTerm() (term uint64) {
	if known := t.local.GetMembership(); !t.local.SummarizeLog().Contains(known.Entry) {
		term = t.reportedHistory.FindColdStartTerm(known)
	}
	if t.local.GetMissingCommit().Term >= t.reportedColdStartTerm {
		term = max(term, t.reportedColdStartTerm)
	}
	if t.local.GetLastEntry().Term >= term {
		return 0
	}
	return term
}
