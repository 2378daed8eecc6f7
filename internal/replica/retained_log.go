package replica

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/raftlog"
	"github.com/jorvik-market/jorvik/internal/recovery"
)

// retainedLog is the log of a corrupt replica that has been removed. A forced membership
// commits on the survivor's disk alone, so this log may be the only other copy of some
// commits. It never changes, and is deleted once the group has committed again (S14).
type retainedLog struct {
	id  raftlog.GroupID
	log raftStorage
	// removal is the membership that removed the replica.
	removal membership
}

// retainLogLocked records the log of a new tombstone, if that still has entries.
func (h *Host) retainLogLocked(id raftlog.GroupID, removal membership) {
	if log := (raftStorage{Group: h.log.OpenGroup(id)}); log.getLastIndex() > log.getTruncatedIndex() {
		pathLogRetained.Record()
		h.retainedLogs = append(h.retainedLogs, retainedLog{id, log, removal})
	}
}

func (h *Host) isLogRetainedLocked(id raftlog.GroupID) bool {
	return slices.ContainsFunc(h.retainedLogs, func(retained retainedLog) bool { return retained.id == id })
}

func (h *Host) listRetainedShards() (shards []keyspace.ShardID) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, retained := range h.retainedLogs {
		shards = append(shards, retained.id.Shard)
	}
	return shards
}

// superviseRetainedLogs runs on every tick. It asks the members, and then the directory's
// servers, since every member that the tombstone lists may have left.
func (h *Host) superviseRetainedLogs() {
	shards := h.listRetainedShards()
	if len(shards) == 0 || !h.startAttempt(&h.supervisor.retention) {
		return
	}
	run := h.newRun(shards)
	run.Survey(nil, func(survey *recovery.Survey) {
		h.deleteReplicatedLogs(survey)
		if run.Shards = h.listRetainedShards(); len(run.Shards) == 0 {
			h.finishAttempt(&h.supervisor.retention)
			return
		}
		run.SurveyAll(func(survey *recovery.Survey) {
			h.deleteReplicatedLogs(survey)
			h.finishAttempt(&h.supervisor.retention)
		})
	})
}

// deleteReplicatedLogs deletes the retained logs whose groups have a second copy of every commit.
func (h *Host) deleteReplicatedLogs(survey *recovery.Survey) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.retainedLogs = slices.DeleteFunc(h.retainedLogs, func(retained retainedLog) bool {
		if h.isClosed || !hasCommittedUnder(survey, retained.removal) {
			return false
		}
		pathRetainedLogDeleted.Record()
		if h.tombstones[retained.id.Shard].id == retained.id.Replica {
			retained.log.Append(raftlog.Write{Reset: &entryID{}}, nil)
		} else {
			retained.log.Drop(nil)
		}
		return true
	})
}

// hasCommittedUnder reports a leader under m or a later membership. A leader reports
// itself only after a quorum has synced an entry of its term, and so its whole log.
func hasCommittedUnder(survey *recovery.Survey, m membership) bool {
	return slices.ContainsFunc(survey.Servers, func(server recovery.ServerReport) bool {
		return slices.ContainsFunc(server.Replicas, func(report recovery.ReplicaReport) bool {
			return report.IsLeading && report.Membership.ID == m.ID && report.Membership.Epoch >= m.Epoch
		})
	})
}
