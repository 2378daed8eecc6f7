package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// rejoinState carries out recovery.Rejoin (S15).
type rejoinState struct {
	recovery.Rejoin
	// replayIndex was the commit index when the log reached the floor. The replica is ready once that has applied.
	replayIndex uint64
	// required holds the voters that receive requests, and awaited those that have
	// not responded. Both are replaced, never modified.
	required, awaited []keyspace.Replica
	// recordRequest is nil until requestCommitRecord.
	recordRequest *commitRecordRequest
	// awaitsSeeds reports a sole voter that waits for the host's seedCheck.
	awaitsSeeds bool
	// repeatedAt is the time of the last call of repeatRejoinRequests that sent any.
	repeatedAt time.Duration
}

func (r *replica) needsRejoinResponses() bool {
	return r.phase == phaseLoaded && r.rejoin.Stage != recovery.StageRejoined
}

// restartRejoin leaves Raft, and runs S15 as a new process would.
func (r *replica) restartRejoin() {
	if r.phase == phaseLoaded || r.phase == phaseStopped {
		r.resume()
	}
	r.rejoin.Restart(recovery.ExemptVoter{})
}

// isRejoinRepeatDue spaces the requests while no response could start Raft. Those of a whole cluster
// would otherwise take the CPU of the metadata group for which they wait (journal/failure-table.md).
func (r *replica) isRejoinRepeatDue() bool {
	return !r.awaitsCommitRecord() || r.config.Runtime.Now()-r.rejoin.repeatedAt >= r.config.FailureTimeout
}

// repeatRejoinRequests also asks the voters that have responded: one may have lost
// an unsynced entry since, or have demoted the voter that is awaited.
func (r *replica) repeatRejoinRequests() {
	if r.evaluateRejoin(); !r.needsRejoinResponses() {
		return
	}
	r.rejoin.repeatedAt = r.config.Runtime.Now()
	members := r.rejoin.required
	if r.histories.GetUnconfirmedTerm() != 0 {
		// A learner may be the confirming peer.
		members = slices.Concat(members, slices.DeleteFunc(slices.Clone(r.membership.Replicas), func(member keyspace.Replica) bool { return slices.Contains(members, member) }))
	}
	r.sendRejoinRequests(members)
	for _, member := range r.rejoin.awaited {
		// No survey looks for an absent learner, and the parent sends it no snapshot until this shard commits.
		if member.IsLearner {
			r.announceOwnSplit(member)
		}
	}
}

func (r *replica) sendRejoinRequests(members []keyspace.Replica) {
	sequence := r.rejoin.NextSequence()
	for _, member := range members {
		if member.ID != r.id {
			// A new identity at the address replies too: it may know a newer membership.
			r.host.send(keyspace.Replica{Address: member.Address}, codec.AppendUvarints(r.newMessage(kindRejoinRequest, member.ID, 0), sequence))
		}
	}
}

// receiveRejoinRequest also responds while this replica waits for responses itself.
func (r *replica) receiveRejoinRequest(sender keyspace.Replica, sequence uint64) {
	if r.phase == phaseStopped || r.phase == phaseLoading && r.hasFailed {
		// The sender may be the survivor, whose membership ends the stop. A store that does not open may
		// never do so, and the sender's other shards wait until it has heard from this replica (S28).
		r.host.send(sender, r.newMessage(kindMembershipRequest, sender.ID, 0))
		return
	}
	state, isValid := r.readLoadedState()
	if !isValid {
		return
	}
	r.sendClientCommits(sender)
	response := recovery.RejoinResponse{
		Sequence: sequence, Term: state.Term, LastEntry: state.Log.GetLast(), Commit: state.Commit,
		Membership: state.Membership, Pending: state.Pending,
	}
	if f := r.findFollower(sender.ID); f != nil {
		// The heartbeat follows the response, and resumes replication.
		r.node.sendHeartbeats()
		r.refreshFollowers()
		if response.MatchEntry = r.log.GetEntryID(f.match); f.match >= r.leadership.firstIndex {
			response.MatchEntry.Term = r.term
		}
	}
	r.host.send(sender, appendHistoryMetadata(appendRejoinResponse(r.newMessage(kindRejoinResponse, sender.ID, 0), response), r.getHistoryMetadata()))
}

func (r *replica) receiveRejoinResponse(sender keyspace.Replica, response recovery.RejoinResponse, e historyMetadata) {
	isAccepted := r.receiveMembership(sender, response.Membership, e)
	if isAccepted && e.HasKnownLeader {
		r.histories.ObserveLeader()
	}
	r.histories.ObserveResponse(sender, response.LastEntry, isAccepted, r.host.clock.GetTick())
	if r.withholdLaterTerms(sender, response) || !isAccepted {
		return
	}
	state, isValid := r.readLoadedState()
	if !isValid {
		return
	}
	if e.IsConfirmed && response.Term < state.Commit.Term {
		// Either the peer's leader is about to fail, or this disk's commits are not the group's (S28).
		r.sendMembership(sender)
		return
	}
	formerTerm := r.rejoin.Term
	if !r.rejoin.Receive(sender.ID, response, state) {
		pathOutdatedResponse.Record()
		r.sendMembership(sender)
	} else if r.rejoin.Term > formerTerm && response.IsMatchMissing(state) {
		pathMatchEntryMissing.Record()
		r.logger.Warn("the disk lacks an entry that it acknowledged; catching up before voting", "index", response.MatchEntry.Index)
	}
	r.evaluateRejoin()
}

// evaluateRejoin starts Raft, or lowers the floor, if the responses allow it.
func (r *replica) evaluateRejoin() {
	if !r.needsRejoinResponses() {
		return
	}
	state, isValid := r.readLoadedState()
	if !isValid {
		return
	}
	former := r.rejoin.Rejoin
	r.rejoin.required, r.rejoin.awaited = r.rejoin.ListRequired(r.id, state)
	r.requestCommitRecord()
	isSoleVoter := len(r.rejoin.required) == 0 && state.Log.GetLast().Index > 1
	r.rejoin.awaitsSeeds = isSoleVoter && r.host.awaitsSeeds()
	// The delay confirms nothing. It lets later members that --join omits reach an old copy.
	if r.rejoin.awaitsSeeds || isSoleVoter && r.host.clock.GetTick() < r.host.clock.CountTicks(r.config.RecoveryDelay) {
		return
	}
	if r.histories.GetUnconfirmedTerm() != 0 || r.awaitsCommitRecord() {
		return
	}
	r.rejoin.Evaluate(r.id, state)
	r.rejoin.replayIndex = state.Commit.Index
	switch {
	case former.Stage == recovery.StageWaiting && r.rejoin.Stage != recovery.StageWaiting:
		r.enterRaft(max(state.Term, r.rejoin.Term))
	case r.rejoin.Floor != former.Floor:
		pathFloorLowered.Record()
	}
}

// enterRaft adopts term, in which an earlier process may have voted, and starts Raft.
func (r *replica) enterRaft(term uint64) {
	state := r.log.HardState()
	if term > state.GetTerm() || state.GetVote() == 0 {
		// A vote for itself, in a term in which it never campaigns, is an abstention.
		state = &raftpb.HardState{Term: &term, Vote: new(uint64(r.id)), Commit: state.Commit}
	}
	write := raftlog.Write{HardState: state}
	if r.registration.MayBeRemoved || len(r.registration.DeclaredNodes) > 0 {
		// Every voter has responded, so no plan that stopped this replica is in progress, or forced and unknown to it.
		r.registration.MayBeRemoved, r.registration.DeclaredNodes = false, nil
		write.Metadata = r.registration.Encode()
	}
	r.log.Append(write, nil)
	// A group that has had no leader has no history that a copy could share.
	r.needsUniqueTerm = r.log.GetLastIndex() > 1
	if r.rejoin.Stage == recovery.StageBelowFloor {
		pathRejoinBelowFloor.Record()
	}
	r.startRaft()
}

// observeOwnLog runs in every flush.
func (r *replica) observeOwnLog() {
	if r.node == nil || !r.rejoin.NeedsLog() {
		return
	}
	if r.rejoin.Stage == recovery.StageBelowFloor {
		r.rejoin.replayIndex = r.commitIndex
	}
	r.rejoin.ObserveLog(r.summarizeLog())
}
