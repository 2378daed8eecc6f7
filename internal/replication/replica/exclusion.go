package replica

// isRemovedBy is false for a removal that this replica has undone as the survivor of a later recovery.
func (r *replica) isRemovedBy(m membership) bool {
	return m.HasRemoved(r.id) && m.Epoch >= r.registration.ForcedEpoch
}

// isExcluded holds in phaseExcluded, and while such a replica's store is being opened or a recovery has stopped it.
func (r *replica) isExcluded() bool { return r.phase < phaseRemoved && r.isRemovedBy(r.membership) }

// hasExcludedStore reports an excluded replica from whose store and log a recovery could continue.
func (r *replica) hasExcludedStore() bool {
	return r.isExcluded() && (r.phase == phaseExcluded || r.phase == phaseStopped) && r.isInitialized() && !r.isCorrupt()
}

// exclude stops a replica that m has removed, but keeps its files until a member with a leader confirms that. The
// one disk that reports m may be a copy that has run elsewhere, and the members may have no intact store.
func (r *replica) exclude(m membership) {
	if !r.isExcluded() {
		pathReplicaExcluded.Record()
		r.logger.Warn("a peer without a leader reports that the replica was removed; keeping its files until a leader confirms that", "epoch", m.Epoch)
		r.loop.Post(r.requestConfirmation)
	} else if r.phase == phaseStopped && m.Epoch == r.membership.Epoch {
		return
	}
	// finishLoad continues once the store is open, so that a survey can report its state.
	if isOpening := r.phase == phaseLoading && !r.hasFailed; r.phase != phaseExcluded && !isOpening {
		r.enterExcludedPhase()
	}
	r.switchMembership(m)
	r.publishState()
}

func (r *replica) enterExcludedPhase() {
	r.stopRaft(phaseExcluded)
	r.releaseResources()
}

// requestConfirmation asks the members whether they have a leader, for as long as the replica is excluded.
func (r *replica) requestConfirmation() {
	if r.isExcluded() {
		r.requestMembership(r.membership.Replicas...)
		r.loop.After(r.config.HeartbeatInterval, r.requestConfirmation)
	}
}
