package registry

import (
	"math"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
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
func (r *Registry) retainLog(id raftlog.GroupID, removal recovery.Membership) {
	log := grouplog.Log{Group: r.log.OpenGroup(id)}
	if log.GetLastIndex() == log.GetTruncatedIndex() {
		return
	}
	pathLogRetained.Record()
	report := describeRetainedLog(id, log, removal, uint64(r.process))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.retainedLogs = append(r.retainedLogs, retainedLog{id: id, log: log, report: report})
}

// describeRetainedLog blocks on the disk.
func describeRetainedLog(id raftlog.GroupID, log grouplog.Log, removal recovery.Membership, token uint64) recovery.ReplicaReport {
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

// RetainFragments offers the entries after the damage to an accepted loss. Another replica's log may reach them.
// own is what owner has before the damage, and m the replica's membership.
func (r *Registry) RetainFragments(
	id raftlog.GroupID, owner *raftlog.Group, own recovery.Log, m recovery.Membership, drawToken func() uint64,
) {
	var fragments []retainedLog
	for _, view := range owner.OpenFragments() {
		log := grouplog.Log{Group: view}
		if log.GetTruncatedEntry().Term == 0 || recovery.CompareEntries(log.GetLastEntry(), own.GetLast()) <= 0 {
			continue
		}
		// A plan has no way to make the survivor its own source.
		report := describeRetainedLog(id, log, m, drawToken())
		if _, isReached := own.FindCommonIndex(report.Log); !isReached {
			fragments = append(fragments, retainedLog{id, log, report, owner})
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.retainedLogs = slices.DeleteFunc(r.retainedLogs, func(retained retainedLog) bool { return retained.owner == owner })
	r.retainedLogs = append(r.retainedLogs, fragments...)
}

// ForgetReleasedFragments drops the fragments whose owners no longer keep them.
func (r *Registry) ForgetReleasedFragments() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.retainedLogs = slices.DeleteFunc(r.retainedLogs, func(retained retainedLog) bool {
		return retained.owner != nil && !retained.owner.HasFragments()
	})
}

// FindRetainedLog returns the log of replica id whose report has token, or nil.
func (r *Registry) FindRetainedLog(id raftlog.GroupID, token uint64) *grouplog.Log {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, retained := range r.retainedLogs {
		if retained.id == id && retained.report.Token == token {
			return &retained.log
		}
	}
	return nil
}

// ListRetainedLogs returns the reports of the retained logs and fragments, readable or not.
func (r *Registry) ListRetainedLogs() (reports []recovery.ReplicaReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, retained := range r.retainedLogs {
		reports = append(reports, retained.report)
	}
	return reports
}

func (r *Registry) isLogRetainedLocked(id raftlog.GroupID) bool {
	return slices.ContainsFunc(r.retainedLogs, func(retained retainedLog) bool { return retained.id == id && retained.owner == nil })
}

// ListRetainedShards returns the shards that have the retained log of a tombstone.
func (r *Registry) ListRetainedShards() (shards []keyspace.ShardID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, retained := range r.retainedLogs {
		if retained.owner == nil {
			shards = append(shards, retained.id.Shard)
		}
	}
	return shards
}

// DeleteRetainedLogs deletes the logs of tombstones for which isObsolete is true. removal is the membership that
// removed replica id.
func (r *Registry) DeleteRetainedLogs(isObsolete func(id raftlog.GroupID, removal recovery.Membership) bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.retainedLogs = slices.DeleteFunc(r.retainedLogs, func(retained retainedLog) bool {
		if retained.owner != nil || !isObsolete(retained.id, retained.report.Membership) {
			return false
		}
		pathRetainedLogDeleted.Record()
		if r.tombstones[retained.id.Shard].ID == retained.id.Replica {
			retained.log.Append(raftlog.Write{Reset: &raftlog.EntryID{}}, nil)
		} else {
			retained.log.Drop(nil)
		}
		return true
	})
}

var (
	pathLogRetained        = coverage.NewPath("recovery_log_retained")
	pathRetainedLogDeleted = coverage.NewPath("recovery_retained_log_deleted")
)
