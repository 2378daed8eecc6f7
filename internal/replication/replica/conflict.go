package replica

import (
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// hasConflict reports a replica that has yet to rejoin, on a server whose history of another shard differs from
// a peer's, or has no confirming peer (S28). The disk may be a copy that has run, whose commits look like later ones in a shard that has been idle.
func (r *replica) hasConflict() bool {
	return r.rejoin.Stage == recovery.StageWaiting && r.describeConflict() != nil
}

// describeConflict returns the first shard of this server that would give r a conflict, or nil.
func (r *replica) describeConflict() *recovery.Conflict {
	shard, err := r.shard, r.checkConfirmingPeer()
	for _, other := range r.host.listReplicas() {
		if err == nil && other != r {
			shard, err = other.shard, other.getPublishedState().conflict
		}
	}
	if err == nil {
		return nil
	}
	return &recovery.Conflict{Shard: shard, Reason: err.Error(), LacksConfirmingPeer: errors.Is(err, recovery.ErrNoConfirmingPeer)}
}

// checkOwnConflict returns why this shard gives the server's other replicas a conflict, or nil.
func (r *replica) checkOwnConflict() error {
	if slices.ContainsFunc(r.divergences, func(d *divergence) bool { return r.isBlockedBy(d) && !d.isGivenUp }) {
		return r.checkDivergences()
	}
	return r.checkConfirmingPeer()
}

// isGivenUp reports that a peer has left this replica's history by an accepted loss, and that no peer has diverged otherwise.
func (r *replica) isGivenUp() bool {
	return len(r.divergences) > 0 && !slices.ContainsFunc(r.divergences, func(d *divergence) bool { return !d.isGivenUp })
}

func (r *replica) hasOtherReplica(matches func(publishedState) bool) bool {
	return slices.ContainsFunc(r.host.listReplicas(), func(other *replica) bool { return other != r && matches(other.getPublishedState()) })
}

// withholdLaterTerms reports whether S15 must ignore response, because this replica has committed
// in a term that the sender lacks, and has a conflict or may have one once the other shards have compared.
func (r *replica) withholdLaterTerms(sender keyspace.Replica, response recovery.RejoinResponse) bool {
	if r.phase != phaseLoaded || r.rejoin.Stage != recovery.StageWaiting || r.findDivergence(sender.Address) != nil ||
		response.LastEntry.Term >= r.getHistory().GetLast().Term {
		return false
	}
	if r.hasConflict() {
		// The sender may have taken this replica's reports already.
		r.sendMembership(sender)
		return true
	}
	isStarting := r.host.clock.GetTick() < r.host.clock.CountTicks(r.config.FailureTimeout)
	return r.hasOtherReplica(func(state publishedState) bool {
		return state.isOpening || !state.isGivenUp && (isStarting && len(state.unverifiedPeers) > 0 || slices.Contains(state.unverifiedPeers, sender.Address))
	})
}

// rejectConflictingReport reports whether e has terms that this replica's log lacks, from a replica
// with a conflict, or relayed from one. It drops what it has taken from that history before.
func (r *replica) rejectConflictingReport(e historyMetadata) bool {
	ownLast, term := r.summarizeLog().GetLast(), e.history.GetLast().Term
	switch {
	case ownLast.Index == 0 || ownLast.Term >= term || r.isCorrupt():
		return false
	case e.isRelayed:
		return term == r.conflictingTerm
	case !e.hasConflict:
		if term == r.conflictingTerm {
			r.conflictingTerm = 0
		}
		return false
	}
	r.conflictingTerm = term
	isTaken := func(entry entryID) bool { return entry.Term > ownLast.Term && e.history.Contains(entry) }
	if isTaken(r.membership.Entry) && r.membership.Epoch > r.registration.membership.Epoch || isTaken(r.rejoin.MissingCommit) {
		r.dropReportedMembership("its source has another history of some shard, or no confirming peer")
	}
	return true
}
