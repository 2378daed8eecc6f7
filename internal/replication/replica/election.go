package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
)

// lastResortAttempt is the attempt from which a node that should not lead
// campaigns anyway, since its log may be the only one that can win.
const lastResortAttempt = 5

// maxCampaignBacklog is a number of committed entries that a healthy follower
// may have yet to sync when its leader fails.
const maxCampaignBacklog = 32

// election is the state of a replica that knows no leader.
type election struct {
	timer loop.Timer
	// attemptCount counts timeouts, and termCount the terms that have found no leader.
	attemptCount, termCount int
	// preferredLeader campaigns first in a new group.
	preferredLeader keyspace.ReplicaID
	degradation     degradationRecord
	support         preVoteSupport
	earlyPreVote    earlyPreVote
}

// getElectionStagger returns the delay between the first campaigns of two voters.
func (r *replica) getElectionStagger() time.Duration { return r.config.HeartbeatInterval / 10 }

// startElectionTimer schedules the first campaign. The voters other than
// formerLeader take turns in an order that they all compute alike, which avoids
// split votes, and which rotates with the shard, which spreads the leaders.
func (r *replica) startElectionTimer(formerLeader keyspace.ReplicaID) {
	voters := slices.DeleteFunc(r.appliedMembership.ListVoters(), func(voter keyspace.Replica) bool {
		return voter.ID == formerLeader && voter.ID != r.id
	})
	position := slices.IndexFunc(voters, func(voter keyspace.Replica) bool { return voter.ID == r.id })
	switch preferred := r.election.preferredLeader; {
	case preferred == r.id:
		r.setElectionTimer(0)
	case preferred != 0 || position < 0:
		r.setElectionTimer(r.host.drawDuration(r.config.FailureTimeout / 2))
	default:
		rank := (uint64(position) + uint64(r.shard)) % uint64(len(voters))
		r.setElectionTimer(time.Duration(rank) * r.getElectionStagger())
	}
}

// getElectionBackoff returns the delay before the next pre-vote.
func (r *replica) getElectionBackoff() time.Duration {
	return r.host.drawDuration(min(r.getElectionStagger()<<min(r.election.attemptCount, 8), r.config.FailureTimeout/2))
}

// awaitElectionResult leaves a vote in progress time for its two fsyncs, and
// doubles that time until the slowest disk can finish.
func (r *replica) awaitElectionResult() {
	r.setElectionTimer(r.host.drawDuration(r.config.HeartbeatInterval << min(r.election.termCount, 4)))
	r.election.termCount++
}

func (r *replica) setElectionTimer(delay time.Duration) {
	r.stopElectionTimer()
	r.election.timer = r.loop.After(delay, r.handleElectionTimeout)
}

func (r *replica) stopElectionTimer() {
	if r.election.timer != nil {
		r.election.timer.Stop()
		r.election.timer = nil
	}
}

func (r *replica) handleElectionTimeout() {
	timer := r.election.timer
	if r.processReady(); r.election.timer != timer {
		r.scheduleFlush()
		return
	}
	if r.isReplaying() {
		r.setElectionTimer(r.getElectionStagger())
		r.scheduleFlush()
		return
	}
	isWarm := !r.isWarming() || r.election.preferredLeader == r.id
	if delay := r.election.support.expiresAt - r.config.Runtime.Now(); delay > 0 && r.hasYielded() {
		r.setElectionTimer(delay)
		r.scheduleFlush()
		return
	}
	isEligible := r.host.getCondition().CanLead() && !r.host.isDegraded() && isWarm || r.election.attemptCount >= lastResortAttempt
	r.setElectionTimer(r.getElectionBackoff())
	r.election.attemptCount++
	if r.canCampaign() && isEligible {
		r.supportPreCandidate(r.id)
		r.campaign(r.node.campaign)
	} else {
		// The responses tell a replica that was removed in its absence.
		r.sendRejoinRequests(r.membership.Replicas)
	}
	r.scheduleFlush()
}

// isReplaying reports a backlog that rules out a campaign: Raft would first read
// all of it in search of membership changes, and the winner could not serve yet.
func (r *replica) isReplaying() bool {
	return r.commitIndex > r.applied.Index+uint64(len(r.applyQueue))+maxCampaignBacklog
}

// canCampaign applies S15 rule 2 to the vote requests that this replica would send.
func (r *replica) canCampaign() bool {
	return r.appliedMembership.HasVoter(r.id) && r.mayLead()
}

// mayLead is false while the log lacks a commit that a peer or a client has reported (R4).
func (r *replica) mayLead() bool {
	return r.rejoin.MayCampaign() && r.histories.CheckDivergences() == nil && !slices.ContainsFunc(r.registration.ClientCommits, r.lacksClientCommit)
}

// receivePreVoteResponse skips a random number of terms if message starts the first election after S15 (S28).
func (r *replica) receivePreVoteResponse(message *raftpb.Message) {
	if r.hasYielded() && !message.GetReject() {
		return
	}
	wasPreCandidate := r.node.BasicStatus().RaftState == raft.StatePreCandidate
	r.node.step(message)
	if status := r.node.BasicStatus(); r.needsUniqueTerm && wasPreCandidate && status.RaftState == raft.StateCandidate {
		skip := r.drawTermSkip()
		r.callWithDiskReads(func() { r.node.campaignAfterTerm(status.GetTerm() + skip) })
	}
}

// campaign calls start, which makes Raft send vote requests.
func (r *replica) campaign(start func()) {
	if r.processReady(); r.node != nil && r.readLoggedDescriptor() {
		r.callWithDiskReads(start)
	}
}

func (r *replica) receiveVoteRequest(message *raftpb.Message) {
	candidateLog := entryID{Index: message.GetIndex(), Term: message.GetLogTerm()}
	if !r.rejoin.MayVoteFor(candidateLog) {
		pathVoteBelowFloor.Record()
		return
	}
	if r.mayLackClientCommit(candidateLog) || message.GetType() == raftpb.MsgPreVote && !r.admitPreVote(message) {
		return
	}
	r.node.step(message)
}

// forgetLeader takes effect at once, so that a message still in flight from
// that leader counts as a new leader, whose liveness is checked again.
func (r *replica) forgetLeader() {
	pathLeaderForgotten.Record()
	r.node.forgetLeader()
	r.processReady()
}

// handleNewProcess is called when the process at address has been replaced.
func (r *replica) handleNewProcess(address keyspace.Address) {
	r.histories.ForgetProcess(address)
	for _, member := range r.membership.Replicas {
		if member.Address != address {
			continue
		}
		delete(r.goneReplicas, member.ID)
		if f := r.findFollower(member.ID); f != nil {
			r.cancelSnapshot(f)
			// The new process stays out of Raft until it has rejoined (S15).
			f.unansweredCount = max(f.unansweredCount, maxUnansweredCount+1)
		}
	}
	r.processReady()
	if leader, _ := r.findContact(r.leaderID); r.leaderID != r.id && leader.Address == address {
		r.forgetLeader()
	}
	if r.needsRejoinResponses() {
		r.repeatRejoinRequests()
	}
	// A process with another identity makes the member silent, although its address never was.
	r.checkLiveness()
}

// checkLiveness reacts to a change in the condition of this node or of a peer.
func (r *replica) checkLiveness() {
	switch leader, isKnown := r.findContact(r.leaderID); {
	case r.leadership != nil:
		isHeard := func(f *follower) bool {
			status := r.host.peers.GetStatus(f.Replica)
			return !status.IsSilent && !status.IsOverdue
		}
		if !r.hasFollowerQuorum(r.appliedMembership.Descriptor, isHeard) {
			r.stepDown("a quorum of nodes is silent")
		}
	case r.leaderID == 0:
	case !isKnown || !r.host.peers.GetStatus(leader).IsResponsive() || r.host.clock.HasTimedOut(r.leaderContactTick.Load()):
		r.forgetLeader()
		r.receiveEarlyPreVote()
	}
	r.scheduleFlush()
}
