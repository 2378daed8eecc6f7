package replica

import (
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// recoveryStaggerTicks separates the first attempts of a group's servers, whose stops would void each other.
const recoveryStaggerTicks = 3

// supervisor runs S27 for the local groups that have no leader. The host loop owns it.
type supervisor struct {
	cluster recovery.Cluster
	// recovery paces superviseGroups, and retention superviseRetainedLogs.
	recovery, retention recovery.AttemptSchedule
}

// startAttempt reports whether an attempt may start. The caller then calls finishAttempt.
func (h *Host) startAttempt(schedule *recovery.AttemptSchedule) bool {
	return h.supervisor.cluster != nil && schedule.Start(h.clock.GetTick())
}

func (h *Host) finishAttempt(schedule *recovery.AttemptSchedule) {
	schedule.Finish(h.clock.GetTick() + h.clock.CountTicks(h.drawDuration(h.config.RecoveryDelay/2)))
}

func (h *Host) newRun(shards []keyspace.ShardID) *recovery.Run {
	return &recovery.Run{
		Loop: h.loop, Cluster: h.supervisor.cluster, ID: h.config.Runtime.Uint64(),
		Seeds: []keyspace.Address{h.config.Network.LocalAddress()}, Shards: shards,
	}
}

// StartRecovery lets the host recover groups by itself, through cluster.
func (h *Host) StartRecovery(cluster recovery.Cluster) {
	h.runCallback(func() { h.supervisor.cluster = cluster })
}

// superviseGroups runs on every tick. Once one group is due, the attempt covers all
// that have no leader: an empty disk joins as soon as the metadata group has recovered,
// and from then on the other groups need every server in the directory.
func (h *Host) superviseGroups() {
	var shards []keyspace.ShardID
	isDue, incompleteCount := false, 0
	for _, r := range h.listReplicas() {
		state := r.getPublishedState()
		leaderlessTicks := r.watch.ObserveTick(state.hasLeader)
		if state.hasClientCommits {
			h.postToReplica(r.shard, (*replica).superviseClientCommits)
		}
		if errors.Is(r.watch.GetBlockingError(), recovery.ErrCommitsMissing) {
			incompleteCount++
		}
		if state.hasLeader {
			if r.hasSplitRows.Load() {
				h.postToReplica(r.shard, (*replica).releaseSplitRows)
			}
			continue
		}
		shards = append(shards, r.shard)
		staggerTicks := recoveryStaggerTicks * h.countPrecedingNodes(state.membership.Descriptor)
		isDue = isDue || leaderlessTicks > h.clock.CountTicks(h.config.RecoveryDelay)+staggerTicks
	}
	incompleteShards.Set(float64(incompleteCount))
	if isDue && h.startAttempt(&h.supervisor.recovery) {
		h.newRun(shards).Execute(h.finishRecovery)
	}
}

// countPrecedingNodes returns the number of live members whose attempt precedes this node's.
func (h *Host) countPrecedingNodes(descriptor keyspace.Descriptor) (count int64) {
	for _, member := range descriptor.Replicas {
		if member.NodeID < h.config.NodeID && h.peers.GetStatus(member).IsLive {
			count++
		}
	}
	return count
}

func (h *Host) finishRecovery(results []recovery.Result) {
	h.finishAttempt(&h.supervisor.recovery)
	for _, r := range h.listReplicas() {
		index := slices.IndexFunc(results, func(result recovery.Result) bool { return result.Shard == r.shard })
		if index < 0 {
			continue
		}
		err := results[index].Err
		if silence, isSilence := errors.AsType[*recovery.SilenceError](err); isSilence && silence.Cause == nil {
			h.postToReplica(r.shard, func(r *replica) { r.sendMembershipTo(silence.Addresses) })
			if slices.Equal(silence.Addresses, []keyspace.Address{h.config.Network.LocalAddress()}) {
				continue // The survey has met this replica between two phases, which refutes no earlier error.
			}
		}
		if r.watch.ObserveResult(err) {
			r.logger.Warn("the shard has no leader, and cannot recover by itself",
				"code", recovery.GetCode(err), "reason", err, "remedy", recovery.GetRemedy(err))
		}
	}
}

// sendMembershipTo lets the servers at addresses create the members that a recovery waits for (S14).
// They otherwise hear of them only from a replica that runs S15, which a damaged one does not.
func (r *replica) sendMembershipTo(addresses []keyspace.Address) {
	for _, member := range r.membership.Replicas {
		if member.ID != r.id && slices.Contains(addresses, member.Address) {
			r.sendMembership(member)
			r.announceOwnSplit(member)
		}
	}
}
