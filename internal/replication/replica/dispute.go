package replica

import (
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// isDisputed reports a replica that has yet to rejoin, on a server whose history of another shard differs from
// a peer's, or has no witness (S28). The disk may be a copy that has run, whose commits look like later ones in a shard that has been idle.
func (r *replica) isDisputed() bool {
	return r.rejoin.Stage == recovery.StageWaiting && r.describeDispute() != nil
}

// describeDispute returns the first shard of this server that would make r disputed, or nil.
func (r *replica) describeDispute() *recovery.Dispute {
	shard, err := r.shard, r.checkWitness()
	for _, other := range r.host.listReplicas() {
		if err == nil && other != r {
			shard, err = other.shard, other.getPublishedState().dispute
		}
	}
	if err == nil {
		return nil
	}
	return &recovery.Dispute{Shard: shard, Reason: err.Error(), LacksWitness: errors.Is(err, recovery.ErrNoWitness)}
}

// checkOwnDispute returns why this shard makes the server's other replicas disputed, or nil.
func (r *replica) checkOwnDispute() error {
	if slices.ContainsFunc(r.divergences, func(d *divergence) bool { return r.isBlockedBy(d) && !d.isGivenUp }) {
		return r.checkDivergences()
	}
	return r.checkWitness()
}

// isGivenUp reports that a peer has left this replica's history by an accepted loss, and that no peer has diverged otherwise.
func (r *replica) isGivenUp() bool {
	return len(r.divergences) > 0 && !slices.ContainsFunc(r.divergences, func(d *divergence) bool { return !d.isGivenUp })
}

func (r *replica) hasOtherReplica(matches func(publishedState) bool) bool {
	return slices.ContainsFunc(r.host.listReplicas(), func(other *replica) bool { return other != r && matches(other.getPublishedState()) })
}

// withholdLaterTerms reports whether S15 must ignore response, because this replica has committed
// in a term that the sender lacks, and is disputed or may be once the other shards have compared.
func (r *replica) withholdLaterTerms(sender keyspace.Replica, response recovery.RejoinResponse) bool {
	if r.phase != phaseLoaded || r.rejoin.Stage != recovery.StageWaiting || !r.host.usesVersion3() || r.findDivergence(sender.Address) != nil ||
		response.LastEntry.Term >= r.getHistory().GetLast().Term {
		return false
	}
	if r.isDisputed() {
		// The sender may have taken this replica's reports already.
		r.sendMembership(sender)
		return true
	}
	isStarting := r.host.tickCount.Load() < r.host.countTicks(r.config.FailureTimeout)
	return r.hasOtherReplica(func(state publishedState) bool {
		return state.isOpening || !state.isGivenUp && (isStarting && len(state.unverifiedPeers) > 0 || slices.Contains(state.unverifiedPeers, sender.Address))
	})
}

// rejectDisputedReport reports whether e has terms that this replica's log lacks, from a disputed
// replica or relayed from one. It drops what it has taken from that history before.
func (r *replica) rejectDisputedReport(e evidence) bool {
	ownLast, term := r.summarizeLog().GetLast(), e.history.GetLast().Term
	switch {
	case ownLast.Index == 0 || ownLast.Term >= term || r.isCorrupt():
		return false
	case e.isRelayed:
		return term == r.disputedTerm
	case !e.isDisputed:
		if term == r.disputedTerm {
			r.disputedTerm = 0
		}
		return false
	}
	r.disputedTerm = term
	isTaken := func(entry entryID) bool { return entry.Term > ownLast.Term && e.history.Contains(entry) }
	if isTaken(r.membership.Entry) && r.membership.Epoch > r.registration.membership.Epoch || isTaken(r.rejoin.MissingCommit) {
		r.dropReportedMembership("its source has another history of some shard, or no witness")
	}
	return true
}
