package replica

import (
	"errors"

	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
)

// A split gives no store to a lost replica of its child, which may have acknowledged entries. The parent's rows
// may be the last intact copy, so they are kept beside that replica until its group no longer needs them.

// keepSplitRows runs within an operation of a lost replica.
func (r *replica) keepSplitRows(request initialization, done func(error)) {
	directory := r.host.registry.GetSplitRowsDirectory(r.shard, r.id)
	r.runInBackground(func() error { return request.createStore(directory) }, func(err error) {
		if err == nil {
			r.hasSplitRows.Store(true)
			r.logger.Warn("keeping the split's rows beside the unusable replica, until the shard has rebuilt it", "directory", directory)
		}
		done(err)
	})
}

// releaseSplitRows deletes the rows once the replica runs under a leader.
func (r *replica) releaseSplitRows() {
	r.operations.enqueue(func(finish func()) {
		if r.node != nil && r.isInitialized() && r.hasSplitRows.Swap(false) {
			r.loop.Background(func() { r.host.registry.DestroySplitRows(r.shard, r.id) }, finish)
		} else {
			finish()
		}
	})
}

// revertToSplitRows retires the store of a lost replica, and installs the rows. The log is
// durably incomplete first, so that only an accepted loss continues from them.
func (r *replica) revertToSplitRows(request recovery.RevertRequest) {
	r.operations.enqueue(func(finish func()) {
		if request.Replica != r.id || request.Process != r.host.process || r.phase != phaseLost || !r.hasSplitRows.Load() {
			finish()
			return
		}
		r.logger.Warn("reverting to the rows from the time of the shard's split, because an operator has accepted a loss")
		splitEntry := r.registration.Membership.Entry
		r.stopRaft(phaseLoading)
		r.rejoin.Restart(recovery.ExemptVoter{})
		r.registration.IsCorrupt, r.commitIndex, r.readFailures = true, 0, readFailures{}
		write := raftlog.Write{Metadata: r.registration.Encode()}
		if !r.isLogReadable {
			write.Reset = &splitEntry
		}
		r.log.Append(write, nil)
		r.log.RevertTo(splitEntry)
		r.awaitLog(raftlog.Write{Sync: true}, func(isDurable bool) {
			if !isDurable || r.phase != phaseLoading {
				finish()
				return
			}
			r.replaceStore(func(directory string) error {
				err := r.installSplitRows(directory)
				if err != nil {
					r.logger.Error("cannot revert to the split's rows", "error", err)
					r.hasSplitRows.Store(!errors.Is(err, storage.ErrCorrupt))
				}
				return err
			}, func(error) { finish() })
		})
	})
}

// installSplitRows blocks on the disk. It verifies the rows before it retires the store in directory.
func (r *replica) installSplitRows(directory string) (err error) {
	owner := r.host.registry.GetStoreOwner(r.shard, r.id)
	rows, err := r.config.Engine.Open(r.host.registry.GetSplitRowsDirectory(r.shard, r.id), owner)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	loaded, err := registry.LoadStore(rows)
	if err != nil {
		return err
	}
	loaded.View.Release()
	if err := registry.VerifyStore(rows); err != nil {
		return err
	}
	if err := r.config.Engine.Retire(directory); err != nil {
		return err
	}
	return rows.Clone(directory, owner, loaded.Record.Membership.Range, loaded.Record.Encode())
}

// removeForChild removes a replica without an intact store, once an accepted loss has created its shard again
// with the first membership child. It reports whether this replica is gone or about to be.
func (r *replica) removeForChild(child membership) (isRemoved bool) {
	if child.HasRemoved(r.id) && r.phase != phaseLoading && (r.isCorrupt() || !r.isInitialized()) {
		r.observeMembership(child)
	}
	return child.HasRemoved(r.id) && (r.phase == phaseRemoved || r.phase == phaseLoading)
}
