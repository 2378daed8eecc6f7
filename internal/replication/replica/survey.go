package replica

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// HandleRecovery carries out one step of S27. The caller fills in what the metadata
// group knows of this server. If the replica is deleted meanwhile, done may not be called.
func (h *Host) HandleRecovery(request recovery.Request, done func(recovery.Response)) {
	isPosted := false
	switch {
	case request.Survey != nil:
		h.surveyReplicas(*request.Survey, func(report recovery.ServerReport) { done(recovery.Response{Server: report}) })
		return
	case request.Stop != nil:
		isPosted = h.postToReplica(request.Stop.Shard, func(r *replica) {
			r.stopForRecovery(*request.Stop, func(token uint64) { done(recovery.Response{Token: token}) })
		})
	case request.Force != nil:
		isPosted = h.postToReplica(request.Force.Shard, func(r *replica) { done(recovery.Response{IsForced: r.beginForce(*request.Force)}) })
	case request.Revert != nil:
		h.postToReplica(request.Revert.Shard, func(r *replica) { r.revertToSplitRows(*request.Revert) })
	case request.Resume != nil:
		h.postToReplica(request.Resume.Shard, func(r *replica) {
			if r.isStoppedWith(request.Resume.Token) {
				r.resume()
			}
		})
	}
	if !isPosted {
		h.runCallback(func() { done(recovery.Response{}) })
	}
}

// surveyReplicas holds the mutex throughout, so that a split's child is either listed
// or still within its parent's held range.
func (h *Host) surveyReplicas(request recovery.SurveyRequest, done func(recovery.ServerReport)) {
	isSelected := func(shard keyspace.ShardID) bool {
		return len(request.Shards) == 0 || slices.Contains(request.Shards, shard)
	}
	// These take the mutex themselves.
	peers, silentPeers := h.listPeers(func(keyspace.Replica) bool { return true }), h.ListSilentPeers()
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if h.isClosed {
		return
	}
	server := recovery.ServerReport{
		Address: h.config.Network.LocalAddress(), NodeID: h.config.NodeID, Process: h.process, Peers: peers, SilentPeers: silentPeers,
		HasDiskFault: h.HasDiskFault(), HeldRanges: h.listHeldRangesLocked(), UnsplitRanges: h.listUnsplitRanges(),
	}
	for _, shard := range h.registry.ListRemovedShards() {
		removed := h.registry.GetTombstone(shard)
		if isSelected(shard) && h.replicas[shard] == nil {
			server.Replicas = append(server.Replicas, recovery.ReplicaReport{
				ID: removed.ID, Condition: recovery.ConditionLost, State: recovery.State{Membership: removed.Membership}, History: removed.History,
			})
		}
	}
	for _, retained := range h.registry.ListRetainedLogs() {
		if isSelected(retained.Membership.ID) && retained.Condition.HasLog() {
			server.RetainedLogs = append(server.RetainedLogs, retained)
		}
	}
	selected := slices.DeleteFunc(slices.Clone(h.sortedReplicas), func(r *replica) bool { return !isSelected(r.shard) })
	expectedCount := len(server.Replicas) + len(selected)
	finishIfComplete := func() {
		if len(server.Replicas) == expectedCount {
			done(server)
		}
	}
	addReport := func(report recovery.ReplicaReport) {
		h.loop.Post(func() {
			server.Replicas = append(server.Replicas, report)
			finishIfComplete()
		})
	}
	if len(selected) == 0 {
		h.loop.Post(finishIfComplete)
	}
	for _, r := range selected {
		r.loop.Post(func() {
			r.confirmLeadership(func(isLeading bool) {
				report := r.buildReport()
				report.IsLeading = isLeading
				if request.IsDurable {
					r.syncReport(report, addReport)
				} else {
					addReport(report)
				}
			})
		})
	}
}

// syncReport calls done, on any goroutine, once a restart would not take back what report says.
func (r *replica) syncReport(report recovery.ReplicaReport, done func(recovery.ReplicaReport)) {
	switch {
	case r.phase >= phaseExcluded:
		// The tombstone is reported once it is durable.
		report.Condition = recovery.ConditionUnavailable
		done(report)
	case report.Condition == recovery.ConditionIntact:
		r.log.Append(raftlog.Write{Sync: true}, func() { done(report) })
	default:
		done(report)
	}
}

// confirmLeadership reports whether this replica leads and a quorum confirms that soon.
func (r *replica) confirmLeadership(done func(isLeading bool)) {
	if r.leadership == nil {
		done(false)
		return
	}
	isPending := true
	finish := func(isLeading bool) {
		if isPending {
			isPending = false
			done(isLeading)
		}
	}
	if r.leadership.isServing {
		// Confirmations are released in the middle of a flush, which the report must not reenter.
		r.machineGroup.Confirm(func() { r.loop.Post(func() { finish(true) }) })
	}
	r.loop.After(r.config.FailureTimeout/2, func() { finish(false) })
}

func (r *replica) buildReport() recovery.ReplicaReport {
	defer r.scheduleFlush()
	report := recovery.ReplicaReport{ID: r.id}
	if r.getCondition().HasLog() || r.hasExcludedStore() {
		state, err := r.readState()
		if err == nil {
			report.CommittedRange, err = r.readRangeAt(state.Commit.Index)
		}
		switch {
		case err != nil:
			r.handleLogFailure(err)
		case r.hasExcludedStore():
			report.Excluded = &state
		default:
			report.State = state
		}
	}
	if relayed, err := r.describeRelayedCommits(); err == nil {
		report.RelayedCommits, report.FormerMembers = relayed, r.listFormerMembers(relayed)
	} else {
		r.handleLogFailure(err)
	}
	report.Condition, report.Membership, report.MissingCommit = r.getCondition(), r.membership, r.rejoin.MissingCommit
	report.IsAtSplit = r.registration.Parent != 0 && report.Commit == r.registration.Membership.Entry
	report.ClientCommits = r.registration.ClientCommits
	for _, commit := range report.ClientCommits {
		if r.hasOpenStore() && r.lacksClientCommit(commit) && recovery.CompareEntries(commit, report.MissingCommit) > 0 {
			report.MissingCommit = commit
		}
	}
	attached := r.getHistoryMetadata()
	if report.History, report.HasRejoined = attached.History, r.rejoin.HasRejoined(); attached.HasConflict {
		report.Conflict = r.describeConflict()
	}
	report.WasCurrent, report.HasSplitRows = r.rejoin.WasCurrent, r.phase == phaseLost && r.hasSplitRows.Load()
	if r.phase == phaseLost && !r.isLogReadable && !r.registration.MayBeRemoved && r.log.CheckWithoutStore() == nil {
		// A plan removes this replica without a stop, and the next process may read its log again. The report does not wait for a failing disk.
		r.registration.MayBeRemoved = true
		r.log.Append(raftlog.Write{Metadata: r.registration.Encode(), Sync: true}, nil)
	}
	report.MayBeRemoved, report.DeclaredNodes = r.registration.MayBeRemoved, r.registration.DeclaredNodes
	if r.stop != nil {
		report.Token = r.stop.Token
	}
	if r.log.IsIncomplete() {
		report.MarkIncomplete()
	}
	return report
}

// readRangeAt returns the range that remains after the splits up to index.
func (r *replica) readRangeAt(index uint64) (keyspace.Range, error) {
	keys := r.getHeldRange()
	memberships, err := r.log.ListMemberships(r.applied.Index)
	for _, m := range memberships {
		if m.Entry.Index <= index {
			keys.End = min(keys.End, m.Range.End)
		}
	}
	return keys, err
}

func (r *replica) getCondition() recovery.Condition {
	switch {
	case r.hasExcludedStore():
		return recovery.ConditionLost
	case r.phase == phaseRepaired || r.phase == phaseStopped && r.registration.IsCorrupt:
		return recovery.ConditionRepaired
	case r.phase == phaseLoaded || r.phase == phaseStopped:
		return recovery.ConditionIntact
	case r.phase == phaseLost && r.isLogReadable:
		return recovery.ConditionDamaged
	case r.phase == phaseLost || r.phase == phaseExcluded || r.phase == phaseRemoved:
		return recovery.ConditionLost
	default:
		return recovery.ConditionUnavailable
	}
}
