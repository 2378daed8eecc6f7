package replica

import "slices"

// An entry keeps all later segments of the node's log until it has applied, so these backlogs are measured in that log's growth.

// hasLongApplyBacklog reports whether a follower takes no more entries until it has applied some. Those
// are committed, so it needs no message for that.
func (r *replica) hasLongApplyBacklog() bool {
	return r.commitIndex > r.applied.Index && r.getLogGrowthSince(r.applied.Index) > r.config.Log.SizeBudget/4
}

// checkCheckpointBacklog makes every follower of a data shard refuse entries while the log exceeds its budget because of
// committed entries that no checkpoint covers. Applying and checkpointing those needs no message either.
func (h *Host) checkCheckpointBacklog() {
	h.hasCheckpointBacklog.Store(slices.ContainsFunc(h.listReplicas(), func(r *replica) bool {
		state := r.getPublishedState()
		return state.isRunning && state.commitIndex > state.checkpointIndex && r.getLogGrowthSince(state.checkpointIndex) > h.config.Log.SizeBudget
	}))
}

// hasLaggingFollower reports whether a follower that works is on its way to needing a snapshot.
func (r *replica) hasLaggingFollower() bool {
	for _, f := range r.leadership.followers {
		status := r.host.peers.GetStatus(f.Replica)
		if status.IsResponsive() && status.CanLead() && f.match >= r.log.GetTruncatedIndex() &&
			r.getLogGrowthSince(f.match) > r.config.Log.SizeBudget/8 {
			return true
		}
	}
	return false
}

// getLogGrowthSince returns what the node has logged since the entry after index.
func (r *replica) getLogGrowthSince(index uint64) int64 {
	startSize := r.log.GetWrittenSizeAt(index)
	return r.host.log.WrittenSize() - startSize
}
