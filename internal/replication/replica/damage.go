package replica

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
)

// A replica in which scrubbing has found damage still logs and votes, and nothing has needed the damaged
// block yet. Two that became lost together would stop their shard. So it becomes lost (S14) only as a
// learner, and the leader demotes one voter at a time, under the rules of any demotion (S26).

// intactLifetime is how long a requested pass over its store lets a leader demote damaged voters.
const intactLifetime = 10 * time.Minute

// recordDamage runs on the replica's loop.
func (r *replica) recordDamage(err error) {
	pathDamageFound.Record()
	r.logger.Error("scrubbing found damage; the replica is rebuilt as soon as its shard can spare it", "error", err)
	r.damage = err
	r.publishState()
}

// superviseDamage runs on every tick.
func (h *Host) superviseDamage() {
	count := 0
	for _, r := range h.listReplicas() {
		state := r.getPublishedState()
		if state.damage != nil || state.isCorrupt() {
			count++
		}
		if state.damage != nil && state.isRunning {
			h.postToReplica(r.shard, (*replica).advanceRepair)
		}
	}
	damagedReplicas.Set(float64(count))
}

// advanceRepair takes a damaged replica's next step: from leader to follower, to learner, and to lost.
func (r *replica) advanceRepair() {
	member, isMember := r.membership.FindMember(r.id)
	switch leader, hasLeader := r.findContact(r.leaderID); {
	case r.damage == nil || r.node == nil || !isMember || !hasLeader:
	case r.leadership != nil:
		// Its snapshot would fail. The demotion of a leader is only a transfer to an intact voter,
		// and a new leader has yet to hear which those are.
		if r.host.clock.HasTimedOut(r.leadership.startTick) {
			r.demoteDamagedVoter(member)
		}
	case member.IsLearner:
		r.markLost(r.damage)
	default:
		r.host.send(leader, r.newMessage(kindDamageReport, leader.ID, 0))
	}
	r.scheduleFlush()
}

func (r *replica) receiveDamageReport(sender keyspace.ReplicaID) {
	if r.leadership == nil {
		return
	}
	f := r.findFollower(sender)
	if f == nil {
		return
	}
	f.damageExpiryTick = r.host.clock.GetTick() + r.host.clock.CountTicks(r.config.DemotionDelay)
	// Only an intact leader can rebuild it, so a group without an intact voter stays as it is.
	switch {
	case r.damage != nil || f.IsLearner || len(r.appliedMembership.ListVoters()) < registry.FullVoterCount:
	case r.config.Runtime.Now() >= r.intactExpiry:
		r.host.requestPass(r.shard)
	default:
		r.demoteDamagedVoter(f.Replica)
	}
}

// demoteDamagedVoter does nothing if the group cannot spare voter now. The next tick repeats the call.
func (r *replica) demoteDamagedVoter(voter keyspace.Replica) {
	change := reconfig.Change{Kind: reconfig.Demote, ShardID: r.shard, Epoch: r.appliedMembership.Epoch, NodeID: voter.NodeID}
	r.beginChange(change, func(_ keyspace.Descriptor, err error) {
		if err == nil {
			pathDamagedDemoted.Record()
		}
	})
}

func (r *replica) isDamaged(f *follower) bool { return r.host.clock.GetTick() < f.damageExpiryTick }
