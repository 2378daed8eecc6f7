package replica

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/health"
	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// A snapshot that saturates its sender's link or disk makes that server degraded, and starts again after
// a change of leader. Replacing every degraded leader would therefore never let it finish. The first one is
// replaced, since the fault may be its own. The next one leads until its snapshot has ended.

// degradationMemory exceeds the time from the end of one sender's verdict to the start of its successor's.
const degradationMemory = 30 * time.Second

// degradationRecord is what a replica remembers of the verdicts on its group's voters.
type degradationRecord struct {
	// followerSeenAt is the last time at which the voter at followerAddress was degraded and did not lead.
	followerAddress keyspace.Address
	followerSeenAt  time.Duration
	// retainedIndex is replica.retainedIndex at the start of leaderVerdict.
	leaderVerdict health.Verdict
	retainedIndex uint64
}

func (r *replica) recordDegradedFollower() {
	view := r.host.healthView.Load()
	for _, voter := range r.appliedMembership.ListVoters() {
		if r.leaderID != 0 && voter.ID != r.leaderID && view.IsDegraded(voter.Address) {
			r.election.degradation.followerAddress, r.election.degradation.followerSeenAt = voter.Address, r.config.Runtime.Now()
		}
	}
}

// wasOtherVoterDegraded reports a verdict within degradationMemory on a voter other than the one at leaderAddress.
func (r *replica) wasOtherVoterDegraded(leaderAddress keyspace.Address) bool {
	record := &r.election.degradation
	return record.followerAddress != "" && record.followerAddress != leaderAddress && r.config.Runtime.Now()-record.followerSeenAt < degradationMemory
}

// mustFinishSnapshot keeps a degraded leader from handing over.
func (r *replica) mustFinishSnapshot() bool {
	return r.host.isDegraded() && r.wasOtherVoterDegraded(r.config.Network.LocalAddress()) &&
		slices.ContainsFunc(r.leadership.followers, func(f *follower) bool { return f.snapshot != nil })
}

// mayLeaderFinishSnapshot keeps a follower from evicting the leader that verdict names. A follower sees a snapshot
// only in that the leader's retainedIndex stands still. It also does in an idle group, where an eviction gains nothing.
func (r *replica) mayLeaderFinishSnapshot(verdict health.Verdict) bool {
	record, retainedIndex := &r.election.degradation, r.retainedIndex.Load()
	if record.leaderVerdict != verdict {
		record.leaderVerdict, record.retainedIndex = verdict, retainedIndex
	}
	return record.retainedIndex == retainedIndex && r.wasOtherVoterDegraded(verdict.Address)
}
