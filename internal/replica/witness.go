package replica

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/recovery"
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
	// denier last reported, at deniedTick, that no other voter of its own membership has such an entry.
	denier     keyspace.Address
	deniedTick int64
	deferred   deferredReport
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
	if report := &r.witness.deferred; response.LastEntry.Term < report.term {
		report.deniers[sender.Address] = true
	}
	switch term := r.getUnwitnessedTerm(); {
	case term == 0 || r.findDivergence(sender.Address) != nil:
	case response.LastEntry.Term >= term:
		r.witness.isFound = isAccepted
	default:
		r.witness.lastDenialTicks[sender.ID] = r.host.tickCount.Load()
	}
}

func (r *replica) observeDeniedTerm(sender keyspace.Replica, e evidence) {
	if e.deniedTerm != 0 && e.deniedTerm == r.getUnwitnessedTerm() {
		r.witness.denier, r.witness.deniedTick = sender.Address, r.host.tickCount.Load()
	}
}

// checkWitness returns an error that wraps recovery.ErrNoWitness while every other voter responds, and none
// is a witness. The voters are those of this replica's membership, or of the earlier one that a peer has.
func (r *replica) checkWitness() error {
	if r.witness.denier != "" && !r.host.hasTimedOut(r.witness.deniedTick) && r.getUnwitnessedTerm() != 0 {
		return fmt.Errorf("%w: %s has commits since a restart of all voters, and the other voters known to %s have none of them",
			recovery.ErrNoWitness, r.config.Network.LocalAddress(), r.witness.denier)
	}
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
