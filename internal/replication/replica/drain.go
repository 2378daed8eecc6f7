package replica

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
)

// isNeededByMove reports a group that the nodes which are shutting down would leave with exactly half of
// its voters. A move out of a zone with two voters has such an even number until its removal, which restores the
// majority. For the first two heartbeat intervals of the drain, a promotion or another node's drain may
// still be on its way here.
func (h *Host) isNeededByMove(drainDuration time.Duration) bool {
	return slices.ContainsFunc(h.listReplicas(), func(r *replica) bool {
		state := r.getPublishedState()
		members, voters := state.membership.Replicas, state.membership.ListVoters()
		if state.phase >= phaseLost || len(members) <= registry.FullVoterCount || r.isStalled(state) {
			return false
		}
		if drainDuration < 2*h.config.HeartbeatInterval {
			return len(members)%2 == 0 || len(members) > len(voters)
		}
		staying := slices.DeleteFunc(slices.Clone(voters), func(voter keyspace.Replica) bool {
			return voter.ID == r.id || !h.peers.GetStatus(voter).CanLead()
		})
		return len(voters) > registry.FullVoterCount && 2*len(staying) == len(voters)
	})
}
