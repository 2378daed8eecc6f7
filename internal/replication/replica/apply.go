package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
)

// applyCommitted applies the queued entries, unless a split or backpressure pauses that.
func (r *replica) applyCommitted() {
	if r.isApplyPaused = len(r.applyQueue) > 0 && r.isOverBufferBudget(); r.isApplyPaused {
		pathApplyPaused.Record()
	}
	if len(r.applyQueue) == 0 || r.isApplyPaused || r.isSplitting {
		return
	}
	node, formerCount, formerBytes := r.node, r.proposalCount, r.proposalBytes
	count := 0
	for count < len(r.applyQueue) && r.machineGroup.failure == nil && r.applyEntry(r.applyQueue[count]) {
		count++
	}
	appliedProposals.Add(float64(r.proposalCount - formerCount))
	appliedBytes.Add(float64(r.proposalBytes - formerBytes))
	if r.node == node {
		r.acknowledgeApplied(count)
		r.measureBuffer()
	}
}

// acknowledgeApplied removes count entries from the queue, and lets Raft hand out more.
func (r *replica) acknowledgeApplied(count int) {
	r.node.acknowledgeApplied(r.applyQueue[:count])
	remainingCount := copy(r.applyQueue, r.applyQueue[count:])
	clear(r.applyQueue[remainingCount:])
	r.applyQueue = r.applyQueue[:remainingCount]
}

// applyEntry reports whether entry has applied and the next one may follow.
func (r *replica) applyEntry(entry *raftpb.Entry) bool {
	if entry.GetType() != raftpb.EntryNormal {
		return r.applyCommand(entry)
	}
	r.applied = codec.GetEntryID(entry)
	// An empty entry starts a leader's term.
	if len(entry.Data) > 0 {
		r.machine.Apply(entry.Data)
		r.proposalCount++
		r.proposalBytes += uint64(len(entry.Data))
	}
	return true
}

func (r *replica) applyCommand(entry *raftpb.Entry) bool {
	decoded, confChange, err := codec.DecodeCommand(entry)
	if err != nil {
		r.markLost(fmt.Errorf("decode the command at index %d: %w", entry.GetIndex(), err))
		return false
	}
	if decoded.Kind == codec.CommandCheckpoint {
		r.applied = codec.GetEntryID(entry)
		r.requestCheckpoint(func() {})
		return true
	}
	isForced := decoded.Kind == codec.CommandForceMembers
	if epoch := r.appliedMembership.Epoch + 1; decoded.Membership.Epoch < epoch || decoded.Membership.Epoch > epoch && !isForced {
		panic(fmt.Sprintf("replica: shard %d applies epoch %d to epoch %d at index %d",
			r.shard, decoded.Membership.Epoch, r.appliedMembership.Epoch, entry.GetIndex()))
	}
	// A forced membership has a narrower range if the operator has accepted the loss of a split entry.
	if decoded.Membership.Range != r.appliedMembership.Range {
		r.beginSplit(decoded)
		return false
	}
	r.applied = codec.GetEntryID(entry)
	if isForced {
		r.appliedMembership = decoded.Membership
		r.restartRaft()
		return false
	}
	r.applyMemberChange(decoded.Membership, confChange)
	return r.node != nil
}

func (r *replica) applyMemberChange(next membership, confChange *raftpb.ConfChangeV2) {
	former := r.appliedMembership.Descriptor
	r.appliedMembership = next
	r.node.ApplyConfChange(confChange)
	// A restart must not return to voters that may no longer form a quorum.
	r.appendToLog(raftlog.Write{HardState: r.getHardState(), Sync: true}, nil)
	r.observeMembership(next)
	if r.leadership == nil {
		return
	}
	r.logger.Info("membership changed", "epoch", next.Epoch, "members", next.Replicas)
	changedID := former.Replacement.OutgoingID
	if len(confChange.Changes) > 0 {
		changedID = keyspace.ReplicaID(confChange.Changes[0].GetNodeId())
	}
	if next.HasVoter(changedID) {
		pathVoterAdded.Record()
	}
	r.updateFollowerList()
	for _, descriptor := range []keyspace.Descriptor{next.Descriptor, former} {
		if member, isFound := descriptor.FindMember(changedID); isFound && changedID != r.id {
			r.sendMembership(member)
			break
		}
	}
}
