package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// Status describes one local replica. Its slices are immutable.
type Status struct {
	// Descriptor is the applied descriptor. Only its ID is set until a new
	// replica has received its first snapshot.
	Descriptor keyspace.Descriptor
	ReplicaID  keyspace.ReplicaID
	// Leader is empty if unknown.
	Leader   keyspace.Address
	IsLeader bool
	Term     uint64

	CommitIndex, AppliedIndex uint64
	// SizeBytes is the store's size on disk plus the write buffer.
	SizeBytes int64
	// ProposalCount and ProposalBytes count the proposals that this process has
	// applied, on any leader. The difference of two samples gives the load.
	ProposalCount, ProposalBytes uint64

	// AwaitedVoters have yet to answer this replica's rejoin handshake (S15), or
	// are the silent one of two voters. Declaring them lost ends the wait.
	AwaitedVoters []keyspace.Replica
	// Followers lists the other members, on a leader only.
	Followers []FollowerStatus
}

// FollowerStatus is a leader's view of another member.
type FollowerStatus struct {
	keyspace.Replica
	// LagEntries is the number of committed entries that it has not acknowledged.
	LagEntries uint64
	// IsLive reports that its node sends heartbeats and has a healthy disk.
	IsLive bool
	// IsCaughtUp reports that it can be promoted, or take over leadership.
	IsCaughtUp bool
	// IsLost reports that it will never return: its data was corrupt, its address
	// has a new node identity, or it was declared lost. Placement must remove it.
	IsLost bool
}

// publishedState is what other loops may read of a replica. It is copied after every flush.
type publishedState struct {
	phase phase
	// isRunning is true while Raft runs, and hasRejoined after S15 and the replay of the log.
	isRunning, hasRejoined, isApplyPaused bool
	// membership is the newest known, and descriptor the applied one.
	membership membership
	descriptor keyspace.Descriptor
	leader     keyspace.Replica
	// awaited lists the voters that the handshake asks.
	awaited []keyspace.Replica
	// partner is the result of findAwaitedPartner.
	partner keyspace.Replica

	term, commitIndex, appliedIndex, checkpointIndex uint64
	proposalCount, proposalBytes                     uint64
	bufferedBytes                                    int
	storeSize                                        int64
}

type publishedFollower struct {
	keyspace.Replica
	match              uint64
	isCaughtUp, isGone bool
}

func (r *replica) publishState() {
	leader, _ := r.findContact(r.leaderID)
	partner := r.findAwaitedPartner()
	if r.leadership != nil {
		r.refreshFollowers()
		r.retainedIndex.Store(r.findRetainedIndex())
	}
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	r.published = publishedState{
		phase: r.phase, isRunning: r.node != nil, isApplyPaused: r.isApplyPaused,
		hasRejoined: r.handshake.hasReachedFloor && r.applied.Index >= r.handshake.replayIndex,
		membership:  r.membership, descriptor: r.appliedMembership.Descriptor, leader: leader, awaited: r.handshake.awaited, partner: partner,
		term: r.term, commitIndex: r.commitIndex, appliedIndex: r.applied.Index, checkpointIndex: r.checkpoint.index,
		proposalCount: r.proposalCount, proposalBytes: r.proposalBytes,
		bufferedBytes: r.bufferedBytes, storeSize: r.storeSize,
	}
	r.publishedFollowers = r.publishedFollowers[:0]
	if r.leadership != nil {
		for _, f := range r.leadership.followers {
			r.publishedFollowers = append(r.publishedFollowers, publishedFollower{f.Replica, f.match, r.isCaughtUp(f), r.goneReplicas[f.ID]})
		}
	}
}

func (r *replica) getPublishedState() publishedState {
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	return r.published
}

// collectClaims adds a key for each node that needs heartbeats, and a claim for each follower.
func (r *replica) collectClaims(claims map[keyspace.Address][]leaderClaim) {
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	state := &r.published
	for _, members := range [][]keyspace.Replica{state.membership.Replicas, state.awaited, {state.leader}} {
		for _, member := range members {
			if _, exists := claims[member.Address]; !exists && member.ID != 0 && member.ID != r.id {
				claims[member.Address] = nil
			}
		}
	}
	for _, f := range r.publishedFollowers {
		claims[f.Address] = append(claims[f.Address], leaderClaim{
			route: route{r.shard, r.id, f.ID}, term: state.term,
			commitIndex: min(f.match, state.commitIndex), retainedIndex: r.retainedIndex.Load(),
		})
	}
}

// GetReplicas returns the local replicas' status, sorted by shard ID.
func (h *Host) GetReplicas() []Status {
	var statuses []Status
	for _, r := range h.listReplicas() {
		r.statusMutex.Lock()
		state, followers := r.published, slices.Clone(r.publishedFollowers)
		r.statusMutex.Unlock()
		if state.phase >= phaseRemoved {
			continue
		}
		status := Status{
			Descriptor: state.descriptor, ReplicaID: r.id,
			Leader: state.leader.Address, IsLeader: state.leader.ID == r.id, Term: state.term,
			CommitIndex: state.commitIndex, AppliedIndex: state.appliedIndex,
			SizeBytes:     state.storeSize + int64(state.bufferedBytes),
			ProposalCount: state.proposalCount, ProposalBytes: state.proposalBytes,
			AwaitedVoters: h.listAwaitedVoters(state),
		}
		status.Descriptor.ID = r.shard
		for _, f := range followers {
			peer := h.getPeerStatus(f.Replica)
			status.Followers = append(status.Followers, FollowerStatus{
				Replica: f.Replica, LagEntries: state.commitIndex - min(f.match, state.commitIndex),
				IsLive: peer.isLive && !peer.condition.hasDiskFault, IsCaughtUp: f.isCaughtUp && peer.isLive, IsLost: f.isGone || peer.isLost(),
			})
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// listAwaitedVoters leaves out the live voters once Raft runs: below the floor
// a replica is held up only by one that it cannot reach.
func (h *Host) listAwaitedVoters(state publishedState) []keyspace.Replica {
	if state.isRunning && state.partner.ID != 0 {
		if status := h.getPeerStatus(state.partner); status.isSilent && !status.isLost() {
			return []keyspace.Replica{state.partner}
		}
	}
	return slices.DeleteFunc(slices.Clone(state.awaited), func(voter keyspace.Replica) bool {
		return state.isRunning && h.getPeerStatus(voter).isLive
	})
}

// CheckReadiness returns nil if the disk is healthy and every replica has
// rejoined and replayed its log. Otherwise the error names what it waits for.
func (h *Host) CheckReadiness() error {
	if h.hasDiskFault.Load() {
		return errors.New("the disk is slow, stalled, full or failing")
	}
	for _, r := range h.listReplicas() {
		state := r.getPublishedState()
		switch awaited := h.listAwaitedVoters(state); {
		case state.phase == phaseLost:
			return fmt.Errorf("shard %d has unusable data and waits to be rebuilt", r.shard)
		case state.hasRejoined && len(awaited) == 0 || state.phase >= phaseRemoved:
		case len(awaited) > 0:
			return fmt.Errorf("shard %d waits for the voters at %v; if one is gone for good, run `jorvik node declare-lost`", r.shard, keyspace.ListAddresses(awaited))
		default:
			return fmt.Errorf("shard %d is loading or catching up", r.shard)
		}
	}
	return nil
}
