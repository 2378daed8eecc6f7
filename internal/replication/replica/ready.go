package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
)

const (
	maxMessageBytes     = 1 << 20
	maxInflightMessages = 1024
	// maxInflightBytes lets the groups that catch up one peer share its send queue. An
	// overflow makes Raft read and send their windows again (journal/raft-log.md).
	maxInflightBytes = 2 << 20
	// maxApplyBytes bounds how long one turn of the loop applies entries.
	maxApplyBytes = 2 << 20
)

// startRaft creates the RawNode from the checkpoint and the log.
func (r *replica) startRaft() {
	if r.phase != phaseLoaded {
		return
	}
	state := r.log.HardState()
	if state.GetTerm() < r.applied.Term {
		state.Term, state.Vote = new(r.applied.Term), new(raft.None)
	}
	state.Commit = new(max(state.GetCommit(), r.applied.Index))
	// Raft takes the whole log for durable, so its responses queue behind this write.
	r.appendToLog(raftlog.Write{HardState: state, Sync: true}, nil)

	r.log.ConfState = newConfState(r.appliedMembership.Descriptor)
	node, err := raft.NewRawNode(newRaftConfig(r.id, &r.log, r.applied.Index, r.config.MaxUncommittedBytes, r.logger))
	if err != nil {
		panic(fmt.Sprintf("replica: start Raft for shard %d: %v", r.shard, err))
	}
	r.node, r.term, r.commitIndex = &raftNode{node, r.scheduleFlush}, state.GetTerm(), state.GetCommit()
	r.histories.ObserveRaftStart()
	r.rejoin.ObserveCommit(r.membership.Entry, r.summarizeLog())
	r.commitKnownEntry(r.membership.Entry)
	r.startElectionTimer(0)
	r.scheduleFlush()
}

// stopRaft discards the RawNode and all that depends on it, as a crash would.
func (r *replica) stopRaft(next phase) {
	r.phase, r.node, r.leaderID, r.stop = next, nil, 0, nil
	r.applyQueue, r.isSplitting, r.isApplyPaused = nil, false, false
	r.endLeadership()
	r.finishChange(ErrNotLeader)
	r.stopElectionTimer()
	r.abortIncomingSnapshot()
	r.publishState()
}

// receiveRaftMessage filters a peer's message and steps it.
func (r *replica) receiveRaftMessage(sender keyspace.Replica, message *raftpb.Message) {
	switch {
	case r.phase.isUnusable():
		r.replyGone(sender, kindRaft, route{r.shard, sender.ID, r.id})
		return
	case r.histories.FindDivergence(sender.Address) != nil:
		return
	case r.membership.HasRemoved(sender.ID):
		r.sendMembership(sender)
		return
	case r.node == nil:
		// A sender that is not being asked may be a voter of a newer membership.
		if r.needsRejoinResponses() && !slices.ContainsFunc(r.rejoin.required, func(voter keyspace.Replica) bool { return voter.ID == sender.ID }) {
			r.sendRejoinRequests([]keyspace.Replica{sender})
		}
		return
	case message.GetType() == raftpb.MsgApp && message.GetTerm() >= r.term && r.contradictsCommit(message):
		// Raft would acknowledge its own commits to a leader that has other entries there.
		r.requestMembership(sender)
		return
	case sender.ID >= r.membership.NextReplicaID:
		r.contacts[sender.ID] = sender
	}
	delete(r.goneReplicas, sender.ID)
	if f := r.findFollower(sender.ID); f != nil {
		f.unansweredCount = 0
	}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		r.receiveFromLeader(sender, message)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if message.GetType() == raftpb.MsgVote || !r.host.isLogStalled.Load() {
			r.receiveVoteRequest(message)
		}
	case raftpb.MsgPreVoteResp:
		r.receivePreVoteResponse(message)
	case raftpb.MsgTimeoutNow:
		if r.canCampaign() && r.host.getCondition().CanLead() && !r.isReplaying() {
			r.campaign(func() { r.node.step(message) })
		}
	default:
		r.node.step(message)
	}
}

func (r *replica) receiveFromLeader(sender keyspace.Replica, message *raftpb.Message) {
	if message.GetTerm() < r.term {
		r.node.step(message) // Raft only tells the sender of the newer term.
		return
	}
	r.leaderContactTick.Store(r.host.clock.GetTick())
	// Raft trusts a heartbeat's commit index without comparing logs. One that was delayed may rest on
	// an acknowledgement that this disk has forgotten, and its sender may have stepped down before
	// S15 asked it. An entry of the sender's term proves that the logs match up to there.
	if commit := (entryID{Index: message.GetCommit(), Term: message.GetTerm()}); message.GetType() == raftpb.MsgHeartbeat && commit.Index > r.commitIndex && !r.log.HasEntry(commit) {
		pathUnverifiedCommit.Record()
		message.Commit = nil
		if !r.histories.IsConsistent(sender.Address) {
			r.requestMembership(sender)
		}
	}
	isFull := r.host.isLogBacklogged.Load() || r.hasLongApplyBacklog() || r.shard != keyspace.MetaShardID && r.host.hasCheckpointBacklog.Load()
	if isFull && len(message.Entries) > 0 || message.GetType() == raftpb.MsgApp && r.host.isLogStalled.Load() {
		pathAppendRefused.Record()
		return
	}
	r.node.step(message)
}

// callWithDiskReads reports whether call succeeded; otherwise Raft has stopped.
func (r *replica) callWithDiskReads(call func()) bool {
	err := r.log.CallWithDiskReads(call)
	if err != nil {
		r.handleStoreFailure(fmt.Errorf("read the Raft log: %w", err))
	}
	return err == nil
}

// scheduleFlush queues one flush behind the tasks that are already waiting, so
// that they share its messages and its log write.
func (r *replica) scheduleFlush() {
	if !r.isFlushScheduled {
		r.isFlushScheduled = true
		r.loop.Post(r.flushTask)
	}
}

// flush carries out whatever the tasks since the last flush have made possible.
func (r *replica) flush() {
	r.processReady()
	r.applyCommitted()
	if r.leadership != nil {
		r.advanceLeadership()
	}
	r.advanceChange()
	r.observeOwnLog()
	r.publishState()
	r.armTimer()
	r.isFlushScheduled = false
	if r.node != nil && r.node.HasReady() || r.leadership != nil && r.leadership.needsFlush() {
		r.scheduleFlush()
	}
}

// processReady sends Raft's messages and starts its log write. Afterwards r.log,
// r.term and r.leaderID agree with the RawNode.
func (r *replica) processReady() {
	if r.leadership != nil {
		r.startConfirmationRound()
	}
	var ready raft.Ready
	if r.node == nil || !r.node.HasReady() || !r.callWithDiskReads(func() { ready = r.node.Ready() }) {
		return
	}
	isNewTerm := ready.HardState != nil && ready.GetTerm() != r.term
	if ready.HardState != nil {
		r.term, r.commitIndex = ready.GetTerm(), ready.GetCommit()
	}
	if r.leadership != nil {
		r.refreshFollowers()
	}
	var voteRequests []*raftpb.Message
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			r.handleStorageAppend(message, ready.MustSync, voteRequests)
		case raftpb.MsgStorageApply:
			r.applyQueue = append(r.applyQueue, message.Entries...)
		case raftpb.MsgVote:
			// Sent before the term is durable, it could win the same term twice. A skipped term needs no votes.
			if message.GetTerm() == r.term {
				voteRequests = append(voteRequests, message)
			}
		default:
			r.sendRaftMessage(message)
		}
	}
	if ready.SoftState != nil || isNewTerm {
		r.handleRoleChange(isNewTerm)
	}
	if r.leadership != nil {
		r.leadership.confirmRounds(ready.ReadStates)
	}
}

// handleStorageAppend writes entries and votes. A new commit index alone is not
// written: the next entries carry it, and a restart learns it from the leader.
func (r *replica) handleStorageAppend(message *raftpb.Message, mustSync bool, voteRequests []*raftpb.Message) {
	responses := append(voteRequests, message.Responses...)
	switch {
	case mustSync:
		state := r.log.HardState()
		if message.Term != nil {
			state.Term, state.Vote = message.Term, message.Vote
		}
		state.Commit = new(r.commitIndex)
		r.appendToLog(raftlog.Write{Entries: message.Entries, HardState: state}, responses)
	case len(responses) == 1 && responses[0].GetType() == raftpb.MsgStorageAppendResp:
		// The write in flight has the same response.
	case r.pendingWriteCount > 0 && len(responses) > 0:
		r.appendToLog(raftlog.Write{}, responses)
	default:
		r.deliverResponses(responses)
	}
}

// getHardState returns the hard state with the present commit index, which the log may not have yet.
func (r *replica) getHardState() *raftpb.HardState {
	state := r.log.HardState()
	state.Commit = new(r.getCommitIndex())
	return state
}

// appendToLog delivers responses once write and all earlier writes are durable.
func (r *replica) appendToLog(write raftlog.Write, responses []*raftpb.Message) {
	node := r.node
	if len(responses) == 0 {
		node = nil // Each restart on a full disk would keep another RawNode alive.
	}
	r.pendingWriteCount++
	deliver := func() {
		r.pendingWriteCount--
		if r.node == node {
			r.deliverResponses(responses)
		}
	}
	r.log.Append(write, func() { r.loop.Post(deliver) })
}

func (r *replica) deliverResponses(responses []*raftpb.Message) {
	for _, message := range responses {
		switch {
		case message.GetTo() != uint64(r.id):
			r.sendRaftMessage(message)
		case r.node == nil:
			return
		case message.GetType() == raftpb.MsgPreVoteResp:
			r.receivePreVoteResponse(message)
		default:
			r.node.step(message)
		}
	}
}

func (r *replica) sendRaftMessage(message *raftpb.Message) {
	member, isKnown := r.findContact(keyspace.ReplicaID(message.GetTo()))
	if !isKnown {
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgTimeoutNow:
		if r.isSendSuppressed(member.ID) {
			pathSendSuppressed.Record()
			return
		}
	}
	if f := r.findFollower(member.ID); f != nil && message.GetType() == raftpb.MsgApp {
		if r.isWithheld(f, message) || !f.admitAppend(message, r.leadership.urgentIndex) {
			return
		}
		f.omitRepeatedEntries(message)
	}
	r.host.send(member, r.encoder.encode(route{r.shard, r.id, member.ID}, message)...)
}

func (r *replica) handleRoleChange(isNewTerm bool) {
	status := r.node.BasicStatus()
	formerLeader := r.leaderID
	r.leaderID = keyspace.ReplicaID(status.Lead)
	if isNewTerm || status.RaftState != raft.StateLeader {
		r.endLeadership()
	}
	switch {
	case r.leaderID != 0:
		r.stopElectionTimer()
		r.histories.ObserveLeader()
		r.election, r.needsUniqueTerm = election{degradation: r.election.degradation.withLeader(r.leaderID)}, false
	case isNewTerm && (formerLeader != r.id || status.GetVote() != raft.None):
		r.awaitElectionResult()
	case formerLeader != 0:
		r.startElectionTimer(formerLeader)
	}
	if status.RaftState == raft.StateLeader && r.leadership == nil {
		r.beginLeadership()
	}
	if r.leaderID != 0 {
		r.checkLiveness()
	}
}
