package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/raftlog"
	"github.com/jorvik-market/jorvik/internal/recovery"
)

// rejoinState carries out recovery.Rejoin (S15).
type rejoinState struct {
	recovery.Rejoin
	// replayIndex was the commit index when the log reached the floor. The replica is ready once that has applied.
	replayIndex uint64
	// required holds the voters that receive requests, and awaited those that have
	// not responded. Both are replaced, never modified.
	required, awaited []keyspace.Replica
}

func (r *replica) needsRejoinResponses() bool {
	return r.phase == phaseLoaded && r.rejoin.Stage != recovery.StageRejoined
}

// repeatRejoinRequests also asks the voters that have responded: one may have lost
// an unsynced entry since, or have demoted the voter that is awaited.
func (r *replica) repeatRejoinRequests() {
	if r.evaluateRejoin(); r.needsRejoinResponses() {
		r.sendRejoinRequests(r.rejoin.required)
	}
}

func (r *replica) sendRejoinRequests(members []keyspace.Replica) {
	request := rejoinRequest{sequence: r.rejoin.NextSequence(), acceptsCommit: true}
	for _, member := range members {
		if member.ID != r.id {
			// A new identity at the address replies too: it may know a newer membership.
			r.host.send(keyspace.Replica{Address: member.Address}, appendRejoinRequest(r.newMessage(kindRejoinRequest, member.ID, 0), request))
		}
	}
}

// receiveRejoinRequest also responds while this replica waits for responses itself.
func (r *replica) receiveRejoinRequest(sender keyspace.Replica, request rejoinRequest) {
	if r.phase == phaseStopped {
		// The sender may be the survivor, whose membership ends the stop.
		r.host.send(sender, r.newMessage(kindMembershipRequest, sender.ID, 0))
		return
	}
	state, isValid := r.readLoadedState()
	if !isValid {
		return
	}
	response := recovery.RejoinResponse{
		Sequence: request.sequence, Term: state.Term, LastEntry: state.Log.GetLast(), Commit: state.Commit,
		Membership: state.Membership, Pending: state.Pending,
	}
	if f := r.findFollower(sender.ID); f != nil {
		// The heartbeat follows the response, and resumes replication.
		r.node.sendHeartbeats()
		r.refreshFollowers()
		if response.MatchEntry = r.log.getEntryID(f.match); f.match >= r.leadership.firstIndex {
			response.MatchEntry.Term = r.term
		}
	}
	if request.acceptsCommit {
		r.host.send(sender, appendRejoinResponse(r.newMessage(kindRejoinResponse, sender.ID, 0), response))
	} else {
		r.host.send(sender, appendRejoinResponseV1(r.newMessage(kindRejoinResponseV1, sender.ID, 0), response))
	}
}

func (r *replica) receiveRejoinResponse(sender keyspace.Replica, response recovery.RejoinResponse) {
	r.observeMembership(response.Membership)
	state, isValid := r.readLoadedState()
	if !isValid {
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
	r.log.Append(raftlog.Write{HardState: state}, nil)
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
