package replica

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/health"
)

// A snapshot that saturates its sender's link or disk makes that server degraded, and starts again after
// a change of leader. Replacing every degraded leader would therefore never let it finish. The first one is
// replaced, since the fault may be its own. Its degradation lasts into the next term, whose leader finishes its snapshots.

// degradationRecord is what a replica remembers of the degradations of the present leader and its predecessor.
type degradationRecord struct {
	leaderID, predecessorID keyspace.ReplicaID
	wasPredecessorDegraded  bool
	// retainedIndex is replica.retainedIndex at the start of leaderDegradation.
	leaderDegradation health.Degradation
	retainedIndex     uint64
}

// withLeader returns the record to keep once the replica knows that leaderID leads.
func (d degradationRecord) withLeader(leaderID keyspace.ReplicaID) degradationRecord {
	if leaderID == d.leaderID {
		return d
	}
	return degradationRecord{leaderID: leaderID, predecessorID: d.leaderID}
}

// recordDegradedPredecessor ignores a server that is not live, since a dead one is degraded too.
func (r *replica) recordDegradedPredecessor() {
	record := &r.election.degradation
	predecessor, isMember := r.appliedMembership.FindMember(record.predecessorID)
	if isMember && r.host.healthView.Load().IsDegraded(predecessor.Address) && (predecessor.ID == r.id || r.host.peers.GetStatus(predecessor).IsLive) {
		record.wasPredecessorDegraded = true
	}
}

// mustFinishSnapshot keeps a degraded leader from handing over.
func (r *replica) mustFinishSnapshot() bool {
	return r.host.isDegraded() && r.election.degradation.wasPredecessorDegraded &&
		slices.ContainsFunc(r.leadership.followers, func(f *follower) bool { return f.snapshot != nil })
}

// mayLeaderFinishSnapshot keeps a follower from evicting the leader that degradation names. A follower sees a snapshot
// only in that the leader's retainedIndex stands still. It also does in an idle group, where an eviction gains nothing.
func (r *replica) mayLeaderFinishSnapshot(degradation health.Degradation) bool {
	record, retainedIndex := &r.election.degradation, r.retainedIndex.Load()
	if record.leaderDegradation.Address != degradation.Address || record.leaderDegradation.Since != degradation.Since {
		record.leaderDegradation, record.retainedIndex = degradation, retainedIndex
	}
	return record.retainedIndex == retainedIndex && record.wasPredecessorDegraded
}
