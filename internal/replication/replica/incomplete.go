package replica

import (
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
	id := raftlog.GroupID{Shard: r.shard, Replica: r.id}
	r.host.registry.RetainFragments(id, r.log.Group, r.log.SummarizeAfter(applied), r.membership, r.host.drawToken)
	return nil
}
