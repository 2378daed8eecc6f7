package replica

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/grouplog"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// alignLog makes the log continue the checkpoint at applied. If damage that the checkpoint does not cover has destroyed
// entries, the replica keeps its store and the entries before the damage, and runs again only after an accepted loss (S14).
func (r *replica) alignLog(applied entryID) error {
	cause := r.log.CheckRecoverable(applied.Index)
	if cause == nil {
		err := r.log.AlignWithCheckpoint(applied)
		if err == nil {
			r.log.DiscardFragments()
		}
		return err
	}
	if truncatedIndex := r.log.GetTruncatedIndex(); applied.Index == 0 || applied.Index < truncatedIndex && r.log.GetLostIndex() < truncatedIndex {
		return grouplog.NewOldCheckpointError(truncatedIndex, applied.Index)
	}
	pathReplicaLost.Record()
	r.logger.Error("the replica's data is unusable; waiting to be rebuilt from its peers, and keeping the entries before the damage", "error", cause)
	r.log.RevertTo(applied)
	r.registration.IsCorrupt, r.commitIndex = true, 0
	r.rejoin.Restart(recovery.ExemptVoter{})
	r.retainFragments(applied)
	return nil
}

// retainFragments offers the entries after the damage to an accepted loss. Another replica's log may reach them.
func (r *replica) retainFragments(applied entryID) {
	id, own := raftlog.GroupID{Shard: r.shard, Replica: r.id}, r.log.SummarizeAfter(applied)
	var fragments []retainedLog
	for _, view := range r.log.OpenFragments() {
		log := grouplog.Log{Group: view}
		if log.GetTruncatedEntry().Term == 0 || recovery.CompareEntries(log.GetLastEntry(), own.GetLast()) <= 0 {
			continue
		}
		// A plan has no way to make the survivor its own source.
		report := describeRetainedLog(id, log, r.membership, r.host.drawToken())
		if _, isReached := own.FindCommonIndex(report.Log); !isReached {
			fragments = append(fragments, retainedLog{id, log, report, r.log.Group})
		}
	}
	r.host.mutex.Lock()
	defer r.host.mutex.Unlock()
	r.host.retainedLogs = append(slices.DeleteFunc(r.host.retainedLogs, func(retained retainedLog) bool { return retained.owner == r.log.Group }), fragments...)
}

func (h *Host) forgetReleasedFragments() {
	isReleased := func(retained retainedLog) bool { return retained.owner != nil && !retained.owner.HasFragments() }
	h.mutex.RLock()
	hasReleased := slices.ContainsFunc(h.retainedLogs, isReleased)
	h.mutex.RUnlock()
	if hasReleased {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.retainedLogs = slices.DeleteFunc(h.retainedLogs, isReleased)
	}
}
