package replica

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// A copy that has run began with a cold start, whose term no disk of the cluster has. A restarted replica therefore stays
// in S15 until a confirming peer, which is another member, reports an entry from the term of its last cold start on (S28).

// coldStartState lasts as long as the process.
type coldStartState struct {
	// isFound also holds once Raft has run in this process.
	isFound bool
	// hasKnownLeader reports that this replica has known a leader, or a member that has responded to it in S15 reports that.
	hasKnownLeader bool
	// lastDenialTicks holds the time of each member's last response without such an entry.
	lastDenialTicks map[keyspace.ReplicaID]int64
}

// getUnconfirmedTerm returns the term that a confirming peer must have reached, or zero if none is needed.
func (r *replica) getUnconfirmedTerm() uint64 {
	if r.coldStart.isFound || r.phase != phaseLoaded || r.rejoin.Stage != recovery.StageWaiting {
		return 0
	}
	var splitEntry entryID
	if r.registration.parent != 0 {
		splitEntry = r.registration.membership.Entry
	}
	return r.getHistory().FindRejoinColdStartTerm(r.membership, splitEntry)
}

// observeConfirmingPeer takes in a response of S15. isAccepted is the result of receiveMembership.
func (r *replica) observeConfirmingPeer(sender keyspace.Replica, response recovery.RejoinResponse, isAccepted bool) {
	switch term := r.getUnconfirmedTerm(); {
	case term == 0 || r.findDivergence(sender.Address) != nil:
	case response.LastEntry.Term >= term:
		r.coldStart.isFound = isAccepted
	default:
		r.coldStart.lastDenialTicks[sender.ID] = r.host.clock.GetTick()
	}
}

// checkConfirmingPeer returns an error that wraps recovery.ErrNoConfirmingPeer while every other voter responds, and none is a confirming peer.
func (r *replica) checkConfirmingPeer() error {
	if len(r.coldStart.lastDenialTicks) == 0 || r.getUnconfirmedTerm() == 0 {
		return nil
	}
	var addresses []keyspace.Address
	for _, voter := range r.membership.ListVoters() {
		if voter.ID == r.id {
			continue
		}
		if tick, hasDenied := r.coldStart.lastDenialTicks[voter.ID]; !hasDenied || r.host.clock.HasTimedOut(tick) {
			return nil
		}
		addresses = append(addresses, voter.Address)
	}
	return fmt.Errorf("%w: %s has commits since a restart of all voters, and %v have none of them",
		recovery.ErrNoConfirmingPeer, r.config.Network.LocalAddress(), addresses)
}
