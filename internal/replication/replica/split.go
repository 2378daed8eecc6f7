package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
)

// proposeSplit first has every replica checkpoint, so that the split's own
// checkpoint, during which the range is unavailable, is small.
func (r *replica) proposeSplit(c *pendingChange) error {
	keys := r.appliedMembership.Range
	if c.SplitPosition <= keys.Start || c.SplitPosition >= keys.End || c.ChildID == 0 || c.ChildID == r.shard {
		return fmt.Errorf("%w: cannot split shard %d with range %v at position %010x into shard %d",
			ErrInvalidChange, r.shard, keys, uint64(c.SplitPosition), c.ChildID)
	}
	if c.stage == stageWaiting {
		c.stage = stageCheckpointing
		return r.proposeSingleChange(codec.Command{Kind: codec.CommandCheckpoint}, raftpb.ConfChangeUpdateNode, 0)
	}
	if r.checkpoint.index < r.leadership.urgentIndex {
		return nil
	}
	parent := r.copyMembership()
	child := parent.Descriptor
	parent.Range.End = c.SplitPosition
	child.ID, child.Range.Start = c.ChildID, c.SplitPosition
	c.stage = stageProposed
	r.stopServing()
	return r.proposeSingleChange(codec.Command{Kind: codec.CommandSplit, Membership: parent, Child: child}, raftpb.ConfChangeUpdateNode, 0)
}

// beginSplit pauses apply at the split entry, then checkpoints, clones the child
// and restricts the parent. Each step is atomic, and only the last one records
// the entry as applied, so after a crash the replay repeats what is missing.
func (r *replica) beginSplit(split codec.Command) {
	r.isSplitting = true
	node, startTime := r.node, r.config.Runtime.Now()
	r.operations.enqueue(func(finish func()) {
		// continueWith runs next if the last step succeeded and Raft has not restarted.
		continueWith := func(next func()) func(error) {
			return func(err error) {
				if err != nil && r.node == node {
					r.handleStoreFailure(fmt.Errorf("split at index %d: %w", split.Membership.Entry.Index, err))
				}
				if r.node != node {
					finish()
					return
				}
				next()
			}
		}
		var machineState []byte
		restrictParent := continueWith(func() {
			r.restrictParent(split, machineState, func() {
				splitPauseSeconds.Observe((r.config.Runtime.Now() - startTime).Seconds())
				finish()
			})
		})
		createChild := continueWith(func() { r.createChild(split, machineState, restrictParent) })
		readState := continueWith(func() {
			r.runInBackground(func() error {
				loaded, err := registry.LoadStore(r.store)
				if err == nil {
					machineState = loaded.Record.MachineState
					loaded.View.Release()
				}
				return err
			}, createChild)
		})
		r.writeCheckpoint(nil, func() { readState(nil) })
	})
}

// createChild clones the store on the child's loop, where it cannot race with a
// snapshot of the child. The parent's operation waits meanwhile.
func (r *replica) createChild(split codec.Command, machineState []byte, done func(error)) {
	entry := split.Membership.Entry
	record := r.newStateRecord(entry, membership{Descriptor: split.Child, Entry: entry}, machineState)
	if split.Child.ID == 0 {
		done(nil)
		return
	}
	// An accepted loss may give this server's child a new ID.
	member, _ := split.Child.FindMemberOnNode(r.config.NodeID)
	id := max(r.id, member.ID)
	store, owner := r.store, r.host.registry.GetStoreOwner(split.Child.ID, id)
	r.host.initializeReplica(initialization{
		Registration: codec.Registration{Parent: r.shard, Membership: record.Membership},
		id:           id, preferredLeader: r.leaderID, rejoin: r.startChildRejoin(record.Membership),
		createStore: func(directory string) error { return store.Clone(directory, owner, split.Child.Range, record.Encode()) },
		done:        func(err error) { r.loop.Post(func() { done(err) }) },
	})
}

func (r *replica) startChildRejoin(child membership) recovery.Rejoin {
	rejoin := r.rejoin.StartChild(child.Entry, r.host.getCommitRecord(child.ID))
	if rejoin.Stage == recovery.StageWaiting {
		pathSplitChildAsks.Record()
	}
	return rejoin
}

// announceChildren tells member of the splits that a snapshot may make it skip. A child may need
// that voter for its first commit, for which the snapshot waits.
func (r *replica) announceChildren(member keyspace.Replica) {
	for _, other := range r.host.listReplicas() {
		if other.registration.Parent != r.shard {
			continue
		}
		if _, isMember := other.registration.Membership.FindMember(member.ID); isMember {
			r.announceChild(member, other.registration.Membership)
		}
	}
}

// announceOwnSplit lets member create its replica of this shard, if its replica of an ancestor has yet to apply the split.
func (r *replica) announceOwnSplit(member keyspace.Replica) {
	if r.registration.Parent != 0 && !r.hasConflict() {
		r.announceChild(member, r.registration.Membership)
	}
}

// announceChild sends the first membership of this replica's child, or its own. Both share the history up to the split.
func (r *replica) announceChild(member keyspace.Replica, child membership) {
	shared := historyMetadata{History: r.getHistory().TruncateAfter(child.Entry.Index)}
	r.host.send(member, appendHistoryMetadata(codec.AppendMembership(r.newMessage(kindSplitChild, member.ID, 0), child), shared))
}

// createChildWithoutStore creates the child of a committed split that this replica may never
// apply. The child gets its rows from its own leader, unless the split applies first.
func (r *replica) createChildWithoutStore(child membership, e historyMetadata, rejoin recovery.Rejoin) {
	member, isMember := child.FindMember(r.id)
	if r.phase != phaseLoaded || !isMember || member.NodeID != r.config.NodeID || !r.getHeldRange().Overlaps(child.Range) {
		return
	}
	if r.getHistory().Compare(e.GetHistoryOf(child)) != recovery.RelationConsistent {
		return
	}
	// A split from a later term than the leader's may come from a copy of an idle group's disks (S28).
	leader, hasLeader := r.findContact(r.leaderID)
	if hasLeader && child.Entry.Term > r.term && r.membership.Range.Overlaps(child.Range) {
		r.requestMembership(leader)
		return
	}
	// So may one from after a cold start that this replica lacks. The child would outlast that copy, and every restart.
	if !hasLeader && r.histories.LacksTerm(e.History.FindColdStartTerm(child)) {
		return
	}
	r.host.mutex.Lock()
	defer r.host.mutex.Unlock()
	if r.host.addWithoutStoreLocked(r.id, codec.Registration{Parent: r.shard, Membership: child}, rejoin) {
		pathChildWithoutStore.Record()
	}
}

// getHeldRange returns the range from which this replica can still split off a child.
func (r *replica) getHeldRange() keyspace.Range {
	if r.isInitialized() {
		return r.appliedMembership.Range
	}
	return r.registration.Membership.Range
}

// hasReplicatedCommit reports whether a leader has committed an entry after the split that created this replica.
// A forced membership commits on one disk. Its term has only commands, whereas a leader's begins with a normal entry.
func (r *replica) hasReplicatedCommit() bool {
	commit := r.log.GetEntryID(r.getCommitIndex())
	if commit.Index <= r.registration.Membership.Entry.Index {
		return false
	}
	index := commit.Index
	for slices.Contains(r.log.ListConfChanges(index-1), index) {
		index--
	}
	return r.log.GetEntryID(index).Term == commit.Term
}

// hasUnconfirmedChild reports a child whose leader has not committed an entry yet, so that a
// majority of its voters may have its rows only in their replicas of this shard. A snapshot or a
// removal would discard those rows. Every leader either has applied the split, and so has the
// child, or has passed it by a snapshot that its sender withheld until the child had committed.
// A child whose split has yet to apply here does not count: a snapshot still has its rows, and the split may need one to commit.
func (r *replica) hasUnconfirmedChild() bool {
	return slices.ContainsFunc(r.host.listReplicas(), func(other *replica) bool {
		child := other.getPublishedState()
		return child.unconfirmedParent == r.shard && !r.getHeldRange().Overlaps(child.heldRange)
	})
}

func (r *replica) restrictParent(split codec.Command, machineState []byte, done func()) {
	node := r.node
	loaded := registry.LoadedStore{Record: r.newStateRecord(split.Membership.Entry, split.Membership, machineState)}
	r.runInBackground(func() (err error) {
		loaded.View, err = r.store.Restrict(split.Membership.Range, loaded.Record.Encode())
		loaded.Size = r.store.Size()
		return err
	}, func(err error) {
		defer done()
		if err == nil && r.node != node {
			loaded.View.Release()
			return
		}
		if err == nil {
			r.closeMachine()
			err = r.openMachine(loaded)
		}
		if err != nil {
			r.handleStoreFailure(fmt.Errorf("restrict to %v: %w", split.Membership.Range, err))
			return
		}
		r.finishSplit(split)
	})
}

func (r *replica) finishSplit(split codec.Command) {
	if split.Kind == codec.CommandForceMembers {
		r.restartRaft()
		return
	}
	child := split.Child
	pathSplit.Record()
	r.logger.Info("split the shard", "range", r.appliedMembership.Range, "child", child.ID, "child_range", child.Range)
	r.isSplitting = false
	r.acknowledgeApplied(1)
	r.observeMembership(r.appliedMembership)
}
