package replica

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

// fullDiskPollInterval is how often a tombstone that is not durable checks whether it lacks space.
const fullDiskPollInterval = time.Second

// awaitTombstone is awaitLog for the write of r.tombstone. If the disk is full, it deletes the store's
// cells first, since the write may need their space. A crash then leaves a corrupt replica (R6), which is removed again.
func (r *replica) awaitTombstone(write raftlog.Write, next func(isDurable bool)) {
	// next waits for the write, and for a deletion in progress.
	pendingCount, isDurable := 1, false
	complete := func() {
		if pendingCount--; pendingCount == 0 {
			next(isDurable)
		}
	}
	var pollLog func()
	pollLog = func() {
		switch {
		case pendingCount == 0:
		case storage.IsDiskFull(r.host.log.GetHealth().Err):
			pendingCount++
			r.loop.Background(r.deleteCells, complete)
		default:
			r.loop.After(fullDiskPollInterval, pollLog)
		}
	}
	// The store of a corrupt replica is retired, not deleted.
	if !r.tombstone.IsCorrupt {
		r.loop.After(fullDiskPollInterval, pollLog)
	}
	r.awaitLog(write, func(isWritten bool) {
		isDurable = isWritten
		complete()
	})
}

func (r *replica) deleteCells() {
	r.logger.Warn("the disk is full; deleting the removed replica's cells before its tombstone is durable")
	if err := r.host.config.Engine.DeleteCells(r.host.registry.GetStoreDirectory(r.shard, r.id)); err != nil {
		r.logger.Warn("cannot delete the cells of the removed replica", "error", err)
	}
}
