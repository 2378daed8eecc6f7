package replica

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
)

const (
	// maxUnansweredCount is the number of heartbeats that a caught-up follower may have yet to answer.
	maxUnansweredCount = 2
	// A caught-up learner may trail the commit index by shortLearnerLag retry intervals, or by
	// maxLearnerLag while it lacks only entries that are on their way.
	shortLearnerLag = 12
	maxLearnerLag   = 100
	// A voter that keeps up may trail by maxVoterLag retry intervals, which cover any round trip below health.SlowLinkDelay.
	maxVoterLag = 12
)

// follower is a leader's state for one other member.
type follower struct {
	keyspace.Replica
	// damageExpiryTick is the host tick until which its last kindDamageReport holds.
	damageExpiryTick int64
	// match, next and isReplicating mirror Raft's progress as of the last Ready.
	match, next   uint64
	isReplicating bool
	// sentCommit is the highest commit index sent in an append.
	sentCommit uint64
	// matchAtRetry is match at the last run of the retry timer.
	matchAtRetry uint64
	// stalledRetryCount is the number of runs of the retry timer since match last advanced.
	stalledRetryCount int
	// needsProbe lets the next empty append through, to reveal a lost one.
	needsProbe bool
	// probedIndex is the first entry of the last append that was sent while isReplicating was false.
	probedIndex uint64
	// unansweredCount is the number of heartbeats since the follower's last message.
	unansweredCount int
	snapshot        *outgoingSnapshot
	// nextSnapshotTime spaces the snapshots for a follower that keeps aborting them, or whose node has a disk fault.
	nextSnapshotTime time.Duration
	// abortedSnapshotCount is the number of transfers that the follower has aborted since it last completed one.
	abortedSnapshotCount int
}

func (r *replica) findFollower(id keyspace.ReplicaID) *follower {
	if r.leadership != nil {
		for _, f := range r.leadership.followers {
			if f.ID == id {
				return f
			}
		}
	}
	return nil
}

func (r *replica) updateFollowerList() {
	var followers []*follower
	for _, member := range r.appliedMembership.Replicas {
		if member.ID == r.id {
			continue
		}
		f := r.findFollower(member.ID)
		if f == nil {
			f = &follower{}
		}
		f.Replica = member
		followers = append(followers, f)
	}
	for _, f := range r.leadership.followers {
		if !slices.Contains(followers, f) {
			r.cancelSnapshot(f)
		}
	}
	r.leadership.followers = followers
	r.refreshFollowers()
}

func (r *replica) refreshFollowers() {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == uint64(r.id) {
			r.leadership.durableIndex = progress.Match
		} else if f := r.findFollower(keyspace.ReplicaID(id)); f != nil {
			f.match, f.next, f.isReplicating = progress.Match, progress.Next, progress.State == tracker.StateReplicate
		}
	})
}

// admitAppend drops the empty appends with which Raft announces each new commit
// index. The next entry or node heartbeat carries it instead, which halves the
// messages per proposal.
func (f *follower) admitAppend(message *raftpb.Message, urgentIndex uint64) bool {
	isUrgent := f.sentCommit < urgentIndex && urgentIndex <= message.GetCommit()
	if len(message.Entries) == 0 && f.isReplicating && !f.needsProbe && !isUrgent {
		return false
	}
	f.sentCommit, f.needsProbe = message.GetCommit(), false
	return true
}

// omitRepeatedEntries empties a repeated probe. Until the follower accepts one, Raft sends the same
// entries again for every heartbeat response, which would flood a slow link. An empty probe finds the same match.
func (f *follower) omitRepeatedEntries(message *raftpb.Message) {
	if f.isReplicating || len(message.Entries) == 0 {
		return
	}
	firstIndex := message.GetIndex() + 1
	if firstIndex == f.probedIndex {
		message.Entries = nil
	}
	f.probedIndex = firstIndex
}

// isWithheld keeps entries from a learner while a command may be uncommitted (S26). One that has
// an entry beyond its promotion then knows that it is a voter, and says so in S15.
// Retransmission delivers the entries afterwards.
func (r *replica) isWithheld(f *follower, message *raftpb.Message) bool {
	return f.IsLearner && len(message.Entries) > 0 && message.GetCommit() < r.leadership.urgentIndex
}

// isCaughtUp reports that f has what was committed one or two retry intervals ago. A learner may trail
// by more: behind a late link it would never be promoted, and its shard would stay without a third voter.
func (r *replica) isCaughtUp(f *follower) bool {
	commits := r.leadership.pastCommits
	requiredIndex := commits[1]
	if f.IsLearner {
		requiredIndex = commits[shortLearnerLag]
		if f.next > requiredIndex && f.stalledRetryCount <= shortLearnerLag {
			requiredIndex = commits[maxLearnerLag]
		}
	}
	return f.isReplicating && f.match >= requiredIndex && f.unansweredCount <= maxUnansweredCount && !r.goneReplicas[f.ID]
}

// isKeepingUp reports that f is caught up, or is a voter that trails by no more than the round trip to a distant zone.
// Its group can rely on such a voter for a quorum, although it cannot take over the leadership under load.
func (r *replica) isKeepingUp(f *follower) bool {
	return r.isCaughtUp(f) || !f.IsLearner && f.isReplicating && !r.goneReplicas[f.ID] &&
		f.match >= r.leadership.pastCommits[maxVoterLag] && f.unansweredCount <= maxVoterLag
}

// isAwaited reports that f owes a response and may be expected to send it.
func (r *replica) isAwaited(f *follower) bool {
	return (f.match < r.leadership.lastIndex || f.unansweredCount > 0) && !r.host.peers.GetStatus(f.Replica).IsSilent && !r.goneReplicas[f.ID]
}

func (r *replica) hasLeaderWork() bool {
	l := r.leadership
	return min(r.commitIndex, l.durableIndex) < l.lastIndex || l.confirmedRound < l.startedRound ||
		l.transferTarget != 0 || !r.host.getCondition().CanLead() || r.hasFailingVoter() || r.appliedMembership.Replacement.IsInProgress() ||
		slices.ContainsFunc(l.followers, func(f *follower) bool { return f.snapshot != nil || r.isAwaited(f) })
}

// retransmit runs on the retry timer. Raft answers each heartbeat response of a
// follower that lags with an append, which repairs any loss.
func (r *replica) retransmit() {
	r.processReady()
	l := r.leadership
	// A failed machine is about to stop Raft, and would do so in the middle of starting a snapshot.
	if l == nil || r.machineGroup.failure != nil {
		return
	}
	r.refreshFollowers()
	isStalled := r.commitIndex < l.lastIndex && r.commitIndex == l.pastCommits[0]
	for age := maxLearnerLag; age > 0; age-- {
		l.pastCommits[age] = max(l.pastCommits[age-1], l.firstIndex)
	}
	l.pastCommits[0] = r.commitIndex
	r.checkDiskLag()
	r.completeReplacement()
	r.demoteFailedVoter()
	for _, f := range l.followers {
		if f.match == f.matchAtRetry && r.isAwaited(f) {
			f.needsProbe, isStalled = true, true
		}
		if f.stalledRetryCount++; f.match > f.matchAtRetry {
			f.stalledRetryCount = 0
		}
		f.matchAtRetry = f.match
		r.superviseSnapshot(f)
	}
	isRoundLate := l.confirmedRound < l.roundAtRetry
	if isRoundLate {
		r.startReadIndex()
	} else if isStalled {
		r.node.sendHeartbeats()
	}
	l.roundAtRetry = l.startedRound
	if l.transferTarget != 0 {
		r.sendTransferRequest()
	}
	if isRoundLate || isStalled {
		r.countUnansweredHeartbeat()
	}
}

// countUnansweredHeartbeat detects a quorum whose nodes are live but whose replicas do not respond.
// A leaving voter gets no heartbeat to answer, although its pre-votes reset unansweredCount.
func (r *replica) countUnansweredHeartbeat() {
	for _, f := range r.leadership.followers {
		f.unansweredCount++
	}
	limit := int(2 * r.config.FailureTimeout / r.config.getRetryInterval())
	if !r.hasFollowerQuorum(r.appliedMembership.Descriptor, func(f *follower) bool { return f.unansweredCount <= limit && !r.isSendSuppressed(f.ID) }) {
		r.stepDown("a quorum does not answer")
	}
}

// hasFollowerQuorum reports whether the leader and the followers that satisfy
// isCounted are a majority of the descriptor's voters.
func (r *replica) hasFollowerQuorum(descriptor keyspace.Descriptor, isCounted func(*follower) bool) bool {
	return descriptor.HasQuorum(func(member keyspace.Replica) bool {
		f := r.findFollower(member.ID)
		return member.ID == r.id || f != nil && isCounted(f)
	})

}

// fetchMissedEntries reads one message's worth of uncached entries for a follower that lags.
func (r *replica) fetchMissedEntries() {
	l, firstIndex := r.leadership, r.log.MissedIndex
	if firstIndex == 0 || l.isFetching {
		return
	}
	r.log.MissedIndex = 0
	if !slices.ContainsFunc(l.followers, func(f *follower) bool { return f.next == firstIndex && r.isAwaited(f) }) {
		return
	}
	pathLogFetch.Record()
	l.isFetching = true
	group, endIndex := r.log.Group, r.log.GetLastIndex()+1
	var entries []*raftpb.Entry
	r.runInBackground(func() (err error) {
		entries, err = group.Entries(firstIndex, endIndex, maxMessageBytes)
		return err
	}, func(err error) {
		l.isFetching = false
		r.processReady()
		switch {
		case r.leadership != l || errors.Is(err, raft.ErrCompacted):
		case err != nil && firstIndex <= r.applied.Index:
			r.discardUnreadableEntries(err)
		case err != nil:
			r.handleStoreFailure(err)
		default:
			r.sendFetchedEntries(entries)
		}
	})
}

// discardUnreadableEntries replaces the applied entries by a checkpoint, so that a follower gets a snapshot instead (S14).
func (r *replica) discardUnreadableEntries(err error) {
	pathUnreadableEntries.Record()
	r.logger.Warn("cannot read applied entries for a follower; sending a snapshot instead", "error", err)
	l := r.leadership
	l.isFetching = true
	r.requestCheckpoint(func() {
		if l.isFetching = false; r.node != nil {
			r.log.Append(raftlog.Write{Truncate: r.checkpoint.index}, nil)
		}
	})
}

func (r *replica) sendFetchedEntries(entries []*raftpb.Entry) {
	r.log.Fetched = entries
	r.refreshFollowers()
	for _, f := range r.leadership.followers {
		if f.next != entries[0].GetIndex() {
			continue
		}
		r.node.sendAppend(f.ID, r.term)
		if f.isReplicating {
			r.node.sendAppend(f.ID, r.term) // Its miss starts the next fetch.
		}
	}
	r.log.Fetched = nil
}

// findRetainedIndex returns the index after which some follower can still use the log.
func (r *replica) findRetainedIndex() uint64 {
	retainedIndex, truncatedIndex := r.commitIndex, r.log.GetTruncatedIndex()
	for _, f := range r.leadership.followers {
		switch {
		case f.snapshot != nil:
			retainedIndex = min(retainedIndex, f.snapshot.index)
		case f.next > truncatedIndex && !r.goneReplicas[f.ID]:
			retainedIndex = min(retainedIndex, f.match)
		}
	}
	return retainedIndex
}
