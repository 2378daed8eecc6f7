package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/replication/peer"
)

// stallStep is the least difference in CPU stalls that decides between the successors in a data
// shard. Below it they take turns, which spreads one node's leaderships.
const stallStep = 5 * time.Millisecond

// chooseSuccessor returns the best caught-up voter that can lead, or nil.
func (r *replica) chooseSuccessor() *follower {
	var candidates []*follower
	followers := r.leadership.followers
	for i := range followers {
		if f := followers[(uint64(i)+uint64(r.shard))%uint64(len(followers))]; r.canSucceed(f) {
			candidates = append(candidates, f)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return slices.MinFunc(candidates, func(a, b *follower) int {
		aRank, bRank := r.rankSuccessor(a), r.rankSuccessor(b)
		return cmp.Or(cmp.Compare(aRank.defect, bRank.defect), cmp.Compare(aRank.stall, bRank.stall))
	})
}

// successorDefect is the worst reason against a successor. Lower is better.
type successorDefect uint8

const (
	defectNone successorDefect = iota
	defectBusy
	defectBackoff
	defectDamaged
	defectDegraded
)

type successorRank struct {
	defect successorDefect
	stall  time.Duration
}

func (r *replica) rankSuccessor(f *follower) successorRank {
	fitness := r.host.peers.GetStatus(f.Replica).Fitness
	rank := successorRank{stall: fitness.CPUStall}
	// Every order waits for the metadata group's oracle, so it gets the very best.
	if r.shard != keyspace.MetaShardID {
		rank.stall = rank.stall.Truncate(stallStep)
	}
	switch {
	case r.isDegradedLeader(f.Address):
		rank.defect = defectDegraded
	case r.isDamaged(f):
		rank.defect = defectDamaged
	case fitness.IsInBackoff:
		rank.defect = defectBackoff
	case fitness.CPUPercent.IsBusy():
		rank.defect = defectBusy
	}
	return rank
}

func (r *replica) canSucceed(f *follower) bool {
	status := r.host.peers.GetStatus(f.Replica)
	return !f.IsLearner && !r.isSendSuppressed(f.ID) && r.isCaughtUp(f) &&
		status.IsResponsive() && status.CanLead() && !status.Condition.HasApplyBacklog
}

func (r *replica) isResponsive(id keyspace.ReplicaID) bool {
	member, _ := r.findContact(id)
	return r.host.peers.GetStatus(member).IsResponsive()
}

// mayHandOverTo reports whether a leader that still works, but should hand over, gains by successor.
func (r *replica) mayHandOverTo(successor *follower) bool {
	degradation, isDegraded := r.host.healthView.Load().FindDegradation(r.config.Network.LocalAddress())
	return !r.isDegradedLeader(successor.Address) &&
		(!isDegraded || r.mayReplace(degradation, r.host.peers.GetStatus(successor.Replica).Fitness))
}

// mayReplace keeps a leadership from circling among servers that it makes slow in turn. A leader
// that answers is not replaced by a server in backoff, and each relapse doubles that server's backoff.
// Nor is it replaced by a server that is busy, or that its leaderships would overload.
func (r *replica) mayReplace(leader health.Degradation, successor peer.Fitness) bool {
	return leader.IsSilent || !successor.IsInBackoff && !successor.CPUPercent.IsBusy() && r.hasLeaderCapacity()
}

// hasLeaderCapacity reports whether the voters that are fit to lead can do without the others.
// The metadata group always can: its one leadership adds little load, and delays every order if it is slow.
func (r *replica) hasLeaderCapacity() bool {
	var load health.LeaderLoad
	for _, voter := range r.appliedMembership.ListVoters() {
		status := peer.Status{IsLive: true, Condition: r.host.getCondition(), Fitness: r.config.GetFitness()}
		if voter.ID != r.id {
			status = r.host.peers.GetStatus(voter)
		}
		if status.IsLive {
			isSlow := status.Fitness.IsInBackoff || r.host.healthView.Load().IsDegraded(voter.Address)
			load.AddVoter(status.Fitness.CPUPercent, status.CanLead() && !isSlow)
		}
	}
	return r.shard == keyspace.MetaShardID || load.HasCapacity()
}

// mayTransferTo reports whether placement may move the leadership to the server at address.
// A degraded one must answer, and the fit voters must lack capacity.
func (r *replica) mayTransferTo(address keyspace.Address) bool {
	if degradation, isDegraded := r.host.healthView.Load().FindDegradation(address); isDegraded {
		return !degradation.IsSilent && !r.hasLeaderCapacity()
	}
	return !r.isDegradedLeader(address)
}
