package sim

import (
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

var pathSkippedSplitAccepted = coverage.NewPath("sim_skipped_split_accepted")

// isReportedAs reports whether a replica, or the last command, gives target as the reason why the shard waits.
func (o *operator) isReportedAs(shard keyspace.ShardID, target error) bool {
	hasBlockingError := func(status replica.Status) bool {
		return status.Descriptor.ID == shard && errors.Is(status.BlockingError, target)
	}
	return slices.ContainsFunc(o.servers, func(s *server) bool { return slices.ContainsFunc(s.getReplicas(), hasBlockingError) }) ||
		slices.ContainsFunc(o.lastResults, func(result recovery.Result) bool { return result.Shard == shard && errors.Is(result.Err, target) })
}

func (o *operator) isReportedWithoutMajority(shard *shardHistory) bool {
	// ErrIncompleteLogs replaces the other two if one of the missing voters still has a prefix of its log.
	refusals := []error{recovery.ErrNeedsOperator, recovery.ErrMajorityMissing, recovery.ErrIncompleteLogs}
	return slices.ContainsFunc(refusals, func(refusal error) bool { return o.isReportedAs(shard.newest.ID, refusal) })
}

// hasUncreatedVoter reports a split's child with a voter that has never had a store, and so has acknowledged nothing.
func (h *shardHistory) hasUncreatedVoter() bool {
	return h.parent != nil && slices.ContainsFunc(h.newest.ListVoters(), func(voter keyspace.Replica) bool { return !h.openedReplicas[voter.ID] })
}

// countLostVoters returns the number of voters that have had a store, and are gone or corrupt on a faulty disk.
func (o *operator) countLostVoters(shard *shardHistory) (lostCount int) {
	for _, voter := range shard.newest.ListVoters() {
		s := o.findServer(voter.Address)
		if status, exists := s.findReplica(shard.newest.ID, voter.ID); shard.openedReplicas[voter.ID] && (!exists || status.IsCorrupt && s.isFaultyFor(shard)) {
			lostCount++
		}
	}
	return lostCount
}

// lacksOnlyUncreatedVoters reports whether some shards ask for --accept-loss, and each of
// them because a voter has skipped its split, which the servers cannot tell from a lost disk.
func (o *operator) lacksOnlyUncreatedVoters() (isFound bool) {
	for _, shard := range o.replicaMonitor.listShards() {
		downtime := o.Now() - shard.confirmTime
		switch {
		case downtime <= declarationDelay:
		case o.isReportedAsIncomplete(shard.newest.ID):
			return false
		case !o.isReportedWithoutMajority(shard):
		case !shard.hasUncreatedVoter() || o.countLostVoters(shard) > 1 || downtime <= 2*restorationDelay:
			return false
		default:
			isFound = true
		}
	}
	return isFound
}
