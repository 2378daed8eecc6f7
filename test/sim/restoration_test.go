package sim

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

var (
	pathDamageUndone = coverage.NewPath("sim_shard_without_intact_store")
	pathDiskReturned = coverage.NewPath("sim_replaced_disk_returned")
)

// restoreData ends an outage that R6 allows, and reports whether it has changed a disk. The checker
// then learns every outcome, and the run shows that no server has deleted what it could not read.
func (o *operator) restoreData(shard *shardHistory) bool {
	hasSurvivor := o.hasSurvivor(shard)
	if !hasSurvivor && o.undoStoreDamage(shard) {
		return true
	}
	return shard.isAffectedByCorruptStore() && (!hasSurvivor || o.isReportedAsIncomplete(shard.newest.ID)) && o.returnReplacedDisk(shard)
}

// hasSurvivor reports whether a voter has an intact store that the other voters' logs can bring up to date.
func (o *operator) hasSurvivor(shard *shardHistory) bool {
	var logs, candidates []*raftlog.Group
	for _, voter := range shard.newest.ListVoters() {
		s, store := o.findServer(voter.Address), storeID{shard.newest.ID, voter.ID}
		status, exists := s.findReplica(store.shard, voter.ID)
		if !exists {
			continue
		}
		log, err := s.openLogCopy()
		if err != nil {
			continue
		}
		group := log.OpenGroup(raftlog.GroupID{Shard: store.shard, Replica: voter.ID})
		if group.CheckIntegrity() != nil || requireValue(group.LastIndex()) == 0 {
			continue
		}
		logs = append(logs, group)
		// Only the replica can tell whether its checkpoint covers the damage of a faulty disk's log.
		if !s.Disk().IsDamaged(store.getPath()) && (!s.isFaultyFor(shard) || !status.IsCorrupt) {
			candidates = append(candidates, group)
		}
	}
	return slices.ContainsFunc(candidates, func(candidate *raftlog.Group) bool {
		return !slices.ContainsFunc(logs, func(source *raftlog.Group) bool { return !canContinue(candidate, source) })
	})
}

// canContinue reports whether source adds no gap to log, and no membership change, which could demote its replica.
func canContinue(log, source *raftlog.Group) bool {
	start := requireValue(source.FirstIndex()) - 1
	term, err := log.Term(start)
	hasNoGap := start < requireValue(log.FirstIndex()) || err == nil && term == requireValue(source.Term(start))
	return log == source || hasNoGap && len(source.ListConfChanges(log.HardState().GetCommit())) == 0
}

func (o *operator) isReportedAsIncomplete(shard keyspace.ShardID) bool {
	return o.isReportedAs(shard, recovery.ErrCommitsMissing)
}

func (o *operator) undoStoreDamage(cause *shardHistory) (hasChanged bool) {
	for _, s := range o.servers {
		damaged := slices.DeleteFunc(listStores(s.Disk()), func(store storeID) bool {
			return !s.Disk().IsDamaged(store.getPath()) || slices.Contains(s.undoneStores, store)
		})
		s.undoneStores = append(s.undoneStores, damaged...)
		if len(damaged) == 0 {
			continue
		}
		o.logger.Info("undo the damage of every store", "host", s.Address(), "shard", cause.newest.ID)
		for _, store := range damaged {
			s.Disk().UndoDamage(store.getPath())
		}
		s.Kill()
		o.startServer(s)
		hasChanged = true
	}
	if hasChanged {
		pathDamageUndone.Record()
	}
	return hasChanged
}

// returnReplacedDisk gives the shard's faulty server the last disk that had a store of
// the shard. For every other shard that is an old disk, so R1 must allow it.
func (o *operator) returnReplacedDisk(shard *shardHistory) bool {
	if o.runningCount > 0 && o.isAcceptingLoss {
		// That command may be giving up the disk's commits.
		return false
	}
	for _, s := range slices.Concat(o.servers, o.removedServers) {
		if !s.isFaultyFor(shard) || o.hasConflictingFault(s, false) {
			continue
		}
		for index, disk := range slices.Backward(s.replacedDisks) {
			if !slices.ContainsFunc(listStores(disk), func(store storeID) bool { return store.shard == shard.newest.ID }) {
				continue
			}
			pathDiskReturned.Record()
			o.logger.Info("return a replaced disk", "host", s.Address(), "shard", shard.newest.ID, "index", index)
			if position := slices.Index(o.removedServers, s); position >= 0 {
				o.servers, o.removedServers = append(o.servers, s), slices.Delete(o.removedServers, position, position+1)
			}
			s.Kill()
			disk.UndoDamage(dataDirectory)
			s.replaceDisk(disk)
			s.undoneStores = nil
			o.startServer(s)
			// The server refuses a disk whose log is deleted, which replaces it again. An earlier disk must come next.
			s.replacedDisks = s.replacedDisks[:index]
			return true
		}
	}
	return false
}
