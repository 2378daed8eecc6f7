package replica

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/health"
	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// A snapshot that saturates its sender's link or disk makes that server degraded, and starts again after
// a change of leader. Replacing every degraded leader would therefore never let it finish. The first one is
// replaced, since the fault may be its own. Its verdict lasts into the next term, whose leader finishes its snapshots.

// degradationRecord is what a replica remembers of the verdicts on its group's voters.
type degradationRecord struct {
	// followerTerm is the last term in which a voter other than the leader was degraded.
	followerTerm uint64
	// retainedIndex is replica.retainedIndex at the start of leaderVerdict.
	leaderVerdict health.Verdict
	retainedIndex uint64
}

func (r *replica) recordDegradedFollower() {
	view := r.host.healthView.Load()
	isDegradedFollower := func(voter keyspace.Replica) bool { return voter.ID != r.leaderID && view.IsDegraded(voter.Address) }
	if r.leaderID != 0 && slices.ContainsFunc(r.appliedMembership.ListVoters(), isDegradedFollower) {
		r.election.degradation.followerTerm = r.term
	}
}

// mustFinishSnapshot keeps a degraded leader from handing over.
func (r *replica) mustFinishSnapshot() bool {
	return r.host.isDegraded() && r.election.degradation.followerTerm == r.term &&
		slices.ContainsFunc(r.leadership.followers, func(f *follower) bool { return f.snapshot != nil })
}

// mayLeaderFinishSnapshot keeps a follower from evicting the leader that verdict names. A follower sees a snapshot
// only in that the leader's retainedIndex stands still. It also does in an idle group, where an eviction gains nothing.
func (r *replica) mayLeaderFinishSnapshot(verdict health.Verdict) bool {
	record, retainedIndex := &r.election.degradation, r.retainedIndex.Load()
	if record.leaderVerdict != verdict {
		record.leaderVerdict, record.retainedIndex = verdict, retainedIndex
	}
	return record.retainedIndex == retainedIndex && record.followerTerm == r.term
}
