package replica

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
)

// operationQueue runs the operations on a replica's store one at a time, in
// order. An operation may span several tasks, and calls finish once.
type operationQueue struct {
	waiting   []func(finish func())
	isRunning bool
	// interrupt ends the running operation's wait for the Raft log.
	interrupt func()
	// hasWaiting tells background work whether waiting has an element.
	hasWaiting atomic.Bool
}

func (q *operationQueue) enqueue(operation func(finish func())) {
	q.waiting = append(q.waiting, operation)
	if q.isRunning {
		q.hasWaiting.Store(true)
	} else {
		q.runNext()
	}
}

func (q *operationQueue) runNext() {
	if q.isRunning = len(q.waiting) > 0; q.isRunning {
		operation := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		q.hasWaiting.Store(len(q.waiting) > 0)
		operation(q.runNext)
	}
}

// runInBackground runs work outside the loop and passes its error to done.
func (r *replica) runInBackground(work func() error, done func(error)) {
	var err error
	r.loop.Background(func() { err = work() }, func() {
		done(err)
		r.scheduleFlush()
	})
}

// awaitLog calls next once write is durable, or at shutdown, which must not
// wait for a disk that is full.
func (r *replica) awaitLog(write raftlog.Write, next func(isDurable bool)) {
	isPending := true
	resume := func(isDurable bool) {
		if isPending {
			isPending, r.operations.interrupt = false, nil
			next(isDurable)
		}
	}
	r.operations.interrupt = func() { resume(false) }
	r.log.Append(write, func() { r.loop.Post(func() { resume(true) }) })
}

// register makes a new replica durable before its store exists.
func (r *replica) register(rejoin recovery.Rejoin) {
	if r.host.peers.HasResumed() {
		// The machine may have had this replica after its image was saved (S29).
		rejoin = recovery.Rejoin{}
	}
	r.isNew, r.rejoin.Rejoin = true, rejoin
	r.operations.enqueue(func(finish func()) {
		r.awaitLog(raftlog.Write{Metadata: r.registration.Encode()}, func(bool) { finish() })
	})
}

// initialize creates the replica's store, unless it has one.
func (r *replica) initialize(request initialization) {
	r.operations.enqueue(func(finish func()) {
		complete := func(err error) {
			request.done(err)
			finish()
		}
		switch {
		case r.phase == phaseClosed:
			complete(ErrClosed)
		case r.removeForChild(request.Membership):
			r.host.loop.After(r.config.HeartbeatInterval, func() { r.host.initializeReplica(request) })
			finish()
		case r.id == request.id && r.phase == phaseLost && r.registration.Parent != 0 && r.registration.Membership.Entry == request.Membership.Entry:
			r.keepSplitRows(request, complete)
		case r.id != request.id || r.isTerminated() || r.isInitialized():
			pathInitializationSkipped.Record()
			complete(nil)
		case !r.isNew && r.phase == phaseLoading:
			complete(fmt.Errorf("the store of shard %d is not open yet", r.shard))
		default:
			r.election.preferredLeader = request.preferredLeader
			r.replaceStore(request.createStore, complete)
		}
	})
}

// reopen loads the replica from its last checkpoint.
func (r *replica) reopen() {
	r.operations.enqueue(func(finish func()) {
		if r.phase != phaseLoading {
			finish()
			return
		}
		r.replaceStore(nil, func(error) { finish() })
	})
}

// replaceStore runs within an operation. It stops Raft, closes the store, calls
// replace if that is not nil, and then restarts from whatever the directory
// holds, as after a crash. done receives the error of replace or of the load.
func (r *replica) replaceStore(replace func(directory string) error, done func(error)) {
	r.stopRaft(phaseLoading)
	r.closeMachine()
	r.isNew = false
	var loaded registry.LoadedStore
	var replaceErr error
	// A second read directly after the survivor's could outlast verificationLifetime, and no recovery would ever finish.
	// An incomplete log says nothing of the store.
	needsVerification := r.registration.IsCorrupt && !r.log.IsIncomplete() && (replace != nil || r.config.Runtime.Now() >= r.verificationExpiry)
	r.runInBackground(func() (err error) {
		r.closeStore()
		directory := r.host.registry.GetStoreDirectory(r.shard, r.id)
		if replace != nil {
			replaceErr = replace(directory)
		}
		if r.store, err = r.config.Engine.Open(directory, r.host.registry.GetStoreOwner(r.shard, r.id)); err != nil {
			r.store = nil
			return err
		}
		if needsVerification {
			if err := registry.VerifyStore(r.store); err != nil {
				return err
			}
		}
		loaded, err = registry.LoadStore(r.store)
		return err
	}, func(err error) {
		if replace != nil && replaceErr == nil {
			r.damage = nil
		}
		if err == nil && needsVerification {
			r.verificationExpiry = r.config.Runtime.Now() + verificationLifetime
		}
		if err == nil {
			err = r.finishLoad(loaded)
		}
		if err != nil {
			r.handleStoreFailure(err)
		}
		done(errors.Join(replaceErr, err))
	})
}

func (r *replica) finishLoad(loaded registry.LoadedStore) error {
	if r.isTerminated() {
		loaded.View.Release()
		return nil
	}
	err := r.checkStateRecord(loaded.Record)
	if err == nil {
		err = r.alignLog(loaded.Record.Applied)
	}
	if err != nil {
		loaded.View.Release()
		return err
	}
	if r.phase = phaseLoaded; r.log.IsIncomplete() {
		r.phase = phaseRepaired
	} else if r.registration.IsCorrupt {
		pathStoreRepaired.Record()
		r.logger.Warn("a store that was damaged is readable; it is rebuilt from its peers, unless the shard needs it to recover")
		r.phase = phaseRepaired
	}
	if err := r.openMachine(loaded); err != nil {
		return err
	}
	if m := r.registration.Membership; m.Epoch == 1 && !r.isInitialized() && r.log.GetLastIndex() == 0 {
		// A crash or a disk error has interrupted Bootstrap. If that happened to every member, none could send a snapshot.
		r.loop.After(r.config.HeartbeatInterval, func() { r.host.Bootstrap(m.Descriptor, func(error) {}) })
	}
	switch r.observeMembership(r.appliedMembership); {
	case r.isExcluded():
		r.enterExcludedPhase()
	case r.rejoin.Stage != recovery.StageWaiting:
		r.startRaft()
	default:
		r.repeatRejoinRequests()
	}
	return nil
}

// openMachine continues from a checkpoint, and takes over its view.
func (r *replica) openMachine(loaded registry.LoadedStore) error {
	r.applied, r.appliedMembership, r.storeSize = loaded.Record.Applied, loaded.Record.Membership, loaded.Size
	r.checkpoint = checkpointState{index: r.applied.Index, descriptor: r.appliedMembership.Descriptor, history: loaded.Record.GetHistory()}
	if !r.isInitialized() {
		loaded.View.Release()
		return nil
	}
	r.machineGroup = &machineGroup{replica: r}
	machine, err := r.config.OpenMachine(r.machineGroup, loaded.Record.MachineState, loaded.View)
	if err != nil {
		return fmt.Errorf("%w: open the state machine: %w", storage.ErrCorrupt, err)
	}
	r.machine = machine
	r.measureBuffer()
	return nil
}

// closeMachine runs within an operation, so no checkpoint is in progress.
func (r *replica) closeMachine() {
	if r.machine != nil {
		r.machine.Close()
	}
	r.machine, r.machineGroup, r.checkpoint.frozenBytes = nil, nil, 0
	r.measureBuffer()
}

// closeStore blocks on the disk. Every checkpoint is already durable, so a failure loses nothing.
func (r *replica) closeStore() {
	if r.store == nil {
		return
	}
	if err := r.store.Close(); err != nil {
		r.logger.Warn("cannot close the store", "error", err)
	}
	r.store = nil
}

func (r *replica) releaseResources() {
	r.operations.enqueue(func(finish func()) {
		r.closeMachine()
		r.loop.Background(r.closeStore, finish)
	})
}

// remove deletes a replica that r.membership has removed. The tombstone is durable first.
// A corrupt replica leaves a retired store and a retained log.
func (r *replica) remove() {
	pathReplicaRemoved.Record()
	r.logger.Info("deleting the removed replica", "epoch", r.membership.Epoch)
	r.tombstone = codec.Registration{
		IsRemoved: true, IsCorrupt: r.isCorrupt(), Membership: r.membership,
		History: r.getHistoryMetadata().History.TrimTerms(maxTombstoneTerms),
	}
	r.stopRaft(phaseRemoved)
	r.releaseResources()
	r.operations.enqueue(func(finish func()) {
		write := raftlog.Write{Metadata: r.tombstone.Encode()}
		if !r.tombstone.IsCorrupt {
			write.Reset = &entryID{}
		}
		r.awaitTombstone(write, func(isDurable bool) {
			r.loop.Background(func() {
				if isDurable {
					r.host.registry.DisposeReplica(raftlog.GroupID{Shard: r.shard, Replica: r.id}, r.tombstone)
				}
			}, finish)
		})
	})
	r.unregister()
}

func (r *replica) shutDown() {
	if r.phase < phaseRemoved {
		r.stopRaft(phaseClosed)
		r.releaseResources()
		r.unregister()
	}
	if r.operations.interrupt != nil {
		r.operations.interrupt()
	}
}

func (r *replica) unregister() {
	r.operations.enqueue(func(finish func()) {
		r.host.unregisterReplica(r)
		finish()
	})
}
