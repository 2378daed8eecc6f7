package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
)

var errAwaitsPromotion = errors.New("lacks a voter until this node's replica has caught up and is promoted")

// CheckReadiness returns nil if the disk is healthy, and every replica has rejoined, has
// replayed its log and belongs to a group that commits. Otherwise the error says what the
// node waits for. A shard that needs an operator precedes those that need only time.
func (h *Host) CheckReadiness() error {
	var firstErr error
	if h.HasDiskFault() {
		firstErr = runbook.DiskFault.Errorf("the disk is slow, stalled, full or failing")
	}
	for _, r := range h.listReplicas() {
		state := r.getPublishedState()
		if state.divergence != nil {
			return recovery.ExplainError(fmt.Sprintf("shard %d waits: ", r.shard), state.divergence)
		}
		blockingError := r.getBlockingError(state)
		if errors.Is(blockingError, recovery.ErrNeedsDirectory) && firstErr != nil {
			// firstErr may say what the metadata group waits for.
			continue
		}
		if blockingError != nil && state.phase != phaseExcluded && len(r.listSilentVoters(state)) == 0 {
			return recovery.ExplainError(fmt.Sprintf("shard %d has no leader: ", r.shard), blockingError)
		}
		if firstErr == nil {
			firstErr = r.checkReadiness(state)
		}
	}
	return firstErr
}

// checkReadiness and the methods below run outside the replica's loop.
func (r *replica) checkReadiness(state publishedState) error {
	member, _ := state.membership.FindMember(r.id)
	voterCount := len(state.membership.ListVoters())
	switch awaited := r.listAwaitedVoters(state); {
	case state.phase >= phaseRemoved:
		return nil
	case state.phase == phaseExcluded:
		return runbook.RemovalUnconfirmed.Errorf("shard %d keeps its files until a leader at %v confirms its removal; "+
			"if a server runs on a wrong directory, stop it and restart this one",
			r.shard, keyspace.ListAddresses(state.membership.Replicas))
	case state.phase.isUnusable():
		return runbook.ReplicaDamaged.Errorf("shard %d has unusable data and waits to be rebuilt", r.shard)
	case len(awaited) > 0 && state.hasMissedColdStart:
		return runbook.MissedColdStart.Errorf("shard %d waits for the voters at %v, "+
			"and lacks commits that a server has reported since a restart of all voters; "+
			"if that server had started on a copy of the cluster, stop it and restart this one; "+
			"otherwise, if a voter is gone for good, run `jorvik node declare-lost`",
			r.shard, keyspace.ListAddresses(awaited))
	case len(awaited) > 0:
		addresses := keyspace.ListAddresses(awaited)
		err := runbook.AwaitingVoters.Errorf(
			"shard %d waits for the voters at %v; if one is gone for good, run `jorvik node declare-lost`", r.shard, addresses)
		if others := r.host.listAwaitedServers(addresses); len(others) > 0 {
			return fmt.Errorf("%w, for which the servers at %v must answer or be named too", err, others)
		}
		return err
	case state.awaitsSeeds && r.host.seedCheck.failure.Load() != nil:
		return *r.host.seedCheck.failure.Load()
	case state.awaitsCommitRecord:
		return runbook.NoMetadataLeader.Errorf("shard %d waits for the metadata group, which knows its last commit", r.shard)
	case !state.hasRejoined || state.isWarming:
		return runbook.ReplicaCatchingUp.Errorf("shard %d is loading or catching up", r.shard)
	case r.isStalled(state):
		return runbook.NoLeader.Errorf("shard %d has no leader that commits", r.shard)
	case member.IsLearner && (voterCount < registry.FullVoterCount || voterCount%2 == 0):
		// A replica that is only being moved here leaves its group an odd number of voters.
		return runbook.VoterDemoted.Errorf("shard %d %w", r.shard, errAwaitsPromotion)
	default:
		return nil
	}
}

// listAwaitedServers returns the silent servers that the recovery of any local group waits for, except those in excluded.
func (h *Host) listAwaitedServers(excluded []keyspace.Address) (addresses []keyspace.Address) {
	for _, r := range h.listReplicas() {
		addresses = append(addresses, recovery.ListSilentServers(r.getBlockingError(r.getPublishedState()), slices.Concat(excluded, addresses))...)
	}
	return addresses
}

// isStalled reports a group that has had no leader for longer than an election takes.
func (r *replica) isStalled(state publishedState) bool {
	return !state.hasLeader && r.watch.GetLeaderlessTicks() > r.host.clock.CountTicks(r.config.FailureTimeout)
}

func (r *replica) getBlockingError(state publishedState) error {
	if state.divergence != nil {
		return state.divergence
	}
	if state.hasLeader {
		return nil
	}
	return r.watch.GetBlockingError()
}

func (r *replica) listAwaitedVoters(state publishedState) []keyspace.Replica {
	if state.phase == phaseLoaded && !state.isRunning {
		return state.awaited
	}
	return r.listSilentVoters(state)
}

// listSilentVoters returns the voters whose servers keep a stalled group from electing a leader.
func (r *replica) listSilentVoters(state publishedState) []keyspace.Replica {
	if !r.isStalled(state) {
		return nil
	}
	return slices.DeleteFunc(state.membership.ListVoters(), func(voter keyspace.Replica) bool {
		status := r.host.peers.GetStatus(voter)
		return voter.ID == r.id || !status.IsSilent || status.IsReplaced
	})
}
