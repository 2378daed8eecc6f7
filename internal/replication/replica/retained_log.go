package replica

import (
	"math"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/grouplog"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// retainedLog is the log of a corrupt replica that has been removed. A forced membership
// commits on the survivor's disk alone, so this log may be the only other copy of some
// commits. It never changes, and is deleted once the group has committed again (S14).
type retainedLog struct {
	id  raftlog.GroupID
	log grouplog.Log
	// report has the membership that removed the replica. It is ConditionLost if the log is unreadable.
	report recovery.ReplicaReport
	// owner is nil unless log is a fragment of an incomplete replica's log, which lasts as long as owner keeps it.
	owner *raftlog.Group
}

// retainLog blocks on the disk. It records the log of a tombstone, if that still has entries.
func (h *Host) retainLog(id raftlog.GroupID, removal membership) {
	log := grouplog.Log{Group: h.log.OpenGroup(id)}
	if log.GetLastIndex() == log.GetTruncatedIndex() {
		return
	}
	pathLogRetained.Record()
	report := describeRetainedLog(id, log, removal, uint64(h.process))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.retainedLogs = append(h.retainedLogs, retainedLog{id: id, log: log, report: report})
}

// describeRetainedLog blocks on the disk.
func describeRetainedLog(id raftlog.GroupID, log grouplog.Log, removal membership, token uint64) recovery.ReplicaReport {
	report := recovery.ReplicaReport{
		ID: id.Replica, Condition: recovery.ConditionDamaged, Token: token,
		// The removal may follow splits that this log lacks.
		CommittedRange: keyspace.Range{Start: removal.Range.Start, End: math.MaxUint64},
		State: recovery.State{
			Term: log.HardState().GetTerm(), Log: log.SummarizeAfter(log.GetTruncatedEntry()), Membership: removal,
			Commit: log.GetEntryID(max(log.HardState().GetCommit(), log.GetTruncatedIndex())),
		},
	}
	memberships, err := log.ListMemberships(0)
	for _, m := range memberships {
		if m.Entry.Index > report.Commit.Index {
			report.Pending = append(report.Pending, m.Descriptor)
		} else {
			report.CommittedRange = m.Range
		}
	}
	if err != nil || !log.IsReadableWithoutStore() {
		report.Condition = recovery.ConditionLost
	}
	return report
}

// serveRetainedLog answers a survivor that copies a retained log.
func (h *Host) serveRetainedLog(sender keyspace.Replica, e route, request recovery.LogChunk) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	id := raftlog.GroupID{Shard: e.shard, Replica: e.to}
	index := slices.IndexFunc(h.retainedLogs, func(retained retainedLog) bool { return retained.id == id && retained.report.Token == request.Token })
	if h.isClosed || index < 0 {
		return
	}
	log := h.retainedLogs[index].log
	var err error
	h.loop.Background(func() { request, err = log.ReadChunk(request, maxMessageBytes) }, func() {
		if err != nil {
			h.config.Logger.Warn("cannot read a retained log", "shard", id.Shard, "replica", id.Replica, "error", err)
		} else if len(request.Entries) > 0 {
			h.send(sender, appendLogChunk(newMessage(kindLogChunk, e.reverse(), 0), request))
		}
	})
}

func (h *Host) isLogRetainedLocked(id raftlog.GroupID) bool {
	return slices.ContainsFunc(h.retainedLogs, func(retained retainedLog) bool { return retained.id == id && retained.owner == nil })
}

func (h *Host) listRetainedShards() (shards []keyspace.ShardID) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, retained := range h.retainedLogs {
		if retained.owner == nil {
			shards = append(shards, retained.id.Shard)
		}
	}
	return shards
}

// superviseRetainedLogs runs on every tick. It asks the members, and then the directory's
// servers, since every member that the tombstone lists may have left.
func (h *Host) superviseRetainedLogs() {
	h.forgetReleasedFragments()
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
		if retained.owner != nil {
			return false
		}
		// The replica that is being removed is not in h.tombstones yet.
		if r := h.replicas[retained.id.Shard]; h.isClosed || r != nil && r.id == retained.id.Replica || !survey.HasCommittedUnder(retained.report.Membership) {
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
