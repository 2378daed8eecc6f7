package replica

import (
	"errors"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// raftNode is a RawNode with the operations that its API lacks. Each builds a message
// that no peer has sent, and no other file does. Raft is never ticked, because its
// jitter cannot be seeded and an idle group has no timer.
type raftNode struct {
	*raft.RawNode
	// onStep schedules the flush that takes Raft's output.
	onStep func()
}

func newRaftConfig(id keyspace.ReplicaID, storage raft.Storage, appliedIndex uint64, maxUncommittedBytes int, logger *slog.Logger) *raft.Config {
	return &raft.Config{
		ID: uint64(id), Storage: storage, Applied: appliedIndex, Logger: raftLogger{logger},
		ElectionTick: 2, HeartbeatTick: 1, // unused, but validated
		AsyncStorageWrites: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: maxApplyBytes, MaxUncommittedEntriesSize: uint64(maxUncommittedBytes),
	}
}

// step passes Raft a message. Raft refuses only a response from a replica that is no
// longer a member, which needs no handling.
func (n *raftNode) step(message *raftpb.Message) {
	if err := n.Step(message); err != nil && !errors.Is(err, raft.ErrStepPeerNotFound) {
		panic(fmt.Sprintf("replica: Raft refused %v: %v", message.GetType(), err))
	}
	n.onStep()
}

// stepTimer passes a message that Raft's own timers would produce.
func (n *raftNode) stepTimer(messageType raftpb.MessageType) {
	n.step(&raftpb.Message{Type: &messageType, From: new(raft.LocalAppendThread)})
}

// campaign starts a pre-vote.
func (n *raftNode) campaign() { n.stepTimer(raftpb.MsgHup) }

// campaignWithoutPreVote makes a follower start the next term. A pre-vote would end with
// the next message from its leader.
func (n *raftNode) campaignWithoutPreVote() { n.stepTimer(raftpb.MsgTimeoutNow) }

// campaignAfterTerm makes a candidate abandon its election, and start the one that follows a higher term.
func (n *raftNode) campaignAfterTerm(term uint64) {
	n.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(raft.LocalAppendThread), Term: &term})
}

// sendHeartbeats makes a leader send a heartbeat to each member.
func (n *raftNode) sendHeartbeats() { n.stepTimer(raftpb.MsgBeat) }

// forgetLeader lets a follower grant pre-votes.
func (n *raftNode) forgetLeader() { n.stepTimer(raftpb.MsgForgetLeader) }

// stepDown makes a leader a follower in the same term, unless it is the only voter. The
// first quorum check clears every follower's activity flag, so the second one fails.
func (n *raftNode) stepDown() {
	n.stepTimer(raftpb.MsgCheckQuorum)
	n.stepTimer(raftpb.MsgCheckQuorum)
}

// commitWithoutLeader advances the commit index to an entry that the log has and that is
// known to be committed. It reports false, and leaves that to the leader, if there is one.
func (n *raftNode) commitWithoutLeader(index uint64) bool {
	status := n.BasicStatus()
	if status.Lead != raft.None {
		return false
	}
	n.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(status.GetTerm()), Commit: &index})
	return true
}

// sendAppend makes a leader send follower its next entries. A heartbeat response
// without a context has no other effect.
func (n *raftNode) sendAppend(follower keyspace.ReplicaID, term uint64) {
	n.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(follower)), Term: &term})
}

// acknowledgeApplied lets Raft hand out the entries that follow.
func (n *raftNode) acknowledgeApplied(entries []*raftpb.Entry) {
	n.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
}

// newClaimHeartbeat returns the Raft heartbeat for which claim stands in.
func newClaimHeartbeat(claim leaderClaim) *raftpb.Message {
	return &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(claim.from)), To: new(uint64(claim.to)),
		Term: &claim.term, Commit: &claim.commitIndex,
	}
}

// newCommitProbe returns an append below any commit index. A follower answers it with its
// commit index once that is durable, which acknowledges a snapshot to leader.
func newCommitProbe(leader keyspace.ReplicaID, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(uint64(leader)), Term: &term}
}

func newConfState(descriptor keyspace.Descriptor) *raftpb.ConfState {
	state, replacement := raftpb.EnsureConfState(nil), descriptor.Replacement
	for _, member := range descriptor.Replicas {
		if member.IsLearner {
			state.Learners = append(state.Learners, uint64(member.ID))
			continue
		}
		if member.ID != replacement.OutgoingID {
			state.Voters = append(state.Voters, uint64(member.ID))
		}
		if replacement.IsInProgress() && member.ID != replacement.IncomingID {
			state.VotersOutgoing = append(state.VotersOutgoing, uint64(member.ID))
		}
	}
	return state
}

// raftLogger keeps Raft's errors and panics. Its other output describes normal
// elections and flow control, which the replica reports itself.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)                          {}
func (raftLogger) Debugf(string, ...any)                 {}
func (raftLogger) Info(...any)                           {}
func (raftLogger) Infof(string, ...any)                  {}
func (raftLogger) Warning(...any)                        {}
func (raftLogger) Warningf(string, ...any)               {}
func (l raftLogger) Error(values ...any)                 { l.logger.Error(fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, values ...any) { l.Error(fmt.Sprintf(format, values...)) }
func (l raftLogger) Fatal(values ...any)                 { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (l raftLogger) Panicf(format string, values ...any) { l.Panic(fmt.Sprintf(format, values...)) }
func (l raftLogger) Panic(values ...any) {
	l.Error(values...)
	panic(fmt.Sprint(values...))
}
