package replica

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// checkpointState describes the last durable checkpoint and the work since.
type checkpointState struct {
	index      uint64
	descriptor keyspace.Descriptor
	// history ends at index.
	history recovery.History
	// frozenBytes is the part of the write buffer that is being written, if the
	// machine no longer counts it.
	frozenBytes int
}

// measureBuffer updates this replica's share of the node's write buffer.
func (r *replica) measureBuffer() {
	size := r.checkpoint.frozenBytes
	if r.machine != nil {
		size += r.machine.BufferedBytes()
	}
	r.host.bufferedBytes.Add(int64(size - r.bufferedBytes))
	r.bufferedBytes = size
}

// isOverBufferBudget reports that the node is over its budget, that this replica
// has at least an equal share of it, and that a checkpoint would help.
func (r *replica) isOverBufferBudget() bool {
	budget := r.config.WriteBufferBytes
	return r.host.bufferedBytes.Load() > int64(budget) && r.applied.Index > r.checkpoint.index &&
		r.bufferedBytes >= budget/max(1, len(r.host.listReplicas()))
}

// requestCheckpoint is for a checkpoint that something waits for, so it is not paced.
func (r *replica) requestCheckpoint(done func()) { r.enqueueCheckpoint(nil, done) }

func (r *replica) enqueueCheckpoint(getBacklog func() float64, done func()) {
	r.operations.enqueue(func(finish func()) {
		r.writeCheckpoint(getBacklog, func() {
			r.publishState()
			done()
			finish()
		})
	})
}

// writeCheckpoint runs within an operation. When it calls done, the applied
// state is durable or Raft has stopped. getBacklog is storage.Checkpoint.GetBacklog.
func (r *replica) writeCheckpoint(getBacklog func() float64, done func()) {
	if r.node != nil && r.machineGroup != nil && r.machineGroup.failure != nil {
		r.handleStoreFailure(r.machineGroup.failure)
	}
	if r.node == nil || r.applied.Index == r.checkpoint.index {
		done()
		return
	}
	if state := r.log.HardState(); state.GetCommit() < r.applied.Index {
		// Damage to entries that the checkpoint covers must not fail checkWithoutStore.
		state.Commit = new(r.applied.Index)
		r.log.Append(raftlog.Write{HardState: state}, nil)
	}
	startTime, formerBytes := r.config.Runtime.Now(), r.machine.BufferedBytes()
	checkpoint := r.machine.BeginCheckpoint(r.applied.Index)
	record, history := r.newStateRecord(r.applied, r.appliedMembership, checkpoint.State), r.getHistoryThrough(r.applied.Index)
	r.checkpoint.frozenBytes = max(0, formerBytes-r.machine.BufferedBytes())
	var view storage.View
	var size int64
	r.runInBackground(func() (err error) {
		checkpoint.State, checkpoint.GetBacklog = record.Encode(), getBacklog
		view, err = r.store.Commit(checkpoint)
		size = r.store.Size()
		return err
	}, func(err error) {
		defer done()
		if err != nil {
			r.handleStoreFailure(fmt.Errorf("checkpoint at index %d: %w", record.Applied.Index, err))
			return
		}
		r.machine.FinishCheckpoint(view)
		r.checkpoint = checkpointState{index: record.Applied.Index, descriptor: record.Membership.Descriptor, history: history}
		r.storeSize = size
		r.measureBuffer()
		checkpointSeconds.Observe((r.config.Runtime.Now() - startTime).Seconds())
	})
}

// refreshView runs within an operation. It frees the files that merges have replaced, and lets reads use the merged runs.
func (r *replica) refreshView(done func()) {
	if r.node == nil {
		done()
		return
	}
	var view storage.View
	r.runInBackground(func() (err error) {
		_, view, err = r.store.Load()
		return err
	}, func(err error) {
		defer done()
		if err != nil {
			r.handleStoreFailure(fmt.Errorf("loading the merged runs: %w", err))
			return
		}
		r.machine.ReplaceView(view)
		r.storeSize = r.store.Size()
		r.publishState()
	})
}

// truncateLog discards the entries that the checkpoint covers and no member
// needs. Through pinnedIndex it also discards those that a member needs, unless
// a live follower is catching up from a log of moderate size.
func (r *replica) truncateLog(pinnedIndex uint64) {
	// hasReplicatedCommit needs the type of the last committed entry.
	if r.node == nil || r.unconfirmedParent != 0 {
		return
	}
	index := r.retainedIndex.Load()
	if pinnedIndex > index && !r.isSparedFromTruncation(pinnedIndex) {
		pathForcedTruncation.Record()
		index = pinnedIndex
	}
	if index = min(index, r.checkpoint.index); index > r.log.GetTruncatedIndex() {
		r.log.Append(raftlog.Write{Truncate: index}, nil)
	}
}

func (r *replica) isSparedFromTruncation(pinnedIndex uint64) bool {
	if r.leadership == nil || r.log.Size() > r.config.Log.SizeBudget/4 {
		return false
	}
	for _, f := range r.leadership.followers {
		if f.match < pinnedIndex && r.isAwaited(f) && (f.snapshot != nil || f.isReplicating && f.unansweredCount <= 2) {
			return true
		}
	}
	return false
}
