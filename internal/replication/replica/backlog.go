package replica

// An entry keeps all later segments of the node's log until it has applied, so these backlogs are measured in that log's growth.

// hasLongApplyBacklog reports whether a follower takes no more entries until it has applied some. Those
// are committed, so it needs no message for that.
func (r *replica) hasLongApplyBacklog() bool {
	return r.commitIndex > r.applied.Index && r.getLogGrowthSince(r.applied.Index) > r.config.Log.SizeBudget/4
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
