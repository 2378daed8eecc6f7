package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// Raft grants any number of pre-votes for one term, so voters that time out together all become candidates.
// A split vote then costs awaitElectionResult's timeout. A voter therefore supports one pre-candidate
// at a time, which may be itself. A split pre-vote costs only getElectionBackoff.

// preVoteSupport names the pre-candidate that a voter has supported last.
type preVoteSupport struct {
	candidateID keyspace.ReplicaID
	expiresAt   time.Duration
}

// earlyPreVote is a pre-vote that arrived while the voter still had a leader. Voters lose a
// failed leader within milliseconds of each other, and the sender would repeat it only after a backoff.
type earlyPreVote struct {
	message   *raftpb.Message
	expiresAt time.Duration
}

// receiveEarlyPreVote is called when the replica has lost its leader.
func (r *replica) receiveEarlyPreVote() {
	early := r.election.earlyPreVote
	r.election.earlyPreVote = earlyPreVote{}
	if r.node != nil && early.message != nil && r.config.Runtime.Now() < early.expiresAt {
		r.receiveVoteRequest(early.message)
	}
}

// supportPreCandidate leaves id time for its responses and the fsync of its term.
func (r *replica) supportPreCandidate(id keyspace.ReplicaID) {
	r.election.support = preVoteSupport{id, r.config.Runtime.Now() + 2*r.getElectionStagger()}
}

// hasYielded reports that the replica has supported another pre-candidate since its own last pre-vote.
func (r *replica) hasYielded() bool {
	return r.election.support.candidateID != 0 && r.election.support.candidateID != r.id
}

// admitPreVote protects a working leader from a member that merely cannot reach it.
func (r *replica) admitPreVote(message *raftpb.Message) bool {
	if r.processReady(); r.node == nil {
		return false
	}
	r.scheduleFlush()
	switch {
	case r.leaderID == 0:
		return !r.defersCandidate(keyspace.ReplicaID(message.GetFrom())) && r.admitPreCandidate(message)
	case r.leaderID == r.id:
		r.node.sendHeartbeats()
		return false
	case r.leaderID == keyspace.ReplicaID(message.GetFrom()) && message.GetTerm() > r.term:
		r.forgetLeader()
		return r.node != nil
	default:
		r.election.earlyPreVote = earlyPreVote{message, r.config.Runtime.Now() + 2*r.getElectionStagger()}
		return false
	}
}

// admitPreCandidate is false while the replica supports another. Of two pre-candidates that hear each
// other, the one with the older log, or else the higher ID, yields.
func (r *replica) admitPreCandidate(message *raftpb.Message) bool {
	id, support := keyspace.ReplicaID(message.GetFrom()), r.election.support
	logOrder := recovery.CompareEntries(entryID{Index: message.GetIndex(), Term: message.GetLogTerm()}, r.log.GetLastEntry())
	if logOrder < 0 && r.election.attemptCount == 0 && r.election.termCount == 0 && r.election.support.candidateID == 0 {
		r.setElectionTimer(0) // The voter whose turn came first cannot win.
	}
	if logOrder < 0 || message.GetTerm() <= r.term {
		return true // Raft rejects it.
	}
	isFree := r.config.Runtime.Now() >= support.expiresAt || support.candidateID == id
	if !isFree && (support.candidateID != r.id || logOrder == 0 && id > r.id) {
		return false
	}
	r.supportPreCandidate(id)
	return true
}
