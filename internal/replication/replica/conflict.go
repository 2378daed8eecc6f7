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
	shard, err := r.shard, r.histories.CheckConfirmingPeer()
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

func (r *replica) hasOtherReplica(matches func(publishedState) bool) bool {
	return slices.ContainsFunc(r.host.listReplicas(), func(other *replica) bool { return other != r && matches(other.getPublishedState()) })
}

// awaitsOtherShards reports whether this replica and a peer without a leader end in different terms, while their
// servers may differ in another shard's history. A copy's commits look like later ones in a shard that has been idle.
func (r *replica) awaitsOtherShards(report recovery.MembershipReport) bool {
	ownLast, peerLast := r.getHistory().GetLast(), report.GetHistoryOf(report.Membership).GetLast()
	mayDiffer := func(state publishedState) bool {
		return state.isOpening || slices.Contains(state.unverifiedPeers, report.Sender.Address)
	}
	return ownLast.Index > 0 && peerLast.Index > 0 && ownLast.Term != peerLast.Term && r.hasOtherReplica(mayDiffer)
}

// withholdLaterTerms reports whether S15 must ignore response, because this replica has committed
// in a term that the sender lacks, and has a conflict or may have one once the other shards have compared.
func (r *replica) withholdLaterTerms(sender keyspace.Replica, response recovery.RejoinResponse) bool {
	if r.phase != phaseLoaded || r.rejoin.Stage != recovery.StageWaiting || r.histories.FindDivergence(sender.Address) != nil ||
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
		return state.isOpening || !state.isAbandoned && (isStarting && len(state.unverifiedPeers) > 0 || slices.Contains(state.unverifiedPeers, sender.Address))
	})
}
