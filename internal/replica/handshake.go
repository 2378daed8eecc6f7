package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/raftlog"
	"github.com/jorvik-market/jorvik/internal/recovery"
	"github.com/jorvik-market/jorvik/internal/wire"
)

// handshake is a replica's state for S15: its disk may be an old copy, so it
// learns from every other voter what it may have promised.
type handshake struct {
	// isComplete is true once Raft may run.
	isComplete bool
	// floor is a log position that covers whatever an earlier process acknowledged.
	floor entryID
	// hasReachedFloor ends the questions: Raft's own comparison of logs takes over.
	hasReachedFloor bool
	// replayIndex was the commit index then. The replica is ready once it has applied.
	replayIndex uint64

	sequence uint64
	answers  map[keyspace.ReplicaID]answer
	// voters are those to ask, and awaited those that hold the replica up. Both
	// are replaced, never modified.
	voters, awaited []keyspace.Replica
	retryCount      int
}

func (r *replica) needsAnswers() bool { return r.phase == phaseLoaded && !r.handshake.hasReachedFloor }

// repeatQuestions also asks the voters that have answered: one may have lost an
// unsynced entry since (rule 3), or have dropped the awaited voter (rule 4).
func (r *replica) repeatQuestions() {
	r.evaluateAnswers()
	if !r.needsAnswers() {
		return
	}
	h := &r.handshake
	r.askMembers(h.voters)
	if h.retryCount++; h.retryCount == int(5*r.config.FailureTimeout/r.config.getRetryInterval()) && !h.isComplete {
		r.logger.Warn("waiting for every other voter before rejoining; if one is gone for good, run `jorvik node declare-lost`",
			"awaited", keyspace.ListAddresses(h.awaited))
	}
}

func (r *replica) askMembers(members []keyspace.Replica) {
	r.handshake.sequence++
	for _, member := range members {
		if member.ID != r.id {
			// A new identity at the address answers too: it may know a newer membership.
			r.host.send(keyspace.Replica{Address: member.Address}, wire.AppendUvarint(r.newMessage(kindQuestion, member.ID, 0), r.handshake.sequence))
		}
	}
}

// answerQuestion also runs while this replica waits for answers itself.
func (r *replica) answerQuestion(asker keyspace.Replica, q question) {
	if r.processReady(); !r.hasLoaded || r.isStopped() {
		return
	}
	pending, isReadable := r.readPendingDescriptors()
	if !isReadable {
		return
	}
	a := answer{
		question: q, term: r.log.HardState().GetTerm(), lastEntry: r.log.getLastEntry(),
		membership: r.membership, pendingDescriptors: pending,
	}
	if f := r.findFollower(asker.ID); f != nil {
		// The heartbeat follows the answer, and resumes replication.
		r.stepLocal(raftpb.MsgBeat)
		r.refreshFollowers()
		if a.matchEntry = r.log.getEntryID(f.match); f.match >= r.leadership.firstIndex {
			a.matchEntry.Term = r.term
		}
	}
	r.host.send(asker, appendAnswer(r.newMessage(kindAnswer, asker.ID, 0), a))
}

// readPendingDescriptors returns the descriptors of the uncommitted entries, and
// switches to those of the committed entries that have not applied yet. It
// reports false if the replica has stopped.
func (r *replica) readPendingDescriptors() (pending []keyspace.Descriptor, isReadable bool) {
	memberships, err := r.log.listMemberships(r.applied.Index)
	if err != nil {
		r.handleStoreFailure(err)
		return nil, false
	}
	commitIndex := max(r.commitIndex, r.log.HardState().GetCommit())
	for _, m := range memberships {
		if m.Entry.Index <= commitIndex {
			r.observeMembership(m)
		} else {
			pending = append(pending, m.Descriptor)
		}
	}
	return pending, !r.isStopped()
}

func (r *replica) receiveAnswer(from keyspace.ReplicaID, a answer) {
	h := &r.handshake
	if !h.hasReachedFloor && a.sequence > h.answers[from].sequence {
		if h.answers == nil {
			h.answers = map[keyspace.ReplicaID]answer{}
		}
		h.answers[from] = a
	}
	r.observeMembership(a.membership)
	r.evaluateAnswers()
}

// listRequiredVoters returns the other voters of the newest known membership
// (rule 4), and those of every later descriptor in some unapplied entry.
func (r *replica) listRequiredVoters(pending []keyspace.Descriptor) []keyspace.Replica {
	var voters []keyspace.Replica
	addVoters := func(descriptor keyspace.Descriptor) {
		for _, voter := range descriptor.ListVoters() {
			if voter.ID != r.id && !slices.Contains(voters, voter) {
				voters = append(voters, voter)
			}
		}
	}
	addPendingVoters := func(descriptors []keyspace.Descriptor) {
		for _, descriptor := range descriptors {
			if descriptor.Epoch > r.membership.Epoch {
				addVoters(descriptor)
			}
		}
	}
	addVoters(r.membership.Descriptor)
	addPendingVoters(pending)
	for i := 0; i < len(voters); i++ {
		addPendingVoters(r.handshake.answers[voters[i].ID].pendingDescriptors)
	}
	return voters
}

// evaluateAnswers completes the handshake, or lowers the floor, if the answers allow it.
func (r *replica) evaluateAnswers() {
	if !r.needsAnswers() {
		return
	}
	pending, isReadable := r.readPendingDescriptors()
	if !isReadable {
		return
	}
	h := &r.handshake
	required := r.listRequiredVoters(pending)
	voters, unanswered := r.classifyVoters(required)
	if len(voters) == 0 {
		// With no other voter left, only a learner can say that this membership is obsolete.
		required = slices.DeleteFunc(slices.Clone(r.membership.Replicas), func(member keyspace.Replica) bool { return member.ID == r.id })
		voters, unanswered = r.classifyVoters(required)
	}
	floor := r.computeFloor(voters)
	if h.voters, h.awaited = required, voters; !h.isComplete {
		h.awaited = unanswered
	}
	switch {
	case len(unanswered) > 0:
	case !h.isComplete:
		if len(voters) < len(required) {
			pathLostVoterSkipped.Record()
		}
		h.floor, h.awaited = floor, voters
		r.completeHandshake(voters)
	case recovery.CompareEntries(floor, h.floor) < 0:
		// Each floor is valid by itself, so a busy leader's later entries need not raise it.
		pathFloorLowered.Record()
		h.floor = floor
	}
	r.checkFloor()
}

// classifyVoters applies rule 5. It returns the required voters that are not
// lost, and those that hold up the handshake.
func (r *replica) classifyVoters(required []keyspace.Replica) (voters, unanswered []keyspace.Replica) {
	var replaced []keyspace.Replica
	for _, voter := range required {
		switch status := r.host.getPeerStatus(voter); {
		case status.isDeclaredLost || r.goneReplicas[voter.ID]:
		case r.handshake.answers[voter.ID].sequence == 0:
			voters, unanswered = append(voters, voter), append(unanswered, voter)
		case status.isReplaced:
			replaced = append(replaced, voter)
		default:
			voters = append(voters, voter)
		}
	}
	// Without a majority of its voters, nobody may be left to say that this membership is obsolete.
	if !r.handshake.isComplete && !r.membership.HasQuorum(func(voter keyspace.Replica) bool { return !slices.Contains(replaced, voter) }) {
		unanswered = append(unanswered, replaced...)
	}
	return voters, unanswered
}

// computeFloor applies rule 2. It leaves out a learner whose promotion is not
// known to be committed: that one cannot campaign, so an entry that only it has
// would block every election. No quorum has relied on it (see isWithheld).
func (r *replica) computeFloor(voters []keyspace.Replica) entryID {
	floor := r.membership.Entry
	for _, voter := range voters {
		lastEntry := r.handshake.answers[voter.ID].lastEntry
		if !voter.IsLearner && slices.Contains(r.membership.Replicas, voter) && recovery.CompareEntries(lastEntry, floor) > 0 {
			floor = lastEntry
		}
	}
	return floor
}

// completeHandshake applies rule 1 and starts Raft.
func (r *replica) completeHandshake(voters []keyspace.Replica) {
	state := r.log.HardState()
	term := max(state.GetTerm(), r.applied.Term)
	for _, voter := range voters {
		a := r.handshake.answers[voter.ID]
		term = max(term, a.term, a.lastEntry.Term)
		if match := a.matchEntry; match.Index > max(r.applied.Index, state.GetCommit()) && !r.log.hasEntry(match) {
			// The leader counts on an acknowledgement that this disk has forgotten. A higher term deposes it.
			pathMatchEntryMissing.Record()
			r.logger.Warn("the disk lacks an entry that it acknowledged; catching up before voting", "index", match.Index)
			term = max(term, a.term+1)
		} else if believed := (entryID{Index: match.Index, Term: a.term}); match.Index > 0 && recovery.CompareEntries(believed, r.acknowledged) > 0 {
			r.acknowledged = believed
		}
	}
	if term > state.GetTerm() || state.GetVote() == 0 {
		// A vote for itself, in a term in which it never campaigns, is an abstention.
		state.Term, state.Vote = new(term), new(uint64(r.id))
	}
	r.log.Append(raftlog.Write{HardState: state}, nil)
	r.handshake.isComplete = true
	if recovery.CompareEntries(r.log.getLastEntry(), r.handshake.floor) < 0 {
		pathRejoinBelowFloor.Record()
	}
	r.startRaft()
}

func (r *replica) checkFloor() {
	if h := &r.handshake; h.isComplete && !h.hasReachedFloor && recovery.CompareEntries(r.log.getLastEntry(), h.floor) >= 0 {
		h.hasReachedFloor, h.answers, h.voters, h.awaited = true, nil, nil, nil
		h.replayIndex = r.commitIndex
	}
}

// checkHeartbeatCommit reports whether Raft may trust the commit index of a
// heartbeat, which it does not compare with the log. The check fails only for a
// leader that the handshake did not reach, such as one declared lost; it is then
// deposed as in rule 1.
func (r *replica) checkHeartbeatCommit(message *raftpb.Message) bool {
	claimed := entryID{Index: message.GetCommit(), Term: message.GetTerm()}
	if claimed.Index <= r.commitIndex || claimed.Term < r.term || claimed.Term == r.acknowledged.Term && claimed.Index <= r.acknowledged.Index {
		return true
	}
	pathUnverifiedCommit.Record()
	r.step(&raftpb.Message{Type: raftpb.MsgUnreachable.Enum(), From: new(raft.LocalAppendThread), Term: new(claimed.Term + 1)})
	return false
}
