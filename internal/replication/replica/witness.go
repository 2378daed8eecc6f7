package replica

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// A copy that has run began with a cold start, whose term no disk of the cluster has. A restarted replica therefore stays
// in S15 until a witness, which is another member, reports an entry from the term of its last cold start on (S28).

// witnessState lasts as long as the process.
type witnessState struct {
	// isFound also holds once Raft has run in this process.
	isFound bool
	// isWarm reports that this replica has known a leader, or a member that has responded to it in S15 is warm.
	isWarm bool
	// lastDenialTicks holds the time of each member's last response without such an entry.
	lastDenialTicks map[keyspace.ReplicaID]int64
}

// getUnwitnessedTerm returns the term that a witness must have reached, or zero if none is needed.
func (r *replica) getUnwitnessedTerm() uint64 {
	if r.witness.isFound || r.phase != phaseLoaded || r.rejoin.Stage != recovery.StageWaiting || !r.host.usesVersion3() {
		return 0
	}
	var splitEntry entryID
	if r.registration.parent != 0 {
		splitEntry = r.registration.membership.Entry
	}
	return r.getHistory().FindRejoinWitnessTerm(r.membership, splitEntry)
}

// observeWitness takes in a response of S15. isAccepted is the result of receiveMembership.
func (r *replica) observeWitness(sender keyspace.Replica, response recovery.RejoinResponse, isAccepted bool) {
	switch term := r.getUnwitnessedTerm(); {
	case term == 0 || r.findDivergence(sender.Address) != nil:
	case response.LastEntry.Term >= term:
		r.witness.isFound = isAccepted
	default:
		r.witness.lastDenialTicks[sender.ID] = r.host.tickCount.Load()
	}
}

// checkWitness returns an error that wraps recovery.ErrNoWitness while every other voter responds, and none is a witness.
func (r *replica) checkWitness() error {
	if len(r.witness.lastDenialTicks) == 0 || r.getUnwitnessedTerm() == 0 {
		return nil
	}
	var addresses []keyspace.Address
	for _, voter := range r.membership.ListVoters() {
		if voter.ID == r.id {
			continue
		}
		if tick, hasDenied := r.witness.lastDenialTicks[voter.ID]; !hasDenied || r.host.hasTimedOut(tick) {
			return nil
		}
		addresses = append(addresses, voter.Address)
	}
	return fmt.Errorf("%w: %s has commits since a restart of all voters, and %v have none of them",
		recovery.ErrNoWitness, r.config.Network.LocalAddress(), addresses)
}
