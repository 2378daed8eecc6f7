package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/peer"
)

// maxSlowDiskTicks keeps leadership from returning to a disk that is fast only briefly.
const maxSlowDiskTicks = 25

func (h *Host) getCondition() peer.Condition {
	return peer.Condition{HasDiskFault: h.hasDiskFault.Load(), IsDraining: h.isDraining.Load(), HasApplyBacklog: h.hasApplyBacklog.Load()}
}

// HasDiskFault reports that the disk is slow, stalled, full or failing, or has rejected a snapshot that a
// replica still needs. The latter is no part of peer.Condition, because the node's other replicas work.
func (h *Host) HasDiskFault() bool { return h.hasDiskFault.Load() || h.hasFailedSnapshot.Load() }

// HasBeenUnwritable reports whether the disk has been stalled, full or failing for longer than duration. A slow one has not.
func (h *Host) HasBeenUnwritable(duration time.Duration) bool {
	return h.clock.GetTick()-h.lastWritableTick.Load() > h.clock.CountTicks(duration)
}

// checkDisk makes the leaders hand over while the disk is slow, stalled, full or failing.
func (h *Host) checkDisk() {
	h.log.Probe(5 * h.config.DiskStallTimeout)
	health := h.log.GetHealth()
	h.isLogBacklogged.Store(health.PendingBytes > 2*int64(h.config.MaxUncommittedBytes))
	h.isLogStalled.Store(health.StallDuration > h.config.DiskStallTimeout)
	// A disk that a leader has found slow stays so while most samples agree.
	slowTicks := h.slowDiskTicks.Load()
	if slowTicks > 0 && health.PendingAge <= h.config.getRetryInterval() {
		h.slowDiskTicks.Add(-1)
	} else if slowTicks > 0 && slowTicks < maxSlowDiskTicks {
		h.slowDiskTicks.Add(1)
	}
	isUnwritable := health.Err != nil || health.StallDuration > h.config.DiskStallTimeout || h.clock.GetTick() < h.storeFailureEndTick.Load()
	if !isUnwritable {
		h.lastWritableTick.Store(h.clock.GetTick())
	}
	hasFault := isUnwritable || slowTicks > 0
	h.hasFailedSnapshot.Store(slices.ContainsFunc(h.listReplicas(), (*replica).lacksFailedSnapshot))
	if h.hasDiskFault.Swap(hasFault) == hasFault {
		return
	}
	if hasFault {
		pathDiskFault.Record()
		h.config.Logger.Warn("the disk is slow, stalled or failing; handing over leadership", "write_age", health.PendingAge, "error", health.Err)
	} else {
		h.config.Logger.Info("the disk has recovered")
	}
	h.notifyReplicas((*replica).checkLiveness)
}

// recordSnapshotFailure reports a disk fault until the replica has reached index or is removed.
// A corrupt stream says nothing of this disk.
func (r *replica) recordSnapshotFailure(index uint64, err error) {
	if !errors.Is(err, storage.ErrCorrupt) {
		r.failedSnapshotIndex.Store(index)
	}
}

// lacksFailedSnapshot runs outside the replica's loop.
func (r *replica) lacksFailedSnapshot() bool {
	state := r.getPublishedState()
	return state.phase < phaseLost && state.appliedIndex < r.failedSnapshotIndex.Load()
}

// checkDiskLag runs on a leader's retry timer. Raft applies only entries that are
// on the local disk, so a disk that trails the followers' delays every reply. The
// comparison is with them, so nothing changes hands when all disks are slow.
func (r *replica) checkDiskLag() {
	l, interval := r.leadership, r.config.getRetryInterval()
	l.commitLatency.update(l.lastIndex, r.commitIndex, interval)
	switch isExplained := l.commitLatency.explainsWait(r.host.log.GetHealth().PendingAge, interval); {
	case !isExplained && l.durableIndex < min(l.pastCommits[1], r.commitIndex):
		l.diskLag += interval
	case isExplained || r.host.GetLogDelay() < 2*interval:
		// A disk that has caught up by finishing a slow write has not recovered.
		l.diskLag = max(l.diskLag-interval, 0)
	}
	if l.diskLag >= r.config.DiskStallTimeout {
		pathSlowDisk.Record()
		l.diskLag = 0
		r.host.slowDiskTicks.Store(maxSlowDiskTicks)
	}
}

// checkApplyBacklog looks for a replica that has not applied what it knew to be
// committed at the last tick, or that is loading its caches.
func (h *Host) checkApplyBacklog() {
	hasBacklog := false
	for _, r := range h.listReplicas() {
		state := r.getPublishedState()
		if state.isWarming {
			r.loop.Post(r.publishState) // No message may follow the end of the load.
		}
		hasBacklog = hasBacklog || state.isWarming || state.isRunning && state.appliedIndex < min(r.commitAtTick, state.commitIndex)
		r.commitAtTick = state.commitIndex
	}
	h.hasApplyBacklog.Store(hasBacklog)
}
