package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

const (
	// maxReadFailureCount is the number of read errors that show a lasting one. The replica
	// restarts after each, with a doubling delay, so that they span several seconds.
	maxReadFailureCount = 4
	// readFailureExpiry is the time without a read error after which the count restarts.
	readFailureExpiry = 10 * time.Minute
)

// readFailures counts a replica's recent I/O errors.
type readFailures struct {
	count    int
	lastTime time.Duration
}

// handleStoreFailure gives up on corrupt data, and on data that stays unreadable. After any
// other failure, such as a full disk, the replica restarts from its checkpoint and log.
func (r *replica) handleStoreFailure(err error) {
	if r.isTerminated() {
		return
	}
	r.hasFailed = true
	delay := r.config.FailureTimeout
	if errors.Is(err, storage.ErrUnreadable) || errors.Is(err, raftlog.ErrUnreadable) {
		now := r.config.Runtime.Now()
		if now-r.readFailures.lastTime > readFailureExpiry {
			r.readFailures.count = 0
		}
		delay <<= r.readFailures.count
		r.readFailures = readFailures{r.readFailures.count + 1, now}
	}
	if errors.Is(err, storage.ErrCorrupt) || errors.Is(err, raftlog.ErrCorrupt) || r.readFailures.count == maxReadFailureCount {
		r.markLost(err)
		return
	}
	pathStoreFailure.Record()
	r.host.recordStoreFailure()
	if bufferedBytes := r.host.bufferedBytes.Load(); storage.IsDiskFull(err) {
		r.host.loop.Post(func() { r.host.awaitDiskSpace(fmt.Errorf("shard %d: %w", r.shard, err), bufferedBytes) })
	} else {
		r.logger.Error("store operation failed; restarting the replica from its checkpoint", "error", err)
	}
	r.stopRaft(phaseLoading)
	r.loop.After(delay, r.reopen)
}

// handleLogFailure is handleStoreFailure for a read that a damaged replica also makes.
func (r *replica) handleLogFailure(err error) {
	if r.phase == phaseLost && r.isLogReadable {
		r.logger.Error("the damaged replica's log is unreadable too", "error", err)
		r.isLogReadable, r.stop = false, nil
	}
	r.handleStoreFailure(err)
}

// markLost stops a replica whose data is unusable (S14). Nothing is deleted until a
// committed membership excludes it, so a defect that fails every replica deletes none.
func (r *replica) markLost(err error) {
	if r.isTerminated() {
		return
	}
	pathReplicaLost.Record()
	r.logger.Error("the replica's data is unusable; waiting to be rebuilt from its peers", "error", err)
	r.isLogReadable = !errors.Is(err, raftlog.ErrCorrupt) && !errors.Is(err, raftlog.ErrUnreadable) && r.log.IsReadableWithoutStore()
	r.stopRaft(phaseLost)
	r.releaseResources()
}

// checkStateRecord refuses the store of another replica, or of another history than the log's. A store of format
// version 1 has no other proof of its owner than its membership, so one that has removed this replica is refused too.
func (r *replica) checkStateRecord(record codec.StateRecord) error {
	m := record.Membership
	member, _ := m.FindMember(r.id)
	isListed := member.NodeID == r.config.NodeID || m.HasRemoved(r.id) && !r.isRemovedBy(m)
	if record.Applied.Index > 0 && (m.ID != r.shard || !isListed) {
		return fmt.Errorf("%w: %s holds shard %d with members %v", storage.ErrCorrupt, r.host.registry.GetStoreDirectory(r.shard, r.id), m.ID, m.Replicas)
	}
	if record.GetHistory().Compare(r.getHistory()) == recovery.RelationDiverged {
		return fmt.Errorf("%w: the commits in %s contradict those of the Raft log", storage.ErrCorrupt, r.host.registry.GetStoreDirectory(r.shard, r.id))
	}
	return nil
}
