package recovery

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// RejoinResponse is a peer's state at some moment after a rejoin request (S15).
type RejoinResponse struct {
	// Sequence is the request's.
	Sequence  uint64
	Term      uint64
	LastEntry EntryID
	Commit    EntryID
	// MatchEntry is what a leader believes the requester to have. Its term is
	// zero if the leader has truncated it.
	MatchEntry EntryID
	Membership Membership
	Pending    []keyspace.Descriptor
}

// RejoinStage is how far a replica may take part in Raft.
type RejoinStage uint8

const (
	// StageWaiting keeps the replica out of Raft.
	StageWaiting RejoinStage = iota
	// StageBelowFloor lets it follow a leader, and vote for a log that reaches the floor.
	StageBelowFloor
	// StageRejoined leaves the comparison of logs to Raft.
	StageRejoined
)

// Rejoin is a replica's state for S15. Its disk may be an old copy that has
// forgotten votes and acknowledgements, so it learns from every other voter what
// it may have promised. The zero value waits.
type Rejoin struct {
	Stage RejoinStage
	// Floor covers whatever an earlier process of this replica acknowledged.
	Floor EntryID
	// Term is the term to adopt, without a vote, when StageWaiting ends.
	Term uint64
	// MissingCommit is the newest reported commit that the log lacks, or zero (R4).
	MissingCommit EntryID
	// InitialCommit is the entry of the membership under which StageWaiting ended, or
	// the floor from before a Restart if that is newer.
	InitialCommit EntryID
	// Exempt need not respond. Only Restart sets it.
	Exempt ExemptVoter
	// WasCurrent reports that a recovery has stopped this process while it could campaign, so that its disk is no old copy.
	WasCurrent bool

	// lastSequence numbers the requests. Those through obsoleteSequence preceded Restart.
	lastSequence, obsoleteSequence uint64
	responses                      []peerResponse
}

// ExemptVoter is a voter of the membership at Epoch. The zero value is none.
type ExemptVoter struct {
	Voter keyspace.ReplicaID
	Epoch uint64
}

type peerResponse struct {
	from keyspace.ReplicaID
	RejoinResponse
}

// Restart waits for the voters again, after the replica has been stopped (S27). A replica that had
// rejoined has forgotten nothing, and only needs to know that no survivor still relies on its stop.
// It does not wait for exempt, so a recovery that is abandoned leaves the group as it found it.
func (r *Rejoin) Restart(exempt ExemptVoter) {
	next := Rejoin{MissingCommit: r.MissingCommit, lastSequence: r.lastSequence, obsoleteSequence: r.lastSequence}
	if exempt.Voter != 0 && (r.Stage == StageRejoined || r.Exempt == exempt) {
		next.Exempt, next.InitialCommit = exempt, chooseNewer(r.Floor, r.InitialCommit)
	}
	*r = next
}

// RestartAfterStop is Restart for a replica whose process has forgotten nothing.
func (r *Rejoin) RestartAfterStop(exempt ExemptVoter) {
	wasCurrent := r.WasCurrent || r.MayCampaign()
	r.Restart(exempt)
	r.WasCurrent = wasCurrent
}

// NextSequence returns the sequence of a new round of requests.
func (r *Rejoin) NextSequence() uint64 {
	r.lastSequence++
	return r.lastSequence
}

// ObserveCommit takes in an entry that a peer knows to be committed.
func (r *Rejoin) ObserveCommit(commit EntryID, log Log) {
	if !log.Contains(commit) {
		r.MissingCommit = chooseNewer(r.MissingCommit, commit)
	}
}

// Receive takes in a response, whose membership state must already reflect. It
// reports false if the peer knows only an older membership: its log may then be
// about to change under voters that it has not heard of.
func (r *Rejoin) Receive(from keyspace.ReplicaID, response RejoinResponse, state State) (isCurrent bool) {
	if response.Membership.Epoch != state.Membership.Epoch {
		return false
	}
	if _, isMember := state.Membership.FindMember(from); !isMember {
		return true
	}
	r.ObserveCommit(response.Commit, state.Log)
	if r.Stage == StageRejoined || response.Sequence <= max(r.obsoleteSequence, r.findResponse(from, state).Sequence) {
		return true
	}
	r.responses = append(slices.DeleteFunc(slices.Clone(r.responses), func(other peerResponse) bool { return other.from == from }), peerResponse{from, response})
	if r.Stage == StageWaiting {
		r.Term = max(r.Term, response.Term, response.LastEntry.Term)
		if response.IsMatchMissing(state) {
			// The leader counts on an acknowledgement that this disk has forgotten. A higher term deposes it.
			r.Term = max(r.Term, response.Term+1)
		}
	}
	return true
}

// IsMatchMissing reports whether the responder, as the leader, has recorded an entry that state lacks.
func (r RejoinResponse) IsMatchMissing(state State) bool {
	return r.MatchEntry.Index > state.Commit.Index && !state.Log.Contains(r.MatchEntry)
}

// findResponse returns zero unless the peer has responded under the present membership.
func (r *Rejoin) findResponse(from keyspace.ReplicaID, state State) RejoinResponse {
	for _, response := range r.responses {
		if response.from == from && response.Membership.Epoch == state.Membership.Epoch {
			return response.RejoinResponse
		}
	}
	return RejoinResponse{}
}

// NeedsLearners reports whether id is one of the two voters of m, and log lacks the entry that both had to acknowledge. Either log is an
// old copy, or m comes from a copy that has run, and a learner of m is a voter with the group's commits (S28). Only that learner can tell.
func NeedsLearners(id keyspace.ReplicaID, log Log, m Membership) bool {
	return log.GetLast().Index > 0 && !log.Contains(m.Entry) && m.HasVoter(id) && len(m.ListVoters()) == minVoterCount
}

// ListRequired returns the members to ask, and those of them that have yet to respond.
func (r *Rejoin) ListRequired(self keyspace.ReplicaID, state State) (required, awaited []keyspace.Replica) {
	getPending := func(id keyspace.ReplicaID) []keyspace.Descriptor { return r.findResponse(id, state).Pending }
	voters := listRequiredVoters(state.Membership.Descriptor, state.Pending, getPending)
	if r.Stage == StageWaiting && r.Exempt == (ExemptVoter{}) && NeedsLearners(self, state.Log, state.Membership) {
		for _, member := range state.Membership.Replicas {
			if !slices.ContainsFunc(voters, func(voter keyspace.Replica) bool { return voter.ID == member.ID }) {
				voters = append(voters, member)
			}
		}
	}
	for _, voter := range voters {
		if voter.ID == self {
			continue
		}
		if required = append(required, voter); r.findResponse(voter.ID, state).Sequence == 0 && r.Exempt != (ExemptVoter{voter.ID, state.Membership.Epoch}) {
			awaited = append(awaited, voter)
		}
	}
	return required, awaited
}

// Evaluate sets or lowers the floor once every required voter has responded. The caller must have fetched
// state.RecordedCommit, below which the floor never falls (S37).
func (r *Rejoin) Evaluate(self keyspace.ReplicaID, state State) {
	if _, awaited := r.ListRequired(self, state); r.Stage != StageRejoined && len(awaited) == 0 {
		// A voter whose promotion is pending cannot campaign, so an entry that only it has would block every election.
		floor := state.RecordedCommit
		for _, voter := range state.Membership.ListVoters() {
			floor = chooseNewer(floor, r.findResponse(voter.ID, state).LastEntry)
		}
		if r.Stage == StageWaiting {
			r.InitialCommit = chooseNewer(r.InitialCommit, state.Membership.Entry)
			// A leader of an earlier term may lack the recorded commit, and must get no acknowledgement.
			r.Term = max(r.Term, state.RecordedCommit.Term)
		}
		// Each floor is valid by itself, so a busy leader's later entries need not raise it.
		if r.Stage == StageWaiting || CompareEntries(floor, r.Floor) < 0 {
			r.Stage, r.Floor = StageBelowFloor, floor
		}
	}
	r.ObserveLog(state.Log)
}

// NeedsLog reports whether ObserveLog could change anything.
func (r *Rejoin) NeedsLog() bool { return r.Stage == StageBelowFloor || r.MissingCommit != EntryID{} }

// ObserveLog takes in the replica's own log after it has changed.
func (r *Rejoin) ObserveLog(log Log) {
	if log.Contains(r.MissingCommit) {
		r.MissingCommit = EntryID{}
	}
	if r.Stage == StageBelowFloor && CompareEntries(log.GetLast(), r.Floor) >= 0 {
		r.Stage, r.Exempt, r.responses = StageRejoined, ExemptVoter{}, nil
	}
}

// MayCampaign reports whether the replica's log has all that it may have promised or has heard of.
func (r *Rejoin) MayCampaign() bool { return r.Stage == StageRejoined && r.MissingCommit == EntryID{} }

// HasRejoined reports whether this process has finished S15, so that its disk is no old copy. A Restart without an exemption forgets that.
func (r *Rejoin) HasRejoined() bool { return r.Stage == StageRejoined || r.Exempt.Voter != 0 }

// MayVoteFor reports whether Raft may consider a candidate with the given last entry.
func (r *Rejoin) MayVoteFor(lastEntry EntryID) bool {
	return r.Stage == StageRejoined || r.Stage == StageBelowFloor && CompareEntries(lastEntry, r.Floor) >= 0
}

// StartChild returns the state in which this replica's child of the split at
// splitEntry starts. If no voter had that entry when this replica rejoined, no
// earlier process can have had the child (S14). The floor alone does not show that,
// because a voter that a recovery has added may have had an empty log. A child with a
// recorded commit has run before, even if every voter of the parent is an old copy or lags (S37).
func (r *Rejoin) StartChild(splitEntry, childRecord EntryID) Rejoin {
	isNewSplit := CompareEntries(splitEntry, chooseNewer(r.Floor, r.InitialCommit)) > 0
	if r.Stage != StageWaiting && isNewSplit && childRecord == (EntryID{}) {
		return Rejoin{Stage: StageRejoined}
	}
	return Rejoin{}
}
